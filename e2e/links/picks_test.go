//go:build linux

package links

import (
	"fmt"
	"net/http"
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

// passesOf clears a breakpoint, and returns the passes that its processes found to be for it. A busy agent may have left some unread, or undecided.
func (f *fleet) passesOf(breakpoint int) (passes []api.Hit) {
	rig.Must(api.Clear.Call(f.t.Context(), f.api, api.ClearRequest{ID: breakpoint}))
	for page := (api.HitList{More: true}); page.More; passes = append(passes, page.Hits...) {
		page = rig.Must(api.GetHits.Call(f.t.Context(), f.api, api.HitsRequest{Breakpoint: breakpoint, After: page.Next, Undecided: true}))
	}
	return slices.DeleteFunc(passes, func(pass api.Hit) bool { return strings.Contains(pass.Note, api.NoKnownOwner) })
}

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
	}
}

// Each kind of server tests what a request has as it enters, and not what a service adds on the way.
func checkDoors(f *fleet) {
	first := int(f.lastID.Load()) + 1 // every second request has the terms, and the ninth is gRPC's
	hasTerms := fmt.Sprintf("id%%2 == %d", first%2)
	checkHeader, checkBaggage := f.expect(api.BreakpointSpec{Header: "Cookie=user=ada"}, hasTerms), f.expect(api.BreakpointSpec{Baggage: "user=a,b"}, hasTerms)
	checkQuery := f.expect(api.BreakpointSpec{Query: "the user=a&b c"}, fmt.Sprint(hasTerms, " && id < ", first+8))
	checkBoth := f.expect(api.BreakpointSpec{Baggage: "user=a,b", Header: "zone=north"}, hasTerms)
	checkInner := f.expect(api.BreakpointSpec{Header: "inner=yes"}, hasTerms)
	headers := []string{"cookie", "theme=dark; user=ada", "baggage", "other=1, user = a%2Cb;property"}
	var second http.Protocols
	second.SetUnencryptedHTTP2(true)
	addresses := f.addresses("door")
	for _, door := range []string{"http", "h2", "fast", "fiber"} {
		for _, sent := range [][]string{headers, {"zone", "north"}} {
			_, request := f.request(f.t.Context(), "http:a", sent...)
			if slices.Equal(sent, headers) {
				request.URL.RawQuery += "&the+user=a%26b+c"
			}
			transport := &http.Transport{Protocols: &second}
			if request.URL.Path = "/"; door != "h2" {
				request.URL.Host, transport.Protocols = addresses[door], nil
			}
			response, err := transport.RoundTrip(request)
			rig.Check(f.t, err)
			response.Body.Close()
			transport.CloseIdleConnections()
		}
	}
	conn := rig.Must(grpc.NewClient(addresses["grpc"], grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	job := wrapperspb.String(fmt.Sprint(f.lastID.Add(1), "/grpc:a"))
	rig.Check(f.t, conn.Invoke(metadata.AppendToOutgoingContext(f.t.Context(), headers...), "/Relay/Do", job, job))

	checkHeader(5)
	checkBaggage(5)
	checkQuery(4)
	checkBoth(0)
	checkInner(0)
	f.Admin.Refused("NAME=VALUE", "break", "relay", "main.leaf", "--header", "Customer: a=b")
}

// Several selectors and a tag share one request. Past the token's room a pass is counted as undecided, and never missed in silence.
func checkCrowdedPicks(f *fleet) {
	for _, test := range []struct {
		route, tag  string
		picks, room int
	}{{"http:a,grpc:b", "", 7, 7}, {"node:a,h2:b", "admin", 6, 6}, {"grpc:a,fast:b", "", 9, 7}, {"franz:a", "", 3, 2}} {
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
