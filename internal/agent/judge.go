package agent

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// verdictPatience is how long a stopping pass waits to be numbered, before it is captured instead.
const verdictPatience = 3 * time.Second

// The countService decides which passes meet a hit count.
type countService struct{ *host }

func (a *countService) countSpec(id int, intent hostapi.Intent) counts.Spec {
	key := fnv.New64a()
	fmt.Fprintln(key, a.orders.get().Fleet, id, intent.Owner, intent.Expires.UnixMilli())
	return counts.Spec{Breakpoint: id, Key: key.Sum64()>>11 | 1, HitCondition: cmp.Or(intent.HitCondition, ">= 1"), Times: intent.Times}
}

// counterFor returns the counter in which a member counts a breakpoint's passes, or nil.
// It cannot if some of the condition, or whose request it is, is tested afterwards.
func (a *countService) counterFor(id int, intent hostapi.Intent, plan *hostapi.Plan) (*trap.Counter, error) {
	if !intent.Counts() {
		return nil, nil
	}
	count, err := a.counts.Get(a.countSpec(id, intent))
	if err != nil {
		return nil, err
	}
	if count.Arm(); plan.AgentTests || intent.Selects() {
		return nil, nil
	}
	return count.Counter, nil
}

// followCounts makes the counts follow the orders.
func (a *countService) followCounts() {
	var standing []counts.Spec
	for id, intent := range a.orders.get().Intents.ByID {
		if intent.Counts() {
			standing = append(standing, a.countSpec(id, intent))
		}
	}
	a.counts.Follow(standing, func(id int) bool {
		waiting, err := a.outbox.Unjudged()
		return err != nil || slices.Contains(waiting, id)
	})
}

// judge applies a hit count to a pass that has met its condition, and reports whether
// to go on with it. If the record then AwaitsVerdict, it must not stop the fleet, and
// the outbox keeps it apart until it is known to be a hit.
func (a *countService) judge(p *parked.Thread, intent hostapi.Intent, record *hostapi.HitRecord) bool {
	if !intent.Counts() {
		return true
	}
	spec := a.countSpec(record.Breakpoint, intent)
	record.HitCondition = spec.HitCondition
	count, err := a.counts.Get(spec)
	if err != nil {
		record.GiveUpVerdict()
		return true
	}
	pass := p.Member.Traps.Count(p.Hit, count.Counter)
	if p.Outcome == trap.Held {
		ctx, cancel := context.WithTimeout(a.ctx, verdictPatience)
		defer cancel()
		count.Await(ctx, pass)
	}
	record.Waits = hitlog.Place{Key: spec.Key, Times: spec.Times, Epoch: count.Epoch.Load(), Pass: pass}
	return a.decide(count, record)
}

// judgeOwn is judge for a pass of a breakpoint with --mine or --trace, which counts only once
// its request is known not to be another's.
func (a *countService) judgeOwn(p *pass) bool {
	return !p.intent.Selects() || p.test != "" || a.judge(p.Thread, p.intent, &p.record)
}

// decide gives a record its verdict if there is one, and reports whether it may be a hit.
func (a *countService) decide(count *counts.Count, record *hostapi.HitRecord) bool {
	switch verdict, number := count.Verdict(record.Waits.Pass); verdict {
	case hitcount.Undecided:
	case hitcount.Met:
		record.Judgement = hitlog.Judgement{Verdict: hitlog.Met, Pass: int(number)}
	case hitcount.Forgotten:
		a.losses.Add(record.Breakpoint)
		return false
	default:
		return false
	}
	return true
}

// judgePasses moves the passes that wait on disk as their verdicts come, until the agent ends.
func (a *countService) judgePasses() error {
	for a.ctx.Err() == nil {
		stored, decided := a.outbox.PassesChanged.Next(), a.counts.Changed.Next()
		breakpoints, err := a.outbox.Unjudged()
		moved := false
		for _, id := range breakpoints {
			n, failure := a.outbox.JudgeOldest(id, a.judgeStored)
			moved, err = moved || n > 0, cmp.Or(err, failure)
		}
		switch {
		case err != nil:
			notify.Sleep(a.ctx, outbox.DiskPause)
		case moved:
			a.governor.Busy()
			a.outbox.PassesChanged.Broadcast()
		default:
			select {
			case <-stored:
			case <-decided:
			case <-a.ctx.Done():
			}
		}
	}
	return nil
}

func (a *countService) judgeStored(record *hostapi.HitRecord) bool {
	waits := &record.Waits
	if intent, known := a.orders.intent(record.Breakpoint); known && a.countSpec(record.Breakpoint, intent).Key != waits.Key {
		return false // its id has gone to another breakpoint
	}
	count, err := a.counts.Get(counts.Spec{Breakpoint: record.Breakpoint, Key: waits.Key, HitCondition: record.HitCondition, Times: waits.Times})
	if err != nil {
		record.GiveUpVerdict()
		return true
	}
	if epoch := count.Epoch.Load(); waits.Epoch != epoch { // the host has been booted since
		waits.Epoch, waits.Pass = epoch, count.Passes.Add(1)
	}
	return a.decide(count, record)
}

// awaitJudged waits until no pass of some breakpoints lacks its verdict, or the coordinator is away.
func (a *countService) awaitJudged(ctx context.Context, match func(breakpoint int) bool) {
	_ = a.outbox.PassesChanged.Until(ctx, func() bool {
		breakpoints, err := a.outbox.Unjudged()
		return err != nil || !slices.ContainsFunc(breakpoints, match) || !a.uplink.Connected()
	})
}
