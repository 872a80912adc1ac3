package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
)

// showQuestions prints whether a publish can be quicker than the hooks' wait for a list of streams, if no list comes.
func showQuestions(ctx context.Context) {
	isQuick := false
	for !isQuick && ctx.Err() == nil { // a busy machine can make any one publish slow
		isQuick = publishesQuickly("-ERR 'Permissions Violation for Publish to \"$JS.API.STREAM.LIST\"'\r\n")
	}
	fmt.Println("refused-question", isQuick)
	fmt.Println("unanswered-question", publishesQuickly(""))
}

func publishesQuickly(answer string) bool {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		client := must(listener.Accept())
		defer client.Close()
		must(io.WriteString(client, `INFO {"jetstream":true,"headers":true,"max_payload":1000}`+"\r\n"))
		for lines := bufio.NewScanner(client); lines.Scan(); {
			if lines.Text() == "PING" {
				fmt.Fprint(client, "PONG\r\n")
			} else if strings.HasPrefix(lines.Text(), "PUB $JS.") {
				fmt.Fprint(client, answer)
			}
		}
	}()
	asking := must(nats.Connect(listener.Addr().String(), nats.Timeout(timeout)))
	defer asking.Close()
	start := time.Now()
	check(asking.Publish(watched, nil))
	check(asking.LastError())
	return time.Since(start) < 150*time.Millisecond
}

// showStoredNotice prints whether a consumer gets all of a stream that has stored the server's notice of the hooks' question.
func showStoredNotice(ctx context.Context) {
	const stream, last = "notices", "last-notice"
	js := must(conn.JetStream(nats.MaxWait(timeout)))
	must(js.AddStream(&nats.StreamConfig{Name: stream, Subjects: []string{"$JS.EVENT.ADVISORY.API", last}}))
	asking := must(nats.Connect(conn.ConnectedUrl(), nats.Timeout(timeout)))
	defer asking.Close()
	check(asking.Publish(ignored, nil))
	isStored := false
	for next := uint64(1); !isStored && ctx.Err() == nil; {
		if notice, err := js.GetMsg(stream, next); err == nil {
			next, isStored = next+1, strings.Contains(string(notice.Data), `"subject":"$JS.API.STREAM.LIST"`)
		}
	}
	fmt.Println("stores-no-notice", !isStored)
	check(ctx.Err())
	stored, delivered := must(js.Publish(last, nil)).Sequence, uint64(1)
	for consumer := must(js.SubscribeSync("", nats.BindStream(stream), nats.AckNone())); must(consumer.NextMsg(timeout)).Subject != last; {
		delivered++
	}
	fmt.Println("stored-notice", delivered == stored)
	check(js.DeleteStream(stream))
}
