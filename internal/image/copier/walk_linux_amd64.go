package copier

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
)

// Objects are copied cheapest first. A pointer costs what its holder did, and one more, and the
// logarithm of the number of its siblings: so a large table cannot crowd out a short chain. An
// object costs the logarithm of its size more, which is not passed on, and a large one comes in parts.
// What requests share has no end, so it comes last and may take only a part of the size.
const (
	deadCost     = 2                // of a root that its function has no further use for
	libraryCost  = 6                // of a root in a library's frame
	sharedCost   = 6                // of leaving an object that has a lock
	oldCost      = 2                // of leaving one of unknown type that outlived the last collection
	unknownCost  = 2                // of a function, a channel, or anything else of unknown type
	tailCost     = 4                // of what may or may not belong to a slice
	requestReach = 2*sharedCost + 2 // within which a request that is found is likely to be this one
	maxCost      = 63               // beyond which the order is that of discovery

	firstPart   = 256     // bytes of a large object; each further part is twice the last
	freeBytes   = 64      // that add nothing to an object's cost
	maxFound    = 1 << 17 // pointers in one part of an object
	batchSize   = 128
	batchCosts  = 3  // that one batch may span
	globalBytes = 64 // copied at a pointer of unknown type to a global
)

// A want is something to copy.
type want struct {
	addr  uint64
	size  uint64 // with no shape, a guess at its length, or 0
	shape *shape // nil if its type is unknown
	open  bool   // its size is a guess, and it may go on to the end of its object
	part  uint64 // how much to take at once, if this is the rest of an object
	rank
}

func (w want) sizeCost() int {
	if w.shape == nil {
		return 0
	}
	return bits.Len64((min(w.size, max(w.part, firstPart, w.shape.size)) - 1) / freeBytes)
}

type rank struct {
	cost int
	tier tier
}

// Each tier may take a part of the room of the one before.
type tier uint8

const (
	own     tier = iota
	shared       // it lies behind a lock
	foreign      // only a library's frame or a guess leads to it
	tiers
)

func (r rank) plus(cost int) rank { return rank{r.cost + cost, r.tier} }

func (r rank) atLeast(t tier) rank { return rank{r.cost, max(r.tier, t)} }

func (r rank) sharing() rank {
	if r.tier > own {
		return r.plus(1)
	}
	return rank{r.cost + sharedCost, shared}
}

func (c *copying) hasRoom(r rank) bool { return slices.Min(c.room[:r.tier+1]) > 0 }

// guessed stands for the shape of memory that may have a pointer in any word.
var guessed = &shape{size: wordSize}

type sighting struct {
	addr, size uint64
	shape      *shape
}

// A queue holds wants by cost.
type queue struct {
	wants [maxCost + 1][]want
	taken [maxCost + 1]int
	seen  map[sighting]tier
}

func (q *queue) reset() {
	for cost := range q.wants {
		q.wants[cost], q.taken[cost] = q.wants[cost][:0], 0
	}
	if q.seen == nil {
		q.seen = map[sighting]tier{}
	}
	clear(q.seen)
}

// isNew reports whether something has yet to be copied with as good a claim.
func (q *queue) isNew(w want) bool {
	key := sighting{addr: w.addr, size: w.size, shape: w.shape}
	if best, seen := q.seen[key]; seen && best <= w.tier {
		return false
	}
	q.seen[key] = w.tier
	return true
}

func (c *copying) push(w want) {
	if c.hasRoom(w.rank) && c.limit.Work(1) && c.limit.Hold(uint64(unsafe.Sizeof(w))) {
		cost := min(max(w.cost, 0)+w.sizeCost(), maxCost)
		c.queue.wants[cost] = append(c.queue.wants[cost], w)
	}
}

// nextBatch takes the cheapest wants.
func (c *copying) nextBatch() []want {
	q := &c.queue
	c.batch = c.batch[:0]
	for cost, end := 0, maxCost+1; cost < end; cost++ {
		for ; q.taken[cost] < len(q.wants[cost]) && len(c.batch) < batchSize; q.taken[cost]++ {
			if w := q.wants[cost][q.taken[cost]]; c.hasRoom(w.rank) && q.isNew(w) {
				c.batch, end = append(c.batch, w), min(end, cost+batchCosts)
			}
		}
	}
	return c.batch
}

