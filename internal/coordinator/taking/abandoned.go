package taking

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/hostapi"
)

// SettleAbandoned lists the outcome of each snapshot that keeps a breakpoint from its next pass, once that outcome is known.
// The hit's agent would do that, but it may have ended, or its host may stay silent for good.
func (c *Service) SettleAbandoned(ctx context.Context) {
	orders, isSilent := c.Reach.Orders.Get(), map[string]bool{}
	for _, clockID := range c.Clock.Status().Silent {
		isSilent[orders.Roster.ByID[orders.HostWith(clockID)].Name] = true
	}
	for id, intent := range orders.Intents.ByID {
		if intent.IsAside() {
			c.settle(ctx, c.Hits.Storing(id))
		}
		if (intent.Keeps() || intent.Stops()) && len(isSilent) > 0 {
			unlisted := c.Counts.Unlisted(id, time.Now().Add(-sightLimit)) // a host that loses only datagrams has begun its snapshot by then
			c.settle(ctx, slices.DeleteFunc(unlisted, func(r hostapi.HitRecord) bool { return !isSilent[r.Host] }))
		}
	}
}

// SettleFlawed lists the outcome of each standing breakpoint's snapshots, if the last of its hits is one that has ended badly.
// It reports whether there is such a hit.
func (c *Service) SettleFlawed(ctx context.Context, hits []api.Hit) (found bool) {
	isFlawed := map[int]bool{}
	for _, hit := range hits {
		isFlawed[hit.Breakpoint] = hit.Kind == api.HitSnapshot && hit.Note != "" && !hit.Storing
	}
	for id := range isFlawed {
		if isFlawed[id] && c.Reach.Orders.Stands(id) {
			c.settle(ctx, c.Hits.Storing(id))
			found = true
		}
	}
	return found
}

func (c *Service) settle(ctx context.Context, records []hostapi.HitRecord) {
	for _, record := range records {
		if c.Blobs.Lacks(blobs.Snapshots) || slices.ContainsFunc(c.Floor.Jobs(), func(j api.Job) bool { return j.Hit == record.ID }) {
			continue
		}
		taken, err := c.awaitOutcome(ctx, record.ID)
		if err != nil {
			return
		}
		if record.Storing && taken.Storing {
			continue
		}
		if !record.Storing && !taken.Kept && c.Floor.JobOf(record.ID) == nil { // its host may yet return with it, but it has lost its place
			record.MissedTurn, taken.Note = true, "no snapshot was kept: its host fell silent just after the pass"
		}
		record.Kind = api.HitSnapshot
		c.Hits.KeepSoon(record.Host, taken.Of(record), func(error) {}) // or else it is tried again
	}
}
