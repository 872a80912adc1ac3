// Package outbox is the agent's side of the log of hits, and the passes that wait to be counted.
package outbox

import (
	"context"
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

const (
	// Each write costs far more than a hit in it, here and at the coordinator, so frequent hits share one.
	writesPerSecond = 40
	writeBurst      = 200
	// DiskPause is the time between attempts to store hits on a disk that has failed.
	DiskPause = time.Second
)

var (
	KeptHits = hitlog.Limits{Hits: 1_000_000, StackBytes: 256 << 20, BatchBytes: 2 << 30}
	logNames = store.Table[string]("log-name")
)

// The Outbox is the host's log of hits. They stay in it after the coordinator
// has them, in case the coordinator loses its disk.
type Outbox struct {
	Watcher Watcher // may be nil; set it before the first write

	db            *store.DB
	log           hitlog.Watched
	unlistedSince *hitlog.Versions // what the coordinator had when the disk refused listDropped; only Offer uses it
	losses        *losses.Table
	overdue       atomic.Int32 // writes; see unlessStalled
	removing      sync.Mutex   // see removeWhenAble
	Changed       notify.Signal
	PassesChanged notify.Signal // of those that await their verdicts

	mu             sync.Mutex // may be taken in a transaction; nothing is taken under it
	queue          []queuedHit
	queued         int             // its bytes
	standingIn     map[string]bool // the hits that have stand-ins, by id
	expected       map[int]int     // hits that are on their way to a disk, by breakpoint
	added, written uint64          // hits that have joined the queue, and that have reached a disk
	dropped        dropped
	lastWrite      hitlog.Stamp   // of this run
	delivered      uint64         // how many of this run's writes the coordinator has
	unsent         map[int]uint64 // by breakpoint, its last write of this run, until the coordinator has that
	sentEarlier    bool           // the coordinator has all that earlier runs wrote
	version        uint64         // rises whenever the coordinator's log and this one may have come to differ
	fleet          string         // whose hits the log is to have
}

// A Watcher follows hits from the host's disk to the coordinator's.
type Watcher interface {
	// Written says that new hits are in the host's log.
	Written(losses.Span, []hostapi.HitRecord)
	// Ending says that some waiting passes need the disk no more. It comes before they leave it.
	Ending(ids []string)
	// Left says that some passes wait no more. It follows Written.
	Left(ids []string)
	// Delivered says which writes the coordinator has.
	Delivered(hitlog.Versions)
}

type queuedHit struct {
	record hostapi.HitRecord
	saved  func()
	number uint64 // what added was with it
}

func Open(db *store.DB, lost *losses.Table) (o *Outbox, err error) {
	o = &Outbox{db: db, losses: lost, expected: map[int]int{}, standingIn: map[string]bool{}, version: 1}
	o.log = hitlog.Watched{Log: hitlog.Log{Limits: KeptHits, Run: hitlog.NewRun()}, Dropped: o.noteDropped}
	o.dropped.unsaved = map[string]trace{}
	o.unsent = map[int]uint64{}
	o.fleet, err = logNames.Load(db, "fleet")
	return o, errors.Join(err, o.queueStandIns())
}

func (o *Outbox) locked(do func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	do()
}

// Expect says that add or cancel will follow for a hit.
func (o *Outbox) Expect(breakpoint int) { o.locked(func() { o.expected[breakpoint]++ }) }

// Expects reports whether some pass of a breakpoint is on its way to a disk.
func (o *Outbox) Expects(breakpoint int) (some bool) {
	o.locked(func() { some = o.expected[breakpoint] > 0 })
	return some
}

func (o *Outbox) Cancel(breakpoint int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.expected[breakpoint]--; o.expected[breakpoint] == 0 {
		delete(o.expected, breakpoint)
		o.Changed.Broadcast()
	}
}

// Add queues a hit, and calls saved once it is on a disk.
func (o *Outbox) Add(record hostapi.HitRecord, saved func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	hit := queuedHit{record: record, saved: saved}
	if o.queued >= queueBytes {
		hit.record = stripped(hit.record, "no disk had room for it, or kept up")
	}
	o.added, o.queued = o.added+1, o.queued+bytesOf(&hit.record)
	hit.number = o.added
	if o.queue = append(o.queue, hit); len(o.queue) == 1 {
		o.Changed.Broadcast()
	}
}

// AddAndWait returns once some hits are on a disk.
func (o *Outbox) AddAndWait(ctx context.Context, records ...hostapi.HitRecord) error {
	for _, record := range records {
		o.Expect(record.Breakpoint)
		o.Add(record, func() {})
	}
	return o.Flush(ctx)
}

// Move stores hits that were kept elsewhere on this disk, in one write with the change that removes them there.
// If the disk refuses, they go the usual way first, so a crash may repeat them.
func (o *Outbox) Move(ctx context.Context, records []hostapi.HitRecord, remove func(*store.Tx)) error {
	areStored, err := o.addWith(ctx, records, remove)
	if areStored && err != nil { // the hits behind these must not wait for room
		go o.removeWhenAble(ctx, remove)
		return nil
	}
	return err
}

// addWith stores hits and makes a change: in one write, or else in that order.
func (o *Outbox) addWith(ctx context.Context, records []hostapi.HitRecord, change func(*store.Tx)) (areStored bool, _ error) {
	if err := o.save(records, change); err == nil {
		o.Touch()
		return true, nil
	}
	if err := o.AddAndWait(ctx, records...); err != nil {
		return false, err
	}
	return true, o.db.Update(change)
}

// removeWhenAble repeats a change until the disk takes it, or ctx ends. Only one is tried at a time.
func (o *Outbox) removeWhenAble(ctx context.Context, remove func(*store.Tx)) {
	o.removing.Lock()
	defer o.removing.Unlock()
	for ctx.Err() == nil && o.db.Update(remove) != nil {
		notify.Sleep(ctx, DiskPause)
	}
}

// Flush waits until the hits that are queued now are on a disk.
func (o *Outbox) Flush(ctx context.Context) error {
	var added uint64
	o.locked(func() { added = o.added })
	return o.Changed.Until(ctx, func() (done bool) {
		o.locked(func() { done = o.written >= added })
		return done
	})
}

// Write saves queued hits until ctx ends. Those that this disk refuses or stalls on are given
// to spare, and if that fails too they wait, as they still do in their rings.
// A pass then waits in the queue for its verdict, and hits overtake it: judge is as for JudgeOldest.
func (o *Outbox) Write(ctx context.Context, judge func(*hostapi.HitRecord) bool, spare func([]hostapi.HitRecord) error) error {
	for pace := rate.NewLimiter(writesPerSecond, writeBurst); pace.Wait(ctx) == nil; {
		if o.Changed.Until(ctx, o.hasQueued) != nil {
			return nil
		}
		var waiting []queuedHit
		o.locked(func() { waiting = o.queue })
		saved := firstWrite(waiting)
		records := make([]hostapi.HitRecord, 0, len(saved))
		for _, hit := range saved {
			records = append(records, hit.record)
		}
		if o.unlessStalled(func() error { return o.save(records, func(*store.Tx) {}) }) != nil {
			var hits []hostapi.HitRecord
			if hits, saved = firstLoad(waiting, judge); len(saved) == 0 {
				notify.Sleep(ctx, time.Second/writesPerSecond)
				continue
			}
			if len(hits) > 0 && spare(hits) != nil {
				notify.Sleep(ctx, DiskPause)
				continue
			}
		}
		o.dequeue(saved)
	}
	return nil
}

// dequeue ends the wait of some hits, which are in the queue's order.
func (o *Outbox) dequeue(saved []queuedHit) {
	o.locked(func() {
		var left []queuedHit
		next := saved
		for _, hit := range o.queue {
			if len(next) > 0 && next[0].number == hit.number {
				next, o.queued = next[1:], o.queued-bytesOf(&hit.record)
			} else {
				left = append(left, hit)
			}
		}
		if o.queue, o.written = left, o.added; len(left) > 0 {
			o.written = left[0].number - 1
		}
		o.version++
	})
	for _, hit := range saved {
		hit.saved()
		o.Cancel(hit.record.Breakpoint)
	}
	o.Changed.Broadcast()
}

func (o *Outbox) hasQueued() (some bool) {
	o.locked(func() { some = len(o.queue) > 0 })
	return some
}

// firstLoad takes the first passes of a queue that have verdicts, and returns the hits among them.
func firstLoad(queue []queuedHit, judge func(*hostapi.HitRecord) bool) (hits []hostapi.HitRecord, taken []queuedHit) {
	var load hitlog.Load
	for _, queued := range queue {
		record := queued.record
		mayBeHit := !record.AwaitsVerdict() || judge(&record)
		if mayBeHit && record.AwaitsVerdict() {
			continue
		}
		if taken = append(taken, queued); mayBeHit {
			hits = append(hits, load.Add(record))
		}
		if load.IsFull() {
			break
		}
	}
	return hits, taken
}

func (o *Outbox) save(records []hostapi.HitRecord, also func(*store.Tx)) error {
	var hits, passes []hostapi.HitRecord
	for _, record := range records {
		if record.AwaitsVerdict() {
			passes = append(passes, record)
		} else {
			hits = append(hits, record)
		}
	}
	if len(passes) > 0 {
		defer o.PassesChanged.Broadcast()
	}
	var refused []int
	err := o.addHits(func(tx *store.Tx) []hostapi.HitRecord {
		added := o.log.Add(tx, "", hits...)
		o.dropStandIns(tx, hits)
		refused = putPasses(tx, passes)
		also(tx)
		return added
	})
	o.noteUnsent(hits) // since a better reading is not among those that were added
	if err != nil || len(passes) == 0 {
		return err
	}
	for _, breakpoint := range refused {
		o.losses.GiveUp(breakpoint, losses.Source{}, 1, api.TooManyWaited)
	}
	return nil
}

// addHits is update for a change that returns the hits that it has added to the log.
func (o *Outbox) addHits(change func(*store.Tx) []hostapi.HitRecord) error {
	var added []hostapi.HitRecord
	var write losses.Span
	err := o.update(func(tx *store.Tx) {
		write.First = o.log.LastWrite(tx, "").Number + 1
		added = change(tx)
		write.Last = o.log.LastWrite(tx, "")
	})
	if err == nil {
		o.locked(func() { o.lastWrite = write.Last })
		o.noteUnsent(added)
	}
	if err == nil && o.Watcher != nil {
		o.Watcher.Written(write, added)
	}
	return err
}

// Compared takes what this log and the coordinator's had in one exchange.
func (o *Outbox) Compared(here, there hitlog.Versions) {
	o.losses.SettleUnsent(here, there)
	o.locked(func() {
		o.delivered, o.dropped.there = there[o.lastWrite.Run], there
		maps.DeleteFunc(o.unsent, func(_ int, write uint64) bool { return write <= o.delivered })
		earlier := maps.Clone(here)
		delete(earlier, o.lastWrite.Run)
		o.sentEarlier = there.Covers(earlier)
	})
	if o.Watcher != nil {
		o.Watcher.Delivered(there)
	}
}

func (o *Outbox) noteUnsent(hits []hostapi.HitRecord) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := range hits {
		for record := range hits[i].Each() {
			o.unsent[record.Breakpoint] = o.lastWrite.Number
		}
	}
}