// walk copies what is wanted, and what that points to, until it has some bytes in all. It reports whether there is no more to copy.
func (c *copying) walk(goal int) (isDone bool) {
	for c.room[own] > 0 && !c.hasReadEnough() {
		if c.size-c.room[own] >= goal {
			return false
		}
		batch := c.nextBatch()
		if len(batch) == 0 {
			break
		}
		c.findSpans(batch)
		admitted := batch[:0]
		for _, w := range batch {
			if c.admit(&w) {
				admitted = append(admitted, w)
				c.data.need(w.addr, w.size)
			}
		}
		for _, w := range admitted {
			data := c.keep(w.addr, w.size)
			if w.shape == guessed {
				c.scanWords(data, w.rank)
			} else if len(w.shape.pointers) > 0 {
				c.scanValues(data, w.shape, w.rank)
			}
			c.pushFound()
		}
	}
	return true
}

// hasReadEnough bounds the time and memory that a heap of tiny, scattered objects can take.
func (c *copying) hasReadEnough() bool {
	return c.limit.Spent() || len(c.data.bytes)+len(c.tables.bytes) > 1<<20+min(16*c.size, 3*image.MaxSize/2)
}

// admit settles how much of a want to copy now, and charges for it.
func (c *copying) admit(w *want) bool {
	if !c.hasRoom(w.rank) {
		return false
	}
	if w.open {
		c.close(w)
	}
	if w.shape == nil && !c.bound(w) {
		return false
	}
	part := min(max(w.part, firstPart), uint64(c.room[own]))
	if w.shape.size > uint64(c.room[own])+pageSize {
		w.shape = guessed
	}
	if part = max(part-part%w.shape.size, w.shape.size); w.size > part {
		c.push(want{addr: w.addr + part, size: w.size - part, shape: w.shape, part: 2 * part, rank: w.rank})
		w.size = part
	}
	for t := range w.tier + 1 {
		c.room[t] -= int(w.size)
	}
	return true
}

// close finds the extent of a slice whose length is in doubt.
func (c *copying) close(w *want) {
	if s := c.spans[w.addr>>goruntime.PageShift]; s.Contains(w.addr) {
		whole := s.objectAt(w.addr).End() - w.addr
		whole = max(whole-whole%w.shape.size, w.shape.size)
		if w.size = min(w.size, whole); whole > w.size {
			tail := w.plus(tailCost)
			if w.size > w.shape.size { // it had a length
				tail = tail.atLeast(shared)
			}
			c.push(want{addr: w.addr + w.size, size: whole - w.size, shape: w.shape, rank: tail})
		}
	}
}

// bound finds the extent of an object of unknown type, and reports whether it has yet to be copied.
func (c *copying) bound(w *want) bool {
	const headerFrom, maxElement = 512, 16
	s, length := c.spans[w.addr>>goruntime.PageShift], w.size
	if c.loaded.Contains(w.addr - c.bias) {
		w.addr, w.size, w.shape, w.rank = w.addr&^(wordSize-1), max(globalBytes, length+wordSize), guessed, w.sharing()
		return true
	}
	if !s.Contains(w.addr) {
		return false
	}
	object := s.objectAt(w.addr)
	if !s.scanned {
		// In a large buffer, the word after the pointer may be the length of a string, or of a slice of anything.
		if w.shape, w.size = oneByte.shape.Load(), object.End()-w.addr; object.Size > firstPart {
			head, whole := min(w.size, cmp.Or(length, freeBytes)), min(w.size, cmp.Or(length*maxElement, w.size))
			if w.size = head; whole > head {
				c.push(want{addr: w.addr + head, size: whole - head, shape: w.shape, rank: w.plus(tailCost).atLeast(shared)})
			}
		}
		return true
	}
	if object.Size <= headerFrom {
		w.part = object.Size
	} else {
		object = image.Range{Addr: w.addr &^ (wordSize - 1), Size: object.End() - w.addr&^(wordSize-1)}
	}
	w.addr, w.size, w.shape = object.Addr, object.Size, guessed
	if !c.queue.isNew(*w) {
		return false
	}
	if c.isOld(s, w.addr) {
		w.rank = w.plus(oldCost).atLeast(shared)
	}
	if c.roots.Frames != nil { // the program's own data has types
		w.rank = w.plus(unknownCost).atLeast(foreign)
	}
	return true
}

