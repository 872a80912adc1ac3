// Package unread takes copies of passes to a reader, in order. While no reader answers, they wait on the disk.
// Those of a breakpoint that is slow to send or to read wait apart, and hold up no other's.
package unread

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/passlog"
)

const (
	// readTimeout is how long passes wait in memory for a reader, before they go to the disk.
	readTimeout = 2 * time.Second
	readBatch   = 64
	// maxBytes is the room on the disk.
	maxBytes = 256 << 20
)

var log = store.Log[Copy]("unread")

// A Copy has a message, a condition or a trace id that a reader has yet to evaluate.
type Copy struct {
	Fleet  string            `json:"fleet"`
	Record hostapi.HitRecord `json:"record"`
	Pass   hostapi.Pass      `json:"pass"`
	// OnlyWaits says that there is no Pass to read. The record only keeps its order behind others.
	OnlyWaits bool `json:"only_waits,omitempty"`
	// Condition is its breakpoint's whole condition. Copies of formats 1 to 4 have only what is left of that in Pass.
	Condition string `json:"condition,omitempty"`
}

func (c Copy) bytes() int { return len(c.Record.Stack) + len(c.Pass.Part.Image) }

func (e entry) load() (bytes int, onlyWaits bool) { return e.bytes(), e.OnlyWaits }

// Config is what a Queue needs of the agent.
type Config struct {
	DB *store.DB
	// Read fails if no reader answers.
	Read func(context.Context, []hostapi.Pass) ([]hostapi.Reading, error)
	// Fleet names the fleet that the host is in now.
	Fleet func() string
	// List stores hits, and makes a change in the same write. If it fails, it is tried again.
	List func(ctx context.Context, hits []hostapi.HitRecord, change func(*store.Tx)) error
	// Ending is given the ids of the stored passes that will not be listed, before they leave the disk.
	Ending func(ids []string)
	// Left is given those of all that have left it.
	Left func(ids []string)
	// Undecided returns the record under which a pass that can never be judged is listed.
	Undecided func(record hostapi.HitRecord, p *pass.Pass, copied image.Part, condition string) hostapi.HitRecord
	// Dropped tells of a stored pass that is no hit.
	Dropped func(*hostapi.HitRecord, *pass.Pass)
	// Tested, if it is set, follows each pass that leaves those of Untested.
	Tested func(breakpoint int)
	// Retry is the time between attempts at the copies on the disk.
	Retry time.Duration
}

// A Waiter is a pass that is still in its ring. The queue calls one of its methods, once.
type Waiter interface {
	Read(hostapi.Reading)
	// Stored says that the copy is on the disk, or why it can be neither read nor kept.
	Stored(error)
}

type entry struct {
	Copy
	waiter Waiter // while it is in memory
	index  uint64 // once it is on the disk instead
}

// A Queue is safe for concurrent use.
type Queue struct {
	config  Config
	changed notify.Signal
	tested  notify.Signal // see AwaitTested

	// Only Run uses these.
	stored      int // bytes
	onlyWaiting int // of the copies on the disk
	lanes       lanes
	failing     map[uint64]*pass.Pass // by index, those on which a reader has failed

	listing sync.Mutex // held while copies leave the disk
	frozen  bool

	mu             sync.Mutex
	waiting        []entry
	ids            map[string]int           // the copies on the disk, with their breakpoints
	byBreakpoint   map[int]int              // how many those are
	untested       map[int]map[string]int64 // times, by breakpoint and id
	messages       map[string]int           // see HasMessagesOf
	storedMessages map[uint64]int           // those of them on the disk, by incarnation
	uncounted      map[int]int              // copies on the disk that wait for their numbers too, by breakpoint
}

