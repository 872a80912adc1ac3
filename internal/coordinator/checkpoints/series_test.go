package checkpoints

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

const ms = time.Millisecond

func TestWaitsThatOverlapCountOnce(t *testing.T) {
	b, began := budget{total: 80 * ms}, time.Now()
	b.add(began, 0).end(10 * ms)
	b.add(began.Add(5*ms), 0).end(10 * ms)
	open := b.grant(began.Add(20 * ms))
	for at, want := range map[time.Duration]time.Duration{23 * ms: 18 * ms, time.Hour: 15*ms + open.length} {
		if got := b.spent(began.Add(at)); got != want {
			t.Errorf("by %v it has spent %v, want %v", at, got, want)
		}
	}
}

// A chain is a request that calls down through some services and returns, on hosts that take as long as they are allowed, or less.
type chain struct {
	*series
	now     time.Time
	takes   func() time.Duration
	delay   time.Duration
	deepest int
}

func newChain(takes func() time.Duration) *chain {
	c := &chain{series: new(Service).newSeries(80 * ms), now: time.Now(), takes: takes, delay: 10 * ms}
	c.processes[1] = true
	c.add(c.now.Add(-c.delay), 0).end(c.delay)
	return c
}

func (c *chain) pass(depth int, request hostapi.CheckpointRequest) (isTaken bool) {
	e, w := c.ask(api.Process{Incarnation: uint64(depth)}, request, c.now)
	if e == nil {
		return false
	}
	needs := c.takes()
	if e.declined != "" {
		needs = ms
	}
	took := min(needs, w.length)
	w.end(took)
	c.now, c.delay = c.now.Add(took+ms), c.delay+took
	return e.declined == "" && took == needs
}

// call reports whether the caller, at a depth, has a checkpoint once its call has ended.
func (c *chain) call(depth, bottom int) bool {
	link := token.Link{Incarnation: token.Incarnation(depth), Sequence: 1}
	if c.pass(depth+1, hostapi.CheckpointRequest{Answers: link}) {
		if c.deepest = depth + 1; c.deepest < bottom {
			c.call(depth+1, bottom)
		}
	}
	return c.pass(depth, hostapi.CheckpointRequest{Progress: token.Progress{LastCall: link}})
}

func TestTimeIsKeptForTheWayBack(t *testing.T) {
	for each, want := range map[time.Duration]int{3 * ms: 10, 6 * ms: 5} {
		c := newChain(func() time.Duration { return each })
		if hasReturned := c.call(1, 10); !hasReturned || c.deepest != want {
			t.Errorf("at %v each, the checkpoints go down to service %d, want %d; they return: %v", each, c.deepest, want, hasReturned)
		}
	}
}

func TestNoRequestWaitsPastItsBudget(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newChain(func() time.Duration { return time.Duration(random.ExpFloat64() * float64(seed%20+1) * float64(ms)) })
		if c.call(1, 30); c.delay > 72*ms || c.isClosed && !strings.Contains(c.end, "by over 80ms") {
			t.Fatalf("seed %d: the request waited %v, and its checkpoints end with %q", seed, c.delay, c.end)
		}
	}
}

func TestAMarkFromAnUnknownProcessIsStale(t *testing.T) {
	if c := newChain(func() time.Duration { return ms }); c.pass(7, hostapi.CheckpointRequest{}) || c.isClosed {
		t.Error("a process that the request is not in has taken a checkpoint, or ended them")
	}
}
