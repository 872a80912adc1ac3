package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"lull.example/lull/internal/agent/peers"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

const (
	// answerTimeout is how long a start waits for a coordinator that the host has a session with.
	answerTimeout = time.Second
	// expectedFor is how long a new agent expects a coordinator that does not answer.
	expectedFor = 10 * time.Second
	// retryPause is the time between polls, unless the session changes.
	retryPause = 500 * time.Millisecond
	// cutOffPause keeps each exec on a host that reaches nobody from waiting for a poll of its own.
	cutOffPause = 10 * time.Second
	// quietFor is how long a service waits before it is told why.
	quietFor = 2 * time.Second
)

// A Host is the rest of the agent.
type Host interface {
	// Standing leaves Joined and Expected to the gate.
	Standing() Standing
	// Confirm brings the breakpoints up to date from the coordinator, and reports whether it could.
	// It waits for a session that is being opened.
	Confirm(context.Context) bool
	// Learn merges another host's breakpoints into this one's.
	Learn(hostapi.Registry[hostapi.Intent])
	// SetClock steps an unused clock to some time after the host's real time. It may refuse.
	SetClock(lead, repaid int64) bool
	// AwaitChange returns when there is a new session, or its clock has come.
	AwaitChange(context.Context)
}

// A Gate is safe for concurrent use.
type Gate struct {
	host    Host
	poll    func(ctx context.Context, first bool) peers.Poll
	started time.Time
	flights singleflight.Group // a wave of starts shares its calls
	rounds  atomic.Uint64      // of asking for breakpoints, that have begun

	mu     sync.Mutex
	cutOff time.Time // until when a poll that nobody answered stands for another
}

// New returns the gate of an agent that has just started.
func New(host Host, poll func(ctx context.Context, first bool) peers.Poll) *Gate {
	return &Gate{host: host, poll: poll, started: time.Now()}
}

// Admit waits until a service may start on the host's clock. If that takes long, it tells why, and again if the reason changes.
func (g *Gate) Admit(ctx context.Context, tell func(why string)) error {
	for began, told := time.Now(), ""; ctx.Err() == nil; {
		result, _, _ := g.flights.Do("clock", func() (any, error) { return g.settleClock(context.WithoutCancel(ctx)), nil })
		why := result.(string)
		if why == "" {
			break
		}
		if why != told && time.Since(began) > quietFor {
			told = why
			tell(why)
		}
		pause, cancel := context.WithTimeout(ctx, retryPause)
		g.host.AwaitChange(pause)
		cancel()
	}
	return ctx.Err()
}

// settleClock returns why services must wait, if they must.
func (g *Gate) settleClock(ctx context.Context) (why string) {
	if s := g.host.Standing(); s.Busy && s.HasClock {
		return ""
	}
	joined := g.confirm(ctx)
	s := g.host.Standing()
	s.Joined, s.Expected = joined, time.Since(g.started) < expectedFor
	var others peers.Poll
	if _, _, sure := DecideAlone(s); !sure {
		others = g.ask(ctx, true)
	}
	clock, why := Decide(s, others)
	if clock == Peers && !g.host.SetClock(others.Lead, others.Repaid) {
		return "the coordinator has yet to send the fleet's clock"
	}
	return why
}

func (g *Gate) confirm(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	return g.host.Confirm(ctx)
}

func (g *Gate) ask(ctx context.Context, first bool) peers.Poll {
	others := g.poll(ctx, first)
	g.learn(others)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.cutOff = (time.Time{}); others.Answers == 0 {
		g.cutOff = time.Now().Add(cutOffPause)
	}
	return others
}

func (g *Gate) learn(others peers.Poll) {
	for _, intents := range others.Intents {
		g.host.Learn(intents)
	}
}

// CatchUp brings the breakpoints up to date for a new member. If nobody answers, the host's own copy
// has to do: the coordinator names a host that it cannot reach to whoever sets a breakpoint.
func (g *Gate) CatchUp(ctx context.Context) {
	if !g.confirm(ctx) {
		g.share(ctx, "breakpoints", g.askUnlessCutOff)
	}
}

// CatchUpCommand is CatchUp for a member that running code may be waiting for. A coordinator that does not answer
// at once may be stalled or cut off, and only the other hosts can tell, so it takes whichever answer comes first.
func (g *Gate) CatchUpCommand(ctx context.Context, poll func(context.Context) peers.Poll) {
	waiting, confirmed := context.WithCancel(ctx)
	defer confirmed()
	patient, giveUp := context.WithTimeout(waiting, peers.CommandPatience)
	defer giveUp()
	go func() {
		defer giveUp()
		if g.confirm(ctx) {
			confirmed()
		}
	}()
	if <-patient.Done(); waiting.Err() == nil {
		g.share(waiting, "command", func(ctx context.Context) { g.learn(poll(ctx)) })
	}
}

// share waits for a round of asking that begins after the call, and that all who wait under that name have in common.
func (g *Gate) share(ctx context.Context, name string, ask func(context.Context)) {
	done, earlier := make(chan struct{}), g.rounds.Load()
	go func() {
		defer close(done)
		for round := earlier; round <= earlier; { // one that had begun may have missed a breakpoint
			result, _, _ := g.flights.Do(name, func() (any, error) {
				round := g.rounds.Add(1)
				ask(context.WithoutCancel(ctx))
				return round, nil
			})
			round = result.(uint64)
		}
	}()
	_ = notify.Await(ctx, done) // the process has gone, or needs no answer now
}

func (g *Gate) askUnlessCutOff(ctx context.Context) {
	g.mu.Lock()
	cutOff := time.Now().Before(g.cutOff)
	g.mu.Unlock()
	if !cutOff {
		g.ask(ctx, false)
	}
}
