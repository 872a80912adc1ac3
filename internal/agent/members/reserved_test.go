package members

import (
	"slices"
	"testing"
)

func TestAReservedTurnEndsWhereItJoins(t *testing.T) {
	var turns Turns
	var got []int
	note := func(i int) func() { return func() { got = append(got, i) } }
	early := turns.Reserve()
	early.End(note(2))
	first := turns.Take()
	early.Join()
	turns.Take().End(note(3))
	first.End(note(1))
	last := turns.Reserve()
	last.End(note(4))
	turns.Abandon()
	if last.Join(); !slices.Equal(got, []int{1, 2, 3, 4}) {
		t.Errorf("they ended as %v", got)
	}
}
