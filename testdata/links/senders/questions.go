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
