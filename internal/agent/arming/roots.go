package arming

import (
	"context"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/hostapi"
)

// rootsPatience is how long setting a breakpoint waits for the roots of its possible callers, and a stop for those of its stack.
const rootsPatience = 200 * time.Millisecond

// PrepareImages readies members for the first hit, since any of them may turn up in its stack.
// Until its build has roots, a member is copied without types.
func (a *Armer) PrepareImages(members ...*members.Member) (await func()) {
	ctx, cancel := context.WithTimeout(a.config.Ctx, rootsPatience)
	go func() {
		defer cancel()
		if a.config.PrepareCheckpoints != nil {
			go a.config.PrepareCheckpoints(members...)
		}
		a.preparing.Lock()
		defer a.preparing.Unlock()
		for _, m := range members {
			a.fetchRoots(a.config.Ctx, m)
		}
	}()
	return func() { <-ctx.Done() }
}

// copiesRunningMembers reports whether some breakpoint needs images that cannot wait for their roots. A plain stop's can, since the fleet is paused.
func (a *Armer) copiesRunningMembers() bool {
	for _, intent := range a.config.Orders.Get().Intents.ByID {
		if !intent.Stops() || intent.Condition != "" {
			return true
		}
	}
	return false
}

// AwaitRoots waits a little for the roots of a member that may be about to be copied.
func (a *Armer) AwaitRoots(m *members.Member) {
	if m.Local == nil {
		return
	}
	p, err := m.Copier()
	if err != nil || p.HasRoots() {
		return
	}
	ctx, cancel := context.WithTimeout(a.config.Ctx, rootsPatience)
	defer cancel()
	a.fetchRoots(ctx, m)
}

// ownRootsLimit is how long it waits for those of a member that captures, should the reader that has just planned for it hang.
const ownRootsLimit = 5 * time.Second

// awaitOwnRoots waits for the roots of a member in which a breakpoint captures. A capture is not made
// again, and without them it lacks the evidence that a variable which is out of use is still good.
func (a *Armer) awaitOwnRoots(m *members.Member) {
	for _, intent := range a.config.Orders.Get().Intents.ByID {
		if intent.Capture && !intent.Disabled && intent.Covers(m.Group) {
			ctx, cancel := context.WithTimeout(a.config.Ctx, ownRootsLimit)
			defer cancel()
			a.fetchRoots(ctx, m)
			return
		}
	}
}

func (a *Armer) fetchRoots(ctx context.Context, m *members.Member) {
	if m.Local == nil {
		return
	}
	p, err := m.Copier()
	if err != nil {
		return
	}
	if !p.HasRoots() {
		roots, err := uplink.Call(ctx, a.config.Uplink, hostapi.GetRoots, m.Process)
		if err == nil {
			p.SetRoots(roots)
		}
	}
	p.PrepareOwnCopies()
}
