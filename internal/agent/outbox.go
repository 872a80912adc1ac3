package agent

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

const (
	// Each write costs far more than a hit in it, here and at the coordinator, so frequent hits share one.
	writesPerSecond = 40
	writeBurst      = 200
	// diskPause is the time between attempts to store hits on a disk that has failed.
	diskPause = time.Second
)

var (
	keptHits = hitlog.Limits{Hits: 1_000_000, StackBytes: 256 << 20}
	logNames = store.Table[string]("log-name")
)

// The outbox is the host's log of hits. They stay in it after the coordinator
// has them, in case the coordinator loses its disk.
type outbox struct {
	db            *store.DB
	log           hitlog.Log
	changed       notify.Signal
	passesChanged notify.Signal // of those that await their verdicts

	mu             sync.Mutex // may be taken in a transaction; nothing is taken under it
	queue          []queuedHit
	expected       map[int]int // hits that are on their way to a disk, by breakpoint
	added, written uint64      // hits that have joined the queue, and that have reached a disk
	version        uint64      // rises whenever the coordinator's log and this one may have come to differ
	fleet          string      // whose hits the log is to have
}

type queuedHit struct {
	record hostapi.HitRecord
	saved  func()
}

func openOutbox(db *store.DB) (o *outbox, err error) {
	o = &outbox{db: db, log: hitlog.Log{Limits: keptHits, Run: hitlog.NewRun()}, expected: map[int]int{}, version: 1}
	o.fleet, err = logNames.Load(db, "fleet")
	return o, err
}

func (o *outbox) locked(do func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	do()
}

// expect says that add or cancel will follow for a hit.
func (o *outbox) expect(breakpoint int) { o.locked(func() { o.expected[breakpoint]++ }) }

func (o *outbox) cancel(breakpoint int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.expected[breakpoint]--; o.expected[breakpoint] == 0 {
		delete(o.expected, breakpoint)
		o.changed.Broadcast()
	}
}

// add queues a hit, and calls saved once it is on a disk.
func (o *outbox) add(record hostapi.HitRecord, saved func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.added++
	if o.queue = append(o.queue, queuedHit{record, saved}); len(o.queue) == 1 {
		o.changed.Broadcast()
	}
}

// addAndWait returns once some hits are on a disk.
func (o *outbox) addAndWait(ctx context.Context, records ...hostapi.HitRecord) error {
	for _, record := range records {
		o.expect(record.Breakpoint)
		o.add(record, func() {})
	}
	return o.flush(ctx)
}

// flush waits until the hits that are queued now are on a disk.
func (o *outbox) flush(ctx context.Context) error {
	var added uint64
	o.locked(func() { added = o.added })
	return o.changed.Until(ctx, func() (done bool) {
		o.locked(func() { done = o.written >= added })
		return done
	})
}

// write saves queued hits until ctx ends. Those that this disk refuses are given
// to spare, and if that fails too they wait, as they still do in their rings.
func (o *outbox) write(ctx context.Context, spare func([]hostapi.HitRecord) error) error {
	for pace := rate.NewLimiter(writesPerSecond, writeBurst); pace.Wait(ctx) == nil; {
		var waiting []queuedHit
		if o.changed.Until(ctx, func() bool {
			o.locked(func() { waiting = o.queue })
			return len(waiting) > 0
		}) != nil {
			return nil
		}
		saved := len(waiting)
		if o.save(waiting) != nil {
			records := firstLoad(waiting)
			if saved = len(records); spare(records) != nil {
				notify.Sleep(ctx, diskPause)
				continue
			}
		}
		o.locked(func() {
			o.queue, o.written = append([]queuedHit(nil), o.queue[saved:]...), o.written+uint64(saved)
			o.version++
		})
		for _, hit := range waiting[:saved] {
			hit.saved()
			o.cancel(hit.record.Breakpoint)
		}
		o.changed.Broadcast()
	}
	return nil
}

func firstLoad(hits []queuedHit) (records []hostapi.HitRecord) {
	for load := new(hitlog.Load); len(records) < len(hits) && !load.IsFull(); {
		record := load.Add(hits[len(records)].record)
		record.GiveUpVerdict()
		records = append(records, record)
	}
	return records
}

func (o *outbox) save(batch []queuedHit) error {
	var hits, passes []hostapi.HitRecord
	for _, hit := range batch {
		if hit.record.AwaitsVerdict() {
			passes = append(passes, hit.record)
		} else {
			hits = append(hits, hit.record)
		}
	}
	if len(passes) > 0 {
		defer o.passesChanged.Broadcast()
	}
	return o.update(func(tx *store.Tx) {
		o.log.Add(tx, "", hits...)
		putPasses(tx, passes)
	})
}

// newest returns the present version.
func (o *outbox) newest() (version uint64) {
	o.locked(func() { version = o.version })
	return version
}

// touch asks for an exchange with the coordinator.
func (o *outbox) touch() {
	o.locked(func() { o.version++ })
	o.changed.Broadcast()
}

// awaitExpected waits until the expected hits of some breakpoints are on a disk.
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

func (o *outbox) owner() (fleet string) {
	o.locked(func() { fleet = o.fleet })
	return fleet
}

// giveTo drops the hits of another fleet, whose breakpoints' ids mean something
// else. They stay until this one has had a breakpoint, since until then its
// coordinator may yet take that fleet over.
func (o *outbox) giveTo(orders hostapi.Orders) {
	if owner := o.owner(); (orders.Intents.LastID > 0 || owner == "") && owner != orders.Fleet {
		o.locked(func() { o.fleet = orders.Fleet })
		o.touch()
	}
}

// update writes, after it has dropped what giveTo says.
func (o *outbox) update(change func(*store.Tx)) error {
	return o.db.Update(func(tx *store.Tx) {
		if fleet := o.owner(); logNames.At(tx, "fleet") != fleet {
			o.log.Reset(tx, hitlog.NewRun())
			dropAllPasses(tx)
			logNames.Put(tx, "fleet", fleet)
		}
		change(tx)
	})
}

// offer returns the next message for a fleet's coordinator, or nil if the log is not that fleet's.
func (o *outbox) offer(fleet string, heard *hitlog.Message) (*hitlog.Message, error) {
	if o.owner() != fleet {
		return nil, nil
	}
	return store.Read(o.db, func(tx *store.Tx) *hitlog.Message {
		if logNames.At(tx, "fleet") != fleet { // the next write empties it
			return &hitlog.Message{}
		}
		return new(hitlog.Offer(tx, "", heard))
	})
}

// take stores the hits that only the coordinator had.
func (o *outbox) take(message *hitlog.Message) error {
	if len(message.Parts) == 0 {
		return nil
	}
	return o.update(func(tx *store.Tx) { o.log.Take(tx, "", *message) })
}
