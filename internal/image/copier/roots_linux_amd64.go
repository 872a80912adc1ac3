package copier

import (
	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
)

func rankOf(w stackWord) (r rank) {
	if !w.live && w.depth > 0 {
		r.cost += deadCost
	}
	if !w.own {
		r = rank{r.cost + libraryCost, foreign}
	}
	return r
}

// addTypedRoots puts a stack in the image, and wants what its words of known type point to.
func (c *copying) addTypedRoots(s *stack) {
	c.keep(s.used.Addr, s.used.Size)
	for _, root := range s.roots {
		c.addTypedRoot(root, &s.words[root.Slot], &s.words[root.Next])
	}
	for i := 1; i < len(s.words); i++ {
		if first, second := &s.words[i-1], &s.words[i]; !second.wanted && (second.own || second.live) {
			c.addTypedRoot(image.Root{Kind: image.RootInterface}, first, second)
		}
	}
	for i := 1; s.thread != nil && i < len(goruntime.ArgumentRegisters); i++ {
		first, second := s.thread.General[goruntime.ArgumentRegisters[i-1]], s.thread.General[goruntime.ArgumentRegisters[i]]
		c.addTypedRoot(image.Root{Kind: image.RootInterface}, &stackWord{value: first}, &stackWord{value: second, own: true, live: true})
	}
}

func (c *copying) addTypedRoot(root image.Root, w, next *stackWord) {
	if w.value < pageSize {
		return
	}
	switch r := rankOf(*w); root.Kind {
	case image.RootPointer:
		c.findValues(w.value, 1, c.shapeAt(root.Type), r)
	case image.RootMap:
		var word [wordSize]byte
		if m := c.shapeAt(root.Type); m.size == wordSize {
			putWord(word[:], w.value)
			c.scanValues(word[:], m, r)
		}
	case image.RootSlice:
		count := uint64(1)
		if next != w && next.value <= image.MaxSize {
			count = max(next.value, 1)
		}
		if c.findValues(w.value, count, c.shapeAt(root.Type), r); len(c.found) > 0 {
			c.found[0].open = true
		}
	case image.RootInterface:
		if c.looksLikeInterface(w.value, next.value) {
			c.findInterface(w.value, next.value, rankOf(*next))
		}
		w = next
	case image.RootFunc:
		if c.arenaOf(w.value) != 0 {
			c.keep(w.value, wordSize)
		}
	case image.RootStamp, image.RootString:
	}
	for _, found := range c.found {
		if found.addr == w.value && found.shape != nil {
			if w.wanted = true; w.live { // a dead slot may hold anything
				c.labels[w.value] = found
			}
		}
	}
	c.pushRoots()
}

// addOtherRoots wants what the registers and the rest of a stack may point to.
func (c *copying) addOtherRoots(s *stack) {
	add := func(word, next uint64, r rank) {
		if label, known := c.labels[word]; known {
			label.rank = r
			c.push(label)
		} else if word != s.addr {
			c.findGuess(word, next, r)
			c.pushRoots()
		}
	}
	for _, root := range s.roots { // a string whose slot or address has been taken for another variable's
		w, length := s.words[root.Slot], s.words[root.Next].value
		if _, taken := c.labels[w.value]; root.Kind == image.RootString && (taken || w.wanted) && length <= image.MaxSize {
			c.findValues(w.value, length, oneByte.shape.Load(), rankOf(w))
			c.pushRoots()
		}
	}
	if s.thread != nil {
		for _, word := range s.thread.General {
			add(word, 0, rank{})
		}
	}
	for i, w := range s.words {
		if w.value < pageSize || w.wanted || !w.own && c.size <= image.DefaultSize && (!w.live || s.thread == nil) {
			continue
		}
		r, next := rankOf(w), uint64(0)
		if i+1 < len(s.words) {
			next = s.words[i+1].value
		}
		if w.typed && !w.live && next > image.MaxSize { // most likely a temporary, unless it is a string
			r = r.sharing()
		}
		add(w.value, next, r)
	}
}

// pushRoots is pushFound for pointers that do not share a cost.
func (c *copying) pushRoots() {
	for _, w := range c.found {
		c.push(w)
	}
	c.found = c.found[:0]
}
