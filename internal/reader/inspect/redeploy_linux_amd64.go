package inspect

import (
	"encoding/binary"
	"fmt"
	"path"
	"strings"

	"github.com/go-delve/delve/pkg/proc"
	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/x86"
)

// statementAt describes a line that has sites, for other builds.
func (f finder) statementAt(file string, line int, at site) statement {
	found := f.source(file).statementOn(line)
	found.File = f.lastingName(file)
	fn := at.frame.Current.Fn
	found.Function, found.Offset = fn.Name, line-f.firstLineIn(fn, file)
	found.Shape = f.shapeOf(fn, file)
	return found
}

// follow returns the line that a statement of another build has in this one.
func (f finder) follow(known statement, file string) (int, error) {
	source := f.source(file)
	why := "was changed or removed, or is now one of several that look alike"
	switch {
	case source.Sum != "" && source.Sum == known.Sum:
		return known.Line, nil
	case source.Lines != nil && known.Keys != lineKeys{}:
		if line := source.passageNamed(known.Passage).find(known.Keys); line != 0 {
			return line, nil
		}
	default:
		for _, fn := range f.info.LookupFunc()[known.Function] {
			if fn.Entry != 0 && f.shapeOf(fn, file) == known.Shape {
				return f.firstLineIn(fn, file) + known.Offset, nil
			}
		}
		why = "is in code that has changed, and the build does not show where it went"
	}
	return 0, fmt.Errorf("the statement that was at %s:%d when the breakpoint was set %s: set it again for this build", path.Base(file), known.Line, why)
}

// followOwn returns the line that a statement of the user's copy of a file has in the build.
func (f finder) followOwn(own statement, file string) (int, error) {
	source := f.source(file)
	if source.Sum == own.Sum || source.Lines == nil {
		return own.Line, nil
	}
	if line := source.passageNamed(own.Passage).find(own.Keys); line != 0 {
		return line, nil
	}
	return 0, fmt.Errorf("your copy of %s %s, and its line %d is no statement that the build has", path.Base(file), api.OtherCopy, own.Line)
}

// firstLineIn returns the first of a file's lines that has code in a function.
func (s *symbols) firstLineIn(fn *proc.Function, file string) (first int) {
	for line, rows := range s.moduleOf(fn).rowsIn(file) {
		for _, r := range rows {
			if fn.Entry <= r.pc && r.pc < fn.End && (first == 0 || line < first) {
				first = line
			}
		}
	}
	return first
}

// shapeOf hashes a function's code and how that lies on the lines of a file, but not where either is.
func (s *symbols) shapeOf(fn *proc.Function, file string) uint64 {
	s = s.moduleOf(fn)
	code, first := make([]byte, fn.End-fn.Entry), s.firstLineIn(fn, file)
	_, _ = s.exe.ReadMemory(code, fn.Entry)
	s.findLines(fn)
	var shape strings.Builder
	for pc := fn.Entry; pc < fn.End; {
		inst, err := x86.Decode(code[pc-fn.Entry:])
		if err != nil {
			shape.Write(code[pc-fn.Entry:])
			break
		}
		if in, line, _ := s.info.PCToLine(pc); in == file {
			fmt.Fprint(&shape, line-first)
		}
		pc += uint64(inst.Len)
		fmt.Fprint(&shape, " ", inst.Op)
		for _, arg := range inst.Args {
			distance, jumps := arg.(x86asm.Rel)
			switch operand, _ := arg.(x86asm.Mem); {
			case jumps && inst.Op == x86asm.CALL:
				shape.WriteString(s.functionAt(pc + uint64(distance)))
			case operand.Base == x86asm.RIP && inst.Op == x86asm.LEA:
				shape.Write(s.constantAt(pc + uint64(int32(operand.Disp))))
			case operand.Base != x86asm.RIP:
				fmt.Fprint(&shape, arg)
			}
		}
	}
	return hashOf(shape.String())
}

// constantAt returns the start of the constant data at an address, or the text of a string that is there.
func (s *symbols) constantAt(addr uint64) []byte {
	const start, longest = 2, 256 // beyond its start may lie another constant, which differs between builds
	read := func(addr, size uint64) (data []byte) {
		for at := addr; at < addr+size; at += wordSize {
			data = binary.LittleEndian.AppendUint64(data, s.pointerAt(at)-s.exe.bias)
		}
		return data[:size]
	}
	switch text, length := s.pointerAt(addr), s.pointerAt(addr+wordSize)-s.exe.bias; {
	case !s.exe.isConstant(addr) || s.exe.code.contains(text):
		return nil
	case s.exe.isConstant(text) && length <= longest:
		return read(text, length)
	case s.exe.bias == 0 && s.exe.image.contains(text):
		return nil
	}
	return read(addr, start)
}
