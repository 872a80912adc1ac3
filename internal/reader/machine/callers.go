package machine

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/reader/symbols"
)

// CallsOf lists each direct call of some functions, with the compiled function that makes it.
func (p *Program) CallsOf(isWanted func(callee *symbols.Func) bool) iter.Seq2[*symbols.Func, Call] {
	entries := map[uint64]bool{}
	for _, fn := range p.table.Funcs() {
		if fn.Entry != 0 && isWanted(fn) {
			entries[fn.Entry] = true
		}
	}
	return func(yield func(*symbols.Func, Call) bool) {
		for _, fn := range p.table.Funcs() {
			if fn.Entry == 0 || !p.mayCall(fn, entries) {
				continue
			}
			for _, call := range p.Outline(fn).Calls {
				if entries[call.Target] && !yield(fn, call) {
					return
				}
			}
		}
	}
}

// mayCall only searches the bytes, since it would take seconds to decode a whole build.
func (p *Program) mayCall(fn *symbols.Func, entries map[uint64]bool) bool {
	const call, jump, length = 0xe8, 0xe9, 5
	code := p.bytesOf(fn)
	for at := range len(code) - length + 1 {
		if code[at] != call && code[at] != jump {
			continue
		}
		if distance := int32(binary.LittleEndian.Uint32(code[at+1:])); entries[fn.Entry+uint64(at+length+int(distance))] {
			return true
		}
	}
	return false
}

// FixedFirstArgument returns the first word that the call at an address passes, or zero unless the code just before makes that a constant.
func (c Code) FixedFirstArgument(pc uint64) uint64 {
	held := Cell{Register, regnum.AMD64_Rax}
	for i := c.Find(pc); i > 0 && !c[i].Joins && slices.Contains(c[i-1].Next, i) && !c[i-1].IsCall; i-- {
		switch in := &c[i-1]; {
		case !in.Writes(held, wordSize):
		case in.To == held && in.IsFixed:
			return uint64(in.Fixed)
		case in.To == held && in.From.Kind == Register:
			held = in.From
		default:
			return 0
		}
	}
	return 0
}

// HasClosureInFrame reports whether the code makes a closure of the function at an address in its own frame, as it does if that cannot escape.
func (c Code) HasClosureInFrame(entry uint64) bool {
	for i := range c {
		if !c[i].IsFixed || c[i].Global != entry {
			continue
		}
		_, end := c.StraightFrom(i)
		for j := i + 1; j < end && !c[j].Writes(c[i].To, wordSize); j++ {
			if c[j].From == c[i].To && c[j].To.Kind == Slot {
				return true
			}
		}
	}
	return false
}
