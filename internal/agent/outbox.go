package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

const (
	keptHits       = 1_000_000
	keptStackBytes = 256 << 20
	// A report carries at most this many hits, and stops at the first to pass this many bytes of stacks and messages.
	reportHits  = 5_000
	reportBytes = 4 << 20
	// Each write costs far more than a hit in it, here and at the coordinator, so frequent hits share one.
	writesPerSecond = 40
	writeBurst      = 200
)

var (
	loggedHits   = store.Log[loggedHit]("hits")
	loggedStacks = store.Log[[]byte]("stacks")
	logNames     = store.Table[string]("log-name")
	runEnds      = store.Table[uint64]("run-ends") // the last index of each earlier run on this disk
)

type loggedHit struct {
	hostapi.HitRecord
	StackIndex uint64 `json:"stack_index,omitempty"`
}

// The outbox is the host's log of hits. They stay in it after the coordinator
// has them, in case the coordinator loses its disk.
type outbox struct {
	db            *store.DB
	name          string
	run           string // names this start of the agent
	changed       notify.Signal
	passesChanged notify.Signal // of those that await their verdicts

	mu             sync.Mutex
	queue          []queuedHit
	expected       map[int]int // hits that are on their way to the disk, by breakpoint
	added, written uint64      // hits that have joined the queue, and that have reached the disk
	last           uint64      // index of the newest hit on disk
	fleet          string      // whose hits they are
}

type queuedHit struct {
	record hostapi.HitRecord
	saved  func()
}

func openOutbox(db *store.DB) (*outbox, error) {
	o := &outbox{db: db, run: rand.Text(), expected: map[int]int{}}
	return o, db.Update(func(tx *store.Tx) (err error) {
		o.last = loggedHits.Last(tx)
		if o.fleet, _, err = logNames.Get(tx, "fleet"); err != nil {
			return err
		}
		if err := errors.Join(findOldPasses(tx), o.beginRun(tx)); err != nil {
			return err
		}
		var named bool
		if o.name, named, err = logNames.Get(tx, "name"); named || err != nil {
			return err
		}
		o.name = rand.Text()
		return logNames.Put(tx, "name", o.name)
	})
}

func (o *outbox) beginRun(tx *store.Tx) error {
	previous, found, err := logNames.Get(tx, "run")
	if found && err == nil {
		err = runEnds.Put(tx, previous, o.last)
	}
	return errors.Join(err, logNames.Put(tx, "run", o.run))
}

// expect says that add or cancel will follow for a hit.
func (o *outbox) expect(breakpoint int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.expected[breakpoint]++
}

func (o *outbox) cancel(breakpoint int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.expected[breakpoint]--; o.expected[breakpoint] == 0 {
		delete(o.expected, breakpoint)
		o.changed.Broadcast()
	}
}

// add queues a hit, and calls saved once it is on disk.
func (o *outbox) add(record hostapi.HitRecord, saved func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.added++
	if o.queue = append(o.queue, queuedHit{record, saved}); len(o.queue) == 1 {
		o.changed.Broadcast()
	}
}

// addAndWait returns once some hits are on disk.
func (o *outbox) addAndWait(ctx context.Context, records ...hostapi.HitRecord) error {
	for _, record := range records {
		o.expect(record.Breakpoint)
		o.add(record, func() {})
	}
	return o.flush(ctx)
}

// flush waits until the hits that are queued now are on disk.
func (o *outbox) flush(ctx context.Context) error {
	o.mu.Lock()
	added := o.added
	o.mu.Unlock()
	return o.changed.Until(ctx, func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		return o.written >= added
	})
}

// write saves queued hits until ctx ends. If the disk fails, they are still in their rings.
func (o *outbox) write(ctx context.Context) error {
	for pace := rate.NewLimiter(writesPerSecond, writeBurst); pace.Wait(ctx) == nil; {
		var batch []queuedHit
		if o.changed.Until(ctx, func() bool {
			o.mu.Lock()
			defer o.mu.Unlock()
			batch, o.queue = o.queue, nil
			return len(batch) > 0
		}) != nil {
			return nil
		}
		last, err := o.save(batch)
		if err != nil {
			return fmt.Errorf("%w: cannot save hits: %w", ErrRestart, err)
		}
		o.mu.Lock()
		o.last, o.written = max(o.last, last), o.written+uint64(len(batch))
		o.mu.Unlock()
		for _, hit := range batch {
			hit.saved()
			o.cancel(hit.record.Breakpoint)
		}
		o.changed.Broadcast()
	}
	return nil
}

