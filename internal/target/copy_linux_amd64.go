package target

import (
	"io/fs"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
)

// A Copy is an image as a Process. Its only thread is the one at a breakpoint, if it has one.
type Copy struct {
	*image.Image
	Incarnation uint64
	// FindSource, if it is set, serves Source.
	FindSource func(SourceQuery) (string, error)
}

// Where the float registers lie in trap.Registers.
const floatsStart, floatsEnd = 160, 160 + 16*16

// Copied returns a thread as an image keeps it.
func (t Thread) Copied() image.Thread {
	r := &t.Registers
	return image.Thread{G: r.G(), PC: r.PC, General: r.General, Float: r.Float[floatsStart:floatsEnd], Depth: t.Depth, Line: t.Line}
}

// Identity implements Process.
func (c *Copy) Identity() Identity {
	return Identity{Incarnation: c.Incarnation, Build: BuildID(c.Build), Entry: c.Entry, Plugins: c.Plugins, Clock: c.Clock}
}

// ReadAt implements Process.
func (c *Copy) ReadAt(buf []byte, addr int64) (int, error) { return c.Memory.ReadAt(buf, addr) }

// Prefetch implements Process.
func (*Copy) Prefetch([]Range) {}

// Thread implements Process, for any hit.
func (c *Copy) Thread(hit trap.Hit) (Thread, error) {
	copied := c.Image.Thread
	if copied == nil {
		return Thread{}, trap.ErrNotParked
	}
	t := Thread{Hit: hit, Depth: copied.Depth, Line: copied.Line}
	t.Registers.General, t.Registers.PC = copied.General, copied.PC
	copy(t.Registers.Float[floatsStart:floatsEnd], copied.Float)
	return t, nil
}

// Parked implements Process.
func (c *Copy) Parked() []Thread {
	if t, err := c.Thread(trap.Hit{}); err == nil {
		return []Thread{t}
	}
	return nil
}

// Frozen implements Process.
func (*Copy) Frozen() ([]Frozen, error) { return nil, nil }

// Original implements Process.
func (*Copy) Original(pc, sp uint64) (uint64, uint64) { return pc, sp }

// Source implements Process.
func (c *Copy) Source(query SourceQuery) (string, error) {
	if c.FindSource == nil {
		return "", fs.ErrNotExist
	}
	return c.FindSource(query)
}
