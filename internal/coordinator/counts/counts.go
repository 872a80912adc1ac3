// Package counts keeps the fleet's hit counts, and answers the hosts that take part in them.
package counts

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

var books = store.Log[hitcount.Book]("hit-counts")

const (
	// savePeriod is how often a count is saved that moves only by shares.
	savePeriod = time.Second
	// rosterPeriod is how often a call that waits looks for hosts that have been forgotten.
	rosterPeriod = 100 * time.Millisecond
	// stallTime is how long passes wait for some host before the count is stalled. A stop waits as long for its number.
	stallTime = 3 * time.Second
	// turnTime is how long a host may leave its turn unused before the others go ahead.
	turnTime = 10 * time.Second
)

// A Fleet answers questions about the rest of the coordinator. No lock is held meanwhile.
type Fleet struct {
	Hosts  func() []string
	Stands func(breakpoint int) bool
	// Sharers is how many hosts run a member of a breakpoint's group.
	Sharers func(breakpoint int) int
}

// Counts is safe for concurrent use.
type Counts struct {
	db    *store.DB
	fleet Fleet
	byID  sync.Map // of *count

	followed []string    // the hosts at the last FollowRoster
	taken    atomic.Bool // some count has been taken up since
}

type count struct {
	changed notify.Signal

	mu      sync.Mutex    // may be taken in a transaction; nothing is taken under it
	test    hitcount.Test // once a host has reported
	book    hitcount.Book
	serials map[uint64]int64 // by epoch
	// A coordinator cannot tell that its disk is old, so a count is whole only once
	// every host has been heard from.
	heard       map[string]bool
	whole       bool
	saved       time.Time
	unsaved     bool                   // a report has come since
	listed      uint64                 // the highest number in any host's log
	unconfirmed []hitcount.Unconfirmed // as the hosts have brought them, until the count is whole
	waits       time.Time              // since when passes have waited for some host, if they do
	// Passes that waited for the count to be whole take turns by their times, as long as the turns come.
	queues map[uint64]hitcount.Queue // by epoch
	turned time.Time
}

// inTurn returns as much of a report as may be answered now.
func (n *count) inTurn(r hitcount.Report) hitcount.Report {
	if n.turned.IsZero() {
		n.turned = time.Now()
	}
	if time.Since(n.turned) > turnTime {
		clear(n.queues)
	}
	if n.queues[r.Epoch] == nil {
		return r
	}
	return n.book.InTurn(r, n.queues)
}

// noteWait follows each attempt at an answer.
func (n *count) noteWait(r hitcount.Report, answered bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case answered && (r.Wanted > r.Decided || n.whole && !n.book.Recalling()):
		n.waits = time.Time{}
	case !answered && n.waits.IsZero():
		n.waits = time.Now()
	}
}

func (n *count) isStalled() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.waits.IsZero() && time.Since(n.waits) >= stallTime
}

// IsStalled reports whether a breakpoint's passes have been waiting for the hosts that Describe names.
func (c *Counts) IsStalled(breakpoint int) bool {
	n, found := c.byID.Load(breakpoint)
	return found && n.(*count).isStalled()
}

// New takes up the counts in a database.
func New(db *store.DB, fleet Fleet) *Counts { return &Counts{db: db, fleet: fleet} }

func newCount(book hitcount.Book) *count {
	for _, entry := range book.Hosts {
		entry.Limit = entry.Through // the hosts will say what they hold
	}
	return &count{book: book, serials: map[uint64]int64{}, heard: map[string]bool{}, queues: map[uint64]hitcount.Queue{}}
}

