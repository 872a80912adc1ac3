package counts

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

const (
	// reportPeriod is how often a count that moves is reported. A host that is lost takes at most so much of it along.
	reportPeriod = time.Second
	// lingerTime is how long a cleared breakpoint's counter stays, for its last passes.
	lingerTime = time.Minute
	// Each answer is a write of the coordinator's. So in a flood many passes share one, unless a thread waits for it.
	answersPerSecond, answerBurst = 20, 200
	// everyPass is the hit condition of a breakpoint that was given none.
	everyPass = ">= 1"
)

// A Spec says what to count.
type Spec struct {
	Breakpoint   int
	Key          uint64 // tells it from another breakpoint with its id
	HitCondition string
	Times        int
	Revision     int64
}

func (s Spec) test() (hitcount.Test, error) { return hitcount.Parse(s.HitCondition, s.Times) }

// Orders are the host's breakpoints.
type Orders interface {
	Get() *hostapi.Orders
	// Intent also finds one that has been cleared.
	Intent(id int) (hostapi.Intent, bool)
	// KnownIDs returns those that Intent finds.
	KnownIDs() []int
}

// Config is what a Table needs of the agent.
type Config struct {
	Dir      members.RunDir
	Counters *trap.Counters
	Orders   Orders
	Outbox   *outbox.Outbox
	Uplink   *uplink.Link
	// Unread reports whether some of a breakpoint's passes wait on the disk for a reader, before they can be offered.
	Unread func(breakpoint int) bool
	// Untested describes a breakpoint's passes that wait for a reader to say whether they count.
	Untested func(breakpoint int) hitcount.Watermark
	// FleetTime turns a real time into one on the clock of the hits' times. It gives 0 while the host does not have that clock.
	FleetTime func(real int64) int64
	// MayPass reports whether some member may pass a breakpoint.
	MayPass func(breakpoint int) bool
	// Parked reports whether a thread waits at a breakpoint. The next agent would ask for its verdict again.
	Parked func(breakpoint int) bool
	// Now is the host's real time, which outlives the agent.
	Now func() int64
	// Losses tells a breakpoint's owner of a pass whose verdict was asked for too late.
	Losses *losses.Table
	// Reporting comes before each request is sent.
	Reporting func(hostapi.CountRequest)
	// Busy tells the governor of work.
	Busy func()
}

// A Table is safe for concurrent use.
type Table struct {
	Pending hitcount.Pending

	config  Config
	changed notify.Signal // of new verdicts, and of new counts
	resumed sync.Once

	moving sync.Mutex  // held while passes leave the disk
	frozen atomic.Bool // see Freeze

	mu     sync.Mutex
	counts map[int]*count
}

// A count is one breakpoint's.
type count struct {
	Breakpoint int
	Key        uint64
	*trap.Counter
	spec      atomic.Pointer[Spec] // as it is now
	retesting sync.Mutex           // held while spec changes, and while an answer is applied
	account   *hitcount.Account
	table     *Table

	wake       chan struct{}
	cleared    atomic.Int64        // when, or 0 while the breakpoint stands
	awaited    atomic.Int32        // threads that wait for a verdict
	armed      atomic.Bool         // in some member, so that it is worth a share
	settled    atomic.Bool         // it was cleared, and the coordinator knows its last state
	stalled    atomic.Bool         // the fleet's count waits for another host
	holdsUp    atomic.Bool         // the coordinator may have been told of passes that are not offered
	askedAt    atomic.Int64        // when the coordinator last asked for the watermark
	owesReport atomic.Bool         // and outside a report
	unstored   []hostapi.HitRecord // as in a request; used by one session at a time
	sawUnread  time.Time           // when Config.Unread was last true; used by one session at a time

	mu         sync.Mutex // nothing of the agent's is taken under it
	places     recent[placing, uint64]
	placed     recent[uint64, placed]    // by place
	rulings    recent[string, ruling]    // by id
	offers     map[string]offer          // by id
	pasts      map[uint64]*hitcount.Past // by epoch; nil until the coordinator has answered
	askedPasts time.Time
	earlier    earlierPasses
}

