// Package hits is the coordinator's copy of every host's log of hits, and wakes those who follow it.
package hits

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/migrate"
	"lull.example/lull/internal/token"
)

var limits = hitlog.Limits{Hits: 2_000_000, StackBytes: 1 << 30, BatchBytes: 4 << 30}

// Migration converts a coordinator's file of format 1 or 2.
var Migration = migrate.Unsealed(limits, true)

// A Store lists each hit once, however often it is reported. It is safe for concurrent use.
type Store struct {
	// OnMissed, if it is set before the first write, is told of each new hit that could not stop the fleet. It must not wait.
	OnMissed func(breakpoint int)

	db      *store.DB
	log     hitlog.Log
	readers sync.Map      // of *notify.Signal, by owner, so that a hit wakes only those who want it
	added   atomic.Uint64 // hits since the start
	refused sync.Map      // of errors, by the source whose last hits could not be stored
	lost    sync.Map      // of errors, by the host whose loss could not be stored
	behind  Behind
	ration  ration
	cache   *blockCache
	// Segments has the blocks of large batches. Set it before the first exchange.
	Segments Segments

	room, unloggedRoom room
}

// Behind says which hosts' earlier hits may be missing. If it is patient, it first waits a little for them.
type Behind func(ctx context.Context, patient bool) string

// A source is a host's log, or the hits that its own disk has refused.
type source struct {
	host     string
	unlogged bool
}

// New begins a run on a disk.
func New(db *store.DB, behind Behind) *Store {
	return &Store{db: db, cache: newBlockCache(), behind: behind, room: newRoom(queuedHits), unloggedRoom: newRoom(queuedUnlogged), log: hitlog.Log{Limits: limits, Run: hitlog.NewRun()}}
}

// signalFor announces new hits of one owner, or of anyone for "".
func (s *Store) signalFor(owner string) *notify.Signal {
	signal, _ := s.readers.LoadOrStore(owner, new(notify.Signal))
	return signal.(*notify.Signal)
}

func (s *Store) announce(added []hitlog.Record) {
	for i := range added {
		for record, hits := range added[i].Each() {
			s.announceAlike(record, hits)
		}
	}
}

func (s *Store) announceAlike(record *hitlog.Record, hits int) {
	if record.Verdict != hitlog.Unmet {
		s.added.Add(uint64(hits))
		s.signalFor(record.Owner).Broadcast()
		s.signalFor("").Broadcast()
		if record.Missed && s.OnMissed != nil {
			s.OnMissed(record.Breakpoint)
		}
	}
}

func (s *Store) write(change func(*store.Tx) []hitlog.Record) error {
	var added []hitlog.Record
	err := s.db.Update(func(tx *store.Tx) { added = change(tx) })
	if err == nil {
		s.announce(added)
	}
	return err
}

// Update stores the hits that a change returns, in one write with that change.
func (s *Store) Update(change func(*store.Tx) []hitlog.HostRecord) error {
	return s.write(func(tx *store.Tx) []hitlog.Record { return s.log.AddAll(tx, change(tx)) })
}

// Added counts the hits that have come since the start.
func (s *Store) Added() uint64 { return s.added.Load() }

// Exchange stores an agent's message, and answers it.
func (s *Store) Exchange(host string, message hitlog.Message) (hitlog.Message, error) {
	if len(message.Parts) > 0 {
		var records []*hitlog.Record
		for _, part := range message.Parts {
			for i := range part.Items {
				records = append(records, &part.Items[i].Record)
			}
		}
		if err := s.secure(host, records...); err != nil {
			s.refused.Store(source{host: host}, err)
			return hitlog.Message{}, err
		}
		defer s.awaitRoom(message)()
		var added []hitlog.Record
		if err := s.db.Update(func(tx *store.Tx) { added = s.log.Take(tx, host, message) }); err != nil {
			s.refused.Store(source{host: host}, err)
			return hitlog.Message{}, err
		}
		s.announce(added)
		s.Forget(host) // if its own disk still refuses some, it says so again
	}
	return store.Read(s.db, func(tx *store.Tx) hitlog.Message { return hitlog.Offer(tx, host, &message) })
}

// Forget stops waiting for the hits of a host that is gone.
func (s *Store) Forget(host string) {
	s.refused.Delete(source{host, false})
	s.refused.Delete(source{host, true})
}

// NoteUnstoredLoss takes the result of an attempt to store that a host was lost.
func (s *Store) NoteUnstoredLoss(host string, err error) {
	if err != nil {
		s.lost.Store(host, err)
	} else {
		s.lost.Delete(host)
	}
}

// Keep stores readings that their agent's disk does not have. The next exchange takes them there.
func (s *Store) Keep(host string, records ...hitlog.Record) error {
	err := s.write(func(tx *store.Tx) []hitlog.Record { return s.log.Add(tx, host, records...) })
	if err != nil {
		s.refused.Store(source{host, true}, err)
	} else {
		s.refused.Delete(source{host, true})
	}
	return err
}

// KeepSoon is Keep for a stop, which must not wait for the disk. Readers do, and done gets the result.
func (s *Store) KeepSoon(host string, record hitlog.Record, done func(error)) {
	var added []hitlog.Record
	s.db.Post(func(tx *store.Tx) { added = s.log.Add(tx, host, record) }, func(err error) {
		if err == nil { // or else it comes with its agent's log
			s.announce(added)
		}
		done(err)
	})
}

