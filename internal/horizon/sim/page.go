package sim

import (
	"fmt"
	"slices"
	"time"

	"lull.example/lull/internal/inject/clock"
)

// A page models clock.Page, and checks each curve that is written to it.
type page struct {
	*host
	curve   clock.Curve
	held    bool
	pinned  bool
	heldAt  int64
	holds   uint32
	repaid  int64
	written time.Duration
	// engagedUntil is the curve's HoldUntil or, if a promise refuses holds, the end of its wait at the ceiling.
	engagedUntil int64
}

func (p *page) Now() (fleet int64, held bool) {
	real := p.Real()
	if !p.held {
		return p.curve.At(real), false
	}
	if p.pinned || real < p.curve.HoldUntil {
		return p.curve.At(p.heldAt), true
	}
	return p.curve.At(p.heldAt) + p.curve.At(real) - p.curve.At(p.curve.HoldUntil), false
}

// moving reports whether a thread that reads the clock gets an answer.
func (p *page) moving() bool {
	real := p.Real()
	return (!p.held || !p.pinned && real >= p.curve.HoldUntil) && p.curve.RateAt(real) > 0
}

func (p *page) Curve() clock.Curve {
	return clock.Curve{Segments: slices.Clone(p.curve.Segments), HoldUntil: p.curve.HoldUntil}
}

func (p *page) Set(fleet int64) {
	if p.busy {
		p.w.judge.fail(Jump, fmt.Sprintf("host %d was stepped under its processes", p.id))
	}
	p.curve, p.held = clock.Curve{Segments: []clock.Segment{{Real: p.Real(), Fleet: fleet, Rate: 1}}}, false
	p.repaid, p.engagedUntil = 0, 0
}

func (p *page) Repaid() int64 { return p.repaid }

func (p *page) SetRepaid(repaid int64) {
	if step := time.Duration(repaid - p.repaid); p.busy && (step < 0 || step > mostJump) {
		p.w.judge.fail(Jump, fmt.Sprintf("the wall clock of host %d was stepped by %v", p.id, step))
	}
	p.repaid = repaid
}

func (p *page) Update(plan func(real, fleet int64) clock.Curve) {
	fleet, held := p.Now()
	real := p.Real()
	c := plan(real, fleet)
	p.w.judge.checkCurve(p.host, c, real, fleet)
	p.curve = clock.Curve{Segments: append(p.curve.Segments[:0], c.Segments...), HoldUntil: c.HoldUntil}
	p.held, p.heldAt, p.written = held && (p.pinned || real < c.HoldUntil), real, p.w.now
	p.engagedUntil = c.HoldUntil
	for i, s := range c.Segments[1:] {
		if c.Segments[i].Rate == 0 && p.core.IsPromised() && p.core.MayStop() {
			p.engagedUntil = s.Real
		}
	}
}

func (h *host) isEngaged() bool { return h.Real() < h.page.engagedUntil }

func (p *page) Hold() bool {
	if p.Real() >= p.curve.HoldUntil {
		return false
	}
	if p.holds++; !p.held {
		p.held, p.heldAt = true, p.Real()
	}
	return true
}

func (p *page) Pin() { _, p.pinned = p.Now() }

func (p *page) Unpin() {
	fleet, _ := p.Now()
	if real := p.Real(); p.pinned && real >= p.curve.HoldUntil {
		p.curve, p.held = p.curve.Through(real, fleet), false
	}
	p.pinned = false
}

func (p *page) Mark() uint32 { return p.holds }

func (p *page) Release(mark uint32, plan func(real, fleet int64) clock.Curve) {
	if mark == p.holds {
		p.Update(plan)
		p.held = false
	}
}
