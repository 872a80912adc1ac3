// Package backlog has the snapshots that are on their way from the hosts to the disk.
// It decides whose copies a host writes first, and says where a copy can be read meanwhile.
package backlog

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
)

// A Backlog is safe for concurrent use, and its zero value is ready. It calls nothing while it is locked.
type Backlog struct {
	Admission Admission

	mu       sync.Mutex
	issued   uint64
	tickets  map[*Ticket]bool
	hosts    map[string]*Host // those that have work
	readable map[string]*Readable
	movedAt  time.Time // the latest of any host's
}

// A Ticket is the place in the queue of one moment of a snapshot. Every host serves tickets in the same order.
// That order goes round by round, and a user has one ticket in each round, so one who asks for many delays only herself.
type Ticket struct {
	backlog       *Backlog
	user, hit     string
	round, number uint64
	waits         int // in how many lines
}

func (t *Ticket) compare(other *Ticket) int {
	return cmp.Or(cmp.Compare(t.round, other.round), cmp.Compare(t.number, other.number))
}

// Join returns a ticket for a user's hit, which must be closed.
func (b *Backlog) Join(user, hit string) *Ticket {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.issued++
	t := &Ticket{backlog: b, user: user, hit: hit, number: b.issued}
	if len(b.tickets) == 0 {
		b.tickets = map[*Ticket]bool{}
	} else {
		t.round = slices.MinFunc(slices.Collect(maps.Keys(b.tickets)), (*Ticket).compare).round + 1 // the first round has begun
	}
	for other := range b.tickets {
		if other.user == user {
			t.round = max(t.round, other.round+1)
		}
	}
	b.tickets[t] = true
	b.countUnsent()
	return t
}

// Close says that the ticket's copies have all left their hosts.
func (t *Ticket) Close() {
	t.backlog.mu.Lock()
	defer t.backlog.mu.Unlock()
	delete(t.backlog.tickets, t)
	t.backlog.countUnsent()
}

// countUnsent leaves out one snapshot for each further host that has work, since hosts write side by side. It needs b.mu.
func (b *Backlog) countUnsent() {
	hits := map[string]bool{}
	for t := range b.tickets {
		hits[t.hit] = true
	}
	b.Admission.unsent.Store(int64(len(hits) - max(0, len(b.hosts)-1)))
}

// Places returns the place in the queue, from 1, of each hit whose snapshot waits for a host.
func (b *Backlog) Places() map[string]int {
	b.mu.Lock()
	defer b.mu.Unlock()
	places, ahead := map[string]int{}, map[string]bool{}
	for _, t := range slices.SortedFunc(maps.Keys(b.tickets), (*Ticket).compare) {
		ahead[t.hit] = true
		if t.waits > 0 && places[t.hit] == 0 {
			places[t.hit] = len(ahead)
		}
	}
	return places
}

// writtenAtOnce is how many copies a host writes at a time. So one large process keeps no other waiting.
const writtenAtOnce = 4

// A Host has the line of its copies that wait to be written.
type Host struct {
	Sending Line

	backlog *Backlog
	name    string
	hurry   notify.Signal
	users   int
}

// Host returns the host with a name, which must be released.
func (b *Backlog) Host(name string) *Host {
	b.mu.Lock()
	defer b.mu.Unlock()
	h := b.hosts[name]
	if h == nil {
		h = &Host{backlog: b, name: name, Sending: Line{backlog: b, turns: writtenAtOnce}}
		if b.hosts == nil {
			b.hosts = map[string]*Host{}
		}
		b.hosts[name] = h
	}
	h.users++
	return h
}

// Release undoes Backlog.Host.
func (h *Host) Release() {
	h.backlog.mu.Lock()
	defer h.backlog.mu.Unlock()
	if h.users--; h.users == 0 {
		delete(h.backlog.hosts, h.name)
	}
}

// Hurry asks the copies that are waiting for a better time to leave now.
func (h *Host) Hurry() { h.hurry.Broadcast() }

// Hurried returns a channel that the next Hurry closes.
func (h *Host) Hurried() <-chan struct{} { return h.hurry.Next() }

// Moved notes that a part of a copy has left.
func (h *Host) Moved() {
	h.backlog.mu.Lock()
	defer h.backlog.mu.Unlock()
	h.backlog.movedAt = time.Now()
}

// MovedAt returns when a part of a copy last left any host.
func (b *Backlog) MovedAt() time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.movedAt
}

// A Line lets a few at a time do something, in the order of their tickets.
type Line struct {
	backlog *Backlog
	turns   int
	inside  int
	waiting []*waiter
}

type waiter struct {
	*Ticket
	admitted chan struct{}
}

// Enter waits for a turn, and returns the function that ends it.
func (l *Line) Enter(ctx context.Context, t *Ticket) (leave func(), _ error) {
	w := &waiter{t, make(chan struct{})}
	l.change(func() {
		l.waiting = append(l.waiting, w)
		t.waits++
	})
	leave = func() {
		l.change(func() {
			if i := slices.Index(l.waiting, w); i >= 0 {
				l.waiting = slices.Delete(l.waiting, i, i+1)
				t.waits--
			} else {
				l.inside--
			}
		})
	}
	err := notify.Await(ctx, w.admitted)
	if err != nil {
		leave()
		return nil, err
	}
	return leave, nil
}

// change edits the line, and then admits whoever's turn it is.
func (l *Line) change(edit func()) {
	l.backlog.mu.Lock()
	defer l.backlog.mu.Unlock()
	edit()
	for l.inside < l.turns && len(l.waiting) > 0 {
		next := slices.MinFunc(l.waiting, func(a, b *waiter) int { return a.compare(b.Ticket) })
		l.waiting = slices.DeleteFunc(l.waiting, func(w *waiter) bool { return w == next })
		l.inside++
		next.waits--
		close(next.admitted)
	}
}
