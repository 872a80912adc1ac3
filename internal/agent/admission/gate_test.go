package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/agent/peers"
	"lull.example/lull/internal/hostapi"
)

type fakeHost struct {
	standing Standing
	joined   bool
	others   peers.Poll

	clock   string
	learned int
}

func (h *fakeHost) Standing() Standing                     { return h.standing }
func (h *fakeHost) Confirm(context.Context) bool           { return h.joined }
func (h *fakeHost) AwaitChange(ctx context.Context)        { <-ctx.Done() }
func (h *fakeHost) Learn(hostapi.Registry[hostapi.Intent]) { h.learned++ }

func (h *fakeHost) SetClock(_, _ int64) bool {
	h.clock = "peers"
	return true
}

func (h *fakeHost) gate() *Gate {
	return New(h, func(context.Context, bool) peers.Poll { return h.others })
}

func TestWhenAServiceStarts(t *testing.T) {
	rebooted, idle := Standing{Enrolled: true}, Standing{Enrolled: true, HasClock: true}
	const never = time.Hour
	for name, c := range map[string]struct {
		host  fakeHost
		after time.Duration
		clock string
	}{
		"joined":                    {fakeHost{standing: idle, joined: true}, 0, ""},
		"joined, with no datagram":  {fakeHost{standing: rebooted, joined: true}, never, ""},
		"its only session is slow":  {fakeHost{standing: Standing{Enrolled: true, Session: true}}, never, ""},
		"never joined":              {fakeHost{}, never, ""},
		"busy and cut off":          {fakeHost{standing: Standing{Busy: true, Enrolled: true}, others: peers.Poll{Others: 2}}, 0, ""},
		"rebooted, with a peer":     {fakeHost{standing: rebooted, others: peers.Poll{Others: 2, Answers: 1, HasClock: true, Timed: true}}, 0, "peers"},
		"rebooted, with a far peer": {fakeHost{standing: rebooted, others: peers.Poll{Others: 1, Answers: 1, HasClock: true}}, never, ""},
		"rebooted and dropped":      {fakeHost{standing: rebooted, others: peers.Poll{Others: 1, Answers: 1, Timed: true, Dropped: true}}, never, ""},
		"rebooted, and no agent":    {fakeHost{standing: rebooted, others: peers.Poll{Others: 1}}, never, ""},
		"all rebooted":              {fakeHost{standing: rebooted, others: peers.Poll{Others: 2, Answers: 2}}, never, ""},
		"all rebooted, but for one": {fakeHost{standing: rebooted, others: peers.Poll{Others: 2, Answers: 1}}, never, ""},
		"the only host, rebooted":   {fakeHost{standing: rebooted}, never, ""},
		"idle and cut off":          {fakeHost{standing: idle, others: peers.Poll{Others: 2}}, never, ""},
		"idle, with a peer":         {fakeHost{standing: idle, others: peers.Poll{Others: 2, Answers: 1}}, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), never)
				defer cancel()
				began := time.Now()
				told := false
				err := c.host.gate().Admit(ctx, func(string) { told = true })
				if told != (c.after > 0) || time.Since(began) != c.after || c.host.clock != c.clock || (err != nil) != (c.after == never) {
					t.Errorf("after %v: %v, with the clock %q", time.Since(began), err, c.host.clock)
				}
			})
		})
	}
}

func TestPeersAreAskedOnlyIfTheCoordinatorDoesNotAnswer(t *testing.T) {
	for joined, want := range map[bool]int{true: 0, false: 2} {
		h := fakeHost{joined: joined, others: peers.Poll{Intents: make([]hostapi.Registry[hostapi.Intent], 2)}}
		if h.gate().CatchUp(t.Context()); h.learned != want {
			t.Errorf("joined: %v, it learned from %d", joined, h.learned)
		}
	}
}
