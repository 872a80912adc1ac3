package main

// These consumers keep only the bytes of one message, and work on them when the next has come.

import (
	"container/list"
	"context"

	"github.com/nats-io/nats.go"
)

func startKeepers(conn *nats.Conn) {
	inLoop := func(loop func(chan *nats.Msg)) nats.MsgHandler {
		messages := make(chan *nats.Msg, 1000)
		go loop(messages)
		return func(m *nats.Msg) { messages <- m }
	}
	for way, keep := range map[string]nats.MsgHandler{
		"kept-mapped": keepInMap, "kept-behind": keepBehindFunction, "kept-listed": (&lister{list.New()}).keep, "kept-queued": keepInChannel,
		"kept-last": inLoop(eachAfterNext), "kept-fetched": inLoop(withHelper), "kept-replaced": inLoop(withPointer), "kept-called": inLoop(withCallback),
	} {
		must(conn.Subscribe(name+"."+way, keep))
		ways[way] = func(_ context.Context, to, job string) error { return conn.Publish(to+"."+way, []byte(job)) }
	}
}

var mapped = map[string]bool{}

func keepInMap(m *nats.Msg) {
	if mapped[string(m.Data)] = true; len(mapped) < 2 {
		return
	}
	for job := range mapped {
		work([]byte(job))
	}
	clear(mapped)
}

type pair struct {
	jobs  [2][]byte
	count int
}

var held pair

func keepBehindFunction(m *nats.Msg) {
	held.put(m.Data)
	for _, job := range held.takeFull() {
		work(job)
	}
}

func (p *pair) put(job []byte) {
	p.jobs[p.count%2] = job
	p.count++
}

func (p *pair) takeFull() [][]byte {
	if p.count%2 == 1 {
		return nil
	}
	return p.jobs[:]
}

type lister struct{ jobs *list.List }

func (l *lister) keep(m *nats.Msg) {
	if l.jobs.PushBack(m.Data); l.jobs.Len() < 2 {
		return
	}
	for l.jobs.Len() > 0 {
		work(l.jobs.Remove(l.jobs.Front()).([]byte))
	}
}

var queued = make(chan []byte, 2)

func keepInChannel(m *nats.Msg) {
	if queued <- m.Data; len(queued) == 2 {
		work(<-queued)
		work(<-queued)
	}
}

func eachAfterNext(messages chan *nats.Msg) {
	var last []byte
	for m := range messages {
		if last == nil {
			last = m.Data
			continue
		}
		work(last)
		work(m.Data)
		last = nil
	}
}

func dataOfNext(messages chan *nats.Msg) []byte {
	m := <-messages
	return m.Data
}

func withHelper(messages chan *nats.Msg) {
	for m := range messages {
		second := dataOfNext(messages)
		work(m.Data)
		work(second)
	}
}

func replace(m **nats.Msg, messages chan *nats.Msg) { *m = <-messages }

func withPointer(messages chan *nats.Msg) {
	for m := range messages {
		first := m.Data
		replace(&m, messages)
		second := m.Data
		work(first)
		work(second)
	}
}

func eachData(messages chan *nats.Msg, handle func([]byte)) {
	for m := range messages {
		handle(m.Data)
	}
}

func withCallback(messages chan *nats.Msg) {
	var jobs [][]byte
	eachData(messages, func(job []byte) {
		if jobs = append(jobs, job); len(jobs) == 2 {
			work(jobs[0])
			work(jobs[1])
			jobs = nil
		}
	})
}
