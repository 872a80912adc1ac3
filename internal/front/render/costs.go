package render

import (
	"cmp"
	"fmt"

	"lull.example/lull/internal/api"
)

const (
	// leastLostSeconds is what the fleet must have lost for the status to say why.
	leastLostSeconds = 1
	listedCosts      = 5
)

// costs says whose work has lately taken the fleet's time.
func (p *Printer) costs(costs []api.Cost) {
	var total, unlisted float64
	for i, cost := range costs {
		total += cost.LostSeconds
		if i >= listedCosts {
			unlisted += cost.LostSeconds
		}
	}
	if total < leastLostSeconds {
		return
	}
	p.Linef("In the last minute the fleet lost %.1fs:", total)
	for _, cost := range costs[:min(len(costs), listedCosts)] {
		ended := " (ended)"
		if cost.Now {
			ended = ""
		}
		p.line(plain.of("  %4.1fs  %s: %s", cost.LostSeconds, cmp.Or(cost.User, "lull"), causeOfCost(cost.Cause)), faint.of("%s", ended))
	}
	if len(costs) > listedCosts {
		p.line(faint.of("  %4.1fs  %s, which `status --json` lists", unlisted, Count(len(costs)-listedCosts, "other cause")))
	}
}

func causeOfCost(c api.Cause) string {
	breakpoint := ""
	if c.Breakpoint != 0 {
		breakpoint = fmt.Sprint("breakpoint ", c.Breakpoint)
	}
	switch c.Kind {
	case api.CauseHold:
		return "a hold" + prefixed(" at ", breakpoint, "") + prefixed(", ", c.Reason, "")
	case api.CauseCopying:
		return "copying for a " + c.Reason
	case api.CauseWaiting:
		return breakpoint + " waiting to stop the fleet"
	default:
		return "the brake on host " + c.Host + prefixed(" for ", breakpoint, "") + prefixed(", ", c.Reason, "")
	}
}
