//go:build linux

package links

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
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

// hitsOf clears a breakpoint, after which all of its hits are listed.
func (f *fleet) hitsOf(breakpoint int) (hits []api.Hit) {
	rig.Must(api.Clear.Call(f.t.Context(), f.api, api.ClearRequest{ID: breakpoint}))
	for page := (api.HitList{More: true}); page.More; hits = append(hits, page.Hits...) {
		page = rig.Must(api.GetHits.Call(f.t.Context(), f.api, api.HitsRequest{Breakpoint: breakpoint, After: page.Next}))
	}
	return hits
}

func (f *fleet) checkLogged(what any, breakpoint int, want ...int) {
	f.t.Helper()
	var got []int
	for _, hit := range f.hitsOf(breakpoint) {
		id, _ := strconv.Atoi(hit.Message) // zero is no request's
		got = append(got, id)
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		f.t.Errorf("%v picked the requests %v, want %v", what, got, want)
	}
}

// Each kind of server tests what a request has as it enters, and not what a service adds on the way.
func checkDoors(f *fleet) {
	byHeader, byQuery := f.logAtLeaf(api.BreakpointSpec{Header: "Cookie=user=ada"}), f.logAtLeaf(api.BreakpointSpec{Query: "the user=a&b c"})
	byBaggage, byBoth := f.logAtLeaf(api.BreakpointSpec{Baggage: "user=a,b"}), f.logAtLeaf(api.BreakpointSpec{Baggage: "user=a,b", Header: "zone=north"})
	byInner := f.logAtLeaf(api.BreakpointSpec{Header: "inner=yes"})
	headers := []string{"cookie", "theme=dark; user=ada", "baggage", "other=1, user = a%2Cb;property"}
	var second http.Protocols
	second.SetUnencryptedHTTP2(true)
	var all, withQuery []int
	addresses := f.addresses("door")
	for _, door := range []string{"http", "h2", "fast", "fiber"} {
		for _, sent := range [][]string{headers, {"zone", "north"}} {
			id, request := f.request(f.t.Context(), "http:a", sent...)
			if slices.Equal(sent, headers) {
				request.URL.RawQuery += "&the+user=a%26b+c"
				all, withQuery = append(all, id), append(withQuery, id)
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
	all = append(all, int(f.lastID.Add(1)))
	job := wrapperspb.String(fmt.Sprint(all[len(all)-1], "/grpc:a"))
	rig.Check(f.t, conn.Invoke(metadata.AppendToOutgoingContext(f.t.Context(), headers...), "/Relay/Do", job, job))

	f.checkLogged("a cookie", byHeader, all...)
	f.checkLogged("a query", byQuery, withQuery...)
	f.checkLogged("baggage", byBaggage, all...)
	f.checkLogged("two terms that no request has together", byBoth)
	f.checkLogged("a header of inner calls", byInner)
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
			return len(slices.DeleteFunc(listed, func(b api.Breakpoint) bool { return len(b.Faults) == 0 })) == test.picks-test.room
		})
		hits := 0
		for _, breakpoint := range breakpoints {
			hits += len(f.hitsOf(breakpoint))
		}
		if own := len(f.hitsOf(mine)); hits != test.room || (own == 1) != (test.tag != "") {
			f.t.Errorf("%+v: the selectors have %d hits, and --mine has %d", test, hits, own)
		}
	}
}

// Each customer's logpoint has just that customer's requests, while other selectors come and go.
func checkPicksUnderLoad(f *fleet) {
	const customers, each = 8, 12
	var breakpoints [customers]int
	var sent [customers][]int
	churn := func(round int) int {
		return f.logAtLeaf(api.BreakpointSpec{Header: api.Pairs(fmt.Sprint("customer=nobody-", round))})
	}
	passing := churn(0)
	for c := range customers - 2 {
		breakpoints[c] = f.logAtLeaf(api.BreakpointSpec{Header: api.Pairs(fmt.Sprint("customer=", c))})
	}
	var clients sync.WaitGroup
	for c := range customers {
		clients.Go(func() {
			for i := range each {
				route := []string{"http:a,grpc:b", "request:a,franz:b", "fast:a,raft:a", "node:a,publish:b"}[(c+i)%4]
				id, request := f.request(f.t.Context(), route, "Customer", strconv.Itoa(c))
				sent[c] = append(sent[c], id)
				if err := do(request); err != nil {
					f.t.Error(err)
				}
			}
		})
	}
	for round := range 10 {
		f.checkLogged("nobody", passing)
		passing = churn(round + 1)
	}
	clients.Wait()
	for c := range customers - 2 {
		f.checkLogged(c, breakpoints[c], sent[c]...)
	}
}