// Open returns a queue that goes on with the copies in a database.
func Open(config Config) (*Queue, error) {
	q := &Queue{
		config: config, failing: map[uint64]*pass.Pass{}, ids: map[string]int{}, byBreakpoint: map[int]int{},
		untested: map[int]map[string]int64{}, messages: map[string]int{}, storedMessages: map[uint64]int{}, uncounted: map[int]int{},
	}
	return q, config.DB.View(func(tx *store.Tx) {
		for index, c := range log.After(tx, 0) {
			q.noteJoined(&c.Record)
			q.account(c, +1)
			q.lanes.add(ticket{index, c.Record.Breakpoint, c.bytes(), c.OnlyWaits})
		}
	})
}

// account notes that a copy has reached the disk, or left it.
func (q *Queue) account(c Copy, sign int) {
	if q.stored += sign * c.bytes(); c.OnlyWaits {
		q.onlyWaiting += sign
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byBreakpoint[c.Record.Breakpoint] += sign; q.byBreakpoint[c.Record.Breakpoint] == 0 {
		delete(q.byBreakpoint, c.Record.Breakpoint)
	}
	if process := passlog.KeyOf(c.Record.ID).Incarnation; c.Record.Kind == api.HitLog {
		if q.storedMessages[process] += sign; q.storedMessages[process] == 0 {
			delete(q.storedMessages, process)
		}
	}
	q.ids[c.Record.ID] = c.Record.Breakpoint
	if sign < 0 {
		delete(q.ids, c.Record.ID)
	}
	if by := c.Record.Breakpoint; c.Record.Waits.Epoch != 0 {
		if q.uncounted[by] += sign; q.uncounted[by] == 0 {
			delete(q.uncounted, by)
		}
	}
}

// Has reports whether a pass waits on the disk.
func (q *Queue) Has(id string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	_, has := q.ids[id]
	return has
}

// Stored returns the ids of the passes on the disk, with their breakpoints.
func (q *Queue) Stored() map[string]int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return maps.Clone(q.ids)
}

// Waiting counts them by breakpoint.
func (q *Queue) Waiting() map[int]int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return maps.Clone(q.byBreakpoint)
}

// HasUncounted reports whether some stored pass of a breakpoint has a place in a counter, and no verdict.
func (q *Queue) HasUncounted(breakpoint int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.uncounted[breakpoint] > 0
}

// Add queues a copy.
func (q *Queue) Add(c Copy, waiter Waiter) {
	q.noteJoined(&c.Record)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, entry{Copy: c, waiter: waiter})
	q.changed.Broadcast()
}

// Run serves the queue until ctx ends, and leaves what it has on the disk.
func (q *Queue) Run(ctx context.Context) error {
	var nextAttempt time.Time
	for ctx.Err() == nil {
		if len(q.lanes) > 0 && !time.Now().Before(nextAttempt) {
			nextAttempt = time.Now().Add(q.readStored(ctx))
		}
		waiting, cancel := ctx, func() {}
		if len(q.lanes) > 0 {
			waiting, cancel = context.WithDeadline(ctx, nextAttempt)
		}
		q.store(q.readUntilDiskAnswers(ctx, q.readFresh(ctx, q.take(waiting))))
		cancel()
	}
	q.store(q.take(ctx))
	return nil
}

// firstBatch returns as many items as go in one request, with those among them that only wait.
func firstBatch[Item any](items []Item, most int, load func(Item) (bytes int, onlyWaits bool)) []Item {
	size, asked := 0, 0
	for i, item := range items {
		bytes, onlyWaits := load(item)
		if !onlyWaits {
			asked++
		}
		if size += bytes; asked > most || i == onlyWaitingBatch || i > 0 && size > hostapi.MaxRequestBytes/8 {
			return items[:i]
		}
	}
	return items
}

// take waits for passes until ctx ends.
func (q *Queue) take(ctx context.Context) (entries []entry) {
	_ = q.changed.Until(ctx, func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		entries, q.waiting = q.waiting, nil
		return len(entries) > 0
	})
	return entries
}

var errSlow = errors.New("the reader took too long")

