package horizon

import "testing"

type nowhere struct{}

func (nowhere) Send(HostID, *Message) {}

func TestTheClockIsNotGuessedWhileAHostMayHaveIt(t *testing.T) {
	const lag = 9 * second
	for name, c := range map[string]struct {
		end func(*Coordinator)
		lag int64
	}{
		"it returns": {func(c *Coordinator) {
			c.Receive(&Message{Kind: KindProbe, From: 1, Session: 7, Probe: Probe{Life: 1, Sent: 1, Busy: true, Ahead: -lag}})
		}, lag},
		"it is forgotten": {func(c *Coordinator) { c.Forget(1) }, 0},
	} {
		now := 1000 * second
		read := func() int64 { return now }
		core := NewCoordinator(CoordinatorConfig{Session: 7, Tolerance: int64(DefaultTolerance), Hosts: []HostID{1}, Network: nowhere{}, Real: read, Wall: read})
		run := func(length int64) {
			for end := now + length; now < end; now += watchPeriod {
				core.Tick()
			}
		}
		run(20 * second)
		core.Join(2)
		core.Receive(&Message{Kind: KindProbe, From: 2, Session: 7, Probe: Probe{Life: 1, Sent: 1}})
		run(600 * second)
		if s := core.Status(); s.Phase != Recovering || len(s.Silent) != 1 || s.Silent[0] != 1 {
			t.Errorf("%s: with only an idle host heard, it is %+v", name, s)
		}
		c.end(core)
		run(second)
		if s := core.Status(); s.Phase != Free || abs(int64(s.Lag)-c.lag) > millisecond {
			t.Errorf("%s: it is %+v", name, s)
		}
	}
}
