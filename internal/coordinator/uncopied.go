package coordinator

import (
	"context"
	"maps"
	"slices"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// A stop and its stack are on the coordinator's disk first. They count as
// uncopied until their agent has reported them from its own.

// uncopiedStops has, for each host, the rank that each such stop must be reported with, by id.
var uncopiedStops = store.Table[map[string]int]("uncopied-stops")

func noteUncopied(tx *store.Tx, record hostapi.HitRecord) error {
	if record.Host == "" {
		return nil
	}
	stops, found, err := uncopiedStops.Get(tx, record.Host)
	if err != nil {
		return err
	}
	if !found {
		stops = map[string]int{}
	}
	if len(record.Stack) > hostapi.MaxReportedStack {
		record.Stack = nil
	}
	stops[record.ID] = max(stops[record.ID], record.Rank())
	return uncopiedStops.Put(tx, record.Host, stops)
}

func noteCopied(tx *store.Tx, host string, reported []hostapi.HitRecord) error {
	stops, _, err := uncopiedStops.Get(tx, host)
	if len(stops) == 0 || err != nil {
		return err
	}
	for _, record := range reported {
		if record.Rank() >= stops[record.ID] {
			delete(stops, record.ID)
		}
	}
	return uncopiedStops.Put(tx, host, stops)
}

// uncopiedOf reads a host's uncopied stops after an id, but for those that the log has dropped since.
func (l *hitLog) uncopiedOf(host, after string) (page hostapi.UncopiedStops, err error) {
	err = l.db.View(func(tx *store.Tx) error {
		stops, _, err := uncopiedStops.Get(tx, host)
		if err != nil {
			return err
		}
		size := 0
		for _, id := range slices.Sorted(maps.Keys(stops)) {
			if id <= after || size > reclaimBytes {
				continue
			}
			record, err := recordOf(tx, id)
			if err != nil {
				return err
			}
			if record.ID != "" && record.Rank() >= stops[id] {
				page.Hits, size = append(page.Hits, record), size+len(record.Stack)
			}
		}
		return nil
	})
	return page, err
}

func (c *coordinator) uncopied(ctx context.Context, request hostapi.UncopiedRequest) (hostapi.UncopiedStops, error) {
	link, err := c.hosts.calling(ctx)
	if err != nil {
		return hostapi.UncopiedStops{}, err
	}
	for _, storing := range c.storing.Range {
		if hit := storing.(*stoppedHit); hit.Host == link.name {
			if err := notify.Await(ctx, hit.stored); err != nil {
				return hostapi.UncopiedStops{}, err
			}
		}
	}
	return c.hits.uncopiedOf(link.name, request.After)
}