func (q *Queue) ask(ctx context.Context, entries []entry, patience time.Duration) ([]hostapi.Reading, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errSlow)
	defer cancel()
	var passes []hostapi.Pass
	for _, e := range entries {
		if !e.OnlyWaits {
			passes = append(passes, e.Pass)
		}
	}
	readings := make([]hostapi.Reading, len(entries))
	if len(entries) > 0 && len(passes) == 0 {
		return readings, nil
	}
	answers, err := q.config.Read(ctx, passes)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	for i, e := range entries {
		if !e.OnlyWaits {
			readings[i], answers = answers[0], answers[1:]
		}
	}
	return readings, nil
}

// readFresh returns those that must wait. None overtakes the copies in its lane.
func (q *Queue) readFresh(ctx context.Context, arrived []entry) (left []entry) {
	var fresh []entry
	for _, e := range arrived {
		if q.lanes.of(e.Record.Breakpoint) != nil {
			left = append(left, e)
		} else {
			fresh = append(fresh, e)
		}
	}
	stuck := newStuck()
	for len(fresh) > 0 {
		batch := firstBatch(fresh, readBatch, entry.load)
		readings, err := q.ask(ctx, batch, readTimeout)
		if err != nil {
			break
		}
		for i, e := range batch {
			if readings[i].Failed && !e.Pass.IsOptional() || stuck.holds(&e.Record) {
				stuck.add(&e.Record)
				left = append(left, e)
			} else {
				e.waiter.Read(readings[i])
				q.noteLeft(&e.Record)
			}
		}
		fresh = fresh[len(batch):]
	}
	return append(left, fresh...)
}

// readUntilDiskAnswers keeps a backlog from beginning on a stalled disk, where every later pass would wait behind it.
// Meanwhile the passes stay in their rings, and are offered to a reader again. It returns those that must still wait.
func (q *Queue) readUntilDiskAnswers(ctx context.Context, left []entry) []entry {
	if len(left) == 0 || len(q.lanes) > 0 {
		return left
	}
	probing, answered := context.WithCancel(ctx)
	defer answered()
	probe := func(tx *store.Tx) { log.Delete(tx, log.Append(tx, Copy{})) } // an empty change would not reach the disk
	q.config.DB.Post(probe, func(error) { answered() })
	for len(left) > 0 {
		if notify.Sleep(probing, q.config.Retry); probing.Err() != nil {
			break
		}
		q.mu.Lock()
		left, q.waiting = append(left, q.waiting...), nil
		q.mu.Unlock()
		left = q.readFresh(ctx, left)
	}
	return left
}

// askAtLength is ask for a patience that fresh passes should not have to wait out.
func (q *Queue) askAtLength(ctx context.Context, entries []entry, patience time.Duration) (readings []hostapi.Reading, err error) {
	asking, answered := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer answered()
		readings, err = q.ask(ctx, entries, patience)
	}()
	for notify.Sleep(asking, readTimeout/8); asking.Err() == nil; {
		q.store(q.readFresh(ctx, q.take(asking)))
	}
	return readings, err
}

