package client

import (
	"testing"
	"time"

	"lull.example/lull/internal/api"
)

func TestAStepStandsOnlyForTheStopThatItTookIn(t *testing.T) {
	s := &Session{debts: newDebts(api.HitList{})}
	step := api.Hit{ID: "abc-1", Kind: api.HitStep, Process: "app-1", Goroutine: 7, File: "main.go", Line: 19, Time: time.Unix(100, 0)}
	s.Shows(&step)
	for after, want := range map[time.Duration]bool{-time.Microsecond: true, 0: false, time.Microsecond: true} {
		stop := step
		stop.ID, stop.Kind, stop.Time = "abc-2", api.HitStop, step.Time.Add(after)
		if got := s.Tells(stop); got != want {
			t.Errorf("a stop %v after the step: Tells is %v", after, got)
		}
	}
}
