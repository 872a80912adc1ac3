package sharing

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/doctor"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/ticket"
	"lull.example/lull/internal/token"
)

var (
	crowdSize = flag.Int("crowd", min(250, 10*runtime.NumCPU()), "how many engineers share the fleet")
	crowdTime = flag.Duration("crowd-for", 15*time.Second, "how long they work")
)

const (
	// Each engineer sends a request about this often, so 250 make 50 hits a second.
	requestPeriod = 5 * time.Second
	// One in so many uses a breakpoint that stops the fleet.
	stopperEvery = 50
)

// Many engineers break on one line of a loaded fleet, each for their own requests.
func TestCrowd(t *testing.T) {
	fleet, fernhill := rig.StartFernhill(t, fleettest.Config{Hosts: 3})
	door := frontDoor(fleet)
	engineers := arrive(fleet, *crowdSize, stopperEvery)

	var stack, print timings
	var working sync.WaitGroup
	until := time.Now().Add(*crowdTime)
	for _, e := range engineers {
		working.Go(func() { e.work(door, until, &stack, &print) })
	}
	working.Wait()

	sent, whole := 0, 0
	for _, e := range engineers {
		sent, whole = sent+len(e.sent), whole+e.whole
		rig.Must(api.Clear.Call(t.Context(), e.session.Client, api.ClearRequest{All: true}))
		var listed []string
		rig.Check(t, client.Hits(t.Context(), e.session.Client, api.HitsRequest{Mine: true}, func(hit api.Hit) { listed = append(listed, hit.ID) }))
		if !slices.Equal(e.seen, e.sent) || !slices.Equal(listed, e.hits) {
			t.Errorf("%s sent orders %v and saw %v; they were shown hits %v, and the list has %v", e.name, e.sent, e.seen, e.hits, listed)
		}
	}
	verdict := rig.Must(fernhill.Check(t.Context()))
	if !verdict.Clean {
		t.Errorf("the services noticed: %q", verdict.Problems)
	}
	t.Logf("%d engineers, %d hits (%d with all ten services), %d pauses; stack %v; print %v", len(engineers), sent, whole, len(verdict.Pauses), &stack, &print)
}

// An engineer has a connection, a session and a breakpoint of their own.
type engineer struct {
	t       testing.TB
	number  int
	name    string
	stops   bool
	session *client.Session
	sent    []string // orders
	seen    []string // the order in each hit
	hits    []string
	whole   int // stacks that reached the front door
}

// arrive gives engineers breakpoints. Unless stopperEvery is 1, some of them stop the fleet.
func arrive(fleet rig.Fleet, count, stopperEvery int) (engineers []*engineer) {
	ctx, admin := fleet.T.Context(), fleet.Admin.API()
	for number := 1; number <= count; number++ {
		e := &engineer{t: fleet.T, number: number, name: fmt.Sprint("engineer", number), stops: number%stopperEvery == 1}
		invitation := rig.Must(api.Invite.Call(ctx, admin, api.InviteRequest{User: api.User{Name: e.name, Role: api.RoleDebug}}))
		e.session = rig.Must(client.Open(ctx, rig.Must(ticket.Parse(invitation.Ticket)).Client()))
		fleet.T.Cleanup(e.session.Close)
		rig.Must(api.Break.Call(ctx, e.session.Client, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Mine: true, Capture: !e.stops}))
		engineers = append(engineers, e)
	}
	return engineers
}

func (e *engineer) work(door string, until time.Time, stack, print *timings) {
	random := rand.New(rand.NewPCG(1, uint64(e.number)))
	for {
		time.Sleep(time.Duration(random.Int64N(int64(2 * requestPeriod))))
		if time.Now().After(until) {
			return
		}
		order := e.number<<32 + len(e.sent)
		e.sent = append(e.sent, strconv.Itoa(order))
		replied := make(chan error, 1)
		go func() { replied <- sendFreight(door, e.name, order) }()
		err := e.examine(stack, print)
		if err == nil {
			err = <-replied
		}
		if err != nil {
			e.t.Errorf("%s, order %d: %v", e.name, order, err)
			return
		}
	}
}

