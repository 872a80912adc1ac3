package steps

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/stacks"
)

// prepareNext starts on what a user will want after a step. If that ran its process alone, the callers are as they were.
func (c *Service) prepareNext(s *floor.Step, ranAlone bool) {
	end, _ := c.Floor.Hits()
	if end == nil || end.Kind != api.HitStep {
		return
	}
	stop := end.Reading.(*stacks.Stop)
	if stop.Step != s.Step { // another of the user's clients has stepped since
		return
	}
	if ranAlone {
		stop.KeepCallersOf(s.From.Reading.(*stacks.Stop))
	}
	go c.Stacks.ReadStepEnd(stop)
}
