package variables

import (
	"debug/dwarf"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/machine"
)

// A slot holds what earlier calls left there until its own function stores to it. A frame can be anywhere before that:
// in its prologue, or on the closing brace after an early return. So a slot is read only if every way here has filled it.

// isFilled reports whether the code has stored to each field of a variable, or of what keeps it, on every way here.
func (x *lister) isFilled(v *Variable, own machine.Cell, typ godwarf.Type) bool {
	const mostFields = 64
	code, fields := x.fn.code, fieldsOf(typ, 0)
	if len(fields) > mostFields {
		fields = slices.Delete(fields, mostFields/2, len(fields)-mostFields/2)
	}
	all := ^uint64(0) >> (mostFields - len(fields))
	fills := make([]uint64, len(code)) // a bit for each field
	for i := range code {
		switch in := &code[i]; {
		case !touches(in, own, typ.Size()), x.clearsForCollector(v, i):
		case in.Writes(own, typ.Size()):
			for bit, field := range fields {
				if in.Writes(machine.Cell{Kind: machine.Slot, At: own.At + int64(field.End) - 1}, 1) {
					fills[i] |= 1 << bit
				}
			}
		case i > 0: // the first takes an address only for the stack check
			fills[x.fn.lastStoreThrough(i)] = all
		}
	}
	empty := make([]uint64, len(code)) // before each instruction, on some way to it
	empty[0] = all
	for work := []int{0}; len(work) > 0; {
		i := work[len(work)-1]
		work = work[:len(work)-1]
		for _, next := range code[i].Next {
			if more := empty[i] &^ fills[i] &^ empty[next]; more != 0 {
				empty[next], work = empty[next]|more, append(work, next)
			}
		}
	}
	if code[x.goal].Reached {
		return empty[x.goal] == 0
	}
	// Only a recovered panic leads here, which may be at any time after a defer statement.
	proven := all == 0
	for i := range code {
		if strings.HasPrefix(code[i].Callee, "runtime.deferproc") || code[i].Reached && code[i].Returns {
			if proven = empty[i] == 0; !proven {
				break
			}
		}
	}
	return proven
}

// clearsForCollector reports whether an instruction is of the prologue, which zeroes some slots before their variables are declared.
func (x *lister) clearsForCollector(v *Variable, i int) bool {
	if v.entry == nil || v.entry.Tag == dwarf.TagFormalParameter || v.Captured || v.Escaped || x.Inlined() {
		return false
	}
	first := x.Compiled.DeclLine()
	return v.Line > first && x.fn.lineAt(x.instance, i) == first
}

// lastStoreThrough takes an instruction that puts a slot's address in a register, and returns the one by which a copy to that address is done.
func (f *function) lastStoreThrough(exposure int) int {
	address, last, line := f.code[exposure].To, exposure, 0
	for i := exposure + 1; i < len(f.code) && slices.Contains(f.code[i-1].Next, i); i++ {
		in := &f.code[i]
		switch {
		case in.Spoils>>address.At&1 != 0: // a call or a string instruction, which may make the copy
			if in.IsCall && !isBlockCopy(in.Callee) {
				return last
			}
			return i
		case in.Stores && in.Operand.Base == address:
			_, on := f.table.LineAt(in.PC)
			if line != 0 && on != line {
				return last
			}
			last, line = i, on
		case len(in.Next) > 1:
			if top := slices.Min(in.Next); top <= exposure || top > i {
				return last
			}
			last = i + 1 // past a loop that copies
		case in.Writes(address, wordSize) && (in.Width > 0 || in.Operand.IsLoaded || in.Uses>>address.At&1 == 0): // and does not just advance it
			return last
		}
	}
	return last
}

func isBlockCopy(callee string) bool {
	return strings.HasPrefix(callee, "runtime.duff") || strings.HasPrefix(callee, "runtime.mem")
}
