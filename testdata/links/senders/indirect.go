package main

// Contexts and publishers of the program's own, which stand between a request and the library.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nats-io/nats.go"
)

type way struct {
	name string
	send func(context.Context) error
}

var indirectWays = []way{
	{"nested-contexts", func(ctx context.Context) error { return requestWithOwnContext(noisy(noisy(ctx))) }},
	{"nested-by-value", func(ctx context.Context) error { return publish(noisy(userContext{"ada", boxedContext{noisy(ctx)}})) }},
	{"nested-on-stack", func(ctx context.Context) error { return publishBlindly(noisy(noisy(ctx)), conn) }},
	{"nested-in-ring", publishInRing},
	{"nested-for-nobody", func(context.Context) error { return publish(noisy(noisy(context.Background()))) }},
	{"parent-changes", publishWhileParentChanges},
	{"named-parent", func(ctx context.Context) error { return publish(&detached{context.Background(), noisy(ctx)}) }},
	{"decorated", func(ctx context.Context) error { return publishBy(ctx, retrying{&retrying{conn}}) }},
	{"own-type", func(ctx context.Context) error { return errors.Join(ctx.Err(), retrying{conn}.Publish(watched, nil)) }},
	{"function", func(ctx context.Context) error { return publishWith(ctx, conn.Publish) }},
	{"literal", func(ctx context.Context) error {
		return publishWith(ctx, func(to string, data []byte) error { return conn.PublishMsg(&nats.Msg{Subject: to, Data: data}) })
	}},
	{"decorated-outbox", func(ctx context.Context) error { return publishBy(ctx, retrying{&lagging{next: retrying{conn}}}) }},
	{"swapping", func(ctx context.Context) error { return publishBy(ctx, new(swapping)) }},
	{"flushing", func(ctx context.Context) error { return publishBy(ctx, new(flushing)) }},
	{"decorated-batch", func(ctx context.Context) error { return flushBatch(ctx, retrying{conn}, [][]byte{nil}) }},
	{"with-limit", func(ctx context.Context) error { return publish(limited{ctx, context.Background()}) }},
	{"only-limit", func(ctx context.Context) error { return publish(limited{context.Background(), ctx}) }},
	{"session", func(ctx context.Context) error { return publish(noisy(&session{context.Background(), ctx})) }},
	{"generic-parent", func(ctx context.Context) error { return publish(noisy(&generic[int]{context.Background(), ctx})) }},
	{"gateway", func(ctx context.Context) error { return publishBehindGateway(ctx, "User-Agent") }},
	{"clearing-gateway", func(ctx context.Context) error { return publishBehindGateway(ctx, "Tracestate") }},
	{"parent-in-job", func(ctx context.Context) error { return publish(jobContext{context.Background(), &job{ctx}}) }},
}

func noisy(parent context.Context) *noisyContext { return &noisyContext{Context: parent} }

type userContext struct {
	user string
	context.Context
}

type boxedContext struct{ *noisyContext }

type ownContext interface{ context.Context }

type detached struct {
	context.Context
	values ownContext
}

func (d *detached) Value(key any) any { return d.values.Value(key) }

// These two refer to a second context, which their Value never asks.
type (
	limited struct {
		context.Context
		limit ownContext
	}
	session struct {
		context.Context
		latest context.Context
	}
)

type generic[T any] struct {
	context.Context
	values context.Context
}

func (g generic[T]) Value(key any) any { return g.values.Value(key) }

// flushBatch sends what other requests have left.
func flushBatch(ctx context.Context, p publisher, pending [][]byte) error {
	for _, data := range pending {
		check(p.Publish(watched, data))
	}
	return ctx.Err()
}

type job struct{ ctx context.Context }

type jobContext struct {
	context.Context
	job *job
}

func (c jobContext) Value(key any) any { return c.job.ctx.Value(key) }

// publishInRing has a context that is its own ancestor, as a framework's is once its request's context is derived from it.
func publishInRing(ctx context.Context) error {
	ring := &detached{Context: noisy(ctx)}
	ring.values = ring
	return publish(noisy(ring))
}

// publishWhileParentChanges lets the hooks see one parent's type with another's data. Only they read the field.
func publishWhileParentChanges(ctx context.Context) error {
	parents := []context.Context{ctx, noisy(ctx), userContext{"ada", ctx}, boxedContext{noisy(ctx)}, &detached{ctx, ctx}, context.Background(), nil}
	changing := noisy(ctx)
	var isDone atomic.Bool
	var changer sync.WaitGroup
	changer.Go(func() {
		for i := 0; !isDone.Load(); i++ {
			changing.Context = parents[i%len(parents)]
		}
		changing.Context = noisy(ctx)
	})
	for range 50000 {
		check(publishBlindly(changing, discarding{}))
	}
	isDone.Store(true)
	changer.Wait()
	return publish(changing)
}

type retrying struct{ next publisher }

func (r retrying) Publish(subject string, data []byte) (err error) {
	for range 3 {
		if err = r.next.Publish(subject, data); err == nil {
			break
		}
	}
	return err
}

// These three send what an earlier caller has left.
type (
	lagging struct {
		next publisher
		kept []byte
	}
	swapping struct{ kept []byte }
	flushing struct{ kept []byte }
)

func (l *lagging) Publish(subject string, data []byte) error {
	defer func() { l.kept = data }()
	return l.next.Publish(subject, l.kept)
}

func (s *swapping) Publish(subject string, data []byte) error {
	s.kept, data = data, s.kept
	return conn.Publish(subject, data)
}

func (f *flushing) Publish(subject string, data []byte) error {
	return errors.Join(conn.Publish(subject, f.kept), conn.Publish(ignored, data))
}

func publishWith(ctx context.Context, send func(string, []byte) error) error {
	return errors.Join(ctx.Err(), send(watched, nil))
}

//nolint:revive,unparam // only the hooks read the context
func publishBlindly(ctx context.Context, p publisher) error { return p.Publish(watched, nil) }

type discarding struct{}

func (discarding) Publish(string, []byte) error { return nil }

func showAllocations(ctx context.Context) {
	fmt.Println("allocations", testing.AllocsPerRun(10000, func() { check(publishBlindly(noisy(ctx), discarding{})) }))
}