// examine waits for the engineer's next hit, reads it, and lets the fleet go if it has stopped.
func (e *engineer) examine(stackTimes, printTimes *timings) error {
	ctx, cancel := context.WithTimeout(e.t.Context(), rig.Patience)
	defer cancel()
	hit, err := e.nextHit(ctx)
	if err != nil {
		return err
	}
	e.hits = append(e.hits, hit.ID)
	if hit.Kind == api.HitStop {
		defer api.Continue.Call(ctx, e.session.Client, api.ContinueRequest{}) //nolint:errcheck // the reply would never come
	}
	stack, err := timed(ctx, stackTimes, api.GetStack, e.session.Client, api.StackRequest{Hit: hit.ID, Detail: api.Detail{Locals: true}})
	if err != nil {
		return err
	}
	// The outermost service has the order as it was sent. On a busy machine a capture
	// may not get that far before its request has to go on, and then it says so.
	request := api.EvalRequest{Scope: api.Scope{Hit: hit.ID}, Expr: "parcel.Order"}
	if frame := slices.IndexFunc(stack.Frames, func(f api.Frame) bool { return strings.HasSuffix(f.Function, ".acceptFreight") }); frame >= 0 {
		if hit.Kind == api.HitStop || !slices.ContainsFunc(stack.Frames[frame].Locals, func(v api.Variable) bool { return v.Name == "order" && v.Unavailable }) {
			request.Frame, request.Expr = frame, "order.ID"
			e.whole++
		}
	} else if last := stack.Frames[len(stack.Frames)-1]; hit.Kind == api.HitStop || last.Gap != api.GapTooLate {
		return fmt.Errorf("the stack of %s ends early, with %+v", hit.ID, last)
	}
	order, err := timed(ctx, printTimes, api.Eval, e.session.Client, request)
	e.seen = append(e.seen, order.Value)
	return err
}

func (e *engineer) nextHit(ctx context.Context) (api.Hit, error) {
	for {
		select {
		case hit := <-e.session.Hits:
			return hit, nil
		case <-e.session.Changed:
			if !e.stops {
				continue
			}
			if state, err := e.session.State(ctx); err == nil && state.Hit != nil && state.Hit.Owner == e.name {
				return *state.Hit, nil
			}
		case <-ctx.Done():
			return api.Hit{}, fmt.Errorf("no hit: %w", ctx.Err())
		}
	}
}

// frontDoor returns the address of a gateway.
func frontDoor(fleet rig.Fleet) string {
	processes := rig.Ask[api.Status](fleet.Admin, "status").Processes
	gateway := processes[slices.IndexFunc(processes, func(p api.Process) bool { return p.Group == "gateway" })]
	for _, socket := range rig.Must(doctor.Sockets(map[int]string{gateway.PID: gateway.Group})) {
		if !socket.Remote.IsValid() || socket.Remote.Port() == 0 {
			return socket.Local.String()
		}
	}
	panic("the gateway does not listen")
}

var customer = http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

func sendFreight(door, tag string, order int) error {
	body := fmt.Sprintf(`{"ID": %d, "Customer": "crowd", "Lane": 1, "Weight": 5, "Unit": "kg"}`, order)
	request := rig.Must(http.NewRequest(http.MethodPost, "http://"+door+"/Freight", strings.NewReader(body)))
	if tag != "" {
		request.Header.Set(token.TagHeader, tag)
	}
	response, err := customer.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, _ = io.Copy(io.Discard, response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("the gateway answered %s", response.Status)
	}
	return nil
}

type timings struct {
	mu  sync.Mutex
	all []time.Duration
}

func (t *timings) since(start time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.all = append(t.all, time.Since(start))
}

// quantile returns milliseconds.
func (t *timings) quantile(q float64) float64 {
	slices.Sort(t.all)
	return t.all[int(q*float64(len(t.all)-1))].Seconds() * 1000
}

func (t *timings) String() string {
	if len(t.all) == 0 {
		return "none"
	}
	return fmt.Sprintf("median %.1f, p99 %.1f, worst %.1f ms", t.quantile(.5), t.quantile(.99), t.quantile(1))
}

func timed[Request, Reply any](ctx context.Context, t *timings, method rpc.Method[Request, Reply], c *rpc.Client, request Request) (Reply, error) {
	defer t.since(time.Now())
	return method.Call(ctx, c, request)
}
