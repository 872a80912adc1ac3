package trap

import (
	"math/bits"
	"slices"
	"unsafe"
)

const triggerBytes = int(unsafe.Sizeof(trigger{}))

// An allocator hands out the heap in blocks whose size is a power of two. It
// lives in the agent, so a restart forgets only the blocks that were free.
type allocator struct {
	free    map[uint32][]uint32 // offsets in the file, by size
	retired []retiredTrigger
}

// A retiredTrigger is off its site's list, but a thread may still be reading it.
type retiredTrigger struct {
	site *site
	at   uint32
}

// triggerAt returns nil at the end of a list.
func (p *Process) triggerAt(at uint32) *trigger { return inHeap[trigger](p.mapping, at) }

// newTrigger returns the offset of a trigger that is blank but for its condition.
func (p *Process) newTrigger(code []byte) (uint32, error) {
	size := uint32(1) << bits.Len(uint(triggerBytes+len(code)-1))
	var at uint32
	if free := p.heap.free[size]; len(free) > 0 {
		at, p.heap.free[size] = free[len(free)-1], free[:len(free)-1]
	} else {
		var err error
		if at, err = p.grow(size); err != nil {
			return 0, err
		}
	}
	*p.triggerAt(at) = trigger{size: size}
	copy(p.bytes[int(at)+triggerBytes:], code)
	return at, nil
}

// Keep copies text into the process for as long as that lives, and returns its
// address there. That is outside Go's heap, like a string literal's.
func (p *Process) Keep(text string) (uint64, error) {
	if !p.use() {
		return 0, ErrExited
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	at, err := p.grow(uint32(min(len(text), fileLimit) + 1))
	if err != nil {
		return 0, err
	}
	copy(p.bytes[at:], text)
	return p.header.base + uint64(at), nil
}

func (p *Process) freeTrigger(at uint32) {
	if p.heap.free == nil {
		p.heap.free = map[uint32][]uint32{}
	}
	size := p.triggerAt(at).size
	p.heap.free[size] = append(p.heap.free[size], at)
}

// collect frees the retired triggers of sites that have no readers. A thread
// that comes later cannot reach them.
func (p *Process) collect() {
	p.heap.retired = slices.DeleteFunc(p.heap.retired, func(r retiredTrigger) bool {
		if r.site.readers.Load() != 0 {
			return false
		}
		p.freeTrigger(r.at)
		return true
	})
}
