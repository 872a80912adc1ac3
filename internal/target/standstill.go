package target

import (
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
)

// A Standstill is all that a process has at one moment, but for its memory.
type Standstill struct {
	Identity Identity
	Parked   []Thread
	Frozen   []Frozen
	Detours  image.Detours
}

// Describe fills in those parts of an image.
func (s Standstill) Describe(m *image.Image) {
	s.Identity.Describe(m)
	m.Parked, m.Frozen, m.Detours = nil, nil, s.Detours
	for _, thread := range s.Parked {
		m.Parked = append(m.Parked, thread.Copied())
	}
	for _, thread := range s.Frozen {
		m.Frozen = append(m.Frozen, thread.Copied())
	}
}

// Describe says in an image which build it is of, and at what moment.
func (id Identity) Describe(m *image.Image) {
	m.Arch, m.Build, m.Entry, m.Plugins, m.Clock = image.AMD64, string(id.Build), id.Entry, id.Plugins, id.Clock
}

// Where the float registers lie in trap.Registers. What follows them is not used.
const floatsStart, floatsEnd = 160, 160 + 16*16

// Copied returns a thread as an image keeps it.
func (t Thread) Copied() image.Thread {
	r := &t.Registers
	return image.Thread{
		G: r.G(), PC: r.PC, General: r.General, Flags: r.Flags, Float: r.Float[floatsStart:floatsEnd], FloatControl: r.Float[:floatsStart],
		Hit: t.Hit.Seq, Depth: t.Depth, Line: t.Line,
	}
}

// Copied returns a thread as an image keeps it.
func (f Frozen) Copied() image.Thread {
	copied := Thread{Registers: f.Registers}.Copied()
	copied.InKernel, copied.Unseen = f.InKernel, f.Unseen
	return copied
}

// threadOf undoes Copied. Of the hit, only its number and its place were kept.
func threadOf(copied image.Thread) Thread {
	r := trap.Registers{General: copied.General, PC: copied.PC, Flags: copied.Flags, Goroutine: copied.G}
	copy(r.Float[:floatsStart], copied.FloatControl)
	copy(r.Float[floatsStart:floatsEnd], copied.Float)
	return Thread{Hit: trap.Hit{Seq: copied.Hit, PC: copied.PC}, Registers: r, Depth: copied.Depth, Line: copied.Line}
}
