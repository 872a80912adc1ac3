package copier

// A pause finds some goroutines running. Only their threads say where they are.

import (
	"slices"

	"lull.example/lull/internal/image"
)

// goroutinesOf returns those of the thread whose runtime.m is at an address: its two own, which have no id, and the one that it runs.
func (c *copying) goroutinesOf(thread uint64) (all []goroutine) {
	const nearStart = 512
	for words := slices.Clone(c.keep(thread, nearStart)); len(words) >= wordSize; words = words[wordSize:] {
		// The first thread's own is a global.
		if addr := wordOf(words, 0); addr >= pageSize && isMemory(addr, c.g.Size) {
			if g := c.readGoroutine(&c.data, addr); g.thread == thread && isMemory(g.stack.Addr, g.stack.Size) {
				all = append(all, g)
			}
		}
	}
	return all
}

// addBusy adds the stack of a goroutine that is running in a frozen process, and all that a reader needs to find its place.
func (c *copying) addBusy(g goroutine) {
	const threadBytes, threadStackBytes = 2 << 10, 32 << 10 // cover a runtime.m, and a signal stack
	if c.frozen == nil {
		if c.frozen, _ = c.threads(); c.frozen == nil {
			return // it runs again
		}
	}
	c.keep(g.thread, threadBytes)
	own := slices.DeleteFunc(c.goroutinesOf(g.thread), func(other goroutine) bool { return other.id != 0 })
	for _, system := range own {
		c.keep(system.addr, c.g.Size)
	}
	for _, frozen := range c.frozen {
		thread, sp, inStack := frozen.Copied(), frozen.Registers.SP(), frozen.Registers.NextPush()
		if g.stack.Contains(inStack) {
			c.busy = append(c.busy, thread)
			thread.PC, thread.General[registerSP] = c.mem.Original(thread.PC, sp)
			c.stacks = append(c.stacks, c.readStack(g, &thread))
			return
		}
		if i := slices.IndexFunc(own, func(system goroutine) bool { return system.stack.Contains(inStack) }); i >= 0 {
			c.busy = append(c.busy, thread)
			top := topOf(own[i].stack, threadStackBytes)
			c.keep(top.Addr, top.Size)
		}
	}
	// Its thread is on another stack, so any word of this one may be in use.
	g.sp, g.pc = topOf(g.stack, minStackRoom).Addr, 0
	s := c.readStack(g, nil)
	for i := range s.words {
		s.words[i].own = true
	}
	c.stacks = append(c.stacks, s)
}

func topOf(stack image.Range, most uint64) image.Range {
	size := min(stack.Size, most)
	return image.Range{Addr: stack.End() - size, Size: size}
}

// addBusyThreads fails if the pause has ended since their stacks were read.
func (c *copying) addBusyThreads(m *image.Image) error {
	if c.frozen == nil {
		return nil
	}
	if _, err := c.threads(); err != nil {
		return ErrMoved
	}
	m.Frozen, m.Detours = c.busy, c.mem.Detours()
	return nil
}
