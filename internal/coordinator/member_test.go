package coordinator

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/horizon/pacer"
)

type instantClock struct{}

func (instantClock) Pause() (uint32, error)    { return 1, nil }
func (instantClock) Resume(uint32, pacer.Pace) {}

func (instantClock) Status() (s pacer.Status) {
	s.Paused, s.Pause, s.Confirmed = true, 1, true
	return s
}

func TestAJoinWaitsForTheReplyToTheCommandThatEndsAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &member{Member: new(replica.Member)}
		f := floor.New(t.Context(), instantClock{}, nil, time.Hour, func(_, _, _ string) {})
		m.floor.Store(f)
		must.Get(f.Ask(floor.Hold{Holder: floor.Holder{User: "ada"}}, nil))
		resume := confirmed(&coordinator{member: m}, func(_ context.Context, event floor.Continue) (floor.Outcome, error) { return f.Ask(event, nil) })
		request, replied := context.WithCancel(t.Context())
		must.Get(resume(request, floor.Continue{User: api.User{Name: "ada"}, ContinueRequest: api.ContinueRequest{Stop: f.State().Stop}}))
		if time.Sleep(time.Minute); m.isPaused() || !m.needsTerm() {
			t.Errorf("before the reply, paused is %v, and the join waits: %v", m.isPaused(), m.needsTerm())
		}
		replied()
		if synctest.Wait(); m.needsTerm() {
			t.Error("the join still waits after the reply")
		}
	})
}
