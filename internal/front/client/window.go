package client

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
)

// electionPatience is how long a request waits for a coordinator, before it is sent with no window.
const electionPatience = 5 * time.Second

// A Window keeps the fleet ready for its user's stops while any of a client's requests is under way. It is safe for concurrent use.
type Window struct {
	Client *rpc.Client
	// Tell says why a request waits, or why it may not stop the fleet. It is not told the same twice in a row.
	Tell func(news string)

	isAway atomic.Bool // the last request waited for a coordinator in vain, so the next ones do not

	mu       sync.Mutex
	requests int
	lease    string
	end      func() // stops renewing that lease, and ends it
	told     string
}

// Enter waits until a request could stop the fleet, or until it is known that it cannot. Leave must follow, unless it fails.
// The request waits here, outside the fleet, where no service's deadline runs.
func (w *Window) Enter(ctx context.Context) error {
	w.mu.Lock()
	if w.requests++; w.requests == 1 {
		w.lease = rand.Text()
		w.end = w.renew(w.lease)
	}
	request := api.ReadyRequest{Lease: w.lease}
	w.mu.Unlock()
	if w.isAway.Load() && !w.answers(ctx, request.Lease) {
		return nil
	}
	for {
		patient, cancel := context.WithTimeout(ctx, electionPatience+api.WatchPeriod)
		reply, err := Retry(patient, w.Client, api.Ready, request)
		isAway := err != nil && ctx.Err() == nil && (patient.Err() != nil || rpc.CodeOf(err) == rpc.Unavailable)
		cancel()
		switch w.isAway.Store(isAway); {
		case isAway:
			w.tell(api.ReadyReply{Refusal: "the coordinator does not answer"})
			return nil
		case err != nil:
			w.Leave()
			return err
		}
		if w.tell(reply); reply.Awaits == "" {
			return nil
		}
	}
}

// answers asks once, and briefly, whether a coordinator is back.
func (w *Window) answers(ctx context.Context, lease string) bool {
	ctx, cancel := context.WithTimeout(ctx, api.LeasePeriod)
	defer cancel()
	_, err := api.Ready.Call(ctx, w.Client, api.ReadyRequest{Lease: lease, Renew: true})
	return err == nil || ctx.Err() == nil && rpc.CodeOf(err) != rpc.Unavailable
}

// Leave says that a request is over.
func (w *Window) Leave() {
	w.mu.Lock()
	end := func() {}
	if w.requests--; w.requests == 0 {
		end = w.end
	}
	w.mu.Unlock()
	end()
}

// renew keeps a lease until end is called. If a call fails, the lease runs out by itself.
func (w *Window) renew(lease string) (end func()) {
	ctx, stop := context.WithCancel(context.Background())
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for notify.Sleep(ctx, api.LeasePeriod); ctx.Err() == nil; notify.Sleep(ctx, api.LeasePeriod) {
			if reply, err := api.Ready.Call(ctx, w.Client, api.ReadyRequest{Lease: lease, Renew: true}); err == nil && reply.Refusal != "" {
				w.tell(reply)
			}
		}
	})
	return func() {
		stop()
		renewing.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), api.LeasePeriod)
		defer cancel()
		_, _ = api.Ready.Call(ctx, w.Client, api.ReadyRequest{Lease: lease, End: true})
	}
}

func (w *Window) tell(reply api.ReadyReply) {
	news := ""
	switch {
	case reply.Awaits != "":
		news = "Waiting to send: " + reply.Awaits + "."
	case reply.Refusal != "":
		news = "A hit may be a snapshot, and not stop the fleet: " + reply.Refusal + "."
	case reply.NoStops:
		news = "You have no breakpoint that stops the fleet, so it needs no window."
	}
	gist := digits().ReplaceAllString(news, "") // a countdown is no news
	w.mu.Lock()
	defer w.mu.Unlock()
	if gist != w.told && news != "" {
		w.Tell(news)
	}
	w.told = gist
}

var digits = lazy.Regexp(`[0-9]+[hms]?`)

// IsAskedFor reports whether a hit is the snapshot that its breakpoint was set for, so that a client opens it.
// One that stands in for a stop is only told of, since its user still waits for that stop.
func IsAskedFor(hit api.Hit) bool {
	return hit.Kind == api.HitSnapshot && hit.Breakpoint != 0 && (!hit.Missed || !hit.LetGo)
}

// Missed passes on the user's hits that should have stopped the fleet and could not, until ctx ends.
// It begins with the last hit of each of their stops, if that is one.
func Missed(ctx context.Context, c *rpc.Client, visit func(api.Hit)) error {
	const recent = 100
	standing, err := api.GetBreakpoints.Call(ctx, c, api.None{})
	if err != nil {
		return err
	}
	page, err := api.GetHits.Call(ctx, c, api.HitsRequest{Mine: true, Latest: recent})
	for _, b := range standing.Breakpoints {
		for _, hit := range slices.Backward(page.Hits) {
			if hit.Breakpoint == b.ID {
				if b.CanStop() && hit.Missed && hit.LetGo {
					visit(hit)
				}
				break
			}
		}
	}
	if err != nil {
		return err
	}
	told := map[int]bool{} // a busy line has any number of captures
	return Hits(ctx, c, api.HitsRequest{Mine: true, After: page.Next, Wait: true}, func(hit api.Hit) {
		if hit.Missed && hit.LetGo && (hit.Kind == api.HitSnapshot || !told[hit.Breakpoint]) {
			told[hit.Breakpoint] = true
			visit(hit)
		}
	})
}
