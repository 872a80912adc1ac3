package client

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// endTimeout bounds the goodbye. A coordinator that misses it ends the session by itself.
const endTimeout = 3 * time.Second

// waitingStops is how many stops may wait in a pause before they hold up the other hits.
const waitingStops = 256

// A Session is the stay of one prompt or editor. The coordinator drops its
// breakpoints and holds when it ends or vanishes.
type Session struct {
	Client *rpc.Client
	User   api.User
	// Changed gets a value when the fleet's state or the link to it may have changed.
	Changed <-chan struct{}
	// Hits brings the user's hits that did not stop the fleet, from the session's start on. See also FollowStops.
	Hits <-chan api.Hit
	// Rejoined gets a value when the coordinator answers again, after long enough to have ended the session.
	Rejoined <-chan struct{}

	shown        []api.Hit // see Shows
	followsStops atomic.Bool
	debts        debts
	settings     settings

	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Open starts a session, and keeps it alive until Close.
func Open(ctx context.Context, c *rpc.Client) (*Session, error) {
	return open(ctx, c.InSession(rand.Text()))
}

// OpenForAgent is Open for a coding agent, from which the coordinator masks credentials.
func OpenForAgent(ctx context.Context, c *rpc.Client) (*Session, error) {
	return open(ctx, c.InSession(api.AgentSession+rand.Text()))
}

func open(ctx context.Context, c *rpc.Client) (*Session, error) {
	user, err := api.WhoAmI.Call(ctx, c, api.None{})
	if err != nil {
		return nil, err
	}
	past, err := api.GetHits.Call(ctx, c, api.HitsRequest{Latest: 1, Marks: true})
	for err == nil && past.More {
		past, err = api.GetHits.Call(ctx, c, api.HitsRequest{After: past.Next, Marks: true})
	}
	if err != nil {
		return nil, err
	}
	changed, hits := make(chan struct{}, 1), make(chan api.Hit)
	rejoined, stops := make(chan struct{}, 1), make(chan api.Hit, waitingStops)
	s := &Session{Client: c, User: user, Changed: changed, Hits: hits, Rejoined: rejoined, debts: newDebts(past)}
	s.settings = settings{confirmed: map[int]bool{}, cleared: map[int]bool{}, doubtful: map[string]bool{}, hasDoubted: make(chan struct{}, 1)}
	ctx, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	s.workers.Go(func() { s.watch(ctx, changed, rejoined) })
	s.workers.Go(func() { s.clearStrays(ctx) })
	s.workers.Go(func() { s.awaitOver(ctx, stops, hits) })
	s.workers.Go(func() { s.follow(ctx, past, hits, stops) })
	return s, nil
}

// watch never waits for the session's owner, whose slowness must not end the session.
func (s *Session) watch(ctx context.Context, changed, rejoined chan<- struct{}) {
	var version uint64
	heard := time.Now().Round(0) // by the wall clock, which also counts a laptop's sleep
	for ctx.Err() == nil {
		state, err := api.Watch.Call(ctx, s.Client, api.WatchRequest{After: version})
		if state.Version != version && ctx.Err() == nil {
			signal(changed)
		}
		if err == nil {
			if version == 0 { // the coordinator may have been restored since the last answer
				signal(s.settings.hasDoubted)
			}
			if time.Since(heard) > api.WatchPeriod*3/2 {
				signal(rejoined)
			}
			heard = time.Now().Round(0)
		}
		version = state.Version
		if err != nil || version == 0 {
			rest(ctx)
		}
	}
}

func signal(to chan<- struct{}) {
	select {
	case to <- struct{}{}:
	default:
	}
}

func (s *Session) follow(ctx context.Context, past api.HitList, hits, stops chan<- api.Hit) {
	shown := newSieve(rememberedHits)
	shown.pass(past, func(api.Hit) {})
	visit := func(hit api.Hit) {
		to := hits
		if hit.Kind == api.HitStop {
			if to = stops; !s.followsStops.Load() {
				return
			}
		}
		select {
		case to <- hit:
		case <-ctx.Done():
		}
	}
	// Only the first page can find the coordinator unavailable. Other failures
	// also reach the user through State.
	for rpc.CodeOf(shown.follow(ctx, s.Client, api.HitsRequest{After: past.Next, Mine: true, Wait: true, Undecided: true}, visit)) == rpc.Unavailable && rest(ctx) {
	}
}

// State asks for the fleet's state. Unlike a state that was pushed, it cannot
// be older than the reply to an earlier call.
func (s *Session) State(ctx context.Context) (api.FleetState, error) {
	state, err := api.Watch.Call(ctx, s.Client, api.WatchRequest{After: ^uint64(0)})
	if rpc.CodeOf(err) == rpc.Unavailable { // the lead may have moved during the call, and a pause outlasts that
		return api.Watch.Call(ctx, s.Client, api.WatchRequest{After: ^uint64(0)})
	}
	return state, err
}

// Holds reports whether the fleet is paused for the session's user, and not only for others.
func (s *Session) Holds(state api.FleetState) bool {
	return state.State == api.Paused && slices.ContainsFunc(state.Holds, func(h api.Hold) bool { return h.Owner == s.User.Name })
}

// Close ends the session at its user's word.
func (s *Session) Close() { s.end(api.EndSessionRequest{}) }

// Abandon ends the session of a user who has vanished, so their stop is kept.
func (s *Session) Abandon() { s.end(api.EndSessionRequest{Vanished: true}) }

func (s *Session) end(request api.EndSessionRequest) {
	s.stop()
	s.workers.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), endTimeout)
	defer cancel()
	_, _ = api.EndSession.Call(ctx, s.Client, request) // see endTimeout
	s.Client.Close()
}
