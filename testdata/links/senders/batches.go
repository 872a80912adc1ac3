package main

// Batches that have a colleague's item, which the tagged request then flushes. What is sent while it is handled has its tag.

import (
	"context"
	"sync"

	"github.com/nats-io/nats.go"

	"lull.example/links/senders/batcher"
	"lull.example/links/senders/consumer"
)

var (
	pending   [][]byte
	theirs    = []byte("theirs")
	elsewhere batcher.Batcher
)

func keep(data []byte) { pending = append(pending, data) }

// flushPending then sends a message of its own.
func flushPending(ctx context.Context) {
	for _, data := range pending {
		check(conn.Publish(watched, data))
	}
	pending = nil
	check(conn.Publish(watched, nil))
	check(ctx.Err())
}

func publishData(data []byte) { check(conn.Publish(watched, data)) }

func publishFirst(batch [][]byte) { publishData(batch[0]) }

type requests struct{ waiting []*nats.Msg }

func (r *requests) add(ctx context.Context, m *nats.Msg) {
	if r.waiting = append(r.waiting, m); len(r.waiting) == 2 {
		must(conn.RequestMsgWithContext(ctx, r.take()[0]))
	}
}

func (r *requests) take() (all []*nats.Msg) {
	all, r.waiting = r.waiting, nil
	return all
}

var jobs []job

func runJobs() {
	for _, j := range jobs {
		check(publish(j.ctx))
	}
	jobs = nil
}

// A guarded list may be one request's, or be flushed for all when its time has come.
type guarded struct {
	sync.Mutex
	items [][]byte
}

func (g *guarded) add(data []byte) {
	g.Lock()
	defer g.Unlock()
	g.items = append(g.items, data)
}

func (g *guarded) flush() {
	g.Lock()
	defer g.Unlock()
	publishFirst(g.items)
	g.items = nil
}

// apart runs code for no request.
func apart(code func()) {
	var done sync.WaitGroup
	done.Go(code)
	done.Wait()
}

// showBatches runs in the request's handler.
func showBatches(ctx context.Context, receive func() any) {
	apart(func() { keep(theirs) })
	flushPending(ctx)
	show("handler-flushes", receive())
	show("handler-after-flush", receive())

	apart(func() { keep(theirs) })
	publishData(pending[0])
	pending = nil
	show("handler-flushes-by-helper", receive())

	var r requests
	apart(func() { r.add(context.Background(), nats.NewMsg(watched)) })
	received := make(chan any)
	go func() { received <- receive() }()
	r.add(ctx, nats.NewMsg(watched))
	show("handler-flushes-requests", <-received)

	apart(func() { elsewhere.Add(theirs, nil) })
	elsewhere.Add(nil, publishFirst)
	show("handler-flushes-elsewhere", receive())

	apart(func() { keep(theirs); flushPending(ctx) })
	show("worker-flushes", receive())
	show("worker-after-flush", receive())

	jobs = append(jobs, job{ctx})
	apart(runJobs)
	show("item-has-context", receive())

	var own, shared guarded
	own.add(nil)
	own.flush()
	show("own-list", receive())

	handle := consumer.Batching(publishData)
	consume(func() { handle(theirs) }, handle)
	show("consumer-behind-wrapper", receive())

	consume(func() { elsewhere.Add(theirs, nil) }, func(data []byte) { elsewhere.Add(data, publishFirst); publishData(nil) })
	show("consumer-flushes-elsewhere", receive())
	show("consumer-after-flush", receive())

	apart(func() { shared.add(theirs) })
	shared.flush()
	show("timed-batch", receive())

	apart(func() { elsewhere.Swap(theirs) })
	publishFirst(elsewhere.Swap(nil))
	show("returned-batch", receive())

	backlog := make(chan []byte, 1)
	apart(func() { backlog <- theirs })
	publishData(<-backlog)
	show("channel-batch", receive())

	keep(nil)
	apart(func() { publishFirst(pending) })
	pending = nil
	show("flushed-by-nobody", receive())
}

// consume gives a handler the data of one tagged message, after some other work.
func consume(before func(), handle func([]byte)) {
	apart(before)
	done := make(chan struct{})
	subscription := must(conn.Subscribe("batched", func(m *nats.Msg) { handle(m.Data); close(done) }))
	check(conn.Publish("batched", nil))
	<-done
	check(subscription.Unsubscribe())
}
