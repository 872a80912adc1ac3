package main

// These ways reach a queue's consumer less directly.

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/nats-io/nats.go"
)

// A holder has a request, as a framework's context does, and passes on none of its values.
type holder struct {
	context.Context
	request *http.Request
}

func startDetours(conn *nats.Conn) {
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
