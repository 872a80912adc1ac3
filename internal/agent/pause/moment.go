package pause

import (
	"context"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/target"
)

// AwaitFrozen lets a stack be read as soon as its own hosts have stopped, whatever the others do.
func (o *Owner) AwaitFrozen(ctx context.Context, m *members.Member) (moment uint64, err error) {
	for began, wait := time.Now(), time.Millisecond; ; wait *= 2 { // a slow thread ends the wait with no signal
		changed := o.froze.Next()
		if moment, frozen := m.Local.Moment(); frozen {
			return moment, nil
		}
		if m.Local.Exited() {
			return 0, target.ErrExited
		}
		if time.Since(began) > hostapi.FreezePatience {
			return 0, rpc.Errorf(rpc.Conflict, "%s has not stopped", m.Name)
		}
		select {
		case <-changed:
		case <-time.After(min(wait, 100*time.Millisecond)):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// StopsSoon waits a little for a member to be frozen, and reports whether it is.
func (o *Owner) StopsSoon(m *members.Member) bool {
	_, isFrozen := o.MomentSoon(m)
	return isFrozen
}

// MomentSoon is StopsSoon, and also returns the member's moment.
func (o *Owner) MomentSoon(m *members.Member) (moment uint64, isFrozen bool) {
	ctx, cancel := context.WithTimeout(o.ctx, time.Second)
	defer cancel()
	moment, err := o.AwaitFrozen(ctx, m)
	return moment, err == nil
}
