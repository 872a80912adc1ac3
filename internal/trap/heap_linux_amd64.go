package trap

import (
	"errors"
	"math/bits"
	"slices"
	"unsafe"
)

const (
	heapAt       = uint32(unsafe.Offsetof(sharedFile{}.heap))
	triggerBytes = int(unsafe.Sizeof(trigger{}))
)

// An allocator hands out the heap in blocks whose size is a power of two. It
// lives in the agent, so a restart forgets only the blocks that were free.
type allocator struct {
	free    map[uint32][]uint32 // offsets in the file, by size
	retired []retiredTrigger
}

// A retiredTrigger is off its site's list, but a thread may still be reading it.
type retiredTrigger struct{ site, at uint32 }

// triggerAt returns nil at the end of a list, and for an offset outside the heap:
// the process can write to the file, and must not be able to crash the agent.
func (m mapping) triggerAt(at uint32) *trigger {
	if at < heapAt || at-heapAt > heapBytes-uint32(triggerBytes) || at%8 != 0 {
		return nil
	}
	return (*trigger)(unsafe.Pointer(&m.bytes[at]))
}

// newTrigger returns the offset of a trigger that is blank but for its condition.
func (p *Process) newTrigger(code []byte) (uint32, error) {
	size := uint32(1) << bits.Len(uint(triggerBytes+len(code)-1))
	var at uint32
	if free := p.heap.free[size]; len(free) > 0 {
		at, p.heap.free[size] = free[len(free)-1], free[:len(free)-1]
	} else {
		if p.header.heapUsed > heapBytes-size {
			return 0, errors.New("the process has no room for more breakpoints; clear some")
		}
		at = heapAt + p.header.heapUsed
		if err := p.reserve(unsafe.Pointer(p.triggerAt(at)), uintptr(size)); err != nil {
			return 0, err
		}
		p.header.heapUsed += size
	}
	*p.triggerAt(at) = trigger{size: size}
	copy(p.bytes[int(at)+triggerBytes:], code)
	return at, nil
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
		if p.sites[r.site].readers.Load() != 0 {
			return false
		}
		p.freeTrigger(r.at)
		return true
	})
}
