package agent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

// judgePasses gets verdicts for the passes that wait, until the session ends. Each
// breakpoint has a call of its own, since the coordinator may have to put one off.
func (a *agent) judgePasses(ctx context.Context, client *rpc.Client) error {
	calls, ctx := errgroup.WithContext(ctx)
	var underWay sync.Map
	_ = a.outbox.passesChanged.Until(ctx, func() bool { // the group has the error that matters
		breakpoints, err := a.outbox.unjudged()
		if err != nil {
			calls.Go(func() error { return err })
		}
		if a.outbox.owner() != a.orders.get().Fleet {
			return false
		}
		for _, breakpoint := range breakpoints {
			if _, asked := underWay.LoadOrStore(breakpoint, true); !asked {
				calls.Go(func() error {
					defer a.outbox.passesChanged.Broadcast()
					defer underWay.Delete(breakpoint)
					return a.judge(ctx, client, breakpoint)
				})
			}
		}
		return ctx.Err() != nil
	})
	return calls.Wait()
}

func (a *agent) judge(ctx context.Context, client *rpc.Client, breakpoint int) error {
	d, err := a.outbox.nextDocket(breakpoint)
	if err != nil || len(d.passes) == 0 {
		return err
	}
	judged, err := hostapi.Judge.Call(ctx, client, d.JudgeRequest)
	if err != nil {
		return err
	}
	if len(judged.Passes) != len(d.passes) {
		return errors.New("the coordinator did not judge every pass")
	}
	a.noteUnrefusable(time.Duration(len(d.passes)) * judgingCost)
	if a.outbox.logJudged(d, judged.Passes) != nil {
		notify.Sleep(ctx, diskPause) // they are judged again, and keep their numbers
	}
	return nil
}

// awaitJudged waits until no pass of some breakpoints lacks its verdict, or the coordinator is away.
func (a *agent) awaitJudged(ctx context.Context, match func(breakpoint int) bool) {
	_ = a.outbox.passesChanged.Until(ctx, func() bool {
		breakpoints, err := a.outbox.unjudged()
		return err != nil || !slices.ContainsFunc(breakpoints, match) || peek(&a.uplink, &a.uplink.client) == nil
	})
}
