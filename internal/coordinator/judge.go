package coordinator

import (
	"context"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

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
	return numberPasses(c.db, request)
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

// numberPasses gives each pass the next number, unless it has one.
func numberPasses(db *store.DB, request hostapi.JudgeRequest) (hostapi.Judgements, error) {
	met, err := parseHitCondition(request.HitCondition)
	if err != nil {
		return hostapi.Judgements{}, err
	}
	passes := make([]hostapi.Judgement, len(request.IDs))
	err = db.Update(func(tx *store.Tx) {
		counts, _ := hitlog.Tallies.Get(tx, uint64(request.Breakpoint))
		counts.Numbered = max(counts.Numbered, counts.Passes) // files of format 1 have no numbers
		for i, id := range request.IDs {
			if record, listed := hitlog.Find(tx, id); listed {
				passes[i] = judgementOf(record.Pass, record.Verdict != hostapi.Unmet)
				continue
			}
			pass, numbered := hitlog.UnlistedPasses.Get(tx, id)
			if !numbered {
				counts.Numbered++
				pass = counts.Numbered
				hitlog.UnlistedPasses.Put(tx, id, pass)
			}
			passes[i] = judgementOf(pass, met(pass))
		}
		hitlog.Tallies.Put(tx, uint64(request.Breakpoint), counts)
	})
	return hostapi.Judgements{Passes: passes}, err
}

func judgementOf(pass int, met bool) hostapi.Judgement {
	if met {
		return hostapi.Judgement{Verdict: hostapi.Met, Pass: pass}
	}
	return hostapi.Judgement{Verdict: hostapi.Unmet, Pass: pass}
}
