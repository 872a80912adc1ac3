package checkpoints

import (
	"slices"
	"time"
)

// A budget shares out the time for which one request may be delayed. It does no I/O, and is for one goroutine at a time.
//
// Waits that overlap, as those of a request's parallel calls do, count once. One that has not been reported counts as still going on.
type budget struct {
	total time.Duration
	waits []*wait
}

// A wait lasts for its length, or while it is open for at most that.
type wait struct {
	from   time.Time
	length time.Duration
	isOpen bool
}

// Parts of the total.
const (
	// eachPart keeps one busy host from taking all.
	eachPart = 3
	// reservePart is for the goroutines that have yet to hear that the checkpoints have ended. Each waits once more, to be told.
	reservePart = 10
)

// leastWait is about what the quickest checkpoint takes.
const leastWait = time.Millisecond

// spent returns the time before some moment in which any goroutine waited.
func (b *budget) spent(before time.Time) (sum time.Duration) {
	var counted time.Time // up to here
	for _, w := range slices.SortedFunc(slices.Values(b.waits), func(a, b *wait) int { return a.from.Compare(b.from) }) {
		from, to := slices.MaxFunc([]time.Time{w.from, counted}, time.Time.Compare), w.from.Add(w.length)
		if w.isOpen && to.After(before) {
			to = before
		}
		if to.After(from) {
			sum, counted = sum+to.Sub(from), to
		}
	}
	return sum
}

// add counts a wait that has been allowed elsewhere.
func (b *budget) add(from time.Time, limit time.Duration) *wait {
	w := &wait{from, limit, true}
	b.waits = append(b.waits, w)
	return w
}

func (b *budget) left(at time.Time) time.Duration { return b.total - b.total/reservePart - b.spent(at) }

// affords reports whether there is time for some more waits that are like those so far. The first is the snapshot's, and like no other.
func (b *budget) affords(count int, at time.Time) bool {
	lengths := []time.Duration{leastWait}
	for _, w := range b.waits[min(1, len(b.waits)):] {
		if !w.isOpen {
			lengths = append(lengths, w.length)
		}
	}
	slices.Sort(lengths)
	return b.left(at) >= time.Duration(count)*lengths[(len(lengths)-1)/2]
}

// grant allows a wait, with its limit as its length. It returns nil if there is no time left for one.
func (b *budget) grant(from time.Time) *wait {
	left := b.left(from)
	if left < leastWait {
		return nil
	}
	return b.add(from, min(left, b.total/eachPart))
}

// end says how long a wait has been, which may be longer than was allowed. Only the first call counts.
func (w *wait) end(length time.Duration) {
	if w.isOpen {
		w.length, w.isOpen = length, false
	}
}
