package delay

import (
	"testing"
	"time"
)

func TestWaitsAddUpForEachRequest(t *testing.T) {
	var l Ledger[string]
	check := func(when, request string, now, want time.Duration) {
		if got := l.Owed(request, now); got != want {
			t.Errorf("%s, %s owes %v, and not %v", when, request, got, want)
		}
	}
	l.Charge("a", 100, 110)
	l.Charge("a", 110, 130)
	check("after two waits", "a", 130, 30)
	check("after another's", "b", 130, 0)
	l.Charge("a", 110, 125)
	l.Charge("a", 110, 135)
	check("after others at the same line", "a", 135, 35)
	check("after it has run", "a", 135+10*repayment, 25)
	l.Charge("b", time.Minute, time.Minute+1)
	if len(l.debts) != 1 {
		t.Errorf("it remembers %v", l.debts)
	}
}

func TestAReplyGoesWithTheLastPassThatHoldsIt(t *testing.T) {
	var h Holds[string]
	released := ""
	for _, request := range []string{"a", "a", "b"} {
		h.Add(request)
	}
	for _, request := range []string{"a", "b", "a"} {
		h.Done(request, func() { released += request })
	}
	if released != "ba" {
		t.Errorf("the replies went as %q", released)
	}
}

func TestASumFromElsewhereForgivesNoLaterWait(t *testing.T) {
	var l Ledger[string]
	l.Charge("a", 100, 150)
	for _, step := range []struct {
		change           func(string, time.Duration, time.Duration)
		owed, asOf, want time.Duration
	}{{l.Correct, 5, 120, 50}, {l.Correct, 10, 150, 10}, {l.Raise, 5, 150, 10}, {l.Raise, 70, 150, 70}} {
		if step.change("a", step.owed, step.asOf); l.Owed("a", 150) != step.want {
			t.Errorf("after a sum of %v it owes %v, and not %v", step.owed, l.Owed("a", 150), step.want)
		}
	}
}

func TestAmountsAddUpThoughTheyOverlap(t *testing.T) {
	var l Ledger[string]
	if first, again := l.Charge("seat", 100, 110), l.Charge("seat", 100, 112); first != 10 || again != 2 {
		t.Errorf("a wait added %v, and %v as it was charged again", first, again)
	}
	l.Add("process", 30, 100)
	l.Add("process", 30, 100)
	if rest := l.UntilWithin("process", 50, 100); l.Owed("process", 100+rest) != 50 || l.UntilWithin("process", 60, 100) != 0 {
		t.Errorf("it owes %v, and must rest for %v", l.Owed("process", 100), rest)
	}
}
