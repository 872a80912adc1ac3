package counts

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

const (
	// reportPeriod is how often a count that moves is reported. A host that is lost takes at most so much of it along.
	reportPeriod = time.Second
	// lingerTime is how long a cleared breakpoint's counter stays, for its last passes.
	lingerTime = time.Minute
	// A counter keeps only so many answers, and passes may take long to reach a disk and
	// come back. So in a flood many passes share one, unless a thread waits for it.
	answersPerSecond, answerBurst = 20, 200
)

// A Spec says what to count.
type Spec struct {
	Breakpoint   int
	Key          uint64 // tells it from another breakpoint with its id
	HitCondition string
	Times        int
}

// Orders are the host's breakpoints.
type Orders interface {
	Get() *hostapi.Orders
	// Intent also finds one that has been cleared.
	Intent(id int) (hostapi.Intent, bool)
}

// Config is what a Table needs of the agent.
type Config struct {
	Counters *trap.Counters
	Orders   Orders
	Outbox   *outbox.Outbox
	Uplink   *uplink.Link
	// Unread is Outbox.HasPassesBesides for those that wait for a reader.
	Unread func(breakpoint int, epoch uint64) bool
	// Parked reports whether a thread waits at a breakpoint. The next agent would ask for its verdict again.
	Parked func(breakpoint int) bool
	// Now is the host's real time, which outlives the agent.
	Now func() int64
	// Lost tells a breakpoint's owner of a pass whose verdict was asked for too late.
	Lost func(breakpoint int)
	// Busy tells the governor of work.
	Busy func()
}

// A Table is safe for concurrent use.
type Table struct {
	config  Config
	changed notify.Signal // of new verdicts, and of new counts

	mu     sync.Mutex
	counts map[int]*count
}

// A count is one breakpoint's.
type count struct {
	Spec
	*trap.Counter
	test    hitcount.Test
	account *hitcount.Account
	table   *Table

	wake        chan struct{}
	cleared     atomic.Int64         // when, or 0 while the breakpoint stands
	awaited     atomic.Int32         // threads that wait for a verdict
	armed       atomic.Bool          // in some member, so that it is worth a share
	settled     atomic.Bool          // it was cleared, and the coordinator knows its last state
	caughtUp    atomic.Bool          // see catchUp
	stored      atomic.Uint64        // as in hostapi.CountRequest, for this session
	stalled     atomic.Bool          // the fleet's count waits for another host
	departed    hitcount.Departed    // used by one session at a time
	unconfirmed hitcount.Unconfirmed // likewise

	mu      sync.Mutex                // nothing of the agent's is taken under it
	numbers [2]map[string]uint64      // of the latest passes, by id
	pasts   map[uint64]*hitcount.Past // by epoch; nil until the coordinator has answered
	queue   hitcount.Queue            // of the first passes that wait
}

// New returns a table with no counts. See Follow.
func New(config Config) *Table { return &Table{config: config, counts: map[int]*count{}} }

// Counters is the file in which members count.
func (t *Table) Counters() *trap.Counters { return t.config.Counters }

// get returns a breakpoint's count, which goes on from the last agent's if there is one.
func (t *Table) get(spec Spec) (*count, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := t.counts[spec.Breakpoint]; c != nil && c.Key == spec.Key {
		return c, nil
	}
	test, err := hitcount.Parse(spec.HitCondition, spec.Times)
	if err != nil {
		return nil, err
	}
	counter, err := t.config.Counters.Get(spec.Key)
	if err != nil {
		return nil, err
	}
	c := &count{
		Spec: spec, Counter: counter, test: test, account: hitcount.Open(counter.Counter, test),
		table: t, wake: make(chan struct{}, 1), pasts: map[uint64]*hitcount.Past{}, queue: hitcount.Queue{},
	}
	t.counts[spec.Breakpoint] = c
	t.changed.Broadcast()
	return c, nil
}

func (t *Table) all() []*count {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.counts))
}

// Follow makes the counts of the breakpoints that stand, and winds up the others.
// Those stay while their passes wait, and until the coordinator has their shares back.
func (t *Table) Follow() {
	standing := map[Spec]bool{}
	for id, intent := range t.config.Orders.Get().Intents.ByID {
		if intent.Counts() {
			spec := t.specOf(id, intent)
			standing[spec] = true
			_, _ = t.get(spec) // arming fails in the same way, and says so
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
		case standing[c.Spec]:
		case c.cleared.CompareAndSwap(0, t.config.Now()):
			c.ask()
		case c.settled.Load() && t.config.Now()-c.cleared.Load() > int64(lingerTime) && !needed(id):
			delete(t.counts, id)
			t.changed.Broadcast()
			t.config.Counters.Free(c.Key)
		}
	}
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

// verdict returns a pass's verdict and its number in the fleet, and asks for them if they are not known.
func (c *count) verdict(place hitlog.Place) (hitcount.Verdict, uint64) {
	if place.Epoch != c.Epoch.Load() {
		if past := c.pastOf(place.Epoch); past != nil && place.Pass <= past.Through {
			return past.Verdict(c.test, place.Pass)
		}
		return hitcount.Undecided, 0
	}
	verdict, number := c.account.Verdict(place.Pass)
	if verdict == hitcount.Undecided {
		c.ask()
	}
	return verdict, number
}

// enqueue notes the time of a pass that waits.
func (c *count) enqueue(record *hostapi.HitRecord) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if record.Waits.Epoch == c.Epoch.Load() && len(c.queue) < hitcount.MaxQueued {
		c.queue[record.Waits.Pass] = record.Time.UnixNano()
	}
}

