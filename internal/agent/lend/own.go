package lend

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

const wordSize = 8

// stepLimit bounds the run that finds what a private step will read, and codePatience the wait for its build's code.
const stepLimit, codePatience = 20 * time.Millisecond, 500 * time.Millisecond

// ownRanges lists a request's own memory in a copy: its goroutines, the records that join them to it,
// what their variables reach, and what a private step from its breakpoint will read. A snapshot keeps that for longer than the rest.
func (a *Copies) ownRanges(c *heldCopy, from io.ReaderAt, r reading) []image.Range {
	m, request, memory := c.member, r.request, &recorder{from: from}
	if r.hit != nil {
		request.G = r.hit.Registers.G()
		memory.read = a.stepRanges(m, from, r.hit.Registers, codePatience, stepLimit)
	}
	var chains []token.Chain
	var links []token.Link
	for _, link := range slices.Concat([]token.Link{request.Link}, request.StackLinks) {
		if !slices.Contains(links, link) {
			chain, _, _ := chainIn(m, memory, hostapi.DumpRequest{Start: hostapi.Start{Link: link}, G: request.G}) // a plain build has none
			links, chains = append(links, link), append(chains, chain)
		}
	}
	others := slices.Clone(request.Goroutines)
	if records, err := m.Local.CallRecords(from); err == nil {
		for i, chain := range chains {
			for _, activity := range relatedTo(records, chain) {
				others = append(others, activity.Goroutine.Addr)
			}
			goroutines := slices.Clone(others)
			for _, g := range chain.Goroutines {
				goroutines = append(goroutines, g.Addr)
			}
			for _, g := range goroutines[len(others):] {
				memory.noteSpareStack(g)
			}
			records.Footprint(links[i], goroutines, func(addr, size uint64) {
				if size == wordSize { // it may be in the table of goroutines, which is read by whole pages
					addr, size = addr&^(snapshot.PageSize-1), snapshot.PageSize
				}
				memory.note(addr, size)
			})
		}
	}
	for _, addr := range r.lookAhead(c, from, aheadSize/2).Addrs {
		memory.note(addr, target.BlockSize)
	}
	p, err := m.Copier()
	if err != nil {
		return memory.read
	}
	p = p.In(from, c.still)
	add := func(copied *image.Image, err error) {
		if err == nil { // or else a reading of the whole copy has a gap there too
			memory.read = append(memory.read, copied.Memory.Ranges...)
		}
	}
	for _, link := range links {
		if !link.IsZero() || request.G != 0 {
			add(copyStart(p, link, r.hit, request.G))
		}
	}
	const mostOthers, sizeOfOther = 64, 8 << 10
	for _, g := range others[:min(len(others), mostOthers)] {
		add(p.Goroutine(g, copier.Options{Size: sizeOfOther, Frozen: true}))
	}
	return memory.read
}

// A recorder notes what is read through it.
type recorder struct {
	from io.ReaderAt
	read []image.Range
}

func (r *recorder) note(addr, size uint64) {
	r.read = append(r.read, image.Range{Addr: addr, Size: size})
}

// noteSpareStack adds what lies just below the stack pointer of a goroutine that waits.
func (r *recorder) noteSpareStack(g uint64) {
	var record [goruntime.GSavedSP + wordSize]byte
	if _, err := r.ReadAt(record[:], int64(g)); err != nil {
		return
	}
	if low, sp := binary.LittleEndian.Uint64(record[goruntime.GStackLo:]), binary.LittleEndian.Uint64(record[goruntime.GSavedSP:]); low < sp {
		r.note(sp-min(sp-low, dump.SpareStack), min(sp-low, dump.SpareStack))
	}
}

func (r *recorder) ReadAt(buf []byte, addr int64) (int, error) {
	r.note(uint64(addr), uint64(len(buf)))
	return r.from.ReadAt(buf, addr)
}
