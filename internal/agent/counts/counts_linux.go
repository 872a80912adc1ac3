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

// A Table is safe for concurrent use.
type Table struct {
	Counters *trap.Counters
	// Now is the host's real time, which outlives the agent.
	Now func() int64
	// Changed tells of new verdicts, and of new counts.
	Changed notify.Signal

	mu     sync.Mutex
	counts map[int]*Count
}

// A Count is one breakpoint's.
type Count struct {
	Spec
	*trap.Counter
	account *hitcount.Account
	table   *Table

	wake    chan struct{}
	cleared atomic.Int64 // when, or 0 while the breakpoint stands
	awaited atomic.Int32 // threads that wait for a verdict
	armed   atomic.Bool  // in some member, so that it is worth a share
	settled atomic.Bool  // it was cleared, and the coordinator knows its last state
}

// Get returns a breakpoint's count, which goes on from the last agent's if there is one.
func (t *Table) Get(spec Spec) (*Count, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c := t.counts[spec.Breakpoint]; c != nil && c.Key == spec.Key {
		return c, nil
	}
	test, err := hitcount.Parse(spec.HitCondition, spec.Times)
	if err != nil {
		return nil, err
	}
	counter, err := t.Counters.Get(spec.Key)
	if err != nil {
		return nil, err
	}
	if t.counts == nil {
		t.counts = map[int]*Count{}
	}
	c := &Count{Spec: spec, Counter: counter, account: hitcount.Open(counter.Counter, test), table: t, wake: make(chan struct{}, 1)}
	t.counts[spec.Breakpoint] = c
	t.Changed.Broadcast()
	return c, nil
}

func (t *Table) all() []*Count {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.counts))
}

// Follow makes the counts of the breakpoints that stand, and winds up the others.
// Those stay while needed says so, and until the coordinator has their shares back.
func (t *Table) Follow(standing []Spec, needed func(breakpoint int) bool) {
	for _, spec := range standing {
		_, _ = t.Get(spec) // arming fails in the same way, and says so
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, c := range t.counts {
		switch {
		case slices.Contains(standing, c.Spec):
		case c.cleared.CompareAndSwap(0, t.Now()):
			c.ask()
		case c.settled.Load() && t.Now()-c.cleared.Load() > int64(lingerTime) && !needed(id):
			delete(t.counts, id)
			t.Changed.Broadcast()
			t.Counters.Free(c.Key)
		}
	}
}

func (c *Count) ask() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Arm says that a member counts in c, which is then worth a share.
func (c *Count) Arm() {
	if !c.armed.Swap(true) {
		c.ask()
	}
}

// Verdict returns a pass's verdict and its number in the fleet, and asks for them if they are not known.
func (c *Count) Verdict(pass uint64) (hitcount.Verdict, uint64) {
	verdict, number := c.account.Verdict(pass)
	if verdict == hitcount.Undecided {
		c.ask()
	}
	return verdict, number
}

// Await waits until a pass has its verdict.
func (c *Count) Await(ctx context.Context, pass uint64) {
	c.awaited.Add(1)
	defer c.awaited.Add(-1)
	_ = c.table.Changed.Until(ctx, func() bool {
		verdict, _ := c.Verdict(pass)
		return verdict != hitcount.Undecided
	})
}

// Serve speaks for every count in one session, and returns why it has ended. Each
// has calls of its own, since the coordinator may have to put one off.
func (t *Table) Serve(ctx context.Context, client *rpc.Client) error {
	calls, ctx := errgroup.WithContext(ctx)
	served := map[*Count]context.CancelFunc{}
	_ = t.Changed.Until(ctx, func() bool {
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

func (c *Count) request(wantsShare bool) hostapi.CountRequest {
	return hostapi.CountRequest{
		Breakpoint: c.Breakpoint, HitCondition: c.HitCondition, Times: c.Times,
		Serial: c.table.Now(), Report: c.account.Report(), WantsShare: wantsShare,
	}
}

func (c *Count) serve(ctx context.Context, client *rpc.Client) error {
	ticker := time.NewTicker(reportPeriod)
	defer ticker.Stop()
	var recalled chan error // while a recall is awaited
	var sent hitcount.Report
	pace := rate.NewLimiter(answersPerSecond, answerBurst)
	for asked := false; ; {
		cleared := c.cleared.Load() != 0
		if cleared {
			c.account.GiveBack()
		}
		request := c.request(false)
		r, first := request.Report, !asked && c.armed.Load()
		request.WantsShare, asked = !cleared && (first || r.Wanted > r.Decided), asked || first
		if r != sent || request.WantsShare || r.Wanted > r.Decided {
			grant, err := hostapi.Count.Call(ctx, client, request)
			if err != nil {
				return err
			}
			paced := r.Wanted > r.Decided && c.awaited.Load() == 0
			c.account.Apply(grant)
			c.table.Changed.Broadcast()
			if sent = r; paced && !pace.Allow() {
				notify.Sleep(ctx, time.Second/answersPerSecond)
			}
		}
		if cleared && !c.settled.Swap(true) {
			c.table.Changed.Broadcast()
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
			recalled, sent = nil, hitcount.Report{}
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
		c.cleared.CompareAndSwap(0, t.Now())
		c.ask()
	}
	_ = t.Changed.Until(ctx, func() bool {
		return !slices.ContainsFunc(t.all(), func(c *Count) bool { return !c.settled.Load() })
	})
}
