package target

import (
	"io/fs"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
)

// A Copy is an image as a Process. Its only threads are those of its request.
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

// Copied returns a thread as an image keeps it.
func (f Frozen) Copied() image.Thread {
	copied := Thread{Registers: f.Registers}.Copied()
	copied.InKernel = f.InKernel
	return copied
}

func registersOf(copied image.Thread) trap.Registers {
	r := trap.Registers{General: copied.General, PC: copied.PC}
	copy(r.Float[floatsStart:floatsEnd], copied.Float)
	return r
}

// Detours returns all that Original would say, as a copy keeps it.
func (p *Local) Detours() image.Detours {
	detours := image.Detours{}
	if p.Traps != nil {
		for _, pc := range p.Traps.Detoured() {
			if original, pushed := p.Original(pc, 0); original != pc {
				detours[pc] = image.Detour{PC: original, Pushed: pushed}
			}
		}
	}
	return detours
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
	return Thread{Hit: hit, Registers: registersOf(*copied), Depth: copied.Depth, Line: copied.Line}, nil
}

// Parked implements Process.
func (c *Copy) Parked() []Thread {
	if t, err := c.Thread(trap.Hit{}); err == nil {
		return []Thread{t}
	}
	return nil
}

// Frozen implements Process.
func (c *Copy) Frozen() (threads []Frozen, _ error) {
	for _, copied := range c.Busy {
		threads = append(threads, Frozen{Registers: registersOf(copied), InKernel: copied.InKernel})
	}
	return threads, nil
}

// Original implements Process.
func (c *Copy) Original(pc, sp uint64) (uint64, uint64) { return c.Detours.Original(pc, sp) }

// Source implements Process.
func (c *Copy) Source(query SourceQuery) (string, error) {
	if c.FindSource == nil {
		return "", fs.ErrNotExist
	}
	return c.FindSource(query)
}
