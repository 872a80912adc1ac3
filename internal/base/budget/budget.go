// Package budget bounds a walk of bytes that may hold anything, such as a service's memory.
// A walk that spends at each read and each turn of a loop ends, however its pointers and lengths lie.
package budget

import (
	"errors"
	"io"
)

// ErrSpent ends a walk that has used up its budget.
var ErrSpent = errors.New("reading it takes more work than the limit allows, so its memory may be damaged")

// A Budget is what one walk may still do and hold. Once either has run out, all that is
// asked of it is refused. It is for one goroutine.
type Budget struct {
	steps, bytes uint64
	spent        bool
}

// ReadSteps is the price of a system call, if a step is about one look-up in a map.
const ReadSteps = 64

// New returns a budget of some steps of work and bytes of memory.
func New(steps, bytes uint64) Budget { return Budget{steps: steps, bytes: bytes} }

// Work pays for some steps, and reports whether they may be taken.
func (b *Budget) Work(steps uint64) bool { return b.take(&b.steps, steps) }

// Hold pays for some bytes, and reports whether they may be allocated.
func (b *Budget) Hold(bytes uint64) bool { return b.take(&b.bytes, bytes) }

func (b *Budget) take(left *uint64, amount uint64) bool {
	if b.spent || amount > *left {
		b.spent = true
		return false
	}
	*left -= amount
	return true
}

// Allow adds steps, for a walk that has found how much there really is to do.
func (b *Budget) Allow(steps uint64) { b.steps += steps }

// Spent reports whether something has been refused.
func (b *Budget) Spent() bool { return b.spent }

// Reader returns a view of some memory that pays for each read, and fails with ErrSpent.
func (b *Budget) Reader(memory io.ReaderAt) io.ReaderAt { return reader{b, memory} }

type reader struct {
	budget *Budget
	memory io.ReaderAt
}

func (r reader) ReadAt(buf []byte, addr int64) (int, error) {
	const bytesInStep = 128
	if !r.budget.Work(ReadSteps + uint64(len(buf))/bytesInStep) {
		return 0, ErrSpent
	}
	return r.memory.ReadAt(buf, addr)
}
