package breakpoints

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/hostapi"
)

// A hit has met the condition and the hit count of its time. If those change before anyone has been shown it, it is tested again here.
// A hit that met the present condition is never tested again, since a condition may turn false between a pass and the freeze.

// mostUnseenSnapshots is how many of a breakpoint's last snapshots are tested again. It takes one at a time.
const mostUnseenSnapshots = 16

// retest lets go the unshown hits that a breakpoint no longer wants, and returns them with the reason in their notes.
func (c *Service) retest(ctx context.Context, id int, seen *api.Seen) (ruledOut []api.Hit) {
	c.retesting.Lock()
	defer c.retesting.Unlock()
	hits := slices.Concat(c.unshownStops(ctx, id, seen), c.unshownSnapshots(ctx, id, seen))
	intent, stands := c.Orders.Get().Intents.ByID[id]
	if !stands || len(hits) == 0 {
		return nil
	}
	kept, ruledOut, uncounted := sortOut(intent, hits, func(hit api.Hit) (api.Variable, error) {
		return c.Stacks.Eval(ctx, api.EvalRequest{Scope: api.Scope{Hit: hit.ID}, Expr: intent.Condition})
	})
	if uncounted > 0 { // first, so that no later pass is numbered with them
		c.Hosts.AwaitApplied(ctx, c.revise(id, func(intent *hostapi.Intent) { intent.Uncounted += uncounted }))
	}
	c.Floor.Tell(floor.Retested{Kept: kept, RuledOut: ruledOut, EndsCurrent: seen != nil})
	for _, hit := range ruledOut {
		if hit.Kind == api.HitSnapshot {
			c.letGoSnapshot(ctx, hit)
		}
	}
	return ruledOut
}

// sortOut tests hits against their breakpoint as it is now. Those that fail its condition leave its count, so later ones move up.
// A hit whose condition cannot be evaluated is kept, with a warning.
func sortOut(intent hostapi.Intent, hits []api.Hit, evaluate func(api.Hit) (api.Variable, error)) (kept, ruledOut []api.Hit, uncounted uint64) {
	slices.SortStableFunc(hits, func(a, b api.Hit) int { return cmp.Compare(a.Number, b.Number) })
	for _, hit := range hits {
		isCounted := hit.Number > 0 || intent.Counts() && !intent.Numbered
		if hit.Number > 0 {
			hit.Number -= int(uncounted)
		}
		if intent.Condition != "" && hit.Condition != intent.Condition {
			met, err := evaluate(hit)
			if err == nil && met.Value == "false" {
				if isCounted {
					uncounted++
				}
				hit.Note = "it came before its breakpoint's new condition, and does not meet it"
				ruledOut = append(ruledOut, hit)
				continue
			}
			if err != nil {
				met.Value = err.Error()
			}
			if met.Value != "true" {
				hit.Warning = strings.TrimSuffix("it came before its breakpoint's new condition, which could not be tested ("+met.Value+"); "+hit.Warning, "; ")
			}
		}
		hit.Condition = intent.Condition
		if why := intent.WhyUnwanted(hit); why != "" {
			hit.Note = why
			ruledOut = append(ruledOut, hit)
		} else {
			kept = append(kept, hit)
		}
	}
	return kept, ruledOut, uncounted
}

// unshownStops returns a breakpoint's queued stops, and the present one if the client has said that it has not shown that.
func (c *Service) unshownStops(ctx context.Context, id int, seen *api.Seen) (hits []api.Hit) {
	if _, all := c.Floor.Hits(); !slices.ContainsFunc(all, func(hit *floor.Hit) bool { return hit.Breakpoint == id }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, expectTimeout)
	defer cancel()
	state := c.Floor.AwaitState(ctx, func(state api.FleetState) bool { return !state.Stopping }) // only a stopped fleet can be read
	current, all := c.Floor.Hits()
	for _, hit := range all {
		if isShown := hit == current && (seen == nil || seen.Stop == state.Stop); hit.Breakpoint == id && hit.Kind == api.HitStop && !isShown {
			hits = append(hits, hit.Hit)
		}
	}
	return hits
}

// unshownSnapshots returns those of a breakpoint that Stays, after the last that the client has shown.
func (c *Service) unshownSnapshots(ctx context.Context, id int, seen *api.Seen) []api.Hit {
	if seen == nil || !c.Orders.Get().Intents.ByID[id].Stays {
		return nil
	}
	// The database reports its own trouble.
	list, _ := c.Hits.List(ctx, api.HitsRequest{Breakpoint: id, Kind: api.HitSnapshot, Back: true, Latest: mostUnseenSnapshots}, "")
	if last := slices.IndexFunc(list.Hits, func(hit api.Hit) bool { return hit.ID == seen.Snapshot }); last >= 0 {
		list.Hits = list.Hits[:last]
	}
	return slices.DeleteFunc(list.Hits, func(hit api.Hit) bool { return hit.LetGo })
}

// letGoSnapshot gives a breakpoint back the place that a snapshot has taken. The snapshot can still be read.
func (c *Service) letGoSnapshot(ctx context.Context, hit api.Hit) {
	record, err := c.Hits.Recording(hit.ID) // the whole of it, or else a worse reading might take its place
	if err != nil {
		record = hostapi.HitRecord{Hit: hit}
	}
	record.MissedTurn, record.LetGo, record.Note = true, true, hit.Note
	c.Hits.KeepSoon(hit.Host, record, func(error) {}) // the database reports its own trouble
	c.AwaitGivenBack(ctx)
}
