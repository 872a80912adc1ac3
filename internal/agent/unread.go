package agent

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

const (
	// readPatience is how long passes wait in memory for a reader, before they go to the disk.
	readPatience = 2 * time.Second
	readBatch    = 64
	// maxUnreadBytes is the room on the disk. A pass beyond it is treated like one that came too fast.
	maxUnreadBytes = 256 << 20
)

var unreadLog = store.Log[unreadPass]("unread")

// An unreadPass has a message, a condition or a trace id that a reader has yet to evaluate.
type unreadPass struct {
	Fleet  string            `json:"fleet"`
	Record hostapi.HitRecord `json:"record"`
	Pass   hostapi.Pass      `json:"pass"`

	live  *pass  // while it is in its ring
	index uint64 // once it is on the disk instead
}

func (u unreadPass) bytes() int { return len(u.Record.Stack) + len(u.Pass.Part.Image) }

// unreadQueue takes passes to a reader, in order, and then to the log. While no reader answers, they wait on the disk.
type unreadQueue struct {
	agent   *hitService
	changed notify.Signal
	stored  int // bytes; only run uses it

	mu      sync.Mutex
	waiting []unreadPass
}

func (q *unreadQueue) add(p *pass, what hostapi.Pass) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, unreadPass{Fleet: q.agent.orders.get().Fleet, Record: p.record, Pass: what, live: p})
	q.changed.Broadcast()
}

func (q *unreadQueue) run(ctx context.Context) error {
	_ = q.agent.db.View(func(tx *store.Tx) { // a damaged file restarts the agent
		for _, u := range unreadLog.After(tx, 0) {
			q.stored += u.bytes()
		}
	})
	for ctx.Err() == nil {
		patience := uplink.RetryPause
		if q.stored > 0 && q.readStored(ctx) {
			patience = 0
		}
		fresh := q.take(ctx, patience)
		for q.stored == 0 && len(fresh) > 0 && q.read(ctx, firstBatch(fresh)) {
			fresh = fresh[len(firstBatch(fresh)):]
		}
		q.store(fresh)
	}
	return nil
}

func firstBatch(passes []unreadPass) []unreadPass {
	size := 0
	for i, u := range passes {
		if size += u.bytes(); i == readBatch || i > 0 && size > hostapi.MaxRequestBytes/8 {
			return passes[:i]
		}
	}
	return passes
}

// take waits for passes, but only so long if others are on the disk.
func (q *unreadQueue) take(ctx context.Context, patience time.Duration) (passes []unreadPass) {
	if q.stored > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	_ = q.changed.Until(ctx, func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		passes, q.waiting = q.waiting, nil
		return len(passes) > 0
	})
	return passes
}

// read reports whether a reader answered.
func (q *unreadQueue) read(ctx context.Context, passes []unreadPass) bool {
	a := q.agent
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	var request hostapi.PassList
	for _, u := range passes {
		request.Passes = append(request.Passes, u.Pass)
	}
	list, err := uplink.Call(ctx, &a.uplink, hostapi.ReadPasses, request)
	if err != nil || len(list.Readings) != len(passes) {
		return false
	}
	var met []hostapi.HitRecord
	for i, u := range passes {
		reading := list.Readings[i]
		if u.Pass.Test == "" && u.Pass.Log == "" { // a capture, which is whole without its trace id
			reading.Met, reading.Problem = true, ""
		}
		u.Record.Trace = cmp.Or(u.Record.Trace, reading.Trace)
		if u.Record.Message = reading.Message; reading.Problem != "" {
			u.Record.Skipped, u.Record.Note = true, "not read: "+reading.Problem
		}
		if u.live == nil {
			if u.Fleet == a.orders.get().Fleet && a.heed(u.Record.Breakpoint, reading) {
				met = append(met, u.Record)
			}
		} else if u.live.record = u.Record; a.accept(u.live, reading) {
			a.list(u.live)
		} else {
			a.dismiss(u.live)
		}
	}
	return len(met) == 0 || a.outbox.AddAndWait(a.ctx, met...) == nil
}

// readStored reports whether it made progress. A crash in it repeats some hits, which the log ignores.
func (q *unreadQueue) readStored(ctx context.Context) bool {
	if !q.agent.uplink.Connected() {
		return false
	}
	passes, err := store.Read(q.agent.db, func(tx *store.Tx) (passes []unreadPass) {
		for index, u := range unreadLog.After(tx, 0) {
			u.index = index
			if passes = append(passes, u); len(firstBatch(passes)) < len(passes) {
				break
			}
		}
		return firstBatch(passes)
	})
	if err == nil && len(passes) == 0 {
		q.stored = 0
	}
	if len(passes) == 0 || !q.read(ctx, passes) {
		return false
	}
	var left int
	err = q.agent.db.Update(func(tx *store.Tx) {
		left = q.stored
		for _, u := range passes {
			unreadLog.Delete(tx, u.index)
			left -= u.bytes()
		}
	})
	if err == nil {
		q.stored = left
	}
	return err == nil
}

// store moves passes from their rings to the disk.
func (q *unreadQueue) store(passes []unreadPass) {
	if len(passes) == 0 || q.agent.ctx.Err() != nil {
		return
	}
	err := errors.New("too many wait for a reader")
	if q.stored < maxUnreadBytes {
		err = q.agent.db.Update(func(tx *store.Tx) {
			for _, u := range passes {
				if intent := u.live.intent; u.Pass.Test != "" && intent.Counts() { // with no epoch, it is numbered once it is known to be met
					spec := q.agent.judging.countSpec(u.Record.Breakpoint, intent)
					u.Record.HitCondition, u.Record.Waits = spec.HitCondition, hitlog.Place{Key: spec.Key, Times: spec.Times}
				}
				unreadLog.Append(tx, u)
			}
		})
	}
	for _, u := range passes {
		if err != nil {
			q.agent.skip(u.live, "no reader answered, and it could not be kept for one: "+err.Error())
		} else {
			q.stored += u.bytes()
			q.agent.dismiss(u.live)
		}
	}
}

func (a *host) readPass(ctx context.Context, p hostapi.Pass) (hostapi.Reading, error) {
	list, err := uplink.Call(ctx, &a.uplink, hostapi.ReadPasses, hostapi.PassList{Passes: []hostapi.Pass{p}})
	if err != nil || len(list.Readings) != 1 {
		return hostapi.Reading{}, errors.Join(errors.New("no reader answered"), err)
	}
	return list.Readings[0], nil
}
