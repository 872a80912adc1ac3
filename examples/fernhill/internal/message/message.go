// Package message holds the requests and replies that Fernhill's services exchange.
package message

import (
	"fmt"
	"strconv"
	"strings"
)

// An Order is what a customer sends to the front door.
type Order struct {
	ID       uint64
	Customer string
	Lane     int    // an origin and a destination
	Weight   int    // in Unit
	Unit     string // "kg", "lb" or "g"
}

// A Parcel is an order as the services behind contracts see it.
type Parcel struct {
	Order uint64
	Lane  int
	Grams int
}

// An Answer is the reply of every API and pricing method.
type Answer struct {
	Cents int
	Depth int // how many services deep the call went
}

// A Write is one entry in a store: a customer's order.
type Write struct {
	Customer string
	Order    uint64
}

// Key returns the write's key. One customer's keys sort by order.
func (w Write) Key() string { return fmt.Sprintf("%s/%020d", w.Customer, w.Order) }

// OrderOf returns the order that a key ends in.
func OrderOf(key string) (uint64, error) {
	return strconv.ParseUint(key[strings.LastIndexByte(key, '/')+1:], 10, 64)
}

// A Span asks a store which of a customer's orders From to To, inclusive, it holds.
type Span struct {
	Customer string
	From, To uint64
}

// Keys returns the span's first key, and the key after its last.
func (s Span) Keys() (first, end string) {
	return Write{s.Customer, s.From}.Key(), Write{s.Customer, s.To + 1}.Key()
}

// A Slot is a place on a vehicle. The store locks slots.
type Slot struct{ Number int }

// A Transaction holds the lock on a slot.
type Transaction struct{ ID uint64 }

// A Commit ends a transaction with a write.
type Commit struct {
	Transaction Transaction
	Write       Write
}

// Done is the reply of a method that has nothing to say.
type Done struct{}