// SendsOnlyOthers reports whether some breakpoints need not wait for others' floods, since the coordinator has all their stored hits.
func (o *Outbox) SendsOnlyOthers(match func(breakpoint int) bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sentEarlier && !hasKey(o.unsent, match)
}

func hasKey[V any](byBreakpoint map[int]V, match func(breakpoint int) bool) bool {
	for breakpoint := range byBreakpoint {
		if match(breakpoint) {
			return true
		}
	}
	return false
}

// Undelivered returns about how many hits are on their way to the coordinator.
func (o *Outbox) Undelivered() (hits int) {
	o.locked(func() {
		hits = len(o.queue) + int(o.lastWrite.Number-min(o.delivered, o.lastWrite.Number))
	})
	return hits
}

// IsDelivered reports whether the coordinator is known to have every hit that has left its ring.
func (o *Outbox) IsDelivered() (is bool) {
	o.locked(func() { is = o.sentEarlier && len(o.expected) == 0 })
	return is && o.Undelivered() == 0
}

// WriteOf returns the kind of a hit, and the write that first stored it. The kind is empty if the log lacks it.
func (o *Outbox) WriteOf(id string) (kind api.HitKind, write hitlog.Stamp) {
	_ = o.db.View(func(tx *store.Tx) { kind, write = hitlog.WriteOf(tx, id) }) // a damaged file restarts the agent
	return kind, write
}

