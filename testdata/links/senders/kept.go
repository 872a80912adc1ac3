package main

// Code that keeps data from one request or message to the next, and sends what is the current one's own.

import (
	"bytes"
	"encoding/json"

	"github.com/nats-io/nats.go"
)

var idle []string

func subjectOf(isStale bool) string {
	if isStale {
		idle = nil
		return ignored
	}
	return idle[0]
}

type order struct{ User string }

type ledger struct{ last map[string]order }

func (l *ledger) get(user string) order { return l.last[user] }

type envelope struct{ m *nats.Msg }

func (e envelope) passOn() { publishData(e.m.Data) }

var (
	text    bytes.Buffer
	encoder = json.NewEncoder(&text)
	slots   [2]order
	orders  = &ledger{map[string]order{}}
)

func publishOrder(o *order) { publishData([]byte(o.User)) }

// showKept runs in the request's handler.
func showKept(receive func() any) {
	idle = append(idle, watched)
	check(conn.Publish(subjectOf(false), nil))
	show("pruned-table", receive())

	inTurn := func(way string, handle nats.MsgHandler) {
		subscription := must(conn.Subscribe(way, handle))
		check(conn.Publish(way, []byte("ada")))
		show(way, receive())
		check(subscription.Unsubscribe())
	}
	inTurn("reused-buffer", func(m *nats.Msg) {
		check(encoder.Encode(string(m.Data)))
		publishData(text.Bytes())
		text.Reset()
	})
	inTurn("reused-slot", func(m *nats.Msg) {
		slots[1].User = string(m.Data)
		publishOrder(&slots[1])
	})
	inTurn("kept-by-helper", func(m *nats.Msg) {
		o := order{string(m.Data)}
		orders.last[o.User] = o
		publishData([]byte(orders.get(o.User).User))
	})
	inTurn("own-in-envelope", func(m *nats.Msg) { envelope{m}.passOn() })
}
