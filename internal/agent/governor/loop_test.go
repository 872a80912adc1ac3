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

func TestALogpointOnAFanOutIsAlwaysRead(t *testing.T) {
	h, key := simulate(true), Key{Breakpoint: 1, Logs: true}
	for second := range 60 { // three requests at once, with ten goroutines each
		for seat := range 30 {
			h.Passed(key, Seat{PID: 1, Number: 1 + seat}, 0)
			admitted := h.Admit(key)
			h.now, h.cpu = h.now.Add(50*time.Microsecond), h.cpu+time.Millisecond
			if away := h.Delayed(key, 4*time.Millisecond); admitted != 0 || away != 0 {
				t.Fatalf("in second %d, pass %d is told to wait %v, and then %v", second, seat, admitted, away)
			}
		}
		h.now = h.now.Add(time.Second)
	}
}

func TestALogpointOnAHotLineIsSoonCut(t *testing.T) {
	h, key, read := simulate(true), Key{Breakpoint: 1, Logs: true}, 0
	for pass := range 4000 {
		h.Passed(key, Seat{PID: 1, Number: 1 + pass%4}, 0)
		if h.Admit(key) == 0 {
			read++
			h.Delayed(key, 4*time.Millisecond)
		}
		h.now = h.now.Add(time.Millisecond / 2)
	}
	if read > 80 {
		t.Errorf("%d passes were read in two seconds", read)
	}
}
