package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/nats-io/nats.go"
)

const watched, ignored = "watched", "ignored"

var conn *nats.Conn

func useNATS(ctx context.Context, url string) {
	conn = must(nats.Connect(url))
	messages := must(conn.SubscribeSync(watched))
	receive := func() any {
		m := must(messages.NextMsg(timeout))
		if m.Reply != "" {
			check(m.Respond(nil))
		}
		return m
	}
	awaitLimits(ctx, flush, receive)
	for _, way := range append([]way{
		{"plain", publish},
		{"own-context", func(ctx context.Context) error { return publish(&noisyContext{Context: ctx}) }},
		{"given-own-context", requestWithOwnContext},
		{"interface", func(ctx context.Context) error { return publishBy(ctx, conn) }},
		{"second", publishSecond},
		{"else", publishInElse},
		{"deferred", publishDeferred},
		{"after-helper", publishAfterHelper},
		{"outbox", func(ctx context.Context) error { return publishBy(ctx, outbox{}) }},
		{"flush", publishAndFlush},
		{"deferred-for-nobody", deferForNobody},
	}, indirectWays...) {
		sent := make(chan error)
		go func() { sent <- way.send(ctx) }()
		show(way.name, receive())
		check(<-sent)
	}
	showBatches(ctx, receive)
	showKept(receive)
	showStartedConsumers(receive)
	showGivenContexts(ctx, receive)
	showAllocations(ctx)
	showQuestions(ctx)
	showStoredNotice(ctx)
}

// A noisyContext has a Value that neither the program nor the library calls. Another might take a lock there.
type noisyContext struct {
	calls int
	context.Context
}

func (c *noisyContext) Value(key any) any {
	c.calls++
	fmt.Println("Value is called")
	return c.Context.Value(key)
}

type publisher interface{ Publish(string, []byte) error }

// An outbox sends what others have left in it.
type outbox struct{}

func (outbox) Publish(string, []byte) error { return flush() }

func flush() error { return conn.Publish(watched, nil) }

func publish(ctx context.Context) error { return errors.Join(ctx.Err(), conn.Publish(watched, nil)) }

func requestWithOwnContext(ctx context.Context) error {
	_, err := conn.RequestWithContext(&noisyContext{Context: ctx}, watched, nil)
	return err
}

func publishBy(ctx context.Context, p publisher) error {
	return errors.Join(ctx.Err(), p.Publish(watched, nil))
}

func publishSecond(ctx context.Context) error {
	return errors.Join(ctx.Err(), conn.Publish(ignored, nil), conn.Publish(watched, nil))
}

func publishInElse(ctx context.Context) error {
	if err := conn.Publish(ignored, nil); err != nil {
		return err
	} else if err := conn.Publish(watched, nil); err != nil {
		return err
	}
	return ctx.Err()
}

func publishDeferred(ctx context.Context) error {
	defer conn.Publish(watched, nil) //nolint:errcheck // its receiver notices
	return errors.Join(ctx.Err(), conn.Publish(ignored, nil))
}

func encode(ctx context.Context) []byte {
	if ctx.Err() != nil {
		check(conn.Publish(ignored, nil))
	}
	return []byte("body")
}

func publishAfterHelper(ctx context.Context) error { return conn.Publish(watched, encode(ctx)) }

func publishAndFlush(ctx context.Context) error {
	return errors.Join(ctx.Err(), flush(), conn.Publish(ignored, nil))
}

func deferForNobody(ctx context.Context) error {
	own := ctx
	ctx = context.Background()
	check(ctx.Err())
	defer conn.Publish(watched, nil) //nolint:errcheck // its receiver notices
	ctx = own
	return errors.Join(ctx.Err(), conn.Publish(ignored, nil))
}