// New returns a table with no counts. See Follow.
func New(config Config) *Table { return &Table{config: config, counts: map[int]*count{}} }

// resume takes up the last agent's counters. Other hosts may wait for their shares, even if their breakpoints have been cleared.
func (t *Table) resume() {
	for _, id := range t.config.Orders.KnownIDs() {
		intent, _ := t.config.Orders.Intent(id)
		if spec := t.specOf(id, intent); intent.Counts() && t.config.Counters.Has(spec.Key) {
			_, _ = t.get(spec) // it has been made before
		}
	}
}

// Counters is the file in which members count.
func (t *Table) Counters() *trap.Counters { return t.config.Counters }

// get returns a breakpoint's count, which goes on from the last agent's if there is one.
func (t *Table) get(spec Spec) (*count, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := t.counts[spec.Breakpoint]; c != nil && c.Key == spec.Key {
		return c, nil
	}
	test, err := spec.test()
	if err != nil {
		return nil, err
	}
	counter, err := t.config.Counters.Get(spec.Key)
	if err != nil {
		return nil, err
	}
	c := &count{
		Breakpoint: spec.Breakpoint, Key: spec.Key, Counter: counter, account: hitcount.Open(counter.Counter, test),
		table: t, wake: make(chan struct{}, 1), pasts: map[uint64]*hitcount.Past{}, offers: map[string]offer{},
	}
	if c.spec.Store(&spec); spec.Revision != 0 {
		c.account.GiveBack() // the last agent's share may be of an earlier revision
	}
	c.loadUnstored()
	t.counts[spec.Breakpoint] = c
	t.changed.Broadcast()
	return c, nil
}

// find returns nil if a breakpoint has no count.
func (t *Table) find(breakpoint int) *count {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.counts[breakpoint]
}

func (t *Table) all() []*count {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.counts))
}

