package render

import (
	"fmt"

	"lull.example/lull/internal/api"
)

// Missed tells of a hit that should have stopped the fleet, and could not.
func Missed(hit api.Hit) string {
	use := fmt.Sprintf("`lull stack --hit %s` reads it, and `lull next --hit %[1]s` steps it", hit.ID)
	if hit.Kind != api.HitSnapshot {
		use = fmt.Sprintf("`lull stack --hit %s` shows what was captured", hit.ID)
	}
	return fmt.Sprintf("Hit %s of breakpoint %d in %s is a %s: %s. %s.", hit.ID, hit.Breakpoint, hit.Process, hit.Kind, hit.Note, use)
}

// Window says for how long the fleet is ready for a breakpoint that was just set or changed. It is empty if that needs no saying.
func Window(b api.Breakpoint) string {
	if b.Window == 0 {
		return ""
	}
	later := "a snapshot"
	if !b.NeedsStop() {
		later = "copied with no pause"
	}
	if b.OnlyInWindows {
		return fmt.Sprintf("The fleet is ready to stop for %v. A later hit is %s, unless its request goes through `lull send` or `lull proxy`.", b.Window, later)
	}
	return fmt.Sprintf("The fleet is ready to stop for %v, and after that too unless this slows its clock. `lull send` makes sure of it.", b.Window)
}

// readiness says when a hit can stop the fleet, unless that is always.
func (p *Printer) readiness(r api.Readiness) {
	var open []string
	for _, w := range r.Windows {
		open = append(open, fmt.Sprintf("%s (%.0fs)", w.User, max(1, w.LeftSeconds)))
	}
	switch {
	case !r.OnlyInWindows || r.LagIsCapped:
	case r.Always:
		p.Linef("Ready for stops: always, because a breakpoint has --always-ready.")
	case len(open) > 0:
		p.Linef("Ready for stops: in the windows of %s.", Some(open, listedCosts))
	default:
		p.Linef("Ready for stops: only in a window, and none is open. `lull send` opens one.")
	}
}
