//go:build linux

package links

import (
	"cmp"
	"errors"
	"fmt"
	"go/constant"
	"go/token"
	"go/types"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// A pick crosses every hop, with a tag or without. Another customer's request does not stop.
func checkPicks(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf", "--header", "customer=ada")
	for _, route := range routes() {
		_, succeed := f.send(route, "Customer", "adam")
		succeed()
		f.stopOn(route, func(id int, _ *api.Hit) {
			frames := f.stack("")
			if f.checkWhole(route, frames); local(frames[0], "id") != strconv.Itoa(id) {
				f.t.Errorf("%s: the stop is not request %d's:%s", route, id, describe(frames))
			}
		}, "Customer", "ada")
	}
}

// logAtLeaf sets a logpoint whose messages are requests' ids.
func (f *fleet) logAtLeaf(spec api.BreakpointSpec) int {
	spec.Group, spec.Location, spec.Log = "relay", "main.leaf", "{id}"
	return rig.Must(api.Break.Call(f.t.Context(), f.api, spec)).ID
}

// passesOf clears a breakpoint, and returns the passes that its processes found to be for it. A busy agent may have left some unread.
func (f *fleet) passesOf(breakpoint int) (passes []api.Hit) {
	rig.Must(api.Clear.Call(f.t.Context(), f.api, api.ClearRequest{ID: breakpoint}))
	for page := (api.HitList{More: true}); page.More; passes = append(passes, page.Hits...) {
		page = rig.Must(api.GetHits.Call(f.t.Context(), f.api, api.HitsRequest{Breakpoint: breakpoint, After: page.Next, Undecided: true}))
	}
	return slices.DeleteFunc(passes, func(pass api.Hit) bool { return strings.Contains(pass.Note, api.NoKnownOwner) })
}

var busyAgent = regexp.MustCompile("too fast|too late|delayed too much|went on before|no copy of it left")

// expect sets two logpoints with one selector: for the requests that meet a condition, and for the rest. The process itself
// tests both, so the check that it returns needs no pass to have been read. That wants so many passes of the first, and none of the second.
func (f *fleet) expect(spec api.BreakpointSpec, condition string) (check func(count int)) {
	spec.Condition = condition
	wanted := f.logAtLeaf(spec)
	spec.Condition = "!(" + condition + ")"
	unwanted := f.logAtLeaf(spec)
	return func(count int) {
		f.t.Helper()
		right, wrong := f.passesOf(wanted), f.passesOf(unwanted)
		if len(right) != count || len(wrong) > 0 {
			f.t.Errorf("%v picked %d requests, want %d, and %d others:\n%+v\n%+v", spec.Picks(), len(right), count, len(wrong), right, wrong)
		}
		logged := map[int]bool{}
		for _, pass := range right {
			if pass.Kind == api.HitUndecided {
				f.t.Errorf("%v has an undecided pass: %+v", spec.Picks(), pass)
			}
			id, err := strconv.Atoi(pass.Message)
			if err != nil && !busyAgent.MatchString(pass.Note) {
				f.t.Errorf("%v has a pass that was not read: %+v", spec.Picks(), pass)
			}
			if err == nil && (logged[id] || !meets(id, condition)) {
				f.t.Errorf("%v has logged request %d twice, or though %s is false", spec.Picks(), id, condition)
			}
			logged[id] = true
		}
	}
}

func meets(id int, condition string) bool {
	return constant.BoolVal(rig.Must(types.Eval(token.NewFileSet(), nil, token.NoPos, strings.ReplaceAll(condition, "id", strconv.Itoa(id)))).Value)
}

// Each kind of server tests what a request has as it enters, and not what a service adds on the way.
func checkDoors(f *fleet) {
	first := int(f.lastID.Load()) + 1 // every second request has the terms, and the ninth is gRPC's
	hasTerms := fmt.Sprintf("id%%2 == %d", first%2)
	checkHeader, checkBaggage := f.expect(api.BreakpointSpec{Header: "Cookie=user=ada"}, hasTerms), f.expect(api.BreakpointSpec{Baggage: "user=a,b"}, hasTerms)
	checkQuery := f.expect(api.BreakpointSpec{Query: "the user=a&b c"}, fmt.Sprint(hasTerms, " && id < ", first+8))
	checkBoth := f.expect(api.BreakpointSpec{Baggage: "user=a,b", Header: "zone=north"}, hasTerms)
	checkInner := f.expect(api.BreakpointSpec{Header: "inner=yes"}, hasTerms)
	for _, door := range doors {
		rig.Check(f.t, f.enter(door, true))
		if door != "grpc" {
			rig.Check(f.t, f.enter(door, false))
		}
	}
	checkHeader(5)
	checkBaggage(5)
	checkQuery(4)
	checkBoth(0)
	checkInner(0)
	f.Admin.Refused("NAME=VALUE", "break", "relay", "main.leaf", "--header", "Customer: a=b")
}

// A stop is never left unread, so this shows that each kind of selector gives a hit at each door, and for which request.
func checkStopsAtDoors(f *fleet) {
	for option, reach := range map[string]int{"--header=Cookie=user=ada": 5, "--baggage=user=a,b": 5, "--query=the user=a&b c": 4} {
		f.Admin.Do("break", "relay", "main.leaf", option)
		for _, door := range doors[:reach] {
			result, want := make(chan error, 1), fmt.Sprint(f.lastID.Load()+2)
			go func() { result <- errors.Join(f.enter(door, false), f.enter(door, true)) }()
			f.Admin.Wait()
			if got := f.Admin.Print("id"); got != want {
				f.t.Fatalf("%s at %s stopped request %s, want %s", option, door, got, want)
			}
			f.resume()
			rig.Check(f.t, <-result)
		}
		f.Admin.Finish()
	}
}

var doors = []string{"http", "h2", "fast", "fiber", "grpc"}

// enter sends a request to one of the first service's servers.
func (f *fleet) enter(door string, hasTerms bool) error {
	headers, query := []string{"zone", "north"}, ""
	if hasTerms {
		headers, query = []string{"cookie", "theme=dark; user=ada", "baggage", "other=1, user = a%2Cb;property"}, "&the+user=a%26b+c"
	}
	address := f.addresses("door")[door]
	if door == "grpc" {
		conn := rig.Must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
		defer conn.Close()
		job := wrapperspb.String(fmt.Sprint(f.lastID.Add(1), "/grpc:a"))
		return conn.Invoke(metadata.AppendToOutgoingContext(f.t.Context(), headers...), "/Relay/Do", job, job)
	}
	_, request := f.request(f.t.Context(), "http:a", headers...)
	request.URL.Host, request.URL.Path, request.URL.RawQuery = cmp.Or(address, f.door), "/", request.URL.RawQuery+query
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(door != "h2")
	transport.Protocols.SetUnencryptedHTTP2(door == "h2")
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// Several selectors and a tag share one request. Past the token's room a pass is counted as undecided, and never missed in silence.
func checkCrowdedPicks(f *fleet) {
	for _, test := range []struct {
		route, tag  string
		picks, room int
	}{{"http:a,grpc:b", "", 7, 7}, {"node:a,h2:b", "admin", 6, 6}, {"grpc:a,fast:b", "", 9, 7}, {"franz:a", "", 6, 5}, {"publish:a", "admin", 4, 3}} {
		mine, headers := f.logAtLeaf(api.BreakpointSpec{Mine: true}), []string{"Lull-Tag", test.tag}
		var breakpoints []int
		for i := range test.picks {
			name := fmt.Sprint("term-", i)
			breakpoints, headers = append(breakpoints, f.logAtLeaf(api.BreakpointSpec{Header: api.Pairs(name + "=x")})), append(headers, name, "x")
		}
		_, succeed := f.send(test.route, headers...)
		succeed()
		rig.Until(f.t, "the other passes are counted", func() bool {
			listed := rig.Ask[api.BreakpointList](f.Admin, "breakpoints").Breakpoints
			return len(slices.DeleteFunc(listed, func(b api.Breakpoint) bool { return !strings.Contains(fmt.Sprint(b.Faults), api.NoKnownOwner) })) == test.picks-test.room
		})
		hits := 0
		for _, breakpoint := range breakpoints {
			hits += len(f.passesOf(breakpoint))
		}
		if own := len(f.passesOf(mine)); hits != test.room || (own == 1) != (test.tag != "") {
			f.t.Errorf("%+v: the selectors have %d hits, and --mine has %d", test, hits, own)
		}
	}
}

// Each customer's logpoint has just that customer's requests, while other selectors come and go.
func checkPicksUnderLoad(f *fleet) {
	const customers, each = 8, 12
	var checks []func(int)
	churn := func(round int) func(int) {
		return f.expect(api.BreakpointSpec{Header: api.Pairs(fmt.Sprint("customer=nobody-", round))}, "id > 0")
	}
	checkPassing := churn(0)
	for c := range customers - 2 {
		checks = append(checks, f.expect(api.BreakpointSpec{Header: api.Pairs(fmt.Sprint("customer=", c))}, fmt.Sprintf("id%%%d == %d", customers, c)))
	}
	var requests [customers][]*http.Request
	for i := range customers * each {
		id, request := f.request(f.t.Context(), []string{"http:a,grpc:b", "request:a,franz:b", "fast:a,raft:a", "node:a,publish:b"}[(i+i/customers)%4])
		request.Header.Set("Customer", strconv.Itoa(id%customers))
		requests[id%customers] = append(requests[id%customers], request)
	}
	var clients sync.WaitGroup
	for _, own := range requests {
		clients.Go(func() {
			for _, request := range own {
				if err := do(request); err != nil {
					f.t.Error(err)
				}
			}
		})
	}
	for round := range 10 {
		checkPassing(0)
		checkPassing = churn(round + 1)
	}
	clients.Wait()
	for _, check := range checks {
		check(each)
	}
}
