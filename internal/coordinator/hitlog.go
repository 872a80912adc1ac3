package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

const (
	keptHits       = 2_000_000
	keptStackBytes = 1 << 30
	hitsPage       = 10_000
)

var (
	hitEntries  = store.Log[hitEntry]("hits")
	hitsByID    = store.Table[hitPlace]("hit-ids")
	hitStacks   = store.Log[[]byte]("stacks")
	hitTallies  = store.Table[tally]("tallies")              // by breakpoint
	hitLogMarks = store.Table[hostapi.LogMark]("host-marks") // by host, so that each of its disks replaces the mark of the last
)

// A hitEntry is a hit, or a pass that did not meet the hit condition and is
// kept only so that it is not counted twice.
type hitEntry struct {
	api.Hit
	Unmet   bool `json:"unmet,omitempty"`
	Pass    int  `json:"pass,omitempty"`
	Skipped bool `json:"skipped,omitempty"`
}

func (e hitEntry) judgement() hostapi.Judgement { return judgementOf(e.Pass, !e.Unmet) }

type hitPlace struct {
	Entry    uint64 `json:"entry"`
	Stack    uint64 `json:"stack,omitempty"`
	Revision int    `json:"revision,omitempty"` // of that stack
}

// A tally counts what happened at one breakpoint.
type tally struct {
	Passes   int `json:"passes"`             // in the log
	Numbered int `json:"numbered,omitempty"` // the highest number that a pass was given
	Hits     int `json:"hits"`
	Skipped  int `json:"skipped"`
}

// A hitLog lists each hit once, however often it is reported.
type hitLog struct {
	db      *store.DB
	readers sync.Map      // of *notify.Signal, by owner, so that a hit wakes only those who want it
	added   atomic.Uint64 // hits since the start
}

// signalFor announces new hits of one owner, or of anyone for "".
func (l *hitLog) signalFor(owner string) *notify.Signal {
	signal, _ := l.readers.LoadOrStore(owner, new(notify.Signal))
	return signal.(*notify.Signal)
}

func (l *hitLog) wake(records ...hostapi.HitRecord) {
	l.signalFor("").Broadcast()
	for _, record := range records {
		l.signalFor(record.Owner).Broadcast()
	}
}

// add stores a hit, or its stack, that did not come from its agent's log.
func (l *hitLog) add(record hostapi.HitRecord) error {
	defer l.wake(record)
	return l.db.Update(func(tx *store.Tx) error { return errors.Join(l.put(tx, record), noteUncopied(tx, record)) })
}

// addFromAgent stores the next part of a host's log, unless the session has ended: the next one was not told of it.
func (l *hitLog) addFromAgent(session context.Context, host string, report hostapi.ReportRequest) error {
	var mark hostapi.LogMark
	if report.Run != "" && report.Through > 0 {
		mark = hostapi.LogMark{Index: report.Through, Run: report.Run}
	}
	if len(report.Hits) == 0 {
		if old, err := hitLogMarks.Load(l.db, host); mark.Index == 0 || mark == old || err != nil {
			return err
		}
	}
	defer l.wake(report.Hits...)
	err := l.db.Update(func(tx *store.Tx) error {
		select {
		case <-session.Done():
			return nil
		default:
		}
		for _, record := range report.Hits {
			if err := l.put(tx, record); err != nil {
				return err
			}
		}
		return errors.Join(hitLogMarks.Put(tx, host, mark), noteHost(tx, host), noteCopied(tx, host, report.Hits))
	})
	return errors.Join(err, session.Err())
}

func (l *hitLog) put(tx *store.Tx, record hostapi.HitRecord) error {
	if record.AwaitsVerdict() { // from a log of format 1; its agent will send it again once it is judged
		return nil
	}
	place, seen, err := hitsByID.Get(tx, record.ID)
	if err != nil {
		return err
	}
	var entry hitEntry
	if seen {
		entry, _, err = hitEntries.Get(tx, place.Entry)
	} else {
		entry, place.Entry, err = l.appendNew(tx, record)
	}
	if err == nil && (place.Stack == 0 || record.Rank() > hostapi.RankOf(true, place.Revision)) {
		place.Revision = record.Revision
		place.Stack, err = amend(tx, place.Entry, entry, record)
	}
	if err != nil {
		return err
	}
	return hitsByID.Put(tx, record.ID, place)
}

// amend rewrites a hit if a record has a stack for it, or says that it was announced and then did not stop.
func amend(tx *store.Tx, index uint64, entry hitEntry, record hostapi.HitRecord) (stackIndex uint64, err error) {
	switch {
	case len(record.Stack) > 0:
		stackIndex, err = hitStacks.AppendWithin(tx, record.Stack, keptStackBytes)
	case entry.Kind != api.HitStop || record.Kind != api.HitCapture:
		return 0, nil
	case record.Skipped && !entry.Unmet:
		entry.Skipped = true
		err = changeTally(tx, record.Breakpoint, func(counts *tally) { counts.Skipped++ })
	}
	entry.Hit = record.Hit
	return stackIndex, errors.Join(err, hitEntries.Replace(tx, index, entry))
}

