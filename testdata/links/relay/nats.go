package main

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// tightLimit is the size limit of each service's stream "tight".
const tightLimit = 333

func startNATS(address string) {
	conn := must(nats.Connect(address))
	js := must(jetstream.New(conn))
	must(conn.Subscribe(name+".request", onRequest))
	published := make(chan *nats.Msg, 1000)
	must(conn.ChanSubscribe(name+".publish", published))
	go eachPublished(published)
	for way, each := range map[string]func(chan *nats.Msg){"reassigned": eachReassigned, "wrapped": eachWrapped, "paired": eachPaired, "request-in-loop": eachRequest} {
		messages := make(chan *nats.Msg, 1000)
		must(conn.ChanSubscribe(name+"."+way, messages))
		go each(messages)
	}
	must(conn.Subscribe(name+".flushed", new(batcher).add))
	must(conn.Subscribe(name+".copied", addCopy))
	for _, way := range []string{"reassigned", "wrapped", "paired", "flushed", "copied"} {
		ways[way] = func(_ context.Context, to, job string) error { return conn.Publish(to+"."+way, []byte(job)) }
	}
	consumer := func(way string, limit int32) jetstream.Consumer {
		config := jetstream.StreamConfig{Name: name + "-" + way, Subjects: []string{name + "." + way}, Storage: jetstream.MemoryStorage, MaxMsgSize: limit}
		stream := must(js.CreateOrUpdateStream(context.Background(), config))
		return must(stream.CreateOrUpdateConsumer(context.Background(), jetstream.ConsumerConfig{Durable: "all"}))
	}
	must(consumer("stream", -1).Consume(onStored))
	must(consumer("tight", tightLimit).Consume(onStored))
	go eachFetched(consumer("fetch", -1))
	startArchive(conn, js)
	startKeepers(conn)
	startDetours(conn, js)
	check(conn.Flush())

	ways["request"] = func(ctx context.Context, to, job string) error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		_, err := conn.RequestWithContext(ctx, to+".request", []byte(job))
		return err
	}
	ways["request-in-loop"] = func(_ context.Context, to, job string) error {
		_, err := conn.Request(to+".request-in-loop", []byte(job), time.Minute)
		return err
	}
	ways["publish"] = func(_ context.Context, to, job string) error {
		return conn.PublishMsg(&nats.Msg{Subject: to + ".publish", Data: []byte(job), Header: nats.Header{"Colour": {"teal"}}})
	}
	ways["largest"] = func(_ context.Context, to, job string) error {
		return conn.Publish(to+".request", padded(job, int(conn.MaxPayload())))
	}
	ways["stream"] = func(ctx context.Context, to, job string) error {
		_, err := js.Publish(ctx, to+".stream", []byte(job))
		return err
	}
	ways["tight"] = func(ctx context.Context, to, job string) error {
		_, err := js.Publish(ctx, to+".tight", padded(job, tightLimit))
		return err
	}
	ways["tight-unacknowledged"] = func(ctx context.Context, to, job string) error {
		stream := must(js.Stream(ctx, to+"-tight"))
		before := stream.CachedInfo().State.LastSeq
		check(conn.Publish(to+".tight", padded(job, tightLimit)))
		if after := must(js.Publish(ctx, to+".tight", nil)); after.Sequence != before+2 { // a stream takes messages in order
			return errors.New("the stream dropped the message")
		}
		return nil
	}
	ways["fetch"] = func(_ context.Context, to, job string) error {
		_, err := js.PublishAsync(to+".fetch", []byte(job))
		return err
	}
}

func padded(job string, size int) []byte { return []byte(job + strings.Repeat(" ", size-len(job))) }

func onRequest(m *nats.Msg) {
	seeNoToken(m.Header)
	job := bytes.TrimSpace(m.Data)
	work(job)
	awaitEnd(string(job))
	_ = m.Respond(nil) // its sender may want none
}

func eachRequest(messages chan *nats.Msg) {
	for m := range messages {
		work(m.Data) // the turn begins
		seeNoToken(m.Header)
		check(m.Respond(nil))
	}
}

func eachPublished(messages chan *nats.Msg) {
	for m := range messages {
		if seeNoToken(m.Header); m.Header.Get("Colour") != "teal" || m.Reply != "" {
			panic("the message is not as it was sent")
		}
		go onPublished(m)
	}
}

func onPublished(m *nats.Msg) {
	work(m.Data)
}

// onStored has every tenth request's message delivered again.
func onStored(m jetstream.Msg) {
	seeNoToken(m.Headers())
	if len(m.Data()) > 0 {
		work(bytes.TrimSpace(m.Data()))
	}
	if bytes.Contains(m.Data(), []byte("0/")) && must(m.Metadata()).NumDelivered == 1 {
		check(m.Nak())
		return
	}
	check(m.Ack())
}

// eachFetched has a whole batch before it works on any message.
func eachFetched(consumer jetstream.Consumer) {
	for {
		var batch []jetstream.Msg
		for m := range must(consumer.Fetch(4, jetstream.FetchMaxWait(50*time.Millisecond))).Messages() {
			batch = append(batch, m)
		}
		for _, m := range batch {
			work(m.Data())
			check(m.Ack())
		}
	}
}

// These consumers each take two messages before they work on either.

func eachReassigned(messages chan *nats.Msg) {
	for {
		m := <-messages
		first := m.Data
		m = next(messages)
		work(m.Data)
		work(first)
	}
}

func next(messages chan *nats.Msg) *nats.Msg { return <-messages }

func eachWrapped(messages chan *nats.Msg) {
	for m := range messages {
		second := struct{ m *nats.Msg }{next(messages)}
		work(second.m.Data)
		work(m.Data)
	}
}

func eachPaired(messages chan *nats.Msg) {
	for first := range messages {
		second := <-messages
		work(first.Data)
		work(second.Data)
	}
}

type batcher struct{ batch []*nats.Msg }

func (b *batcher) add(m *nats.Msg) {
	if b.batch = append(b.batch, m); len(b.batch) == 2 {
		b.flush()
	}
}

func (b *batcher) flush() {
	for i := range b.batch {
		work(b.batch[i].Data)
	}
	b.batch = nil
}

var copies [][]byte

func addCopy(m *nats.Msg) {
	copies = append(copies, m.Data)
	if len(copies) < 2 {
		return
	}
	for _, job := range copies {
		work(job)
	}
	copies = nil
}
