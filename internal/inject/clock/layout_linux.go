package clock

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The control word says which slot is current and what is happening to it. Every
// change is one atomic operation, so a process may die between any two. Blocked
// readers wait on its low half as a futex.
const (
	held     = 1 << 0 // the clock stands at the slot's heldAt
	pending  = 1 << 1 // the writer is about to publish; readers wait, then cancel
	sleepers = 1 << 2 // a reader may be in the futex
	hurry    = 1 << 3 // a wake is due: readers poll while blocked, and wake others once not
	unsteady = 1 << 4 // no reader has yet seen the curve reach full rate for good

	shortPathClosed = held | pending | unsteady

	oneGeneration  = 1 << 11 // the generation's low bit is also the current slot's offset
	oneHold        = 1 << 44
	generationMask = oneHold - oneGeneration
)

const (
	second = int64(time.Second)

	rateShift = 62 // rates are fixed-point numbers
	unitRate  = 1 << rateShift
	// Under slowRate, two reads could fall in one nanosecond, so readers wait for a tick.
	slowRate = unitRate / 8

	longestSleep = second // so that updates about the far future need wake nobody
	hurriedSleep = int64(time.Millisecond)

	// wakeBatch is how many sleepers one futex call wakes. The kernel first takes
	// them all off the queue, so they wait for that caller if it is descheduled.
	wakeBatch = 8

	// rounding is how far a segment may begin from where the one before it ended.
	rounding = int64(time.Microsecond)

	clockCount = 12
	// fleetClocks has a bit for each clock id that follows the fleet. The others count CPU time.
	fleetClocks = 0b1011_1111_0011
)

// shared is the content of the page. The stub takes its offsets from go_asm.h.
type shared struct {
	control  uint64
	patience int64 // how long readers let a pending update take
	_        [48]byte

	bell      uint32
	listeners uint32 // threads that wait for the bell
	identity  [32]byte
	mayPin    uint32 // every stub that maps the page knows slot.pinned
	_         [20]byte

	slots [2]struct {
		slot
		_ [oneGeneration - unsafe.Sizeof(slot{})]byte
	}

	outline outline
}

// A slot holds one curve. Only heldAt, pinned and a pinned holdUntil change while the slot is current.
type slot struct {
	// heldAt is the real time at which the hold began. Until someone records
	// that, it is a negative number that no other generation uses.
	heldAt    int64
	holdUntil int64
	last      uint64 // index of the last segment
	// Each clock less real time, in the last segment.
	steadySec, steadyNsec [clockCount]int64
	offsets               [clockCount]int64        // each clock less fleet time
	segments              [MaxSegments + 1]segment // unused ones begin at the end of time
	// While pinned equals holdUntil, the first reader to come after that time moves holdUntil to the present.
	pinned int64
}

type segment struct {
	real, fleet int64
	rate        uint64
}

const pageSize = int(unsafe.Sizeof(shared{})+4095) &^ 4095

func (s segment) at(real int64) int64 {
	hi, lo := bits.Mul64(uint64(max(0, real-s.real)), s.rate)
	return s.fleet + int64(hi<<(64-rateShift)|lo>>rateShift)
}

func (s *slot) at(real int64) int64 {
	i := 0
	for i+1 < MaxSegments && s.segments[i+1].real <= real {
		i++
	}
	return s.segments[i].at(real)
}

// heldValue is the value at a real time of a clock that was held at heldAt.
func (s *slot) heldValue(heldAt, real int64) int64 {
	value := s.at(min(heldAt, s.holdUntil))
	if real >= s.holdUntil {
		value += s.at(real) - s.at(s.holdUntil)
	}
	return value
}

// movesAt returns the first time from real on at which readers do not block.
func (s *slot) movesAt(real int64, isHeld bool) int64 {
	if isHeld {
		real = max(real, s.holdUntil)
	}
	for i, seg := range s.segments[:MaxSegments] {
		if seg.rate > 0 && s.segments[i+1].real > real {
			return max(real, seg.real)
		}
	}
	return math.MaxInt64
}

// fill stores the part of c from real on, where the clock reads fleet. It makes
// the joints exact, so that rounding never takes the clock back.
func (s *slot) fill(c Curve, real, fleet int64) error {
	if err := c.check(); err != nil {
		return err
	}
	previous, n := segment{real: real, fleet: fleet}, 0
	for i, given := range c.Segments {
		if i+1 < len(c.Segments) && c.Segments[i+1].Real <= real {
			continue
		}
		next := segment{given.Real, given.Fleet, uint64(given.Rate * unitRate)}
		if n == 0 {
			if next.real > real {
				return errors.New("the curve begins in the future")
			}
			next.real, next.fleet = real, next.at(real)
		}
		reached := previous.at(next.real)
		if step := next.fleet - reached; step < -rounding || step > rounding {
			return fmt.Errorf("segment %d would step the clock by %v", i, time.Duration(step))
		}
		next.fleet = max(next.fleet, reached)
		s.segments[n], previous = next, next
		n++
	}
	s.last, s.holdUntil = uint64(n-1), c.HoldUntil
	for ; n <= MaxSegments; n++ {
		s.segments[n] = segment{real: math.MaxInt64}
	}
	s.fillSteady(previous)
	return nil
}

// fillSteady lets the stub skip all multiplication once the clock runs at full rate for good.
func (s *slot) fillSteady(last segment) {
	for id, offset := range s.offsets {
		lead := last.fleet + offset - last.real
		t := unix.NsecToTimespec(lead)
		s.steadySec[id], s.steadyNsec[id] = t.Unix()
	}
}
