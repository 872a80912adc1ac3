// Package backlog has the snapshots that are on their way from the hosts to the disk.
// It decides whose copies a host makes room for and sends first, and says where a copy can be read meanwhile.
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

// countUnsent needs b.mu.
func (b *Backlog) countUnsent() {
	hits := map[string]bool{}
	for t := range b.tickets {
		hits[t.hit] = true
	}
	b.Admission.unsent.Store(int64(len(hits)))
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

// sentAtOnce is how many copies a host sends at a time. The second keeps a far host's link busy between two.
const sentAtOnce = 2

// A Host has three lines: of forks that wait to be copied, of copies that need room in its buffer at once, and of those that are there and wait to be sent.
type Host struct {
	Copying, Room, Sending Line

	backlog *Backlog
	name    string
	hurry   notify.Signal
	users   int
	movedAt time.Time // when a part of a copy last left
}

// Host returns the host with a name, which must be released.
func (b *Backlog) Host(name string) *Host {
	b.mu.Lock()
	defer b.mu.Unlock()
	h := b.hosts[name]
	if h == nil {
		h = &Host{backlog: b, name: name, Copying: Line{backlog: b, turns: 1}, Room: Line{backlog: b, turns: 1}, Sending: Line{backlog: b, turns: sentAtOnce}}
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
	h.movedAt = time.Now()
	h.backlog.movedAt = h.movedAt
}

// MovedAt returns when a part of a copy last left any host.
func (b *Backlog) MovedAt() time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.movedAt
}

// StillFor returns how long the host has been trying to send copies with no progress. With none to send, it counts from since.
func (h *Host) StillFor(since time.Time) time.Duration {
	h.backlog.mu.Lock()
	defer h.backlog.mu.Unlock()
	if h.Sending.isBusy() {
		since = h.Sending.busySince
	}
	return min(time.Since(since), time.Since(h.movedAt))
}

// A Line lets a few at a time do something, in the order of their tickets.
type Line struct {
	backlog   *Backlog
	turns     int
	inside    int
	busySince time.Time
	waiting   []*waiter
}

type waiter struct {
	*Ticket
	admitted chan struct{}
}

func (l *Line) isBusy() bool { return l.inside > 0 }

// IsBusy reports whether anyone has a turn.
func (l *Line) IsBusy() bool {
	l.backlog.mu.Lock()
	defer l.backlog.mu.Unlock()
	return l.isBusy()
}

// Enter waits for a turn, and returns the function that ends it.
func (l *Line) Enter(ctx context.Context, t *Ticket) (leave func(), _ error) {
	w := &waiter{t, make(chan struct{})}
	l.change(func() {
		if !l.isBusy() {
			l.busySince = time.Now()
		}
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

// NoteWait counts a ticket as waiting outside any line, until done is called.
func (t *Ticket) NoteWait() (done func()) {
	add := func(n int) {
		t.backlog.mu.Lock()
		defer t.backlog.mu.Unlock()
		t.waits += n
	}
	add(1)
	return func() { add(-1) }
}