// TallyOf counts a breakpoint's hits.
func (s *Store) TallyOf(breakpoint int) (hitlog.Tally, error) {
	s.db.Settle()
	return store.Table[hitlog.Tally](hitlog.Tallies).Load(s.db, store.Key(uint64(breakpoint)))
}

// Storing returns those of a breakpoint's hits whose snapshots were last said to be on their way to the disk.
func (s *Store) Storing(breakpoint int) (records []hitlog.Record) {
	filter := hitlog.Filter{Breakpoint: breakpoint}
	_ = s.db.View(func(tx *store.Tx) { // the database reports its own trouble
		for page := (api.HitList{More: true}); page.More; {
			page = filter.Page(tx, page.Next)
			for _, hit := range page.Hits {
				if hit.Storing {
					record, _ := hitlog.Find(tx, hit.ID)
					records = append(records, record)
				}
			}
		}
	})
	return records
}

// Builds returns the builds that some stored stack needs.
func (s *Store) Builds() ([]string, error) { return store.Read(s.db, hitlog.Builds) }

// Recording returns a hit with the stack that was recorded for it, if any.
func (s *Store) Recording(id string) (record hitlog.Record, err error) {
	missing := s.missing(context.Background(), false) // first, so that it holds for what is read
	s.db.Settle()
	blocks := s.newBlocks()
	err = blocks.view(context.Background(), s.db.View, func(tx *store.Tx) { record, _ = hitlog.FindAnywhere(tx, id, blocks) })
	if err == nil && (record.ID == "" || record.Verdict == hitlog.Unmet) {
		if missing != "" {
			return record, rpc.Errorf(rpc.NotFound, "hit %.80q is not here: %s", id, missing)
		}
		err = rpc.Errorf(rpc.NotFound, "there is no hit %.80q; `lull hits` lists them", id)
	}
	return record, err
}

// Refuses reports whether hits wait on their hosts for this disk.
func (s *Store) Refuses() bool { return s.refusal() != "" }

// missing says why some hits may be lacking.
func (s *Store) missing(ctx context.Context, patient bool) string {
	if refusal := s.refusal(); refusal != "" {
		return refusal
	}
	if s.db.HasStalled(store.StallLimit) {
		return "newer hits wait on their hosts, because the coordinator's disk has stalled"
	}
	for host, err := range s.lost.Range {
		return fmt.Sprintf("host %s was lost with any hits that it had yet to send, and the coordinator %v", host, err)
	}
	return s.behind(ctx, patient)
}

func (s *Store) refusal() string {
	for _, err := range s.refused.Range {
		return "newer hits wait on their hosts, because the coordinator " + err.(error).Error()
	}
	return ""
}

// List reads one page. An owner limits it to that user's breakpoints.
func (s *Store) List(ctx context.Context, request api.HitsRequest, owner string) (api.HitList, error) {
	missing := s.missing(ctx, false) // first, so that it holds for what is read
	list, err := s.page(ctx, request, owner)
	if missing != "" && err == nil && !list.More && !request.Wait {
		missing = s.missing(ctx, true)
		list, err = s.page(ctx, request, owner)
	}
	list.Incomplete = missing
	return list, err
}

func (s *Store) page(ctx context.Context, request api.HitsRequest, owner string) (list api.HitList, err error) {
	blocks := s.newBlocks()
	defer func() { list.Notes = blocks.notes() }()
	view := func(read func(*store.Tx)) error {
		return blocks.view(ctx, func(read func(*store.Tx)) error { return s.viewInTurn(ctx, read) }, read)
	}
	filter := hitlog.Filter{
		Blocks: blocks,
		Owner:  owner, Breakpoint: request.Breakpoint, Trace: request.Trace, Undecided: request.Undecided,
		Group: request.Group, Process: request.Process, Kind: request.Kind,
	}
	waiting, cancel := context.WithTimeout(ctx, api.WatchPeriod)
	defer cancel()
	s.db.Settle()
	if request.Back {
		err = view(func(tx *store.Tx) { list = filter.PageBack(tx, request.After, request.Before, request.Latest) })
		return list, err
	}
	list.Next = request.After
	_ = s.signalFor(owner).Until(waiting, func() bool {
		next := list.Next
		err = view(func(tx *store.Tx) {
			if request.Latest > 0 {
				next = filter.BeforeLast(tx, request.Latest)
			}
			list = filter.Page(tx, next)
			orderErrors(list.Hits)
			hitlog.Mark(tx, &list, request)
		})
		return err != nil || len(list.Hits) > 0 || list.More || list.Restarted || !request.Wait
	})
	return list, err
}

// orderErrors sorts the hits at errors by their times, among their own places.
// One request fails in its deepest service first, but that host's hit may have come later than a caller's.
func orderErrors(hits []api.Hit) {
	failures := slices.DeleteFunc(slices.Clone(hits), func(hit api.Hit) bool { return hit.Function != token.ErrorFunction })
	slices.SortStableFunc(failures, func(a, b api.Hit) int { return a.Time.Compare(b.Time) })
	for i := range hits {
		if hits[i].Function == token.ErrorFunction {
			hits[i], failures = failures[0], failures[1:]
		}
	}
}
