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
