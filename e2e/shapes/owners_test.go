//go:build linux

package shapes

// Each piece of work in testdata/shapes/owners knows the id of the request that it is for.

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var handOvers = []string{
	"direct", "timeout", "apart", "pooled", "framework", "extended", "next", "detached", "dropped", "lazy", "stale",
	"commit", "commit", "commit", "socket", "socket",
}

type owners struct {
	rig.Fleet
	t    *testing.T
	door string
	ways []string // by id, from 1
}

func startOwners(t *testing.T, program string) *owners {
	return startOwnersIn(t, rig.Start(t, fleettest.Config{Hosts: 3}), program)
}

func startOwnersIn(t *testing.T, fleet rig.Fleet, program string) *owners {
	o := &owners{Fleet: fleet, t: t, ways: []string{""}}
	for i, name := range []string{"back", "front", "door"} {
		file := filepath.Join(o.Dir, name+".address")
		rig.Must(o.Hosts[i].Launch(name, name, program, file, name, o.door))
		rig.Until(t, name+" listens", func() bool {
			address, _ := os.ReadFile(file)
			o.door = string(address)
			return o.door != ""
		})
	}
	for len(o.ways) <= *stacks/2 {
		o.ways = append(o.ways, handOvers...)
	}
	ways := o.ways[1:]
	rand.New(rand.NewPCG(*seed, 2)).Shuffle(len(ways), func(i, j int) { ways[i], ways[j] = ways[j], ways[i] })
	return o
}

func traceOf(id int) string { return fmt.Sprintf("%032x", id) }

// isTagged holds for the first request of each way, which opens or starts whatever is shared.
func (o *owners) isTagged(id int) bool { return id%3 == 0 || slices.Index(o.ways, o.ways[id]) == id }

func (o *owners) send(id int) error {
	request := rig.Must(http.NewRequestWithContext(o.t.Context(), http.MethodGet, fmt.Sprintf("http://%s/%s?id=%d", o.door, o.ways[id], id), nil))
	if request.Header.Set("Traceparent", "00-"+traceOf(id)+"-0000000000000001-01"); o.isTagged(id) {
		request.Header.Set("Lull-Tag", "admin")
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// A pass is one request's at the leaf of one service.
type pass struct {
	id      int
	service string
}

// eachStop sends all the requests, many at a time, and visits the stops that they make.
func (o *owners) eachStop(visit func(pass, api.Stack), flags ...string) {
	for _, group := range []string{"front", "back"} {
		o.Admin.Do(append([]string{"break", group, "main.leaf"}, flags...)...)
	}
	sending, sent := context.WithCancelCause(o.t.Context())
	go func() {
		var requests errgroup.Group
		requests.SetLimit(24)
		for id := 1; id < len(o.ways); id++ {
			requests.Go(func() error { return o.send(id) })
		}
		sent(requests.Wait())
	}()
	client := o.Admin.API()
	for {
		if _, err := api.Wait.Call(sending, client, api.None{}); sending.Err() != nil {
			break
		} else if err != nil {
			o.t.Fatal(err)
		}
		stack := rig.Must(api.GetStack.Call(o.t.Context(), client, api.StackRequest{Detail: api.Detail{Locals: true}}))
		visit(pass{rig.Must(strconv.Atoi(local(stack.Frames[0], "id"))), stack.Hit.Process}, stack)
		rig.Must(api.Continue.Call(o.t.Context(), client, api.ContinueRequest{}))
	}
	if err := context.Cause(sending); err != context.Canceled { //nolint:errorlint // it stands for nil
		o.t.Fatal(err)
	}
}

func local(f api.Frame, name string) string {
	if i := slices.IndexFunc(f.Locals, func(v api.Variable) bool { return v.Name == name }); i >= 0 {
		return f.Locals[i].Value
	}
	return ""
}

// checkCallers compares a stack with the request that its work is really for.
func (o *owners) checkCallers(p pass, frames []api.Frame) {
	provable, caller := local(frames[0], "provable") == "true", ""
	for _, f := range frames {
		if f.Function == "main.door" && !f.Unproven {
			caller = local(f, "id")
		}
		if f.Hop == 0 && f.Gap == "" && f.Place.G != frames[0].Place.G && (f.Tie == "" || f.Tie == api.CalledBy) {
			o.t.Errorf("%s: another goroutine is shown as the call site, though it may have moved on:%s", o.ways[p.id], listFrames(frames))
		}
	}
	if want := strconv.Itoa(p.id); caller != want && (provable || caller != "") {
		o.t.Errorf("%s: in %s, request %d is proven to be called by %q:%s", o.ways[p.id], p.service, p.id, caller, listFrames(frames))
	}
}

func listFrames(frames []api.Frame) string {
	var text strings.Builder
	for _, f := range frames {
		if !f.Library {
			fmt.Fprintf(&text, "\n\t%s %s%s id=%s %s unproven=%v", f.Process, f.Function, f.Gap, local(f, "id"), f.Tie, f.Unproven)
		}
	}
	return text.String()
}

func TestWorkIsGivenOnlyToItsOwnRequest(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"optimised": nil, "unoptimised": {"--debug-main"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			startOwners(t, rig.Program(rig.Lull(), source+"/owners", flags...)).checkStops()
		})
	}
}

func (o *owners) checkStops() {
	t := o.t
	stops, unprovable := map[pass]string{}, map[string]bool{}
	o.eachStop(func(p pass, stack api.Stack) {
		stops[p] = stack.Hit.ID
		o.checkCallers(p, stack.Frames)
		provable := local(stack.Frames[0], "provable") == "true"
		if got := stack.Hit.Trace; got != traceOf(p.id) && (provable || got != "") {
			t.Errorf("%s: in %s, request %d has the trace %q", o.ways[p.id], p.service, p.id, got)
		}
		if !provable {
			unprovable[o.ways[p.id]] = true
		}
	})
	if got := slices.Sorted(maps.Keys(unprovable)); len(stops) != 2*(len(o.ways)-1) || fmt.Sprint(got) != "[commit dropped lazy socket]" {
		t.Errorf("%d requests made %d stops, and those with no proof were of %v", len(o.ways)-1, len(stops), got)
	}
	for p, hit := range stops { // as it was stored
		frames := rig.Must(api.GetStack.Call(t.Context(), o.Admin.API(), api.StackRequest{Hit: hit, Detail: api.Detail{Locals: true}})).Frames
		o.checkCallers(p, frames)
	}
}

func TestMineFiresForJustItsOwnWork(t *testing.T) {
	t.Parallel()
	startOwners(t, rig.Program(rig.Lull(), source+"/owners")).checkMine()
}

func (o *owners) checkMine() {
	t := o.t
	stopped := map[pass]bool{}
	o.eachStop(func(p pass, _ api.Stack) {
		if stopped[p] = true; !o.isTagged(p.id) {
			t.Errorf("%s: %s stopped for request %d, which has no tag", o.ways[p.id], p.service, p.id)
		}
	}, "--mine")
	for id := 1; id < len(o.ways); id++ {
		for _, service := range []string{"front", "back"} {
			if o.isTagged(id) && !stopped[pass{id, service}] && !slices.Contains([]string{"commit", "dropped", "lazy", "socket"}, o.ways[id]) {
				t.Errorf("%s: %s did not stop for request %d", o.ways[id], service, id)
			}
		}
	}
}