func (l *hitLog) appendNew(tx *store.Tx, record hostapi.HitRecord) (hitEntry, uint64, error) {
	entry := hitEntry{Hit: record.Hit, Unmet: record.Verdict == hostapi.Unmet, Pass: record.Pass, Skipped: record.Skipped}
	index, err := hitEntries.Append(tx, entry)
	if err == nil && index > keptHits {
		err = dropHit(tx, index-keptHits)
	}
	if err == nil && entry.Pass > 0 {
		err = unlistedPasses.Delete(tx, entry.ID)
	}
	return entry, index, errors.Join(err, changeTally(tx, entry.Breakpoint, func(counts *tally) {
		counts.Passes++
		counts.Numbered = max(counts.Numbered, entry.Pass)
		if !entry.Unmet {
			counts.Hits++
			l.added.Add(1)
			if entry.Skipped {
				counts.Skipped++
			}
		}
	}))
}

func changeTally(tx *store.Tx, breakpoint int, change func(*tally)) error {
	key := store.Key(uint64(breakpoint))
	counts, _, err := hitTallies.Get(tx, key)
	if err != nil {
		return err
	}
	change(&counts)
	return hitTallies.Put(tx, key, counts)
}

func dropHit(tx *store.Tx, index uint64) error {
	entry, found, err := hitEntries.Get(tx, index)
	if !found || err != nil {
		return err
	}
	return errors.Join(hitsByID.Delete(tx, entry.ID), hitEntries.Trim(tx, index))
}

func (l *hitLog) tallyOf(breakpoint int) (tally, error) {
	return hitTallies.Load(l.db, store.Key(uint64(breakpoint)))
}

// recording returns a hit with the stack that was recorded for it, if any.
func (l *hitLog) recording(id string) (record hostapi.HitRecord, err error) {
	err = l.db.View(func(tx *store.Tx) (err error) {
		record, err = recordOf(tx, id)
		return err
	})
	if err == nil && (record.ID == "" || record.Verdict == hostapi.Unmet) {
		err = rpc.Errorf(rpc.NotFound, "there is no hit %.80q; `lull hits` lists them", id)
	}
	return record, err
}

// recordOf returns a hit as its agent keeps it, or one with no id if the log lacks it.
func recordOf(tx *store.Tx, id string) (hostapi.HitRecord, error) {
	place, _, err := hitsByID.Get(tx, id)
	entry, _, entryErr := hitEntries.Get(tx, place.Entry)
	stack, _, stackErr := hitStacks.Get(tx, place.Stack)
	record := hostapi.HitRecord{Hit: entry.Hit, Judgement: entry.judgement(), Skipped: entry.Skipped, Stack: stack, Revision: place.Revision}
	return record, errors.Join(err, entryErr, stackErr)
}

// page reads hits after a cursor. An owner limits them to that user's breakpoints.
func (l *hitLog) page(after api.Cursor, owner string) (api.HitList, error) {
	list := api.HitList{Hits: []api.Hit{}}
	err := l.db.View(func(tx *store.Tx) error {
		entry, _, err := hitEntries.Get(tx, after.Index)
		if err != nil {
			return err
		}
		if list.Restarted = entry.ID != after.Hit; !list.Restarted {
			list.Next = after
		}
		scanned := 0 // others' hits count too, since a long read can hold up the writers
		return hitEntries.Scan(tx, list.Next.Index, func(index uint64, entry hitEntry) bool {
			if list.More = scanned == hitsPage; list.More {
				return false
			}
			scanned++
			list.Next.Index, list.Next.Hit = index, entry.ID
			if entry.isFor(owner) {
				list.Hits = append(list.Hits, entry.Hit)
			}
			return true
		})
	})
	return list, err
}

// latest reads the last so many hits.
func (l *hitLog) latest(count int, owner string) (api.HitList, error) {
	list := api.HitList{Hits: []api.Hit{}}
	err := l.db.View(func(tx *store.Tx) error {
		last := hitEntries.Last(tx)
		for index := last; index > 0 && len(list.Hits) < min(count, hitsPage); index-- {
			entry, found, err := hitEntries.Get(tx, index)
			if !found || err != nil {
				return err
			}
			if index == last {
				list.Next.Index, list.Next.Hit = index, entry.ID
			}
			if entry.isFor(owner) {
				list.Hits = append(list.Hits, entry.Hit)
			}
		}
		return nil
	})
	slices.Reverse(list.Hits)
	return list, err
}

func (e hitEntry) isFor(owner string) bool { return !e.Unmet && (owner == "" || e.Owner == owner) }

func (c *coordinator) getHits(ctx context.Context, request api.HitsRequest) (list api.HitList, err error) {
	owner := ""
	if request.Mine {
		owner = callerOf(ctx).Name
	}
	if request.Latest > 0 {
		return c.hits.latest(request.Latest, owner)
	}
	waiting, cancel := context.WithTimeout(ctx, api.WatchPeriod)
	defer cancel()
	list.Next = request.After
	_ = c.hits.signalFor(owner).Until(waiting, func() bool {
		list, err = c.hits.page(list.Next, owner)
		return err != nil || len(list.Hits) > 0 || list.More || list.Restarted || !request.Wait
	})
	if err != nil {
		return api.HitList{}, err
	}
	return list, c.checkRevoked(ctx)
}
