package main

// Consumers that keep the context of a tagged request, and get a message of nobody's once that has ended.

import (
	"context"
	"net/http"
	"net/http/httptest"

	"github.com/nats-io/nats.go"
)

const unowned = "unowned"

func showStartedConsumers(receive func() any) {
	run := func(start func(context.Context) *nats.Subscription) any {
		started := make(chan *nats.Subscription, 1)
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { started <- start(context.WithoutCancel(r.Context())) }))
		callTagged(server.URL)
		server.Close()
		apart(func() { check(conn.Publish(unowned, nil)) })
		m := receive()
		check((<-started).Unsubscribe())
		return m
	}
	inLoop := func(consume func(context.Context, chan *nats.Msg)) any {
		return run(func(ctx context.Context) *nats.Subscription {
			messages := make(chan *nats.Msg, 1)
			go consume(ctx, messages)
			return must(conn.ChanSubscribe(unowned, messages))
		})
	}
	show("started-loop", inLoop(func(ctx context.Context, messages chan *nats.Msg) {
		for m := range messages {
			check(passOn(ctx, m.Data))
		}
	}))
	show("started-helper", inLoop(func(ctx context.Context, messages chan *nats.Msg) {
		for m := range messages {
			func(m *nats.Msg) { check(passOn(ctx, m.Data)) }(m)
		}
	}))
	show("started-callback", run(func(ctx context.Context) *nats.Subscription {
		return must(conn.Subscribe(unowned, func(m *nats.Msg) { check(passOn(ctx, m.Data)) }))
	}))
	show("started-for-itself", inLoop(func(ctx context.Context, messages chan *nats.Msg) {
		for m := range messages {
			if len(m.Data) == 0 {
				break
			}
		}
		check(publish(ctx))
	}))
	show("background-job", inLoop(func(ctx context.Context, events chan *nats.Msg) {
		for m := range events { // it waits for one of its own
			if len(m.Data) == 0 {
				check(passOn(ctx, m.Data))
				return
			}
		}
	}))
	show("started-child", inLoop(passOnApart))
}

func passOnApart(ctx context.Context, messages chan *nats.Msg) {
	for m := range messages {
		data := m.Data
		go func() { check(passOn(ctx, data)) }()
	}
}

// strangers runs code on goroutines that no request has started.
var strangers = make(chan func())

func init() {
	go func() {
		for code := range strangers {
			go code()
		}
	}()
}

// showGivenContexts has consumers that no request started. The last has the context of one that is still being served.
func showGivenContexts(served context.Context, receive func() any) {
	var ended context.Context
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { ended = context.WithoutCancel(r.Context()) }))
	callTagged(server.URL)
	server.Close()
	run := func(way string, subscribe func() *nats.Subscription) {
		started := make(chan *nats.Subscription)
		strangers <- func() { started <- subscribe() }
		subscription := <-started
		apart(func() { check(conn.Publish(unowned, nil)) })
		show(way, receive())
		check(subscription.Unsubscribe())
	}
	inLoop := func(way string, ctx context.Context, consume func(context.Context, chan *nats.Msg)) {
		run(way, func() *nats.Subscription {
			messages := make(chan *nats.Msg, 1)
			go consume(ctx, messages)
			return must(conn.ChanSubscribe(unowned, messages))
		})
	}
	passOnEach := func(ctx context.Context, messages chan *nats.Msg) {
		for m := range messages {
			check(passOn(ctx, m.Data))
		}
	}
	inLoop("given-loop", ended, passOnEach)
	inLoop("given-child", ended, passOnApart)
	run("given-callback", func() *nats.Subscription {
		return must(conn.Subscribe(unowned, func(m *nats.Msg) { check(passOn(ended, m.Data)) }))
	})
	inLoop("given-for-itself", ended, func(ctx context.Context, messages chan *nats.Msg) {
		for m := range messages {
			if len(m.Data) == 0 {
				break
			}
		}
		check(publish(ctx))
	})
	inLoop("given-served", served, passOnEach)
}

func passOn(ctx context.Context, data []byte) error {
	_, err := conn.RequestWithContext(ctx, watched, data)
	return err
}
