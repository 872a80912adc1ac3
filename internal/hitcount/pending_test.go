package hitcount

import (
	"slices"
	"testing"
)

func TestAHostsPassesTakeTheirTurnsByTime(t *testing.T) {
	var p Pending
	var order []int
	ending := func(pass int) func() { return func() { order = append(order, pass) } }
	third, first, placed := p.Add(1, 30, false), p.Add(1, 10, false), p.Add(1, 5, true)
	if !p.Scanned(25) || !first.HasCome() || third.HasCome() || !placed.HasCome() {
		t.Fatal("just the first pass may take its place, and the third needs another scan")
	}
	third.End(ending(3))
	first.End(ending(1))
	second := p.Add(1, 27, false) // from a ring that the last scan had read too soon
	if p.Scanned(40) || !second.HasCome() || !slices.Equal(order, []int{1}) {
		t.Fatalf("passes %v have had their turns", order)
	}
	if scanned, first, unplaced := p.Progress(1); scanned != 40 || first != 5 || unplaced != 2 {
		t.Errorf("the progress is %d, %d and %d", scanned, first, unplaced)
	}
	second.End(ending(2))
	placed.End(nil)
	if _, first, _ := p.Progress(1); first != 0 || !slices.Equal(order, []int{1, 2, 3}) {
		t.Errorf("passes %v have had their turns, and one of the time %d is pending", order, first)
	}
}

func TestAKeyedPassIsOutsideEveryShare(t *testing.T) {
	counter := new(Counter)
	counter.Reset(1)
	test, _ := Parse("== 900", 0)
	account, share := Open(counter, test), []Span{{First: 1, Last: 400}}
	take := func() uint64 { return counter.Passes.Add(1) }
	before := account.Report()
	first := account.PlaceKeyed(take)
	account.Answer(before, share) // which was on its way
	if verdict, _ := account.Verdict(first); verdict != Undecided {
		t.Errorf("under a share that came later, its verdict is %d", verdict)
	}
	account.Answer(account.Report(), share)
	if verdict, _ := account.Verdict(account.PlaceKeyed(take)); verdict != Undecided {
		t.Errorf("under a share that the host had, its verdict is %d", verdict)
	}
}
