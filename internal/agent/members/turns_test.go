package members

import (
	"slices"
	"sync"
	"testing"
)

func TestTurnsEndInTheOrderInWhichTheyWereTaken(t *testing.T) {
	var turns Turns
	var ending sync.WaitGroup
	var got, want []int
	first := turns.Take()
	for i := range 1000 {
		turn := turns.Take()
		if i%3 == 0 {
			ending.Go(turn.Skip)
			continue
		}
		want = append(want, i)
		ending.Go(func() { turn.End(func() { got = append(got, i) }); turn.Skip() })
	}
	if ending.Wait(); len(got) > 0 {
		t.Errorf("%v did not wait for the first", got)
	}
	if first.Skip(); !slices.Equal(got, want) {
		t.Errorf("they ended as %v", got)
	}
}

func TestAbandonedTurnsWaitForNothing(t *testing.T) {
	var turns Turns
	var got []int
	note := func(i int) func() { return func() { got = append(got, i) } }
	first, second, third := turns.Take(), turns.Take(), turns.Take()
	second.End(note(2))
	turns.Abandon()
	third.End(note(3))
	turns.Take().End(note(4))
	first.End(note(1))
	if !slices.Equal(got, []int{2, 3, 4, 1}) {
		t.Errorf("they ended as %v", got)
	}
}
