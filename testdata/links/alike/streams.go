package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// newStream makes one whose name is its subject.
func newStream(ctx context.Context, config jetstream.StreamConfig) (*nats.Conn, jetstream.JetStream, jetstream.Stream) {
	conn := connect()
	js := must(jetstream.New(conn))
	if config.Storage = jetstream.MemoryStorage; config.Mirror == nil {
		config.Subjects = []string{config.Name}
	}
	return conn, js, must(js.CreateStream(ctx, config))
}

// showStored waits for a stream's last message, which is empty.
func showStored(ctx context.Context, stream jetstream.Stream, subject string) {
	until("the stream has its last message", func() bool {
		last, err := stream.GetLastMsgForSubject(ctx, subject)
		return err == nil && len(last.Data) == 0
	})
	state := must(stream.Info(ctx)).State
	fmt.Println(subject, "has", state.Msgs, state.FirstSeq, state.Bytes)
}

func fillStreams(ctx context.Context) {
	const limit = 300
	for _, config := range []jetstream.StreamConfig{
		{Name: "evicting", MaxBytes: 20 * limit}, {Name: "tight", MaxMsgSize: limit}, {Name: "silent", MaxMsgSize: limit, NoAck: true},
	} {
		conn, js, stream := newStream(ctx, config)
		for range 30 {
			switch way := random.IntN(3); {
			case way == 0:
				check(conn.Publish(config.Name, near(limit)))
			case way == 1 || config.NoAck:
				must(js.PublishAsync(config.Name, near(limit)))
			default:
				fmt.Println(js.Publish(ctx, config.Name, near(limit)))
			}
		}
		check(conn.Publish(config.Name, nil))
		showStored(ctx, stream, config.Name)
	}
}

func fillMirror(ctx context.Context) {
	const limit = 300
	_, js, _ := newStream(ctx, jetstream.StreamConfig{Name: "origin"})
	_, _, mirror := newStream(ctx, jetstream.StreamConfig{Name: "mirror", MaxMsgSize: limit, Mirror: &jetstream.StreamSource{Name: "origin"}})
	for _, body := range [][]byte{small(), near(limit - 10), nil} {
		must(js.Publish(ctx, "origin", body))
	}
	showStored(ctx, mirror, "origin")
	check(js.DeleteStream(ctx, "mirror"))
}

func readStored(ctx context.Context) {
	for name, isDirect := range []bool{false, true} {
		_, js, stream := newStream(ctx, jetstream.StreamConfig{Name: fmt.Sprint("read", name), AllowDirect: isDirect})
		for _, header := range []nats.Header{nil, {"Colour": {"teal"}}} {
			stored := must(js.PublishMsg(ctx, &nats.Msg{Subject: fmt.Sprint("read", name), Header: header, Data: small()}))
			m := must(stream.GetMsg(ctx, stored.Sequence))
			m.Header.Del(jetstream.TimeStampHeaer)
			fmt.Println("read back", m.Header == nil, m.Header, len(m.Data))
		}
	}
}

func pullByBytes(ctx context.Context) {
	const count = 200
	_, js, stream := newStream(ctx, jetstream.StreamConfig{Name: "pulled"})
	for range count {
		must(js.Publish(ctx, "pulled", small()))
	}
	messages := must(must(stream.CreateConsumer(ctx, jetstream.ConsumerConfig{Name: "all"})).Messages(jetstream.PullMaxBytes(1000)))
	defer messages.Stop()
	total := 0
	for range count {
		total += len(nextPulled(messages).Data())
	}
	fmt.Println("pulled", total)
}

// nextPulled waits in short turns. Next skips a pull that is due while the last one's sender has yet to return, and only looks again when called anew.
// That leaves its count of pending bytes alone, so a wrong count still stalls it.
func nextPulled(messages jetstream.MessagesContext) jetstream.Msg {
	var m jetstream.Msg
	var err error
	until("a message is pulled", func() bool {
		m, err = messages.Next(jetstream.NextMaxWait(10 * time.Millisecond))
		return !errors.Is(err, nats.ErrTimeout)
	})
	return must(m, err)
}

// pullAtLimit allows only a few bytes more than its message takes.
func pullAtLimit(ctx context.Context) {
	_, js, stream := newStream(ctx, jetstream.StreamConfig{Name: "large"})
	must(js.Publish(ctx, "large", make([]byte, 940)))
	for m := range must(must(stream.CreateConsumer(ctx, jetstream.ConsumerConfig{Name: "all"})).FetchBytes(1000)).Messages() {
		fmt.Println("pulled", len(m.Data()))
		return
	}
}