// queueFor returns the times of the first passes that a report asks for.
func (c *count) queueFor(r hitcount.Report) hitcount.Queue {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.queue, func(pass uint64, _ int64) bool { return pass <= r.Decided })
	return maps.Clone(c.queue)
}

// await waits until a pass has its verdict, unless that is known to be far off.
func (c *count) await(ctx context.Context, pass uint64) {
	c.awaited.Add(1)
	defer c.awaited.Add(-1)
	_ = c.table.changed.Until(ctx, func() bool {
		verdict, _ := c.verdict(hitlog.Place{Epoch: c.Epoch.Load(), Pass: pass})
		return verdict != hitcount.Undecided || c.stalled.Load()
	})
}

// Serve speaks for every count in one session, and returns why it has ended. Each
// has calls of its own, since the coordinator may have to put one off.
func (t *Table) Serve(ctx context.Context, client *rpc.Client) error {
	t.config.Uplink.AwaitOffered(ctx, t.config.Outbox.Newest()) // a count goes on from the hits that it has had
	calls, ctx := errgroup.WithContext(ctx)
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
					if err := c.serve(ctx, client); ctx.Err() == nil {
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
	return hostapi.CountRequest{
		Breakpoint: c.Breakpoint, HitCondition: c.HitCondition, Times: c.Times,
		Listed: c.table.config.Outbox.Numbered(c.Breakpoint),
		Serial: c.table.config.Now(), Report: c.account.Report(), CaughtUp: c.caughtUp.Load(), KnowsStall: c.stalled.Load(),
		Stored: c.stored.Load(),
	}
}

func (c *count) serve(ctx context.Context, client *rpc.Client) error {
	ticker := time.NewTicker(reportPeriod)
	defer ticker.Stop()
	var recalled chan error // while a recall is awaited
	var sent hostapi.CountRequest
	leavers := -1 // how many hosts had left the roster at the last call, if there has been one
	c.stored.Store(0)
	go c.catchUp(ctx)
	pace := rate.NewLimiter(answersPerSecond, answerBurst)
	for asked := false; ; {
		if err := c.askPasts(ctx, client); err != nil {
			return err
		}
		cleared := c.cleared.Load() != 0
		if cleared {
			c.account.GiveBack()
		}
		request := c.request()
		r, first := request.Report, !asked && c.armed.Load()
		request.WantsShare, asked = !cleared && (first || r.Wanted > r.Decided), asked || first
		request.Queue = c.queueFor(r)
		roster := c.table.config.Orders.Get().Roster
		left := roster.LastID - len(roster.ByID)
		if request.DepartedSum = c.departed.Sum(); leavers < 0 {
			request.Departed, request.Unconfirmed = c.departed, c.unconfirmed
		}
		if left != leavers || r != sent.Report || request.CaughtUp != sent.CaughtUp || request.Stored != sent.Stored || request.WantsShare || r.Wanted > r.Decided {
			grant, err := hostapi.Count.Call(ctx, client, request)
			if err != nil {
				return err
			}
			paced := r.Wanted > r.Decided && c.awaited.Load() == 0
			if leavers = left; grant.Departed != nil {
				c.departed = grant.Departed
			}
			if grant.Total > 0 {
				c.unconfirmed = grant.Unconfirmed
			}
			request.Departed, request.Unconfirmed = nil, nil
			c.account.Apply(grant)
			c.stalled.Store(grant.Stalled)
			if c.table.changed.Broadcast(); grant.Stalled {
				continue
			}
			if sent = request; paced && !pace.Allow() {
				notify.Sleep(ctx, time.Second/answersPerSecond)
			}
		}
		if cleared && !c.settled.Swap(true) {
			c.table.changed.Broadcast()
		}
		if r = c.account.Report(); r.Wanted > r.Decided {
			continue
		}
		if r.Limit > r.Decided && recalled == nil {
			recalled = make(chan error, 1)
			go func(answer chan<- error) {
				_, err := hostapi.AwaitRecall.Call(ctx, client, request)
				answer <- err
			}(recalled)
		}
		select {
		case err := <-recalled:
			if err != nil {
				return err
			}
			c.account.GiveBack()
			recalled, sent = nil, hostapi.CountRequest{}
		case <-c.wake:
		case <-ticker.C:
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
