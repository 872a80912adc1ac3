// Package clock gives every process on a host the fleet's time.
//
// The agent writes a Curve, the clock's whole future, to a page that the host's
// processes share. A stub in each process reads that page in place of the vDSO,
// so the clock stays right even if the agent never writes again.
//
// All times are nanoseconds. Real time is the host's CLOCK_MONOTONIC. Fleet
// time counts from the Unix epoch and leaves out every pause.
package clock

import (
	"fmt"
	"slices"
)

// maxRate is the highest rate that a Curve may have.
const maxRate = 2

// MaxSegments is the most segments that a Curve may have.
const MaxSegments = 32

// A Segment is a stretch of a Curve with one rate. It lasts until the next
// segment begins; the last one lasts for ever.
type Segment struct {
	Real  int64   // when it begins
	Fleet int64   // the clock's value then
	Rate  float64 // fleet time for each unit of real time; 0 blocks readers
}

// A Curve maps real time to fleet time. It is continuous and never falls.
type Curve struct {
	Segments []Segment
	// HoldUntil is the real time at which a hold ends by itself. The clock then
	// goes on from its held value at the curve's rates. A process may stop the
	// host at a breakpoint only before this time.
	HoldUntil int64
}

// At returns the fleet time at a real time.
func (c Curve) At(real int64) int64 {
	s := c.segmentAt(real)
	return s.Fleet + int64(float64(max(0, real-s.Real))*s.Rate)
}

// Through returns the curve with the same rates that passes through a point.
func (c Curve) Through(real, fleet int64) Curve {
	lost := c.At(real) - fleet
	c.Segments = slices.Clone(c.Segments)
	for i := range c.Segments {
		c.Segments[i].Fleet -= lost
	}
	return c
}

// RateAt returns the clock's rate at a real time.
func (c Curve) RateAt(real int64) float64 { return c.segmentAt(real).Rate }

func (c Curve) segmentAt(real int64) Segment {
	i := 0
	for i+1 < len(c.Segments) && c.Segments[i+1].Real <= real {
		i++
	}
	return c.Segments[i]
}

func (c Curve) check() error {
	if n := len(c.Segments); n == 0 || n > MaxSegments {
		return fmt.Errorf("a curve needs 1 to %d segments, not %d", MaxSegments, n)
	}
	for i, s := range c.Segments {
		if !(s.Rate >= 0 && s.Rate <= maxRate) {
			return fmt.Errorf("segment %d has rate %v, outside 0 to %d", i, s.Rate, maxRate)
		}
		if i > 0 && s.Real < c.Segments[i-1].Real {
			return fmt.Errorf("segment %d begins before segment %d", i, i-1)
		}
	}
	return nil
}
