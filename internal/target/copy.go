package target

import (
	"io/fs"
	"sync"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
)

// A Copy is an image as a Process, whatever its scope and wherever its contents are.
type Copy struct {
	*image.Image
	Incarnation uint64
	// Store has the image's contents, unless it holds them itself. It may have a method Prefetch, as a Process does.
	Store image.Store
	// Hit is the thread to read, in an image of a whole process. Several hits of one pause share such an image.
	Hit *Thread
	// FindSource, if it is set, serves Source.
	FindSource func(SourceQuery) (string, error)

	listing sync.Once
	parked  []Thread
	frozen  []Frozen
}

// Identity implements Process.
func (c *Copy) Identity() Identity {
	return Identity{Incarnation: c.Incarnation, Build: BuildID(c.Build), Entry: c.Entry, Plugins: c.Plugins, Clock: c.Clock}
}

// ReadAt implements Process.
func (c *Copy) ReadAt(buf []byte, addr int64) (int, error) {
	return c.Memory.ReadFrom(c.Store, buf, uint64(addr))
}

// Prefetch implements Process.
func (c *Copy) Prefetch(ranges []Range) {
	if far, ok := c.Store.(interface{ Prefetch([]Range) }); ok {
		far.Prefetch(ranges)
	}
}

// Thread implements Process. An image of a request has one thread, which stands for any hit.
func (c *Copy) Thread(hit trap.Hit) (Thread, error) {
	switch {
	case c.Image.Thread != nil:
		thread := threadOf(*c.Image.Thread)
		thread.Hit = hit
		return thread, nil
	case c.Hit != nil && c.Hit.Hit.Seq == hit.Seq:
		return *c.Hit, nil
	}
	return Thread{}, trap.ErrNotParked
}

// Parked implements Process.
func (c *Copy) Parked() []Thread {
	c.listing.Do(c.listThreads)
	return c.parked
}

// Frozen implements Process.
func (c *Copy) Frozen() ([]Frozen, error) {
	c.listing.Do(c.listThreads)
	return c.frozen, nil
}

func (c *Copy) listThreads() {
	if c.Image.Thread != nil {
		c.parked = append(c.parked, threadOf(*c.Image.Thread))
	}
	for _, copied := range c.Image.Parked {
		c.parked = append(c.parked, threadOf(copied))
	}
	for _, copied := range c.Image.Frozen {
		c.frozen = append(c.frozen, Frozen{Registers: threadOf(copied).Registers, InKernel: copied.InKernel, Unseen: copied.Unseen})
	}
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