func (n *count) locked(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

func (n *count) put(breakpoint int) func(*store.Tx) {
	return func(tx *store.Tx) { n.locked(func() { books.Put(tx, uint64(breakpoint), n.book) }) }
}

// Begin starts the count of a new breakpoint.
func (c *Counts) Begin(breakpoint int) {
	n := newCount(hitcount.Book{})
	n.whole = true
	c.byID.Store(breakpoint, n)
}

func (c *Counts) get(breakpoint int) (*count, error) {
	if n, ok := c.byID.Load(breakpoint); ok {
		return n.(*count), nil
	}
	book, err := store.Read(c.db, func(tx *store.Tx) hitcount.Book {
		book, _ := books.Get(tx, uint64(breakpoint))
		return book
	})
	if err != nil {
		return nil, err
	}
	n, _ := c.byID.LoadOrStore(breakpoint, newCount(book))
	return n.(*count), nil
}

// awaited names the hosts that have not been heard from.
func (n *count) awaited(hosts []string) []string {
	if !n.whole {
		hosts = slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return n.heard[host] })
		if n.whole = len(hosts) == 0; !n.whole {
			return hosts
		}
	}
	return nil
}

// Describe returns how many passes have been reported, and which hosts new ones may have to wait for.
func (c *Counts) Describe(breakpoint int) (passes int, awaited []string, err error) {
	n, err := c.get(breakpoint)
	if err != nil {
		return 0, nil, err
	}
	hosts := c.fleet.Hosts()
	n.locked(func() {
		passes, awaited = int(n.book.Count()), n.awaited(hosts)
		for epoch, entry := range n.book.Hosts {
			if n.book.Recalled(epoch) && slices.Contains(hosts, entry.Host) {
				awaited = append(awaited, entry.Host)
			}
		}
	})
	return passes, awaited, nil
}

// Departed returns the counts that no host will report again, as far as they are known.
func (c *Counts) Departed(breakpoint int, left func(host string) bool) (departed hitcount.Departed) {
	if n, err := c.get(breakpoint); err == nil { // a damaged file restarts the coordinator
		n.locked(func() { departed = n.book.Departed(left) })
	}
	return departed
}

// Needs reports whether a host may have counted passes that it has not reported.
func (c *Counts) Needs(breakpoint int, host string) (needs bool) {
	n, err := c.get(breakpoint)
	if err != nil {
		return true
	}
	n.locked(func() {
		needs = !n.whole && !n.heard[host]
		for _, entry := range n.book.Hosts {
			needs = needs || entry.Host == host && entry.Limit > entry.Through
		}
	})
	return needs
}

var errOvertaken = rpc.Errorf(rpc.Conflict, "a later report of the count has come")

