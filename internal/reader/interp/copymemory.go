package interp

import "encoding/binary"

// touches has what the first goroutine of a Copy has done to the process's memory, for as long as its Course had an IsEdge.
type touches struct {
	touched map[uint64]touch // by page
	// first is that goroutine, and firstSize the size of its g.
	first, firstSize uint64
	// low and high bound its present stack.
	low, high uint64
	// HasPickedCode says that a library has asked what the processor has. It may then take another way than in the process, to the same result.
	HasPickedCode bool
}

// A touch has a bit for each byte of a page.
type touch struct{ used, written [pageSize / 64]uint64 }

// isPrivate reports whether no other goroutine can have reached an address, as long as the first has not synchronised with any.
func (c *Copy) isPrivate(addr uint64) bool {
	return c.isOwn(addr) || addr-c.low < c.high-c.low || addr-c.first < c.firstSize
}

// sharedLoad is the last argument of Course.IsEdge.
func (c *Copy) sharedLoad(in *instruction) uint64 {
	if !in.mayAcquire {
		return 0
	}
	addr := c.address(&in.b)
	if in.b.register == pc {
		addr += uint64(in.length)
	}
	if c.isPrivate(addr) {
		return 0
	}
	return addr
}

func (c *Copy) noteAccess(addr, size uint64, writes bool) {
	if watches := c.course.Watches; writes && watches != nil && c.peek(c.r[tls]) != c.g0 && watches(addr, size) {
		c.written = true
	}
	if c.course.IsEdge == nil || c.isPrivate(addr) {
		return
	}
	if p, ok := c.presetAt(addr); ok && p.picksCode {
		c.HasPickedCode = true
	}
	t := c.touched[addr/pageSize]
	before := t
	for at := addr % pageSize; at < addr%pageSize+size; at++ {
		t.used[at/64] |= 1 << (at % 64)
		t.written[at/64] |= bit(writes) << (at % 64)
	}
	if t != before {
		c.touched[addr/pageSize] = t
	}
}

// presetAt returns the one that has an address, if the copy does not have the process's value there.
func (c *Copy) presetAt(addr uint64) (_ preset, ok bool) {
	in, bias := c.moduleAt(addr)
	if in == nil {
		return preset{}, false
	}
	if list := in.presetsFrom(addr - bias); len(list) > 0 && list[0].addr <= addr-bias && !list[0].onlyInCalls && list[0].source != initial {
		return list[0], true
	}
	return preset{}, false
}

// Touched reports whether the first goroutine has used all of a range, or had it to itself. It also
// reports whether it has written any of that outside its stack. It knows only of runs whose Course had an IsEdge.
func (c *Copy) Touched(addr, size uint64) (all, written bool) {
	if _, isPreset := c.presetAt(addr); isPreset {
		return false, true
	}
	all = true
	for ; size > 0; addr, size = addr+1, size-1 {
		if c.isPrivate(addr) {
			written = written || c.isOwn(addr) && !c.isInStack(addr)
			continue
		}
		t, at := c.touched[addr/pageSize], addr%pageSize
		all, written = all && t.used[at/64]>>(at%64)&1 != 0, written || t.written[at/64]>>(at%64)&1 != 0
	}
	return all, written
}

func (c *Copy) isInStack(addr uint64) bool { return c.Forward(addr)-c.low < c.high-c.low }

// A stackMove is a goroutine's from a stack that it has outgrown.
type stackMove struct{ low, high, newHigh uint64 }

// Forward returns where the object at an address is now. The runtime leaves a pointer into a stack
// as it is if the code is done with it, but a reader may still follow that. A copy never reuses a stack.
func (c *Copy) Forward(addr uint64) uint64 {
	for _, m := range c.moves {
		if addr-m.low < m.high-m.low {
			addr += m.newHigh - m.high
		}
	}
	return addr
}

// ReadOver reads the copy's memory, and takes from the process what the copy has not used. It changes nothing.
func (c *Copy) ReadOver(process Memory, buf []byte, addr uint64) error {
	for addr = c.Forward(addr); len(buf) > 0; {
		start := addr % pageSize
		part, p := buf[:min(uint64(len(buf)), pageSize-start)], c.pages[addr/pageSize]
		switch {
		case p == nil && c.isOwn(addr):
			clear(part)
		case p == nil:
			if err := process.Read(part, addr); err != nil {
				return err
			}
		case p.whole:
			copy(part, p.data[start:])
		default:
			filled := *p
			if err := (&memory{source: process, expect: func(uint64) {}}).fill(&filled, start, start+uint64(len(part))); err != nil {
				return err
			}
			copy(part, filled.data[start:])
		}
		buf, addr = buf[len(part):], addr+uint64(len(part))
	}
	return nil
}

// peek reads a word for the model of the runtime, and not for the program. One that cannot be read is zero.
func (c *Copy) peek(addr uint64) uint64 {
	var word [wordSize]byte
	if addr < nilBytes || c.ReadOver(c.source, word[:], addr) != nil {
		return 0
	}
	return binary.LittleEndian.Uint64(word[:])
}

// peekField is peek for a field of a struct, of which the build may have neither.
func (c *Copy) peekField(addr uint64, structure, field string) uint64 {
	offset, ok := c.program.layout(structure, field)
	if !ok || addr == 0 {
		return 0
	}
	return c.peek(addr + offset)
}

// peekText reads a field that is a string or a slice of bytes, or the start of a long one.
func (c *Copy) peekText(addr uint64, structure, field string) string {
	const longest = 200
	offset, ok := c.program.layout(structure, field)
	if !ok || addr == 0 {
		return ""
	}
	text := make([]byte, min(c.peek(addr+offset+wordSize), longest))
	if c.ReadOver(c.source, text, c.peek(addr+offset)) != nil {
		return ""
	}
	return string(text)
}

// G returns the address of the g that runs.
func (c *Copy) G() uint64 { return c.g }

// TopOf returns the end of a goroutine's stack, or zero if the copy has not come to that goroutine. A frame stays as far from there when the stack moves.
func (c *Copy) TopOf(g uint64) uint64 {
	p, at := c.pages[(g+wordSize)/pageSize], (g+wordSize)%pageSize
	if p == nil || !p.has(at) {
		return 0
	}
	return binary.LittleEndian.Uint64(p.data[at:])
}

// ReturnAddress is for a function that has only just been called.
func (c *Copy) ReturnAddress() uint64 { return c.peek(c.r[sp]) }
