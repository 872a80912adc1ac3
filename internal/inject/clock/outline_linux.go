package clock

import "math"

const (
	// outlinePoints fill the room that the slots leave on the page. A pause takes a few.
	outlinePoints = 240
	// outlineError is the most by which an outline differs from what the clock read.
	outlineError = float64(second / 2000)
)

// An outline has the corners of the clock's past. It is on the page, so that the next agent can date
// the passes that it finds in the rings. No stub reads it.
type outline struct {
	added  uint64
	points [outlinePoints]struct{ real, lead int64 } // lead is fleet time less real time
}

// A slopeRange has the slopes that an outline's last line may take, and still pass near every point that it stands for.
// Its zero value has none.
type slopeRange struct{ above, below float64 }

// add lengthens the last line to a point if its slopes allow that, and otherwise begins another.
func (o *outline) add(p point, slopes *slopeRange) {
	lead := p.fleet - p.real
	slopeFrom := func(back uint64, slack float64) float64 {
		from := o.points[(o.added-back)%outlinePoints]
		return (float64(lead-from.lead) + slack) / float64(p.real-from.real)
	}
	if o.added > 0 && p.real <= o.points[(o.added-1)%outlinePoints].real {
		return
	}
	at := o.added - 1
	if slope := slopeFrom(2, 0); o.added < 2 || slope <= slopes.above || slope >= slopes.below {
		at, *slopes = o.added, slopeRange{math.Inf(-1), math.Inf(1)}
	}
	o.points[at%outlinePoints].real, o.points[at%outlinePoints].lead = p.real, lead
	o.added = at + 1
	*slopes = slopeRange{max(slopes.above, slopeFrom(2, -outlineError)), min(slopes.below, slopeFrom(2, outlineError))}
}

// upTo returns the corners before a point, and then that point.
func (o *outline) upTo(end point) (points []point) {
	added := o.added
	for back := min(added, outlinePoints); back > 0; back-- {
		if corner := o.points[(added-back)%outlinePoints]; corner.real < end.real {
			points = append(points, point{corner.real, corner.real + corner.lead})
		}
	}
	return append(points, end)
}
