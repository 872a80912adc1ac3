package memory

import (
	"fmt"

	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/target"
)

// A Relocation converts between the addresses of one process and those of its
// build's symbols. Addresses outside the executable's image are left alone.
type Relocation struct {
	image   stack.Span
	shift   uint64 // from a symbol's address to the process's
	plugins []Relocation
}

// RelocationTo is that of a process of the build.
func (e *File) RelocationTo(process target.Identity) Relocation {
	r := Relocation{image: e.Image, shift: process.Entry - e.Entry}
	for i, plugin := range e.Plugins[:min(len(e.Plugins), len(process.Plugins))] {
		r.plugins = append(r.plugins, Relocation{image: plugin.Image, shift: process.Plugins[i] - plugin.Bias})
	}
	return r
}

// ToProcess converts an address of the symbols.
func (r Relocation) ToProcess(addr uint64) uint64 {
	if r.image.Contains(addr) {
		return addr + r.shift
	}
	for _, plugin := range r.plugins {
		addr = plugin.ToProcess(addr)
	}
	return addr
}

// ToSymbols converts an address of the process.
func (r Relocation) ToSymbols(addr uint64) uint64 {
	if r.image.Contains(addr - r.shift) {
		return addr - r.shift
	}
	for _, plugin := range r.plugins {
		addr = plugin.ToSymbols(addr)
	}
	return addr
}

// Key is equal for processes that have the build at the same addresses.
func (r Relocation) Key() string { return fmt.Sprint(r.shift, r.plugins) }

// Unloaded stands in for a process that has the build at the addresses of its file.
func (e *File) Unloaded() target.Unloaded {
	unloaded := target.Unloaded{Entry: e.Entry - e.Bias}
	for _, plugin := range e.Plugins {
		unloaded.Plugins = append(unloaded.Plugins, plugin.Bias-pieBias)
	}
	return unloaded
}

// Linked returns the address that the build's file has for a symbol's: see cond.Locate.
func (e *File) Linked(addr uint64) (uint64, bool) {
	if e.At(addr) != e {
		return addr - pieBias, true
	}
	return addr - e.Bias, e.Image.Contains(addr) || addr == e.Image.End
}
