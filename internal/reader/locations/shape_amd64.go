package locations

import (
	"encoding/binary"
	"fmt"
	"strings"

	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/inject/x86"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/reader/symbols"
)

const wordSize = 8

// shapeOf hashes a function's code and how that lies on the lines of a file, but not where either is.
func (b *Build) shapeOf(fn *symbols.Func, file string) uint64 {
	code, first := make([]byte, fn.End-fn.Entry), b.firstLineIn(fn, file)
	_, _ = b.file.ReadMemory(code, fn.Entry)
	var shape strings.Builder
	for pc := fn.Entry; pc < fn.End; {
		inst, err := x86.Decode(code[pc-fn.Entry:])
		if err != nil {
			shape.Write(code[pc-fn.Entry:])
			break
		}
		if in, line := b.Table.LineAt(pc); in == file {
			fmt.Fprint(&shape, line-first)
		}
		pc += uint64(inst.Len)
		fmt.Fprint(&shape, " ", inst.Op)
		for _, arg := range inst.Args {
			distance, jumps := arg.(x86asm.Rel)
			switch operand, _ := arg.(x86asm.Mem); {
			case jumps && inst.Op == x86asm.CALL:
				shape.WriteString(b.functionAt(pc + uint64(distance)))
			case operand.Base == x86asm.RIP && inst.Op == x86asm.LEA:
				shape.Write(constantAt(b.file.At(fn.Entry), pc+uint64(int32(operand.Disp))))
			case operand.Base != x86asm.RIP:
				fmt.Fprint(&shape, arg)
			}
		}
	}
	return source.Hash(shape.String())
}

// constantAt returns the start of the constant data at an address, or the text of a string that is there.
func constantAt(file *memory.File, addr uint64) []byte {
	const start, longest = 2, 256 // beyond its start may lie another constant, which differs between builds
	read := func(addr, size uint64) (data []byte) {
		for at := addr; at < addr+size; at += wordSize {
			data = binary.LittleEndian.AppendUint64(data, file.PointerAt(at)-file.Bias)
		}
		return data[:size]
	}
	switch text, length := file.PointerAt(addr), file.PointerAt(addr+wordSize)-file.Bias; {
	case !file.IsConstant(addr) || file.IsCode(text):
		return nil
	case file.IsConstant(text) && length <= longest:
		return read(text, length)
	case file.Bias == 0 && file.Image.Contains(text):
		return nil
	}
	return read(addr, start)
}

func (b *Build) functionAt(pc uint64) string {
	if fn := b.Table.FuncAt(pc); fn != nil {
		return fn.Name
	}
	return ""
}