func (o *outbox) save(batch []queuedHit) (last uint64, err error) {
	passes := map[int][]loggedHit{}
	err = o.db.Update(func(tx *store.Tx) (err error) {
		for _, hit := range batch {
			entry := loggedHit{HitRecord: hit.record}
			if entry.Stack = nil; len(hit.record.Stack) > 0 {
				if entry.StackIndex, err = loggedStacks.AppendWithin(tx, hit.record.Stack, keptStackBytes); err != nil {
					return err
				}
			}
			if entry.AwaitsVerdict() {
				passes[entry.Breakpoint] = append(passes[entry.Breakpoint], entry)
			} else if last, err = loggedHits.AppendKeeping(tx, entry, keptHits); err != nil {
				return err
			}
		}
		return putPasses(tx, passes)
	})
	if len(passes) > 0 {
		o.passesChanged.Broadcast()
	}
	return last, err
}

func (o *outbox) newest() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.last
}

// awaitExpected waits until the expected hits of some breakpoints are on disk.
func (o *outbox) awaitExpected(ctx context.Context, match func(breakpoint int) bool) {
	_ = o.changed.Until(ctx, func() bool {
		o.mu.Lock()
		defer o.mu.Unlock()
		for breakpoint := range o.expected {
			if match(breakpoint) {
				return false
			}
		}
		return true
	})
}

// resume returns the index after which the coordinator needs hits: the start,
// unless its mark is in this log.
func (o *outbox) resume(mark hostapi.LogMark) (uint64, error) {
	entry, err := store.Table[loggedHit](loggedHits).Load(o.db, store.Key(mark.Index))
	if entry.ID == "" || err != nil {
		return 0, err
	}
	if end, err := runEnds.Load(o.db, mark.Run); mark.Run != o.run && mark.Index > end || err != nil {
		return 0, err
	}
	return mark.Index, nil
}

// contents returns the best rank of each hit in the log, by id.
func (o *outbox) contents(ctx context.Context) (ranks map[string]int, err error) {
	ranks = map[string]int{}
	for after, more := uint64(0), true; more && err == nil; { // in parts, since a long read can hold up the writer
		more = false
		end := after + reportHits
		err = o.db.View(func(tx *store.Tx) error {
			return errors.Join(ctx.Err(), loggedHits.Scan(tx, after, func(index uint64, entry loggedHit) bool {
				ranks[entry.ID] = max(ranks[entry.ID], hostapi.RankOf(entry.StackIndex > 0, entry.Revision))
				after, more = index, index >= end
				return !more
			}))
		})
	}
	return ranks, err
}

// read returns the next report of hits after an index.
func (o *outbox) read(after uint64) (report hostapi.ReportRequest, err error) {
	err = o.db.View(func(tx *store.Tx) error {
		var stackErr error
		size := 0
		report.Through = loggedHits.Last(tx)
		scanErr := loggedHits.Scan(tx, after, func(index uint64, entry loggedHit) bool {
			if report.More = len(report.Hits) == reportHits || size > reportBytes; report.More {
				return false
			}
			entry.Stack, _, stackErr = loggedStacks.Get(tx, entry.StackIndex)
			if len(entry.Stack) > hostapi.MaxReportedStack {
				entry.Stack = nil
			}
			size += len(entry.Stack) + len(entry.Message)
			report.Hits, report.Through = append(report.Hits, entry.HitRecord), index
			return stackErr == nil
		})
		return errors.Join(scanErr, stackErr)
	})
	return report, err
}

func (o *outbox) belongsTo(fleet string) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.fleet == fleet
}

// giveTo drops the hits of another fleet, whose breakpoints' ids mean something
// else. They stay until this one has had a breakpoint, since until then its
// coordinator may yet take that fleet over.
func (o *outbox) giveTo(orders hostapi.Orders) error {
	if orders.Intents.LastID == 0 || o.belongsTo(orders.Fleet) {
		return nil
	}
	err := o.db.Update(func(tx *store.Tx) error {
		return errors.Join(dropAllPasses(tx), loggedHits.Trim(tx, loggedHits.Last(tx)), loggedStacks.Trim(tx, loggedStacks.Last(tx)), logNames.Put(tx, "fleet", orders.Fleet))
	})
	if err == nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.fleet = orders.Fleet
	}
	return err
}