// Newest returns the present version.
func (o *Outbox) Newest() (version uint64) {
	o.locked(func() { version = o.version })
	return version
}

// Touch asks for an exchange with the coordinator.
func (o *Outbox) Touch() {
	o.locked(func() { o.version++ })
	o.Changed.Broadcast()
}

// AwaitExpected waits until the expected hits of some breakpoints are on a disk.
func (o *Outbox) AwaitExpected(ctx context.Context, match func(breakpoint int) bool) {
	_ = o.Changed.Until(ctx, func() (areStored bool) {
		o.locked(func() { areStored = !hasKey(o.expected, match) })
		return areStored
	})
}

func (o *Outbox) owner() (fleet string) {
	o.locked(func() { fleet = o.fleet })
	return fleet
}

// GiveTo drops the hits of another fleet, whose breakpoints' ids mean something
// else. They stay until this one has had a breakpoint, since until then its
// coordinator may yet take that fleet over.
func (o *Outbox) GiveTo(orders hostapi.Orders) {
	if owner := o.owner(); (!orders.Intents.IsBlank() || owner == "") && owner != orders.Fleet {
		o.locked(func() { o.fleet = orders.Fleet })
		o.Touch()
	}
}

// update writes, after it has dropped what giveTo says.
func (o *Outbox) update(change func(*store.Tx)) error {
	return o.db.Update(func(tx *store.Tx) {
		if fleet := o.owner(); logNames.At(tx, "fleet") != fleet {
			o.locked(func() { o.log.Reset(tx, hitlog.NewRun()) })
			traces.Drop(tx)
			dropAllPasses(tx)
			standIns.Drop(tx)
			logNames.Put(tx, "fleet", fleet)
		}
		change(tx)
		o.saveTraces(tx)
	})
}

// Offer returns the next message for a fleet's coordinator, or nil if the log is not that fleet's.
func (o *Outbox) Offer(fleet string, heard *hitlog.Message) (*hitlog.Message, error) {
	if o.owner() != fleet {
		return nil, nil
	}
	offer := func(tx *store.Tx) *hitlog.Message {
		if logNames.At(tx, "fleet") != fleet { // the next write empties it
			return &hitlog.Message{}
		}
		message := hitlog.Offer(tx, "", heard)
		explainLostStacks(&message)
		return &message
	}
	if heard == nil { // such a message has no hits
		return store.Read(o.db, offer)
	}
	return o.offerWithDropped(heard.Have, offer)
}

// Take stores the hits that only the coordinator had.
func (o *Outbox) Take(message *hitlog.Message) error {
	if len(message.Parts) == 0 {
		return nil
	}
	return o.unlessStalled(func() error { return o.update(func(tx *store.Tx) { o.log.Take(tx, "", *message) }) })
}

// Problem says what is wrong with the disk, if anything is.
func (o *Outbox) Problem() string {
	if o.overdue.Load() > 0 || o.db.HasStalled(stallTime) {
		return errStalled.Error()
	}
	return o.db.Problem()
}
