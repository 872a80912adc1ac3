package clock

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// keptPoints is some seconds of a clock that is written as often as it ever is.
const keptPoints = 4096

// A point is what the clock read at a real time. Between two of them it had one rate.
type point struct{ real, fleet int64 }

// At returns what the clock read at a real time in the past, also if that was under an earlier agent.
// Before all that it knows of, it takes the rate to have been 1.
func (p *Page) At(real int64) (fleet int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	points := p.past
	if len(points) == 0 || real >= points[len(points)-1].real {
		now := p.Real()
		control := atomic.LoadUint64(&p.mem.control)
		value, _ := p.valueAt(control, now)
		points = p.appendPoints(slices.Clone(points[max(len(points)-1, 0):]), control, point{now, value})
	}
	if real < points[0].real {
		points = p.mem.outline.upTo(points[0])
	}
	next, _ := slices.BinarySearchFunc(points, real, func(a point, real int64) int { return cmp.Compare(a.real, real) })
	if next == 0 || next == len(points) {
		edge := points[max(next-1, 0)]
		return edge.fleet + real - edge.real
	}
	from, to := points[next-1], points[next]
	return from.fleet + int64(float64(to.fleet-from.fleet)*float64(real-from.real)/float64(to.real-from.real))
}

// remember follows the replacement of a slot, which the clock has left at a point.
func (p *Page) remember(control uint64, left point) {
	if len(p.past) >= 2*keptPoints {
		p.past = slices.Delete(p.past, 0, keptPoints)
	}
	had := len(p.past)
	p.past = p.appendPoints(p.past, control, left)
	for _, added := range p.past[had:] {
		p.mem.outline.add(added, &p.slopes)
	}
}

// appendPoints adds those at which a slot has changed its rate since the last, and then the end.
func (p *Page) appendPoints(points []point, control uint64, end point) []point {
	s, isHeld := p.slot(control), control&held != 0
	heldAt := atomic.LoadInt64(&s.heldAt)
	joints := make([]int64, 0, MaxSegments+2)
	for _, seg := range s.segments[:min(s.last+1, MaxSegments)] {
		joints = append(joints, seg.real)
	}
	if isHeld {
		joints = append(joints, heldAt, atomic.LoadInt64(&s.holdUntil))
		slices.Sort(joints)
	}
	for _, real := range joints {
		if real >= end.real || len(points) > 0 && real <= points[len(points)-1].real {
			continue
		}
		fleet := s.at(real)
		if isHeld && real > heldAt {
			fleet = s.heldValue(heldAt, real)
		}
		points = append(points, point{real, min(fleet, end.fleet)})
	}
	return append(points, end)
}
