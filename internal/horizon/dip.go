package horizon

import "lull.example/lull/internal/inject/clock"

// A dip hides a short freeze of one process, with no word to any other host: this host's clock runs slowly for a few
// milliseconds, and then meets the reference again by rate. All of that is in one curve, so it needs no agent to end.

const (
	// dipRate is the part of its rate that a clock keeps in a dip. The host's other processes go on reading it.
	dipRate = 0.25
	// dipShare is the part of the tolerance by which a dip may leave a clock behind. The rest is for the hosts' own disagreement.
	dipShare = 2.0 / 3
)

// Dip slows the clock so that a freeze which begins now, and takes some real time, shows as at most seen. It reports whether it could.
func (h *Host) Dip(freeze, seen int64) bool {
	page := h.cfg.Page
	fleet, held := page.Now()
	now := page.Real()
	if held || page.Curve().At(now+freeze)-fleet <= seen {
		return true
	}
	length := int64(float64(freeze-seen) / (1 - dipRate))
	longest := int64((dipShare*float64(h.grant.Tolerance) - float64(max(0, h.grant.At(now+h.offset)-fleet))) / (1 - dipRate))
	isRamping := now+second > h.rampStart && now < h.rampEnd // hosts may then be far apart already
	if !h.Synced() || h.IsPromised() || isRamping || length > min(freeze, longest) {
		return false
	}
	h.dipEnd = max(h.dipEnd, now+min(freeze+freeze/2, longest)) // a freeze may begin late, and take longer
	page.Update(h.planner)
	return true
}

// withDip puts what is left of a dip before the curve that the clock would have had.
func (h *Host) withDip(plain []clock.Segment, s steering) []clock.Segment {
	first := plain[0]
	if first.Real >= h.dipEnd || len(plain) >= clock.MaxSegments-2 {
		return plain
	}
	mean := float64(clock.Curve{Segments: plain}.At(h.dipEnd)-first.Fleet) / float64(h.dipEnd-first.Real)
	if first.Rate = dipRate * min(first.Rate, mean); first.Rate < leastRate {
		return plain
	}
	dipped := append(plain[:0], first)
	return s.follow(dipped, h.dipEnd, valueAt(dipped, h.dipEnd))
}
