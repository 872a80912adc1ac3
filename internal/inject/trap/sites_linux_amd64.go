package trap

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/trap/reloc"
)

const nop = 0x90

// siteFor returns the site that traps an address, which it makes if need be.
func (p *Process) siteFor(program *codeReader, pc uint64) (s *site, err error) {
	if s = p.siteAsked[pc]; s == nil { // a step asks for the same ones again and again
		s, err = p.findSite(program, pc)
		if err != nil {
			return nil, err
		}
		p.siteAsked[pc] = s
	}
	intact, err := p.isIntact(s)
	if err != nil || intact {
		return s, err
	}
	f, err := program.functionAt(pc)
	if err != nil {
		return nil, err
	}
	return nil, f.refuse(s.pc, changedReason)
}

func (p *Process) findSite(program *codeReader, pc uint64) (*site, error) {
	f, err := program.functionAt(pc)
	if err != nil {
		return nil, err
	}
	if pc, err = f.trapAddress(pc); err != nil {
		return nil, err
	}
	if program.isDiverted(pc - program.bias) {
		return nil, f.refuse(pc, divertedReason)
	}
	if f.isAny(fatalRuntime) {
		p.header.openSignals.Store(1 << (unix.SIGTRAP - 1))
	}
	if s := p.siteAt[pc]; s != nil {
		return s, nil
	}
	if len(p.sites) == maxSites {
		return nil, f.refuse(pc, fmt.Sprintf("the process has had traps at %d addresses, and must be restarted for more", maxSites))
	}
	code, slotAt := f.code[pc-f.start:], p.header.slots+uint64(len(p.sites))*slotBytes
	if pc == p.header.ownTrap {
		code = []byte{nop}
	}
	if pc != p.header.ownTrap && p.hasForeignTrap(pc, code) {
		return nil, f.refuse(pc, "another tool, such as a uprobe, has a trap there")
	}
	slot, err := reloc.Relocate(code, pc, slotAt)
	if err != nil {
		return nil, f.refuse(pc, err.Error())
	}
	if err := cmp.Or(p.growIndex(), p.write(slot.Code, slotAt)); err != nil {
		return nil, err
	}
	at, err := p.grow(uint32(unsafe.Sizeof(site{})))
	if err != nil {
		return nil, err
	}
	s := inHeap[site](p.mapping, at)
	s.pc, s.slot = pc, slotAt
	copy(s.original[:], code)
	s.noteCodeBefore(f, program)
	p.enter(p.index(p.header.index.Load()), s)
	p.remember(s)
	return s, nil
}

func (p *Process) remember(s *site) {
	p.sites, p.siteAt[s.pc] = append(p.sites, s), s
	p.trappedPage[s.pc/pageBytes] = append(p.trappedPage[s.pc/pageBytes], s)
}

// index returns the table that a value of header.index names, or nil.
func (p *Process) index(name uint64) []atomic.Uint32 {
	first, mask := inHeap[atomic.Uint32](p.mapping, uint32(name)), name>>32
	if first == nil || uint64(uint32(name))+4*mask >= uint64(p.size.Load()) {
		return nil
	}
	return unsafe.Slice(first, mask+1)
}

func (p *Process) enter(index []atomic.Uint32, s *site) {
	for i := range uint64(len(index)) {
		if index[(s.pc*hashFactor>>40+i)%uint64(len(index))].CompareAndSwap(0, p.offsetOf(s)) {
			return
		}
	}
}

// growIndex leaves the index at most half full after one more site. An old one
// stays, as threads may be reading it.
func (p *Process) growIndex() error {
	length := uint32(len(p.index(p.header.index.Load())))
	if 2*uint32(len(p.sites)) < length {
		return nil
	}
	length = max(64, 4*length)
	at, err := p.grow(4 * length)
	if err != nil {
		return err
	}
	name := uint64(length-1)<<32 | uint64(at)
	for _, s := range p.sites {
		p.enter(p.index(name), s)
	}
	p.header.index.Store(name)
	return nil
}

// syncTrap leaves a trap at a site if it has triggers, and none if not. It leaves code that the program has changed as it is.
// If the program later puts back bytes that it saved, with a trap among them, the site is still there to handle that trap.
func (p *Process) syncTrap(s *site) error {
	intact, err := p.isIntact(s)
	if err != nil || !intact {
		return err
	}
	first := s.original[0]
	if s.triggers.Load() != 0 {
		first = int3
	}
	return p.write([]byte{first}, s.pc)
}

// recoverSites reads what an earlier agent armed, and finishes any change that
// it left half made.
func (p *Process) recoverSites() error {
	var sites []*site
	index := p.index(p.header.index.Load())
	for i := range index {
		if s := inHeap[site](p.mapping, index[i].Load()); s != nil {
			sites = append(sites, s)
		}
	}
	slices.SortFunc(sites, func(a, b *site) int { return cmp.Compare(a.slot, b.slot) })
	for n, s := range sites {
		if s.slot != p.header.slots+uint64(n)*slotBytes {
			return errForeign
		}
		p.remember(s)
		for _, t := range p.links(s) {
			if t != nil {
				p.armed[t.breakpoint()] = append(p.armed[t.breakpoint()], s)
			}
		}
	}
	for _, s := range sites {
		if err := p.syncTrap(s); err != nil {
			return err
		}
	}
	return nil
}
