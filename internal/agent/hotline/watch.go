package hotline

import "time"

// judgedPasses is how many passes of rationed breakpoints are enough to tell their rate.
const judgedPasses = burstPasses / 4

// A Breakpoint is one that is armed in a Process.
type Breakpoint struct {
	Passes uint32 // a count that wraps
	// IsRationed says that its owner may not hold the fleet. Its bursts are not erased: they end, since it is suspended.
	IsRationed bool
}

// A watch finds whose traps a burst consists of.
type watch struct {
	process  Process
	last     map[int]Breakpoint
	rationed map[int]int64 // passes by breakpoint
	since    time.Time     // of that count
}

func newWatch(p Process) *watch {
	return &watch{process: p, last: p.Breakpoints(), rationed: map[int]int64{}, since: time.Now()}
}

// hasOnlyHolders reports whether no breakpoint is rationed, so that any burst may be erased.
func (w *watch) hasOnlyHolders() bool {
	for _, b := range w.last {
		if b.IsRationed {
			return false
		}
	}
	return len(w.last) > 0
}

// look suspends the rationed breakpoints that are hot. It returns how many passes the others have just had.
func (w *watch) look() (erasable int64) {
	now := w.process.Breakpoints()
	for id, b := range now {
		was, isKnown := w.last[id]
		switch passes := int64(int32(b.Passes - was.Passes)); {
		case !isKnown || passes <= 0:
		case b.IsRationed:
			w.rationed[id] += passes
		default:
			erasable += passes
		}
	}
	w.last = now
	w.suspendHottest()
	return erasable
}

// suspendHottest spares those with under half of the mean, such as a quiet one elsewhere in the process.
func (w *watch) suspendHottest() {
	var all int64
	for _, passes := range w.rationed {
		all += passes
	}
	if all < judgedPasses {
		return
	}
	isBurst := time.Since(w.since) <= burstTime*time.Duration(all)/burstPasses // or else they only ran beside another's
	for id, passes := range w.rationed {
		if isBurst && 2*passes*int64(len(w.rationed)) >= all {
			w.process.Suspend(id)
		}
	}
	clear(w.rationed)
	w.since = time.Now()
}
