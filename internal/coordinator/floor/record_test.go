package floor

import "testing"

func TestARecordKeepsItsBreakpointOnlyIfItGaveWayToAnotherUser(t *testing.T) {
	for stepper, want := range map[string]bool{"ada": false, "bob": true} {
		s := newStage()
		for _, command := range []string{"hit " + stepper + " 1", "record ada 2", "copied ada 2", "step " + stepper, "run", "stored ada 2"} {
			s.do(command)
		}
		if ended, _ := s.effects[0].(JobEnded); ended.Job == 0 || ended.GaveWay != want {
			t.Errorf("after a step of %s's, the effects are %+v", stepper, s.effects)
		}
	}
}
