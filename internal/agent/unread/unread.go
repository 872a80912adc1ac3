// Package unread takes copies of passes to a reader, in order. While no reader answers, they wait on the disk.
package unread

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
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
}

func (c Copy) bytes() int { return len(c.Record.Stack) + len(c.Pass.Part.Image) }

// Config is what a Queue needs of the agent.
type Config struct {
	DB *store.DB
	// Read fails if no reader answers.
	Read func(context.Context, []hostapi.Pass) ([]hostapi.Reading, error)
	// Fleet names the fleet that the host is in now.
	Fleet func() string
	// List stores hits, and makes a change in the same write. If it fails, it is tried again.
	List func(ctx context.Context, hits []hostapi.HitRecord, change func(*store.Tx)) error
	// Listed follows each List that has succeeded.
	Listed func()
	// Report tells a breakpoint's owner of a pass that will never be read.
	Report func(breakpoint int, p *pass.Pass)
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

	// Only Run uses these.
	stored  int                   // bytes
	failing map[uint64]*pass.Pass // by index, those on which a reader has failed

	mu       sync.Mutex
	waiting  []entry
	numbered map[counter]int // copies on the disk
}

// A counter is one that has numbered a pass.
type counter struct {
	breakpoint int
	epoch      uint64
}

// Open returns a queue that goes on with the copies in a database.
func Open(config Config) (*Queue, error) {
	q := &Queue{config: config, failing: map[uint64]*pass.Pass{}, numbered: map[counter]int{}}
	return q, config.DB.View(func(tx *store.Tx) {
		for _, c := range log.After(tx, 0) {
			q.account(c, +1)
		}
	})
}

// account notes that a copy has reached the disk, or left it.
func (q *Queue) account(c Copy, sign int) {
	q.stored += sign * c.bytes()
	if by := (counter{c.Record.Breakpoint, cmp.Or(c.Record.Epoch, c.Record.Waits.Epoch)}); by.epoch != 0 {
		q.mu.Lock()
		defer q.mu.Unlock()
		if q.numbered[by] += sign; q.numbered[by] == 0 {
			delete(q.numbered, by)
		}
	}
}

// HasPassesBesides reports whether some stored pass of a breakpoint has its number from another counter than one.
func (q *Queue) HasPassesBesides(breakpoint int, epoch uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	for by := range q.numbered {
		if by.breakpoint == breakpoint && by.epoch != epoch {
			return true
		}
	}
	return false
}

// Add queues a copy.
func (q *Queue) Add(c Copy, waiter Waiter) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, entry{Copy: c, waiter: waiter})
	q.changed.Broadcast()
}

// Run serves the queue until ctx ends, and leaves what it has on the disk.
func (q *Queue) Run(ctx context.Context) error {
	var nextAttempt time.Time
	for ctx.Err() == nil {
		if q.stored > 0 && !time.Now().Before(nextAttempt) {
			nextAttempt = time.Now().Add(q.readStored(ctx))
		}
		q.store(q.readFresh(ctx, q.take(ctx, nextAttempt)))
	}
	q.store(q.take(ctx, nextAttempt))
	return nil
}

func firstBatch(entries []entry) []entry {
	size := 0
	for i, e := range entries {
		if size += e.bytes(); i == readBatch || i > 0 && size > hostapi.MaxRequestBytes/8 {
			return entries[:i]
		}
	}
	return entries
}

// take waits for passes, but only until a time if others are on the disk.
func (q *Queue) take(ctx context.Context, until time.Time) (entries []entry) {
	if q.stored > 0 {
		var cancel func()
		ctx, cancel = context.WithDeadline(ctx, until)
		defer cancel()
	}
	_ = q.changed.Until(ctx, func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		entries, q.waiting = q.waiting, nil
		return len(entries) > 0
	})
	return entries
}

func (q *Queue) ask(ctx context.Context, entries []entry) ([]hostapi.Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var passes []hostapi.Pass
	for _, e := range entries {
		passes = append(passes, e.Pass)
	}
	return q.config.Read(ctx, passes)
}

// readFresh returns those that must wait. None overtakes the copies on the disk.
func (q *Queue) readFresh(ctx context.Context, fresh []entry) (left []entry) {
	for q.stored == 0 && len(fresh) > 0 {
		batch := firstBatch(fresh)
		readings, err := q.ask(ctx, batch)
		if err != nil {
			break
		}
		for i, e := range batch {
			if readings[i].Failed && !e.Pass.IsOptional() {
				left = append(left, e)
			} else {
				e.waiter.Read(readings[i])
			}
		}
		fresh = fresh[len(batch):]
	}
	return append(left, fresh...)
}

// readStored reads the oldest copies on the disk, and returns how long to wait before the next.
func (q *Queue) readStored(ctx context.Context) (wait time.Duration) {
	if _, err := q.ask(ctx, nil); err != nil { // so the disk is not read in vain
		return q.config.Retry
	}
	batch, err := store.Read(q.config.DB, oldest)
	if err == nil && len(batch) == 0 {
		q.stored = 0
		return 0
	}
	var readings []hostapi.Reading
	if err == nil {
		readings, err = q.ask(ctx, batch)
	}
	if err != nil {
		return q.config.Retry
	}
	var hits []hostapi.HitRecord
	var ended []entry
	var reports []func()
	for i, e := range batch {
		p := q.resume(&e, readings[i])
		switch next := p.Next(); {
		case e.Fleet != q.config.Fleet(), next == pass.Drop:
		case next == pass.Ask:
			q.failing[e.index], wait = p, failurePause
			continue
		case next == pass.Report:
			reports = append(reports, func() { q.config.Report(e.Record.Breakpoint, p) })
		default: // the outbox numbers it, if it counts
			hits = append(hits, e.Record.WithUnread(p.Unread()))
		}
		ended = append(ended, e)
	}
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
		delete(q.failing, e.index)
	}
	q.config.Listed()
	for _, report := range reports {
		report()
	}
	return wait
}

// failurePause gives a reader time to get a binary, or a disk time to find room.
const failurePause = time.Second

func oldest(tx *store.Tx) (batch []entry) {
	for index, c := range log.After(tx, 0) {
		if batch = append(batch, entry{Copy: c, index: index}); len(firstBatch(batch)) < len(batch) {
			break
		}
	}
	return firstBatch(batch)
}

// resume gives a stored pass its reading.
func (q *Queue) resume(e *entry, reading hostapi.Reading) *pass.Pass {
	p := new(pass.Resume(e.Pass.Test != "", e.Record.AwaitsVerdict()))
	if failing := q.failing[e.index]; failing != nil {
		*p = *failing
	}
	Apply(p, &e.Record, e.Pass, reading)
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
	if record.Message = reading.Message; record.Trace == "" {
		record.Trace = reading.Trace
	}
}

// store moves passes from their rings to the disk.
func (q *Queue) store(entries []entry) {
	if len(entries) == 0 {
		return
	}
	err := errors.New("too many wait for a reader")
	if q.stored < maxBytes {
		err = q.config.DB.Update(func(tx *store.Tx) {
			for _, e := range entries {
				log.Append(tx, e.Copy)
			}
		})
	}
	for _, e := range entries {
		if err == nil {
			q.account(e.Copy, +1)
		}
		e.waiter.Stored(err)
	}
}
