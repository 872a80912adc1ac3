package governor

import (
	"testing"
	"time"
)

func TestABurstDoesNotKeepAHostFull(t *testing.T) {
	h := simulate(false)
	h.NoteCores(true)
	h.NoteRoom(true)
	if h.NoteCores(true); h.StaysFull() {
		t.Error("it stays full, though it has just had room")
	}
	h.cpu += period
	if _, overdrawn := h.strain(false); overdrawn {
		t.Error("it would brake, with no hits")
	}
	h.now = h.now.Add(roomMemory)
	if h.NoteCores(false); !h.StaysFull() {
		t.Error("it is not full, though it only looks idle under the brake")
	}
}

func TestSendingABuildIsNoFlood(t *testing.T) {
	for _, hits := range []bool{false, true} {
		h := simulate(true)
		h.NoteCores(true)
		if hits {
			h.Passed(Key{Breakpoint: 1}, Seat{PID: 1}, 0)
		}
		h.Sending()
		h.now, h.cpu = h.now.Add(period), h.cpu+period
		_, overdrawn := h.strain(false)
		if load := h.review(period); overdrawn != hits || load > 1 != hits {
			t.Errorf("with hits: %v, it is overdrawn: %v, and the load is %.1f", hits, overdrawn, load)
		}
	}
}

func TestTheReadingOfBuildsDoesNotTakeAHostsRoom(t *testing.T) {
	for name, work := range map[string]func(*Governor){"arming": (*Governor).Arming, "sending": (*Governor).Sending} {
		h := simulate(false)
		h.NoteRoom(true)
		// fillFor reports whether the host stays full after so long with full cores, and work all the while.
		fillFor := func(length time.Duration) bool {
			for range length / FullSensePeriod {
				work(h.Governor)
				h.now = h.now.Add(FullSensePeriod)
				h.NoteCores(true)
			}
			return h.StaysFull()
		}
		if fillFor(2 * roomMemory) {
			t.Errorf("%s: it would brake for the load that its own builds bring", name)
		}
		if !fillFor(readingTime) {
			t.Errorf("%s: it is never found full", name)
		}
		if h.NoteRoom(false); !fillFor(roomMemory) {
			t.Errorf("%s: a host that had less than a core to spare would not brake", name)
		}
	}
}

func TestASnapshotIsNoFloodAndHidesNone(t *testing.T) {
	for excused, floods := range map[time.Duration]bool{period: false, period / 10: true} {
		h := simulate(true)
		h.NoteCores(true)
		h.Passed(Key{Breakpoint: 1}, Seat{PID: 1}, 0)
		h.Excuse(excused)
		h.now, h.cpu = h.now.Add(period), h.cpu+period
		if _, overdrawn := h.strain(false); overdrawn != floods {
			t.Errorf("with %v of %v excused, it is overdrawn: %v", excused, period, overdrawn)
		}
	}
}
