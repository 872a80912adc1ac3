package floor

import (
	"slices"
	"testing"
)

func TestAStepLetsGoTheColleaguesStopThatItTakesIn(t *testing.T) {
	for _, commands := range [][]string{
		{"hit ada 1", "hit bob 1", "step ada", "arrive step 1"},
		{"hit ada 1", "step ada", "arrive step 1", "hit bob 1"},
	} {
		s := newStage()
		for _, command := range commands {
			s.do(command)
		}
		if !slices.ContainsFunc(s.effects, func(effect Effect) bool {
			e, isLetGo := effect.(LetGo)
			return isLetGo && e.Hit.ID == "bob1" && e.SpendsNothing
		}) {
			t.Errorf("%q ends with %+v", commands, s.effects)
		}
	}
}
