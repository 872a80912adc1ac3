package coordinator

import (
	"context"
	"errors"

	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// Each hit is on two disks: the coordinator's, and its agent's. An agent that
// has lost its copy reclaims it, or a later loss of the other would be final.

// reclaimBytes is how many bytes of stacks and messages end a reply.
const reclaimBytes = 4 << 20

// hostsWithHits spares a host that is merely new a search of the whole log.
var hostsWithHits = store.Table[bool]("hosts-with-hits")

func noteHost(tx *store.Tx, host string) error {
	if _, noted, err := hostsWithHits.Get(tx, host); noted || err != nil {
		return err
	}
	return hostsWithHits.Put(tx, host, true)
}

// heldOf returns a host's mark, and the part of the log that may have its hits.
// It queues as a write does, to come after any report of the host's last session.
func (l *hitLog) heldOf(host string) (mark hostapi.LogMark, held hostapi.LogRange, err error) {
	err = l.db.Update(func(tx *store.Tx) (err error) {
		if mark, _, err = hitLogMarks.Get(tx, host); err != nil {
			return err
		}
		_, hasHits, err := hostsWithHits.Get(tx, host)
		if hasHits {
			held.Through = hitEntries.Last(tx)
		}
		return err
	})
	return mark, held, err
}

// ofHost reads a host's hits, with their stacks, from the start of a range.
func (l *hitLog) ofHost(host string, within hostapi.LogRange) (page hostapi.Reclaimed, err error) {
	err = l.db.View(func(tx *store.Tx) (failure error) {
		scanned, size := 0, 0
		err := hitEntries.Scan(tx, within.After, func(index uint64, entry hitEntry) bool {
			if scanned++; index > within.Through || scanned > hitsPage || size > reclaimBytes {
				page.Rest = hostapi.LogRange{After: index - 1, Through: within.Through}
				return false
			}
			if entry.Host != host {
				return true
			}
			var record hostapi.HitRecord
			record, failure = recordOf(tx, entry.ID)
			page.Hits, size = append(page.Hits, record), size+len(record.Stack)+len(record.Message)
			return failure == nil
		})
		return errors.Join(err, failure)
	})
	return page, err
}

func (c *coordinator) reclaim(ctx context.Context, within hostapi.LogRange) (hostapi.Reclaimed, error) {
	link, err := c.hosts.calling(ctx)
	if err != nil {
		return hostapi.Reclaimed{}, err
	}
	return c.hits.ofHost(link.name, within)
}