// keep puts a range in the image, and returns as much of it as there is.
func (c *copying) keep(addr, size uint64) []byte {
	data := c.data.view(addr, size)
	if len(data) > 0 {
		c.kept = append(c.kept, image.Range{Addr: addr, Size: uint64(len(data))})
	}
	return data
}

// find notes a pointer of the object that is being scanned.
func (c *copying) find(w want) {
	if len(c.found) < maxFound && w.addr >= pageSize && w.addr>>goruntime.AddressBits == 0 && !c.isConstant(w.addr) && !c.inStacks(w.addr) && c.limit.Work(1) {
		c.found = append(c.found, w)
	}
}

func (c *copying) pushFound() {
	cost := 1 + bits.Len(uint(max(len(c.found), 1)-1))
	for _, w := range c.found {
		w.cost += cost
		c.push(w)
	}
	c.found = c.found[:0]
}

func (c *copying) findValues(addr, count uint64, s *shape, r rank) {
	const maxCount = 1 << 30
	if s.ofRequest && r.tier > own && r.cost < requestReach {
		r = rank{cost: r.cost - sharedCost}
	}
	if s.size > 0 && count > 0 && count < maxCount {
		c.find(want{addr: addr, size: count * s.size, shape: s, rank: r})
	}
}

func (c *copying) scanValues(data []byte, s *shape, holder rank) {
	r := holder
	if s.locked {
		r = r.sharing()
	}
	for ; uint64(len(data)) >= s.size && c.limit.Work(uint64(len(s.pointers))); data = data[s.size:] {
		for _, p := range s.pointers {
			word, next := wordOf(data, p.offset), uint64(0)
			if word == 0 {
				continue
			}
			if p.offset+2*wordSize <= s.size {
				next = wordOf(data, p.offset+wordSize)
			}
			switch p.kind {
			case toValue:
				c.findValues(word, 1, c.resolve(p.to), r)
			case toUnknown:
				c.find(want{addr: word, rank: r.plus(unknownCost)})
			case toElements:
				c.findValues(word, next, c.resolve(p.to), r)
			case toGroups:
				c.findValues(word, next+1, c.resolve(p.to), r)
			case toDirectory:
				if next == 0 {
					c.findValues(word, 1, c.resolve(p.to), r)
				}
			case toMethods, toContext:
				way := r
				if p.kind == toContext { // a context has a lock, but is the request's own, and so are its parents
					way = holder.plus(-1)
				}
				if !c.findInterface(word, next, way) {
					c.find(want{addr: next, rank: way})
				}
			}
		}
	}
}

// findInterface reports whether two words are an interface, and notes what it holds.
func (c *copying) findInterface(first, second uint64, r rank) bool {
	s := c.dynamicTypeOf(first).shape
	if s == nil {
		return false
	}
	c.find(want{addr: first, size: goruntime.ItabSize, shape: oneByte.shape.Load(), rank: r})
	if s.direct && s.size == wordSize {
		var word [wordSize]byte
		putWord(word[:], second)
		c.scanValues(word[:], s, r)
	} else {
		c.findValues(second, 1, s, r)
	}
	return true
}

func (c *copying) scanWords(data []byte, r rank) {
	for ; len(data) >= wordSize; data = data[wordSize:] {
		word, next := wordOf(data, 0), uint64(0)
		if word < pageSize {
			continue
		}
		if len(data) >= 2*wordSize {
			next = wordOf(data, wordSize)
		}
		if c.looksLikeInterface(word, next) && c.findInterface(word, next, r) {
			data = data[wordSize:]
		} else {
			c.findGuess(word, next, r)
		}
	}
}

// mayPoint reports whether a word could be a pointer to a Go variable.
func (c *copying) mayPoint(word uint64) bool {
	return c.loaded.Contains(word-c.bias) || c.arenaOf(word) != 0
}

func (c *copying) looksLikeInterface(first, second uint64) bool {
	const mappedFrom = 0x7000_0000_0000 // where the kernel puts what the runtime allocates for itself
	return (c.isConstant(first) || first > mappedFrom && first>>goruntime.AddressBits == 0) && c.mayPoint(second)
}

// findGuess notes a word that may be a pointer, with a length after it.
func (c *copying) findGuess(word, next uint64, r rank) {
	if next > image.MaxSize {
		next = 0
	}
	if c.mayPoint(word) {
		c.find(want{addr: word, size: next, rank: r})
	}
}
