package governor

import (
	"testing"
	"time"
)

func TestSendingABuildIsNoFlood(t *testing.T) {
	for _, hits := range []bool{false, true} {
		h := simulate(true)
		h.noteUse(0.9, 1)
		if hits {
			h.Passed(Key{Breakpoint: 1}, Seat{PID: 1}, 0)
		}
		h.Sending()
		h.now, h.cpu = h.now.Add(period), h.cpu+period
		_, overdrawn := h.strain()
		if load := h.review(period); overdrawn != hits || load > 1 != hits {
			t.Errorf("with hits: %v, it is overdrawn: %v, and the load is %.1f", hits, overdrawn, load)
		}
	}
}

func TestASnapshotIsNoFloodAndHidesNone(t *testing.T) {
	for excused, floods := range map[time.Duration]bool{period: false, period / 10: true} {
		h := simulate(true)
		h.noteUse(0.9, 1)
		h.Passed(Key{Breakpoint: 1}, Seat{PID: 1}, 0)
		h.Excuse(excused)
		h.now, h.cpu = h.now.Add(period), h.cpu+period
		if _, overdrawn := h.strain(); overdrawn != floods {
			t.Errorf("with %v of %v excused, it is overdrawn: %v", excused, period, overdrawn)
		}
	}
}