// readStored reads the oldest copies of the lane whose turn it is, and returns how long to wait before the next.
func (q *Queue) readStored(ctx context.Context) (wait time.Duration) {
	if _, err := q.askAtLength(ctx, nil, readTimeout); err != nil { // so the disk is not read in vain
		return q.config.Retry
	}
	lane := q.lanes.next()
	batch, err := store.Read(q.config.DB, lane.oldest)
	if err != nil {
		return q.config.Retry
	}
	began := time.Now()
	readings, err := q.askAtLength(ctx, batch, lane.patience)
	if errors.Is(err, errSlow) {
		q.lanes.slowDown(lane, len(batch))
		return 0
	}
	if err != nil {
		return q.config.Retry
	}
	lane.answeredIn(time.Since(began))
	q.listing.Lock()
	defer q.listing.Unlock()
	if q.frozen {
		return q.config.Retry
	}
	var hits []hostapi.HitRecord
	var ended []entry
	var ids, unlisted []string
	var reports []func()
	stuck := newStuck()
	for i, e := range batch {
		p := q.resume(&e, readings[i])
		switch next := p.Next(); {
		case e.Fleet != q.config.Fleet():
			unlisted = append(unlisted, e.Record.ID)
		case next == pass.Drop:
			unlisted = append(unlisted, e.Record.ID)
			reports = append(reports, func() { q.config.Dropped(&e.Record, p) })
		case next == pass.Ask:
			q.failing[e.index], wait = p, failurePause
			stuck.add(&e.Record)
			continue
		case next == pass.ListUndecided:
			hits = append(hits, q.config.Undecided(e.Record, p, e.Pass.Part, e.Condition))
		case stuck.holds(&e.Record):
			stuck.add(&e.Record)
			continue
		default: // the outbox numbers it, if it counts
			hits = append(hits, e.Record.WithUnread(p.Unread()))
		}
		ended, ids = append(ended, e), append(ids, e.Record.ID)
	}
	q.config.Ending(unlisted)
	err = q.config.List(ctx, hits, func(tx *store.Tx) {
		for _, e := range ended {
			log.Delete(tx, e.index)
		}
	})
	if err != nil {
		return failurePause
	}
	for _, e := range ended {
		q.account(e.Copy, -1)
		q.lanes.remove(lane, e.index)
		delete(q.failing, e.index)
		q.noteLeft(&e.Record)
	}
	q.config.Left(ids)
	for _, report := range reports {
		report()
	}
	return wait
}

// Freeze leaves the copies on the disk to the next agent. It reports false if some are being listed just now.
func (q *Queue) Freeze() bool {
	if !q.listing.TryLock() { // a full disk can make that last
		return false
	}
	defer q.listing.Unlock()
	q.frozen = true
	return true
}

// failurePause gives a reader time to get a binary, or a disk time to find room.
const failurePause = time.Second

// resume gives a stored pass its reading.
func (q *Queue) resume(e *entry, reading hostapi.Reading) *pass.Pass {
	p := new(pass.Resume(e.Pass.Test != "", e.Record.AwaitsVerdict()))
	if failing := q.failing[e.index]; failing != nil {
		*p = *failing
	}
	if e.OnlyWaits {
		p.Read(true, "")
	} else {
		Apply(p, &e.Record, e.Pass, reading)
	}
	return p
}

// Apply tells a pass and its record how a reader has answered a question.
func Apply(p *pass.Pass, record *hostapi.HitRecord, question hostapi.Pass, reading hostapi.Reading) {
	switch {
	case question.IsOptional():
		p.Read(true, "")
	case reading.Failed:
		p.ReaderFailed(reading.Problem)
	default:
		p.Read(reading.Met, reading.Problem)
	}
	record.Message, record.Fills, record.Inferred = reading.Message, reading.Fills, reading.Inferred
	if record.Trace == "" {
		record.Trace = reading.Trace
	}
}

var errTooMany = errors.New("too many wait for a reader")

// store moves passes from their rings to the disk.
func (q *Queue) store(entries []entry) {
	if q.onlyWaiting >= maxOnlyWaiting {
		entries = slices.DeleteFunc(entries, func(e entry) bool {
			if e.OnlyWaits {
				e.waiter.Stored(errTooMany)
				q.noteLeft(&e.Record)
			}
			return e.OnlyWaits
		})
	}
	if len(entries) == 0 {
		return
	}
	err := errTooMany
	if q.stored < maxBytes {
		err = q.config.DB.Update(func(tx *store.Tx) {
			for i := range entries {
				entries[i].index = log.Append(tx, entries[i].Copy)
			}
		})
	}
	for _, e := range entries {
		if err == nil {
			q.account(e.Copy, +1)
			q.lanes.add(ticket{e.index, e.Record.Breakpoint, e.bytes(), e.OnlyWaits})
		}
		if e.waiter.Stored(err); err != nil {
			q.noteLeft(&e.Record)
		}
	}
	q.tested.Broadcast()
}
