// Package counts keeps the fleet's hit counts, and answers the hosts that take part in them.
// A count changes only in a write of the database, which also stores the hits that it has numbered.
package counts

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
)

const (
	// stallTime is how long passes wait before the count is stalled. A stop waits as long for its number.
	stallTime = 3 * time.Second
	// lookPeriod is how often a call that waits looks at the time, and how long one waits after the disk has refused it.
	lookPeriod = 250 * time.Millisecond
)

// A Fleet answers questions about the rest of the coordinator.
type Fleet struct {
	Hosts func() []string
	// Memories says, by host, where those that have joined keep their counters now.
	Memories func() map[string]hitcount.Memory
	// Intent returns a breakpoint, if it stands.
	Intent func(breakpoint int) (hostapi.Intent, bool)
	// Sharers is how many hosts may run a member of a breakpoint's group.
	Sharers func(breakpoint int) int
	// MayPass names the hosts that run a member of a breakpoint's group, or did when they were last heard, or have not been heard.
	MayPass func(breakpoint int) []string
	// AbsentFor names the hosts that have been silent or without a session for at least some time, or have not been heard at all.
	AbsentFor func(time.Duration) []string
	// PresentFor names those that have been heard for at least some time, with no long break.
	PresentFor func(time.Duration) []string
	// AskWaiting makes that call of a host, and waits for a session if there is none.
	AskWaiting func(ctx context.Context, host string, breakpoint int) (hostapi.Waiting, error)
	// IsAlone says that no other coordinator can take over, so a count goes on though the disk refuses it.
	IsAlone func() bool
	// Unheard, if set, names the hosts that have yet to call a lone coordinator since its start. Only they may know of hits that its disk refused.
	// It also names those whose agents have yet to be upgraded, unless the count holds its threads, which cannot wait that long.
	Unheard func(holds bool) []string
}

// Counts is safe for concurrent use.
type Counts struct {
	db    *store.DB
	hits  *hits.Store
	fleet Fleet
	byID  sync.Map // of *count

	inherited []string // the hosts at the start

	followed   []string                   // the hosts at the last FollowRoster
	memories   map[string]hitcount.Memory // and theirs
	hasUnsaved atomic.Bool                // some count has been, since then
}

// A count is one breakpoint's.
type count struct {
	breakpoint int
	changed    notify.Signal // of what it shows

	writing  sync.Mutex     // held through a write, and taken before the disk's and mu
	book     *hitcount.Book // nil until it has been read, and after a failed write
	saved    savedBook
	unsaved  map[string]promise // not nil while the disk lacks the last write
	unstored unstoredHits

	marks   hitcount.Watermarks
	wanted  map[uint64]uint64 // by epoch: the last pass that has been reported
	latest  int64             // the fleet time of the newest pass or report
	awaited []string          // the hosts whose watermarks some call waits for
	outage  *outage           // nil unless the count comes from another coordinator
	// waitedForShare says that the last write left passes waiting for a share.
	waitedForShare bool

	mu      sync.Mutex // nothing is taken under it
	test    hitcount.Test
	calls   map[uint64]*call // by epoch
	serials map[reporter]int64
	shown   shown
}

// A reporter is a counter on a host. A copy of that host's disk knows the epoch too.
type reporter struct {
	host  string
	epoch uint64
}

// shown is a count as its last write left it.
type shown struct {
	Status
	sharing map[uint64]bool // the counters that may keep their shares
	blocked time.Time       // since when passes have waited, if they do
	retry   time.Time       // when to write again though nothing has come, if ever
}

// A Status describes a count.
type Status struct {
	Passes int // with the intent's Uncounted ones
	// Awaited names the hosts that new passes may have to wait for. Stalled says that some have been waiting for a while.
	Awaited []string
	Stalled bool
	// Notes say why the count is not whole, if it is not.
	Notes []string
}

// A call is a request that has yet to be answered. Only writes of its count change it, until done is closed.
type call struct {
	hostapi.CountRequest
	host    string
	arrived time.Time // in fleet time
	noted   bool
	isLate  bool            // see hitcount.Query
	first   int64           // no pass that it reports is from before this fleet time
	missed  []string        // the ids of its passes that were numbered, and are no hits
	met     []hitcount.Span // one for each of the others
	reply   hostapi.CountReply
	err     error
	done    chan struct{}

	isUnsorted bool // its passes' places are not in the order of their times
}

// New takes up the counts in a database.
func New(db *store.DB, hits *hits.Store, fleet Fleet) *Counts {
	return &Counts{db: db, hits: hits, fleet: fleet, inherited: slices.Clone(fleet.Hosts())}
}

func newCount(breakpoint int) *count {
	return &count{breakpoint: breakpoint, calls: map[uint64]*call{}, serials: map[reporter]int64{}, wanted: map[uint64]uint64{}}
}

func (n *count) locked(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
}

// Begin starts the count of a new breakpoint, for which no host has passes waiting.
func (c *Counts) Begin(breakpoint int) {
	n := newCount(breakpoint)
	n.book, n.saved = &hitcount.Book{Hosts: map[uint64]*hitcount.Entry{}}, savedBook{}
	c.byID.Store(breakpoint, n)
}