// Report answers hostapi.Count.
func (c *Counts) Report(ctx context.Context, host string, request hostapi.CountRequest) (grant hitcount.Grant, err error) {
	test, err := hitcount.Parse(request.HitCondition, request.Times)
	if err != nil {
		return grant, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	n, err := c.get(request.Breakpoint)
	if err != nil {
		return grant, err
	}
	var newest bool
	n.locked(func() {
		if n.test != test {
			n.test = test
			c.taken.Store(true)
		}
		r := request.Report
		if newest = request.Serial > n.serials[r.Epoch]; newest {
			n.serials[r.Epoch], n.heard[host] = request.Serial, true
			n.book.Note(test, host, r)
			n.unsaved = true
			if !n.whole {
				n.queues[r.Epoch] = request.Queue
			} else if r.Wanted == r.Decided { // they are numbered, or lost
				delete(n.queues, r.Epoch)
			}
			n.listed = max(n.listed, request.Listed)
			if !n.whole && len(request.Unconfirmed) > 0 {
				n.unconfirmed = append(n.unconfirmed, request.Unconfirmed)
			}
			for epoch, through := range request.Departed {
				if !n.whole && n.serials[epoch] == 0 { // later the total may have them by another way
					n.book.Recall(epoch, through)
				}
			}
		}
	})
	if request.CaughtUp && newest {
		if err := c.settle(request.Breakpoint, n, func(other string) bool { return other == host }); err != nil {
			return grant, err
		}
	}
	if request.Stored > 0 && newest {
		if err := c.replace(n, request); err != nil {
			return grant, err
		}
	}
	n.changed.Broadcast()
	for {
		changed := n.changed.Next()
		grant, answered, err := c.answer(n, test, request)
		if err != nil {
			return grant, err
		}
		if n.noteWait(request.Report, answered); answered {
			c.save(request.Breakpoint, n, grant)
			return grant, nil
		}
		if !request.KnowsStall && n.isStalled() {
			return hitcount.Grant{Stalled: true}, nil
		}
		select {
		case <-changed:
		case <-time.After(rosterPeriod):
		case <-ctx.Done():
			return grant, ctx.Err()
		}
	}
}

// Return is hitcount.Book's.
func (c *Counts) Return(breakpoint, letGo int) error {
	n, err := c.get(breakpoint)
	if err != nil {
		return err
	}
	var changed bool
	n.locked(func() { changed = n.book.Return(uint64(letGo)) })
	if changed {
		n.changed.Broadcast()
		c.db.Post(n.put(breakpoint), func(error) {}) // the database reports its own trouble
	}
	return nil
}

// Past answers hostapi.PastCount.
func (c *Counts) Past(request hostapi.CountRequest) (past hitcount.Past, err error) {
	n, err := c.get(request.Breakpoint)
	if err != nil {
		return past, err
	}
	epoch := request.Report.Epoch
	n.locked(func() {
		past = n.book.Lose(epoch)
		n.serials[epoch] = math.MaxInt64 // a call of the last boot may still wait here
	})
	n.changed.Broadcast()
	return past, nil
}

// settle finds the hits that some hosts' lost counters were given, and that never reached a disk.
func (c *Counts) settle(breakpoint int, n *count, of func(host string) bool) error {
	var epochs []uint64
	n.locked(func() { epochs = n.book.Unsettled(of) })
	if len(epochs) == 0 {
		return nil
	}
	c.db.Settle()
	err := c.db.View(func(tx *store.Tx) {
		tally, _ := hitlog.Tallies.Get(tx, uint64(breakpoint))
		for _, epoch := range epochs {
			listed := hitlog.HitsOf(tx, breakpoint, epoch)
			n.locked(func() { n.book.Settle(n.test, epoch, uint64(listed), uint64(tally.Hits)) })
		}
	})
	n.changed.Broadcast()
	c.db.Post(n.put(breakpoint), func(error) {}) // the database reports its own trouble
	return err
}

// replace makes up for the hits that went with a host's disk, while its counter lived on.
func (c *Counts) replace(n *count, request hostapi.CountRequest) error {
	var changed bool
	err := c.db.View(func(tx *store.Tx) {
		tally, _ := hitlog.Tallies.Get(tx, uint64(request.Breakpoint))
		listed := hitlog.HitsOf(tx, request.Breakpoint, request.Report.Epoch)
		n.locked(func() {
			changed = n.book.Replace(n.test, request.Report.Epoch, request.Stored, uint64(listed), uint64(tally.Hits))
		})
	})
	if changed {
		c.db.Post(n.put(request.Breakpoint), func(error) {}) // the database reports its own trouble
	}
	return err
}

// closeCounters keeps hosts that have left from bringing back hits whose places have gone to others.
// Only of a host that this run has heard is it certain that no such hit was ever listed.
func (c *Counts) closeCounters(breakpoint int, n *count, left func(host string) bool) {
	var epochs []uint64
	var most uint64
	var isLimited bool
	n.locked(func() {
		most, isLimited = n.test.Most()
		epochs = n.book.Unsettled(func(host string) bool { return n.heard[host] && left(host) })
	})
	if isLimited && len(epochs) > 0 {
		c.db.Post(func(tx *store.Tx) { hitlog.CloseCounters(tx, breakpoint, epochs, most) }, func(error) {})
	}
}

// FollowRoster makes up for the hits that hosts have taken along as they left. It is for one goroutine.
func (c *Counts) FollowRoster() {
	hosts := c.fleet.Hosts()
	slices.Sort(hosts)
	if c.db.Trouble() != nil { // their hits may only have been refused
		return
	}
	if taken := c.taken.Swap(false); !taken && slices.Equal(hosts, c.followed) {
		return
	}
	c.followed = hosts
	left := func(host string) bool { _, found := slices.BinarySearch(hosts, host); return !found }
	for breakpoint, value := range c.byID.Range {
		n, known := value.(*count), false
		n.locked(func() {
			if known = n.test != (hitcount.Test{}); known {
				n.book.Leave(left)
			}
		})
		if known && c.fleet.Stands(breakpoint.(int)) {
			c.closeCounters(breakpoint.(int), n, left)
			_ = c.settle(breakpoint.(int), n, left) // a damaged file restarts the coordinator
		}
	}
}

func (c *Counts) answer(n *count, test hitcount.Test, request hostapi.CountRequest) (grant hitcount.Grant, answered bool, err error) {
	hosts, stands, sharers := c.fleet.Hosts(), c.fleet.Stands(request.Breakpoint), 0
	if request.WantsShare && stands {
		sharers = max(1, c.fleet.Sharers(request.Breakpoint))
	}
	listed, err := store.Read(c.db, func(tx *store.Tx) hitlog.Tally {
		tally, _ := hitlog.Tallies.Get(tx, uint64(request.Breakpoint))
		return tally
	})
	if err != nil {
		return grant, false, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	r := request.Report
	if n.serials[r.Epoch] != request.Serial {
		return grant, false, errOvertaken
	}
	if stands && len(n.awaited(hosts)) > 0 {
		return grant, r.Wanted == r.Decided, nil
	}
	for _, spans := range n.unconfirmed {
		for epoch, span := range spans {
			n.book.Resend(test, epoch, span)
		}
	}
	n.unconfirmed = nil
	wasRecalling := n.book.Recalling()
	if wasRecalling {
		n.book.Cancel(func(host string) bool { return !slices.Contains(hosts, host) })
	}
	if n.book.Shared() == 0 { // the log knows more if a host was lost with its share, or an older lull counted
		n.book.Reached(uint64(max(listed.Numbered, listed.Passes)))
		n.book.Reached(n.listed)
	}
	turn := n.inTurn(r)
	if turn.Wanted < r.Wanted {
		if sharers = 0; turn.Wanted == r.Decided {
			return grant, false, nil
		}
	}
	grant, answered = n.book.Answer(test, turn, sharers)
	if took := len(grant.Spans) > 0 && n.queues[r.Epoch] != nil; took {
		n.turned = time.Now()
		n.changed.Broadcast()
	}
	if n.book.Recalling() != wasRecalling {
		n.changed.Broadcast()
	}
	grant.Unconfirmed = n.book.Unconfirmed(r.Epoch)
	present := make(map[string]bool, len(hosts))
	for _, host := range hosts {
		present[host] = true
	}
	if departed := n.book.Departed(func(host string) bool { return !present[host] }); departed.Sum() != request.DepartedSum {
		grant.Departed = departed
	}
	return grant, answered, nil
}

// save waits for the disk only if something was granted. If that fails it is
// still granted: the hosts' own counts stand in for the book.
func (c *Counts) save(breakpoint int, n *count, grant hitcount.Grant) {
	put := n.put(breakpoint)
	var due bool
	n.locked(func() {
		if due = time.Since(n.saved) > savePeriod; due {
			n.saved, n.unsaved = time.Now(), false
		}
	})
	if len(grant.Spans) > 0 {
		_ = c.db.Update(put) // the database reports its own trouble
	} else if due {
		c.db.Post(put, func(error) {})
	}
}

// SaveDue saves the counts whose last report came too soon after the one before, once their time has come.
func (c *Counts) SaveDue() { c.saveOlderThan(savePeriod) }

// SaveAll is SaveDue for a coordinator that is ending.
func (c *Counts) SaveAll() { c.saveOlderThan(0) }

func (c *Counts) saveOlderThan(age time.Duration) {
	for breakpoint, value := range c.byID.Range {
		n, due := value.(*count), false
		n.locked(func() {
			if due = n.unsaved && time.Since(n.saved) >= age; due {
				n.saved, n.unsaved = time.Now(), false
			}
		})
		if due {
			c.db.Post(n.put(breakpoint.(int)), func(error) {}) // the database reports its own trouble
		}
	}
}

// AwaitRecall answers hostapi.AwaitRecall.
func (c *Counts) AwaitRecall(ctx context.Context, request hostapi.CountRequest) error {
	n, err := c.get(request.Breakpoint)
	if err != nil {
		return err
	}
	return n.changed.Until(ctx, func() (recalled bool) {
		n.locked(func() { recalled = n.book.Recalled(request.Report.Epoch) })
		return recalled
	})
}
