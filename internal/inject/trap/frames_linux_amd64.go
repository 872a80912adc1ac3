package trap

import (
	"encoding/binary"
	"io"
	"os"
	"slices"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/token/abi"
)

// A condition may follow a pointer that its function is done with. While one is armed, the collector of a program
// from lull build keeps whatever that function's frames point to, so that the condition finds the object.

// keptSites is a copy of the runtime's table of such places.
type keptSites struct {
	addr  uint64 // zero if the program has none
	sites []abi.LullKeptSite
}

// keepFrames makes some places the only ones of a breakpoint in that table. A place is left out
// if the table is full or cannot be reached, since its hits bear the mark Unsure in any case.
func (p *Process) keepFrames(id uint32, places []Place) {
	if p.kept == nil {
		p.kept = p.readKeptSites()
	}
	if p.kept == nil || p.kept.addr == 0 {
		return
	}
	sites := slices.DeleteFunc(slices.Clone(p.kept.sites), func(s abi.LullKeptSite) bool { return s.Breakpoint == uint64(id) })
	for _, place := range places {
		if place.MayBeFreed != nil && len(sites) < abi.LullKeptSites {
			sites = append(sites, abi.LullKeptSite{PC: place.PC, Breakpoint: uint64(id)})
		}
	}
	if slices.Equal(sites, p.kept.sites) {
		return
	}
	var table [abi.LullKeptSites]abi.LullKeptSite
	copy(table[:], sites)
	if data, err := binary.Append(nil, binary.LittleEndian, table); err == nil && p.write(data, p.kept.addr) == nil {
		p.kept.sites = sites
	}
}

// readKeptSites finds what an earlier agent has left in the table. It returns nil if the process cannot be read.
func (p *Process) readKeptSites() *keptSites {
	exe, err := os.Open(proc.Path(p.pid, "exe"))
	if err != nil {
		return nil
	}
	defer exe.Close()
	img, err := imageOf(exe)
	if err != nil || !p.alive() { // it may be another program by now
		return nil
	}
	if img.keptSites == 0 {
		return &keptSites{}
	}
	addr, table := p.header.text-img.text.Addr+img.keptSites, make([]abi.LullKeptSite, abi.LullKeptSites)
	if binary.Read(io.NewSectionReader(p.memory, int64(addr), int64(binary.Size(table))), binary.LittleEndian, table) != nil {
		return nil
	}
	return &keptSites{addr, slices.DeleteFunc(table, func(s abi.LullKeptSite) bool { return s.PC == 0 })}
}
