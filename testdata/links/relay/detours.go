package main

// These ways reach a queue's consumer less directly.

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// A holder has a request, as a framework's context does, and passes on none of its values.
type holder struct {
	context.Context
	request *http.Request
}

func startDetours(conn *nats.Conn, js jetstream.JetStream) {
	ways["apart"] = func(ctx context.Context, to, job string) error {
		go announce(ctx, conn, to+".request", job)
		return nil
	}
	ways["retried"] = func(ctx context.Context, _, job string) error {
		must(js.PublishAsync(name+".retried", []byte(job), jetstream.WithRetryAttempts(1000), jetstream.WithRetryWait(time.Second)))
		stream := must(js.CreateStream(ctx, jetstream.StreamConfig{Name: name + "-retried", Subjects: []string{name + ".retried"}}))
		_, err := must(stream.CreateConsumer(ctx, jetstream.ConsumerConfig{})).Consume(onStored)
		return err
	}
	must(conn.Subscribe(name+".behind", onBehind))
	ways["behind"] = func(_ context.Context, to, job string) error {
		sent := make(chan error)
		time.AfterFunc(0, func() { sent <- conn.Publish(to+".behind", nil) }) // for no request
		return errors.Join(<-sent, conn.Publish(to+".behind", []byte(job)))
	}
	ways["held"] = func(ctx context.Context, to, job string) error {
		held, result := &holder{context.Background(), new(http.Request).WithContext(ctx)}, make(chan error)
		go func() { result <- ways["request"](held, to, job) }()
		return <-result
	}
	old := must(nats.Connect(conn.ConnectedUrl(), nats.UseOldRequestStyle()))
	ways["old-request"] = func(_ context.Context, to, job string) error {
		_, err := old.Request(to+".request", []byte(job), time.Minute)
		return err
	}
	prefixed := must(nats.Connect(conn.ConnectedUrl(), nats.CustomInboxPrefix("a.req")))
	ways["prefixed"] = func(_ context.Context, to, job string) error { return prefixed.Publish(to+".request", []byte(job)) }
	must(conn.Subscribe(name+".relayed", func(m *nats.Msg) {
		if m.Data[0] == '>' {
			check(conn.PublishRequest(m.Subject, m.Reply, m.Data[1:]))
		} else {
			onRequest(m)
		}
	}))
	ways["relayed"] = func(_ context.Context, to, job string) error {
		_, err := conn.Request(to+".relayed", []byte(">"+job), time.Minute)
		return err
	}
	shelf, taking := must(conn.SubscribeSync(name+".shelf")), make(chan chan struct{})
	go func() {
		done := <-taking
		onShelved(must(shelf.NextMsg(time.Minute)), done)
	}()
	ways["shelved"] = func(ctx context.Context, _, job string) error {
		header := nats.Header{}
		inject(ctx, header.Set)
		return errors.Join(conn.PublishMsg(&nats.Msg{Subject: shelf.Subject, Header: header}), conn.Flush(), forward(ctx, job))
	}
	ways["unshelved"] = func(ctx context.Context, _, job string) error {
		done := make(chan struct{})
		taking <- done
		<-done
		return forward(ctx, job)
	}
	ways["unsent"] = func(ctx context.Context, to, job string) error {
		_ = conn.Publish(to+".request", make([]byte, conn.MaxPayload()+1)) // the test finds the error in the list of calls
		return forward(ctx, job)
	}
}

//go:noinline
func onShelved(m *nats.Msg, done chan struct{}) {
	seeNoToken(m.Header)
	close(done)
}

func announce(ctx context.Context, conn *nats.Conn, subject, job string) {
	check(errors.Join(ctx.Err(), conn.Publish(subject, []byte(job))))
}

// onBehind keeps the message after an empty one waiting for longer than a step looks for a request that is nowhere.
func onBehind(m *nats.Msg) {
	if len(m.Data) == 0 {
		time.Sleep(2500 * time.Millisecond)
		return
	}
	work(m.Data)
}
