package counts

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"slices"

	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

func (t *Table) specOf(id int, intent hostapi.Intent) Spec {
	key := fnv.New64a()
	fmt.Fprintln(key, t.config.Orders.Get().Fleet, id, intent.Owner, intent.Expires.UnixMilli())
	return Spec{Breakpoint: id, Key: key.Sum64()>>11 | 1, HitCondition: cmp.Or(intent.HitCondition, ">= 1"), Times: intent.Times}
}

// CounterFor returns the counter in which a member counts a breakpoint's passes, or nil.
// It cannot if some of the condition, or whose request it is, is tested afterwards.
func (t *Table) CounterFor(id int, intent hostapi.Intent, plan *hostapi.Plan) (*trap.Counter, error) {
	if !intent.Counts() {
		return nil, nil
	}
	c, err := t.get(t.specOf(id, intent))
	if err != nil {
		return nil, err
	}
	if c.arm(); plan.AgentTests || intent.Selects() {
		return nil, nil
	}
	return c.Counter, nil
}

// Unnumbered marks a pass that is to be numbered once it reaches the outbox.
func (t *Table) Unnumbered(intent hostapi.Intent, record *hostapi.HitRecord) {
	spec := t.specOf(record.Breakpoint, intent)
	record.HitCondition, record.Waits = spec.HitCondition, hitlog.Place{Key: spec.Key, Times: spec.Times}
}

// Judge numbers a pass that has met its condition, and waits for its verdict until ctx ends. If that
// stays unknown the record AwaitsVerdict, and the outbox keeps it apart until it is known to be a hit.
// Number takes the pass's number from a counter, or recalls it.
func (t *Table) Judge(ctx context.Context, intent hostapi.Intent, record *hostapi.HitRecord, number func(*trap.Counter) uint64) pass.Answer {
	t.Unnumbered(intent, record)
	c, err := t.get(t.specOf(record.Breakpoint, intent))
	if err != nil {
		record.GiveUpVerdict()
		return pass.Yes
	}
	record.Waits.Epoch, record.Waits.Pass = c.Epoch.Load(), c.numberOnce(record.ID, number)
	if c.enqueue(record); ctx.Err() == nil {
		c.await(ctx, record.Waits.Pass)
	}
	return t.decide(c, record)
}

// decide gives a record its verdict if there is one.
func (t *Table) decide(c *count, record *hostapi.HitRecord) pass.Answer {
	verdict, number := c.verdict(record.Waits)
	switch verdict {
	case hitcount.Undecided:
		c.enqueue(record)
		return pass.Unknown
	case hitcount.Met:
		record.Judgement = hitlog.Judgement{Verdict: hitlog.Met, Pass: int(number), Epoch: record.Waits.Epoch}
		return pass.Yes
	case hitcount.Forgotten:
		t.config.Lost(record.Breakpoint)
	}
	return pass.No
}

// Awaits reports whether a pass with a number still lacks its verdict.
func (t *Table) Awaits(breakpoint int, place hitlog.Place) bool {
	t.mu.Lock()
	c := t.counts[breakpoint]
	t.mu.Unlock()
	if c == nil || c.Key != place.Key {
		return false
	}
	verdict, _ := c.verdict(place)
	return verdict == hitcount.Undecided
}

// JudgeStored gives a pass in the outbox its verdict if there is one, and reports whether it may be a hit.
func (t *Table) JudgeStored(record *hostapi.HitRecord) bool {
	waits := &record.Waits
	if intent, known := t.config.Orders.Intent(record.Breakpoint); known && t.specOf(record.Breakpoint, intent).Key != waits.Key {
		return false // its id has gone to another breakpoint
	}
	c, err := t.get(Spec{Breakpoint: record.Breakpoint, Key: waits.Key, HitCondition: record.HitCondition, Times: waits.Times})
	if err != nil {
		record.GiveUpVerdict()
		return true
	}
	if c.neverCounted(*waits) {
		waits.Epoch, waits.Pass = c.Epoch.Load(), c.numberOnce(record.ID, func(c *trap.Counter) uint64 { return c.Passes.Add(1) })
	}
	return t.decide(c, record) != pass.No
}

// Run moves the passes that wait on disk as their verdicts come, until ctx ends.
func (t *Table) Run(ctx context.Context) error {
	box := t.config.Outbox
	for ctx.Err() == nil {
		stored, decided := box.PassesChanged.Next(), t.changed.Next()
		breakpoints, err := box.Unjudged()
		moved := false
		for _, id := range breakpoints {
			n, failure := box.JudgeOldest(id, t.JudgeStored)
			moved, err = moved || n > 0, cmp.Or(err, failure)
		}
		switch {
		case err != nil:
			notify.Sleep(ctx, outbox.DiskPause)
		case moved:
			t.config.Busy()
			box.PassesChanged.Broadcast()
		default:
			select {
			case <-stored:
			case <-decided:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// AwaitJudged waits until no pass of some breakpoints lacks its verdict, or the coordinator is away.
func (t *Table) AwaitJudged(ctx context.Context, match func(breakpoint int) bool) {
	_ = t.config.Outbox.PassesChanged.Until(ctx, func() bool {
		breakpoints, err := t.config.Outbox.Unjudged()
		return err != nil || !slices.ContainsFunc(breakpoints, match) || !t.config.Uplink.Connected()
	})
}
