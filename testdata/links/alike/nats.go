package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
)

func connect(options ...nats.Option) *nats.Conn {
	return must(nats.Connect(natsURL, append(options, nats.Timeout(timeout))...))
}

func describe(m *nats.Msg) string {
	return fmt.Sprint(m.Subject, " ", m.Reply != "", m.Header == nil, m.Header, len(m.Data), m.Size()-len(m.Reply))
}

// runPeer says of each event whether it looked like a request.
func runPeer() {
	conn := connect()
	must(conn.Subscribe("peer.event", func(m *nats.Msg) { check(conn.Publish("peer.report", fmt.Append(nil, m.Reply != "", len(m.Data)))) }))
	check(conn.Flush())
	servePeer()
	fmt.Println("ready")
	select {}
}

func tellPeer(context.Context) {
	conn := connect()
	defer conn.Close()
	reports := must(conn.SubscribeSync("peer.report"))
	for range 3 {
		check(conn.Publish("peer.event", small()))
		fmt.Printf("the peer saw %s\n", must(reports.NextMsg(timeout)).Data)
	}
}

func useOwnInbox(ctx context.Context) {
	conn, server := connect(nats.CustomInboxPrefix("replies")), connect()
	defer conn.Close()
	defer server.Close()
	must(server.Subscribe("echo", func(m *nats.Msg) { check(server.Publish(m.Reply, m.Data)) }))
	check(server.Flush())
	for range 3 {
		answer := must(conn.RequestWithContext(ctx, "echo", small()))
		fmt.Println("answered", len(answer.Subject), answer.Reply, answer.Header, answer.Size())
		inbox := conn.NewRespInbox()
		replies := must(conn.SubscribeSync(inbox))
		check(conn.PublishRequest("echo", inbox, small()))
		fmt.Println("answered in an inbox", len(must(replies.NextMsg(timeout)).Data))
	}
}

func fillSubscription(context.Context) {
	conn := connect(nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {}))
	defer conn.Close()
	burst := must(conn.SubscribeSync("burst"))
	check(burst.SetPendingLimits(-1, 2000))
	for range 200 {
		check(conn.Publish("burst", small()))
	}
	check(conn.Flush())
	fmt.Println("dropped", must(burst.Dropped()), conn.Stats(), conn.NumSubscriptions())
}

// An outage is a dialer that fails while it is set.
type outage struct{ atomic.Bool }

func (o *outage) Dial(network, address string) (net.Conn, error) {
	if o.Load() {
		return nil, errors.New("away")
	}
	return net.Dial(network, address)
}

func fillReconnectBuffer(context.Context) {
	var away outage
	conn := connect(nats.SetCustomDialer(&away), nats.ReconnectBufSize(5000), nats.MaxReconnects(-1), nats.ReconnectWait(time.Millisecond))
	defer conn.Close()
	late := must(conn.SubscribeSync("late"))
	check(conn.Publish("early", nil))
	check(conn.Flush())
	away.Store(true)
	check(conn.ForceReconnect())
	refused := 0
	for range 300 {
		if conn.Publish("late", small()) != nil {
			refused++
		}
	}
	away.Store(false)
	until("the connection is back", conn.IsConnected)
	check(conn.Flush())
	count, bytes, err := late.Pending()
	fmt.Println("refused", refused, "and delivered", count, bytes, err)
}

// relayRequests passes back only the answers whose subjects it has seen in a request.
func relayRequests(ctx context.Context) {
	conn, relay := connect(), connect()
	defer conn.Close()
	defer relay.Close()
	var asked sync.Map
	must(relay.Subscribe("near", func(m *nats.Msg) {
		asked.Store(m.Reply, true)
		check(relay.PublishRequest("far", m.Reply, m.Data))
	}))
	must(relay.Subscribe("far", func(m *nats.Msg) { check(m.Respond([]byte(describe(m)))) }))
	answers := must(relay.SubscribeSync(nats.InboxPrefix + ">"))
	check(relay.Flush())
	for range 3 {
		answer := must(conn.RequestWithContext(ctx, "near", small()))
		_, isKnown := asked.Load(must(answers.NextMsg(timeout)).Subject)
		fmt.Printf("relayed %s %v\n", answer.Data, isKnown)
	}
}

func watchEverything(context.Context) {
	conn, watcher := connect(), connect()
	defer conn.Close()
	defer watcher.Close()
	all := must(watcher.SubscribeSync(">"))
	check(watcher.Flush())
	for _, body := range [][]byte{small(), nil, near(int(conn.MaxPayload())), near(int(conn.MaxPayload())), small()} {
		fmt.Println(conn.Publish("events.plain", body), conn.PublishMsg(&nats.Msg{Subject: "events.coloured", Header: nats.Header{"Colour": {"teal"}}, Data: body}))
	}
	check(conn.Publish("events.last", nil))
	for seen := ""; !strings.HasPrefix(seen, "events.last"); {
		seen = describe(must(all.NextMsg(timeout)))
		fmt.Println(seen)
	}
}
