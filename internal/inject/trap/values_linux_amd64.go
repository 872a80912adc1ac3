package trap

import (
	"cmp"
	"slices"
)

// EachKeptArea calls note with the parts of the process's memory that may hold values from Keep, which a snapshot needs.
// They are all of the heap but its rings, so an agent knows them with no list of what earlier agents kept.
func (p *Process) EachKeptArea(note func(addr, size uint64)) {
	if !p.use() {
		return
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	end := uint64(min(p.header.heapEnd, p.size.Load()))
	rings := []span{{end, end}}
	for tier := range p.header.rings {
		r := &p.header.rings[tier]
		if r.window.Load() != 0 {
			rings = append(rings, span{min(uint64(r.at), end), uint64(r.at) + uint64(r.length)*uint64(entryBytes)})
		}
	}
	if r := p.noteRing(); r != nil {
		rings = append(rings, span{min(uint64(r.at), end), uint64(r.at) + noteRingBytes + pageBytes})
	}
	slices.SortFunc(rings, func(a, b span) int { return cmp.Compare(a.Start, b.Start) })
	at := uint64(heapAt)
	for _, r := range rings {
		if at < r.Start {
			note(p.header.base+at, r.Start-at)
		}
		at = max(at, r.End)
	}
}
