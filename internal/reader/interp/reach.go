package interp

import (
	"debug/elf"
	"slices"
)

// Globals returns addresses of variables that some functions may read, and that a copy must therefore
// hold, nearest first. It follows their direct calls to a depth, except to those that it is told to skip.
// All addresses are those of the executable's file.
func (p *Program) Globals(entries []uint64, depth int, skip func(entry uint64) bool) (globals []uint64) {
	const maxBlocks = 20_000
	m, seen := p.modules[0], map[uint64]bool{}
	isNew := func(addr uint64) bool {
		known := seen[addr]
		seen[addr] = true
		return !known
	}
	for ; depth >= 0; depth-- {
		var callees []uint64
		for work := slices.Clone(entries); len(work) > 0 && len(seen) < maxBlocks; work = work[1:] {
			addr := work[0]
			if !m.isCode(addr) || m.hooks[addr] != nil || !isNew(addr) {
				continue
			}
			b := m.block(addr)
			for i := range b.code {
				in := &b.code[i]
				addr += uint64(in.length)
				for _, o := range []operand{in.a, in.b, in.c} {
					if at := addr + o.value; o.kind == inMemory && o.register == pc && m.isVariable(at) && isNew(at) {
						globals = append(globals, at)
					}
				}
			}
			last := &b.code[len(b.code)-1]
			switch to := addr + last.a.value; {
			case last.a.kind != relative || skip(to):
			case last.flow == calls:
				callees = append(callees, to)
			default:
				work = append(work, to)
			}
			if last.flow != leaves {
				work = append(work, addr)
			}
		}
		entries = callees
	}
	return globals
}

// isVariable reports whether a call would read an address from the process.
func (m *module) isVariable(addr uint64) bool {
	isWritable := func(s *elf.Prog) bool {
		return s.Type == elf.PT_LOAD && s.Flags&elf.PF_W != 0 && addr-s.Vaddr < s.Memsz
	}
	list := m.presetsFrom(addr)
	return slices.ContainsFunc(m.file.Progs, isWritable) && (len(list) == 0 || list[0].addr > addr)
}