// Follow makes the counts of the breakpoints that stand, and winds up the others.
// Those stay while their passes wait, and until the coordinator has their shares back.
func (t *Table) Follow() {
	t.resumed.Do(t.resume)
	standing := map[*count]bool{}
	for id, intent := range t.config.Orders.Get().Intents.ByID {
		if intent.Counts() {
			spec := t.specOf(id, intent)
			if c, err := t.get(spec); err == nil { // or else arming fails in the same way, and says so
				standing[c] = true
				c.follow(spec)
			}
		}
	}
	needed := func(id int) bool {
		waiting, err := t.config.Outbox.Unjudged()
		return err != nil || slices.Contains(waiting, id) || t.config.Parked(id)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, c := range t.counts {
		switch {
		case standing[c]:
		case c.cleared.CompareAndSwap(0, t.config.Now()):
			c.ask()
		case c.settled.Load() && t.config.Now()-c.cleared.Load() > int64(lingerTime) && !needed(id):
			delete(t.counts, id)
			t.changed.Broadcast()
			t.config.Counters.Free(c.Key)
			c.removeUnstored()
		}
	}
}

// follow takes up a new revision of the breakpoint. No later pass is dropped under the test of an earlier one.
func (c *count) follow(spec Spec) {
	c.retesting.Lock()
	defer c.retesting.Unlock()
	if test, err := spec.test(); err == nil && spec != *c.spec.Load() {
		c.spec.Store(&spec)
		c.account.Retest(test)
		c.ask()
	}
}

// apply takes the answer to a request, but for a share that is out of date.
func (c *count) apply(request hostapi.CountRequest, spans []hitcount.Span) {
	c.retesting.Lock()
	defer c.retesting.Unlock()
	if request.Revision != c.spec.Load().Revision {
		spans = slices.DeleteFunc(spans, func(s hitcount.Span) bool { return s.First > request.Report.Wanted })
		c.owesReport.Store(true)
	}
	c.account.Answer(request.Report, spans)
}

func (c *count) ask() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// arm says that a member counts in c, which is then worth a share.
func (c *count) arm() {
	if !c.armed.Swap(true) {
		c.ask()
	}
}

// A session has the coordinator's calls about counts.
type session interface {
	count(context.Context, hostapi.CountRequest) (hostapi.CountReply, error)
	pastCount(context.Context, hostapi.CountRequest) (hitcount.Past, error)
	awaitRecall(context.Context, hostapi.CountRequest) error
}

type rpcSession struct{ client *rpc.Client }

func (s rpcSession) count(ctx context.Context, request hostapi.CountRequest) (hostapi.CountReply, error) {
	return hostapi.Count.Call(ctx, s.client, request)
}

func (s rpcSession) pastCount(ctx context.Context, request hostapi.CountRequest) (hitcount.Past, error) {
	return hostapi.PastCount.Call(ctx, s.client, request)
}

func (s rpcSession) awaitRecall(ctx context.Context, request hostapi.CountRequest) error {
	_, err := hostapi.AwaitRecall.Call(ctx, s.client, request)
	return err
}

// Serve speaks for every count in one session, and returns why it has ended. Each
// has calls of its own, since the coordinator may have to put one off.
func (t *Table) Serve(ctx context.Context, client *rpc.Client) error {
	t.config.Uplink.AwaitOffered(ctx, t.config.Outbox.Newest()) // so that hits under a closed counter's share are marked as late
	return t.serve(ctx, rpcSession{client})
}

func (t *Table) serve(ctx context.Context, client session) error {
	calls, ctx := errgroup.WithContext(ctx)
	lastOld := t.config.Orders.Get().Intents.LastID
	served := map[*count]context.CancelFunc{}
	_ = t.changed.Until(ctx, func() bool {
		counts := t.all()
		for c, stop := range served {
			if !slices.Contains(counts, c) {
				stop()
				delete(served, c)
			}
		}
		for _, c := range counts {
			if served[c] == nil {
				ctx, stop := context.WithCancel(ctx)
				served[c] = stop
				calls.Go(func() error {
					if err := c.serve(ctx, client, c.Breakpoint > lastOld); ctx.Err() == nil {
						return err
					}
					return nil
				})
			}
		}
		return false
	})
	return calls.Wait()
}

func (c *count) request() hostapi.CountRequest {
	spec, report := c.spec.Load(), c.account.Report()
	report.End = c.table.config.Outbox.FullSince(c.Breakpoint)
	return hostapi.CountRequest{
		Breakpoint: c.Breakpoint, HitCondition: spec.HitCondition, Times: spec.Times, Revision: spec.Revision,
		Serial: c.table.config.Now(), Report: report, KnowsStall: c.stalled.Load(),
	}
}

// call sends a request, and takes in its answer.
func (c *count) call(ctx context.Context, client session, request hostapi.CountRequest) error {
	c.table.config.Reporting(request)
	reply, err := client.count(ctx, request)
	if err != nil {
		return err
	}
	c.noteUnstored(request, reply) // before a ruling lets its hit into the log
	c.mu.Lock()
	for id, said := range reply.Rulings { // first, since the spans call these hits misses
		c.rulings.put(id, ruling{CountRuling: said, unstored: reply.Unstored})
	}
	c.mu.Unlock()
	c.apply(request, reply.Spans)
	// An answer that leaves passes waiting for their records says nothing of a stall.
	if r := request.Report; reply.Stalled || len(request.Passes) > 0 || c.account.Report().Limit >= r.Wanted {
		c.stalled.Store(reply.Stalled)
	}
	c.table.changed.Broadcast()
	if reply.Stalled {
		return errStalled
	}
	return nil
}

var errStalled = errors.New("the count is stalled")

// serve speaks for one count. IsNew says that its breakpoint was set in this session.
func (c *count) serve(ctx context.Context, client session, isNew bool) error {
	var recalled chan error // while a recall is awaited
	var sent hitcount.Report
	var told hitcount.Watermark
	unstored := c.recallUnstored()
	// With --times alone, as every snapshot has, the coordinator gives no shares. So such a count is silent until its first pass,
	// which spares a write for each host. An older one still reports, since a new coordinator waits to hear from every host.
	asked := isNew && c.spec.Load().Times > 0 && c.spec.Load().HitCondition == everyPass
	isSilent := asked
	if asked {
		sent.Epoch = c.Epoch.Load()
	}
	pace := rate.NewLimiter(answersPerSecond, answerBurst)
	for {
		if err := c.askPasts(ctx, client); err != nil {
			return err
		}
		cleared := c.cleared.Load() != 0
		if cleared {
			c.account.GiveBack()
		}
		isOwed := c.owesReport.Swap(false)
		c.holdsUp.Store(true) // first, so that no Recheck is missed
		unplaced := c.unplaced()
		request := c.request()
		request.Report.IsLive = unplaced.first != 0 || unplaced.Since != 0 || c.table.config.MayPass(c.Breakpoint)
		if isSilent {
			sent.IsLive = request.Report.IsLive
		}
		hasEarlier := c.hasEarlier(request.Report)
		if hasEarlier { // or else new passes would be counted ahead of those, with no record to compare
			request.Report.Keyed = request.Report.Wanted
		}
		r, first := request.Report, !asked && c.armed.Load()
		request.WantsShare = !cleared && !hasEarlier && (first || r.Wanted > r.Decided)
		passes, early := c.firstOffers(r)
		request.Passes, request.Watermark = passes, c.watermark(unplaced, r, passes)
		request.Unstored, request.Sent = unstored, c.table.config.FleetTime(request.Serial)
		c.holdsUp.Store(request.Watermark.Since != 0)
		if told.Through = request.Watermark.Through; r != sent || request.Watermark != told || isOwed || first && !cleared || len(request.Passes) > 0 {
			err := c.call(ctx, client, request)
			if errors.Is(err, errStalled) {
				continue
			}
			if err != nil {
				return err
			}
			sent, told, asked, unstored, isSilent = r, request.Watermark, asked || first, nil, false
			if r.Wanted > r.Decided && c.awaited.Load() == 0 && !pace.Allow() {
				notify.Sleep(ctx, time.Second/answersPerSecond)
			}
			if len(request.Passes) > 0 || r.Wanted > r.Decided {
				continue // other hosts' passes may wait to hear of the next
			}
		}
		if cleared && !c.settled.Swap(true) {
			c.table.changed.Broadcast()
		}
		if r = c.account.Report(); r.Limit > r.Decided && recalled == nil {
			recalled = make(chan error, 1)
			go func(answer chan<- error) {
				answer <- client.awaitRecall(ctx, hostapi.CountRequest{Breakpoint: c.Breakpoint, Report: r})
			}(recalled)
		}
		period := reportPeriod
		if early {
			period = gapTime / 4
		}
		select {
		case err := <-recalled:
			if err != nil {
				return err
			}
			c.account.GiveBack()
			recalled, sent = nil, hitcount.Report{}
		case <-c.wake:
		case <-time.After(period):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Flush reports every count as it stands, and gives back all shares, before the agent leaves.
func (t *Table) Flush(ctx context.Context) {
	for _, c := range t.all() {
		c.cleared.CompareAndSwap(0, t.config.Now())
		c.ask()
	}
	_ = t.changed.Until(ctx, t.IsFlushed)
}

// IsFlushed reports whether the coordinator has the last state of every count.
func (t *Table) IsFlushed() bool {
	return !slices.ContainsFunc(t.all(), func(c *count) bool { return !c.settled.Load() })
}
