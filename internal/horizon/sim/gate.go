package sim

import "time"

const gatePoll = 500 * time.Microsecond

// An Entry is what became of a request that a stop is for. Its waits are in fleet time.
type Entry struct {
	AtEntry, Inside time.Duration // at its first gate, and at its second
	Held            bool          // its hit held the clock
}

// enter sends a request through this host's gate and the next host's.
func (h *host) enter(asking time.Duration) {
	next := h.w.hosts[int(h.id)%len(h.w.hosts)]
	h.passGate(asking, func(atEntry time.Duration) {
		next.passGate(asking, func(inside time.Duration) {
			holds := next.page.holds
			next.apply(Step{Op: Hit})
			result := &h.w.judge.result
			result.Entries = append(result.Entries, Entry{atEntry, inside, next.page.holds > holds})
		})
	})
}

func (h *host) passGate(asking time.Duration, passed func(waited time.Duration)) {
	h.w.after(bellDelay, func() { h.do(func() { h.core.AskForStops(true) }) })
	h.w.after(asking, func() { h.do(func() { h.core.AskForStops(false) }) })
	came, _ := h.page.Now()
	var look func()
	look = func() {
		if now, _ := h.page.Now(); now < h.page.gateOpens || h.frozen {
			h.w.after(gatePoll, look)
		} else {
			passed(time.Duration(now - came))
		}
	}
	look()
}
