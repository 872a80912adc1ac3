package governor

import (
	"testing"
	"time"
)

func TestQuickLoopIsQuiet(t *testing.T) {
	h, key := simulate(true), Key{Breakpoint: 1}
	for turn := range 90 {
		h.Passed(key, Seat{PID: 1, Number: 1}, 0)
		admitted := h.Admit(key)
		h.now, h.cpu = h.now.Add(200*time.Microsecond), h.cpu+time.Millisecond
		if away := h.Delayed(key, 4*time.Millisecond); admitted != 0 || away != 0 {
			t.Fatalf("turn %d is told to wait %v, and then %v", turn, admitted, away)
		}
	}
}
