package coordinator

import (
	"context"
	"errors"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// unlistedPasses holds the number of each pass that was judged and is not yet in the log, by its id.
var unlistedPasses = store.Table[int]("unlisted-passes")

// judge numbers passes once the numbers that were given before are all known.
func (c *coordinator) judge(ctx context.Context, request hostapi.JudgeRequest) (hostapi.Judgements, error) {
	if _, err := c.hosts.calling(ctx); err != nil {
		return hostapi.Judgements{}, err
	}
	if err := c.recoveries.await(ctx); err != nil {
		return hostapi.Judgements{}, err
	}
	if err := c.hosts.changed.Until(ctx, func() bool { return len(c.countAwaits(request.Breakpoint)) == 0 }); err != nil {
		return hostapi.Judgements{}, err
	}
	return c.hits.judge(request)
}

// countAwaits names the hosts that may hold a part of a breakpoint's count. A
// coordinator cannot tell that its disk is old, so after a start any host may.
func (c *coordinator) countAwaits(breakpoint int) []string {
	if _, whole := c.counted.Load(breakpoint); whole {
		return nil
	}
	hosts := c.hostsBehind()
	if len(hosts) == 0 {
		c.counted.Store(breakpoint, true)
	}
	return hosts
}

// judge gives each pass the next number, unless it has one.
func (l *hitLog) judge(request hostapi.JudgeRequest) (hostapi.Judgements, error) {
	met, err := parseHitCondition(request.HitCondition)
	if err != nil {
		return hostapi.Judgements{}, err
	}
	passes := make([]hostapi.Judgement, len(request.IDs))
	err = l.db.Update(func(tx *store.Tx) (failure error) {
		err := changeTally(tx, request.Breakpoint, func(counts *tally) {
			counts.Numbered = max(counts.Numbered, counts.Passes) // files of format 1 have no numbers
			for i := 0; i < len(passes) && failure == nil; i++ {
				passes[i], failure = judgeOne(tx, request.IDs[i], counts, met)
			}
		})
		return errors.Join(err, failure)
	})
	return hostapi.Judgements{Passes: passes}, err
}

func judgeOne(tx *store.Tx, id string, counts *tally, met func(int) bool) (hostapi.Judgement, error) {
	place, listed, err := hitsByID.Get(tx, id)
	if err != nil {
		return hostapi.Judgement{}, err
	}
	if listed {
		entry, _, err := hitEntries.Get(tx, place.Entry)
		return entry.judgement(), err
	}
	pass, numbered, err := unlistedPasses.Get(tx, id)
	if err == nil && !numbered {
		counts.Numbered++
		pass = counts.Numbered
		err = unlistedPasses.Put(tx, id, pass)
	}
	return judgementOf(pass, met(pass)), err
}

func judgementOf(pass int, met bool) hostapi.Judgement {
	if met {
		return hostapi.Judgement{Verdict: hostapi.Met, Pass: pass}
	}
	return hostapi.Judgement{Verdict: hostapi.Unmet, Pass: pass}
}