func (c *Counts) get(breakpoint int) (*count, error) {
	if n, ok := c.byID.Load(breakpoint); ok {
		return n.(*count), nil
	}
	n := newCount(breakpoint)
	if err := c.db.View(n.load); err != nil {
		return nil, err
	}
	n.outage = &outage{unreported: setOf(c.inherited), total: n.book.Total}
	n.show()
	first, _ := c.byID.LoadOrStore(breakpoint, n)
	return first.(*count), nil
}

// Describe does not wait for the disk.
func (c *Counts) Describe(breakpoint int) (status Status, err error) {
	n, err := c.get(breakpoint)
	if err != nil {
		return status, err
	}
	n.locked(func() { status, status.Stalled = n.shown.Status, n.shown.isStalled() })
	return status, nil
}

func (s *shown) isStalled() bool { return !s.blocked.IsZero() && time.Since(s.blocked) >= stallTime }

var errOvertaken = rpc.Errorf(rpc.Conflict, "a later report of the count has come")

// enter makes a call its counter's latest, unless a later one has come.
func (n *count) enter(mine *call, test hitcount.Test) (entered bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	epoch := mine.Report.Epoch
	if mine.Serial <= n.serials[reporter{mine.host, epoch}] {
		return false
	}
	n.test, n.serials[reporter{mine.host, epoch}] = test, mine.Serial
	n.endCall(n.calls[epoch], errOvertaken)
	n.calls[epoch] = mine
	return true
}

// endCall needs n.mu. It does nothing to a call that has ended.
func (n *count) endCall(ending *call, err error) {
	if ending != nil && n.calls[ending.Report.Epoch] == ending {
		delete(n.calls, ending.Report.Epoch)
		ending.err = err
		close(ending.done)
	}
}

// Report answers hostapi.Count, at some fleet time.
func (c *Counts) Report(ctx context.Context, host string, request hostapi.CountRequest, now time.Time) (hostapi.CountReply, error) {
	test, err := hitcount.Parse(request.HitCondition, request.Times)
	if err != nil {
		return hostapi.CountReply{}, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	n, err := c.get(request.Breakpoint)
	if err != nil {
		return hostapi.CountReply{}, err
	}
	mine := &call{CountRequest: request, host: host, arrived: now, done: make(chan struct{})}
	if !n.enter(mine, test) {
		return hostapi.CountReply{}, errOvertaken
	}
	defer n.locked(func() { n.endCall(mine, nil) })
	for err = c.write(n, mine.isUnnoted); err == nil; err = c.write(n, n.isDue) {
		select {
		case <-mine.done:
			if mine.err != nil {
				return hostapi.CountReply{}, mine.err
			}
			return mine.reply, nil
		case <-ctx.Done():
			return hostapi.CountReply{}, ctx.Err()
		case <-time.After(lookPeriod):
		}
	}
	notify.Sleep(ctx, lookPeriod) // a full disk must not end the session
	return hostapi.CountReply{Stalled: true}, nil
}

func (c *call) isUnnoted() bool { return !c.noted }

// isDue reports whether time alone has changed what a write would do.
func (n *count) isDue() (due bool) {
	n.locked(func() {
		due = !n.shown.retry.IsZero() && time.Now().After(n.shown.retry)
		for _, waiting := range n.calls {
			due = due || n.shown.isStalled() && !waiting.KnowsStall
		}
	})
	return due
}

// Past answers hostapi.PastCount.
func (c *Counts) Past(host string, request hostapi.CountRequest) (past hitcount.Past, err error) {
	n, err := c.get(request.Breakpoint)
	if err != nil {
		return past, err
	}
	epoch := request.Report.Epoch
	n.locked(func() {
		n.serials[reporter{host, epoch}] = math.MaxInt64 // a call of the last boot may still come
		if last := n.calls[epoch]; last != nil && last.host == host {
			n.endCall(last, errOvertaken)
		}
	})
	err = c.writeWith(n, always, func(w *write) {
		if e := w.entry(epoch); e != nil {
			if e.Host == host {
				w.close(epoch)
			}
			past = hitcount.Past{Through: e.Through, Met: slices.Clone(e.Met), GoesOn: !e.Closed}
		}
	})
	return past, err
}

func always() bool { return true }

// FollowRoster closes the counters of hosts that have left or rebooted, and saves the counts that the disk has refused. It is for one goroutine.
func (c *Counts) FollowRoster(standing []int) {
	hosts := slices.Sorted(slices.Values(c.fleet.Hosts()))
	memories := c.fleet.Memories()
	if !c.hasUnsaved.Swap(false) && slices.Equal(hosts, c.followed) && maps.Equal(memories, c.memories) {
		return
	}
	for _, breakpoint := range standing {
		_, _ = c.get(breakpoint) // a damaged file restarts the coordinator
	}
	var failed bool
	for _, value := range c.byID.Range {
		n := value.(*count)
		isNeeded := func() bool {
			return n.book == nil || n.unsaved != nil || len(n.unstored.waiting) > 0 || len(n.leavers(hosts, memories)) > 0
		}
		failed = c.write(n, isNeeded) != nil || failed
	}
	if !failed {
		c.followed, c.memories = hosts, memories
	}
}

// AwaitRecall answers hostapi.AwaitRecall.
func (c *Counts) AwaitRecall(ctx context.Context, request hostapi.CountRequest) error {
	n, err := c.get(request.Breakpoint)
	if err != nil {
		return err
	}
	return n.changed.Until(ctx, func() (recalled bool) {
		n.locked(func() { recalled = !n.shown.sharing[request.Report.Epoch] })
		return recalled
	})
}
