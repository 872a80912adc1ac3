package floor

import (
	"slices"
	"testing"
)

func TestARecordedStepLastsAsLongAsTheClockAdvances(t *testing.T) {
	s := newStage()
	for _, command := range []string{"clock stops", "record ann 1", "copied ann 1", "run"} {
		s.do(command)
	}
	hasEnded := func() bool {
		return slices.ContainsFunc(s.effects, func(e Effect) bool {
			_, is := e.(StepEnded)
			return is
		})
	}
	for range 3 {
		if s.do("after 4s"); hasEnded() {
			t.Fatal("it ends under a slow clock")
		}
		s.send(StepAdvanced{s.steps})
	}
	if s.do("after 5s"); !hasEnded() {
		t.Error("it outlasts a stall")
	}
}
