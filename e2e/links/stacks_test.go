//go:build linux

package links

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// everyHop crosses HTTP, Node, gRPC, NATS, Kafka and raft.
const everyHop = "http:a,node:b,grpc:a,request:b,stream:a,franz:b,raft:b"

// ways each make one hop.
var ways = []string{
	"http", "h2", "grpc", "fast", "fiber", "to-fast", "proxy", "node",
	"request", "publish", "stream", "fetch", "franz", "kafkago", "sarama", "sarama-async", "raft", "raft-batch",
}

// routes has each way twice in a row, so that what it delivers is passed on too.
func routes() []string {
	list := []string{everyHop}
	for _, way := range ways {
		second := way
		if strings.HasPrefix(way, "raft") { // a state machine cannot wait for itself
			second = "http"
		}
		list = append(list, fmt.Sprintf("%s:a,%s:b", way, second))
	}
	return list
}

// untaggedHop matches the hops that a stack crosses for any request.
var untaggedHop = regexp.MustCompile(`^(http|h2|grpc|fast|fiber|to-fast|proxy|node|request|raft.*|pool.*):`)

// followed returns the headers with which a route's messages get tokens. It has none if the route needs none.
func followed(route string) []string {
	for hop := range strings.SplitSeq(route, ",") {
		if !untaggedHop.MatchString(hop) {
			return []string{"Lull-Tag", "another"}
		}
	}
	return nil
}

// poolRoutes pass no tag on, and lead nowhere once a job is in a batch.
var poolRoutes = []string{"pool:door", "pool-value:door", "pool-twice:door", "http:a,pool:a,grpc:b", "franz:a,pool-value:a,request:b", "pool-twice:door,raft:door"}

// TestLinks shares one fleet, since its program takes long to build and to read.
func TestLinks(t *testing.T) {
	f := start(t)
	for _, test := range []struct {
		name string
		run  func(*fleet)
	}{
		{"stops", checkStops}, {"unfollowed", checkUnfollowed}, {"senders", checkSenders}, {"mine", checkMine}, {"captures", checkCaptures}, {"state", checkTraceState},
		{"loops", checkLoops}, {"pools", checkPools}, {"batches", checkBatches}, {"sizes", checkSizes}, {"chores", checkChores}, {"steps", checkSteps},
		{"picks", checkPicks}, {"doors", checkDoors}, {"stops-at-doors", checkStopsAtDoors}, {"crowded", checkCrowdedPicks}, {"picks-under-load", checkPicksUnderLoad},
		{"errors", checkErrors}, {"handlers", checkHandlers}, {"error-order", checkErrorOrder}, {"calls", checkCalls}, {"changes", checkChanges},
		{"detours", checkDetours}, {"unsent", checkUnsent}, {"relayed", checkRelayed}, {"message-picks", checkMessagePicks},
		{"copied-headers", checkCopiedHeaders}, {"waiting-trace", checkWaitingTrace}, {"late-consumer", checkStepToLateConsumer}, {"requester", checkStepToRequester},
		{"load", checkUnderLoad}, // last, since it kills services
	} {
		t.Run(test.name, func(t *testing.T) {
			f.t, f.Admin.T = t, t
			defer f.Admin.Finish()
			test.run(f)
		})
	}
}

func checkStops(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf")
	for _, route := range append(routes(), poolRoutes...) {
		var stored string
		f.stopOn(route, func(_ int, hit *api.Hit) {
			frames := f.stack("")
			f.checkWhole(route, frames)
			foreign := slices.IndexFunc(frames, func(f api.Frame) bool { return f.Gap == api.GapForeign })
			for i, frame := range frames {
				if frame.Unproven != (foreign >= 0 && i > foreign) {
					f.t.Fatalf("%s: frame %d has unproven=%v:%s", route, i, frame.Unproven, describe(frames))
				}
			}
			if stored = hit.ID; route == everyHop {
				checkText(f, frames)
			}
		}, followed(route)...)
		f.checkWhole(route, f.stack(stored))
	}
}

// Neither a breakpoint for every request nor one for another trace puts a token on a message.
func checkUnfollowed(f *fleet) {
	parent := func(trace int) string { return "00-" + traceOf(trace) + "-0000000000000001-01" }
	f.Admin.Do("break", "relay", "main.leaf")
	f.Admin.Do("break", "relay", "main.fail", "--trace", traceOf(7))
	for _, way := range []string{"publish", "stream", "franz", "kafkago", "sarama"} {
		f.stopOn(way+":a", func(int, *api.Hit) {
			if got := headings(f.stack("")); !slices.Equal(got, []string{"untraced"}) {
				f.t.Errorf("%s has the headings %q", way, got)
			}
		}, "Traceparent", parent(8))
		f.stopOn(way+":a", func(int, *api.Hit) { f.checkWhole(way+":a", f.stack("")) }, "Traceparent", parent(7))
	}
}

func checkText(f *fleet, frames []api.Frame) {
	text := f.Admin.Do("stack", "--locals")
	for _, want := range []string{"while handling a message sent earlier by a", "called by a", "and called from 127.0.0.1:", "traced from a (relay on h2) (not proven to be the direct caller)"} {
		if !strings.Contains(text, want) {
			f.t.Errorf("no %q in:\n%s", want, text)
		}
	}
	sent := slices.IndexFunc(frames, func(f api.Frame) bool { return f.Tie == api.SentEarlier && f.Function == "main.forward" })
	f.Admin.Refused("has moved on", "print", "id", "--frame", strconv.Itoa(sent))
	if tree := f.Admin.Do("tree"); !strings.Contains(tree, "← here") {
		f.t.Errorf("the tree is:\n%s", tree)
	}
}

// A tagged request's senders keep their variables, in a stop and in what is stored of it.
func checkSenders(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf", "--mine")
	const route = "publish:a,franz:b"
	var id int
	var stored string
	check := func(frames []api.Frame, flags ...string) {
		var jobs []string
		for i, frame := range frames {
			if frame.Tie == api.SentEarlier && frame.Function == "main.forward" {
				jobs = append(jobs, local(frame, "job"), f.Admin.Print("id", append(flags, "--frame", strconv.Itoa(i))...))
			}
		}
		if want := fmt.Sprintf(`["%[1]d/franz:b" %[1]d "%[1]d/%[2]s" %[1]d]`, id, route); fmt.Sprint(jobs) != want {
			f.t.Errorf("the senders have %v, want %s:%s", jobs, want, describe(frames))
		}
	}
	f.stopOn(route, func(sent int, hit *api.Hit) {
		id, stored = sent, hit.ID
		check(f.stack(""))
	}, "Lull-Tag", "admin")
	check(f.stack(stored), "--hit", stored)
}

func checkMine(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf", "--mine")
	for _, route := range routes() {
		_, succeed := f.send(route, "Lull-Tag", "another")
		succeed()
		f.stopOn(route, func(id int, _ *api.Hit) {
			frames := f.stack("")
			if f.checkWhole(route, frames); local(frames[0], "id") != strconv.Itoa(id) {
				f.t.Errorf("%s: the stop is not request %d's:%s", route, id, describe(frames))
			}
		}, "Lull-Tag", "admin")
		_, succeed = f.send(route)
		succeed()
	}
	f.Admin.Finish()

	f.Admin.Do("break", "relay", "main.onPublished", "--mine") // which takes its message only as it begins
	f.stopOn("publish:a", func(int, *api.Hit) {
		if got := headings(f.stack("")); !slices.Equal(got, []string{"sent earlier by door", "untraced"}) {
			f.t.Errorf("at the start of a function, the headings are %q", got)
		}
	}, "Lull-Tag", "admin")
}

// A capture's reply waits only briefly, so its stack may end early. A snapshot's may not.
func checkCaptures(f *fleet) {
	for _, kind := range []string{"--capture", "--snapshot"} {
		f.Admin.Do("break", "relay", "main.leaf", kind, "--times", "1")
		id, succeed := f.send(everyHop, followed(everyHop)...)
		succeed()
		var frames []api.Frame
		rig.Until(f.t, "the hit is listed", func() bool {
			hits := rig.Ask[api.HitList](f.Admin, "hits", "--last", "1").Hits
			if len(hits) == 0 || "--"+string(hits[0].Kind) != kind {
				return false
			}
			frames = f.stack(hits[0].ID)
			return local(frames[0], "id") == strconv.Itoa(id)
		})
		if f.check(frames); kind == "--snapshot" {
			f.checkWhole(everyHop, frames)
		}
		f.Admin.Finish()
	}
}

// Others' members of a tracestate arrive as they were sent, and a full list gets none of lull's.
func checkTraceState(f *fleet) {
	var members []string
	for i := range 32 {
		members = append(members, fmt.Sprintf("v%d=%d", i, i))
	}
	full, roomy, long := strings.Join(members, ","), strings.Join(members[:31], ","), "a="+strings.Repeat("x", 240)+",b="+strings.Repeat("y", 240)
	f.Admin.Do("break", "relay", "main.leaf")
	for _, state := range []string{"", "rojo=00f067aa0ba902b7,congo=t61rcWkgMzE", roomy, full, long} {
		for _, way := range []string{"http", "h2", "grpc", "fast", "to-fast", "proxy", "node"} {
			route := way + ":a"
			f.stopOn(route, func(_ int, hit *api.Hit) {
				frames := f.stack("")
				arrived := strconv.Itoa(slices.IndexFunc(frames, func(f api.Frame) bool { return f.Function == "main.arrived" }))
				got := rig.Must(strconv.Unquote(f.Admin.Print("state", "--frame", arrived)))
				isDirect, hasRoom := way != "proxy" && way != "node", state != full && state != long
				if !isDirect && hasRoom { // its token stays, since something may have signed that
					_, got, _ = strings.Cut(got, ",")
				}
				if got != state || hit.Trace != traceOf(7) || isDirect && f.Admin.Print("token", "--frame", arrived) != `""` {
					f.t.Errorf("%s: the state %q arrived as %q, in trace %s", way, state, got, hit.Trace)
				}
				if hasRoom || way != "node" {
					f.checkWhole(route, frames)
				}
			}, "Traceparent", "00-"+traceOf(7)+"-0000000000000001-01", "Tracestate", state)
		}
	}
}

// Raft's main loop has no one request, and its stack says so.
func checkLoops(f *fleet) {
	f.Admin.Do("break", "relay", "raft.(*Raft).dispatchLogs", "--times", "1")
	f.stopOn("raft:a", func(int, *api.Hit) {
		if text := f.Admin.Do("stack"); !strings.Contains(text, "untraced: this loop works for any number of requests") {
			f.t.Errorf("the stack is:\n%s", text)
		}
	})
}

// A channel leads to a request, but proves too little for --mine. A worker's batch, and a turn that has taken up a second message, lead to no one request.
func checkPools(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf", "--mine")
	_, succeed := f.send("pool:door,http:a", "Lull-Tag", "admin")
	succeed()
	f.Admin.Finish()

	f.Admin.Do("break", "relay", "main.leaf")
	for _, route := range []string{"pool-batch:door", "reassigned:a", "paired:a", "kept-replaced:a"} {
		_, first := f.send(route, followed(route)...)
		_, second := f.send(route, followed(route)...)
		for range 2 {
			f.Admin.Wait()
			if frames := f.stack(""); !slices.Equal(headings(frames), []string{"untraced"}) {
				f.t.Errorf("%s: work among several requests has one's callers:%s", route, describe(frames))
			}
			f.resume()
		}
		first()
		second()
	}
}

// Each of these consumers works on two messages' data in the turn of one. Both passes are that message's, and neither is the other's.
func checkBatches(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf", "--mine")
	const first, second = 0, 1
	for way, turn := range map[string]int{
		"wrapped": first, "kept-fetched": first, "flushed": second, "copied": second,
		"kept-mapped": second, "kept-behind": second, "kept-listed": second, "kept-queued": second, "kept-last": second, "kept-called": second,
	} {
		route := way + ":a"
		sendBoth := func(own int) (ids [2]int, succeed func()) {
			tags := [2]string{"another", "another"}
			tags[own] = "admin"
			f.lastID.Add(10 - f.lastID.Load()%10) // so that one id is odd and the next even
			ids[first], succeed = f.send(route, "Lull-Tag", tags[first], "Answer", "once sent")
			succeed()
			ids[second], succeed = f.send(route, "Lull-Tag", tags[second])
			return ids, succeed
		}
		_, succeed := sendBoth(1 - turn) // a stop for it would be the next that is waited for
		succeed()

		ids, succeed := sendBoth(turn)
		var worked []int
		for range ids {
			f.Admin.Wait()
			frames := f.stack("")
			sender := [...]string{first: "main.odd", second: "main.even"}[turn]
			if !slices.Equal(headings(frames), []string{"sent earlier by door", "untraced"}) || !hasFunction(frames, sender) {
				f.t.Errorf("%s: the stack does not lead to request %d:%s", way, ids[turn], describe(frames))
			}
			worked = append(worked, rig.Must(strconv.Atoi(local(frames[0], "id"))))
			f.resume()
		}
		if succeed(); !slices.Equal(slices.Sorted(slices.Values(worked)), ids[:]) {
			f.t.Errorf("%s: it stopped for the data of %v, want %v", way, worked, ids)
		}
	}
}

// Messages at a server's, a stream's and a producer's limit arrive, with no token if that would count.
func checkSizes(f *fleet) {
	f.Admin.Do("break", "relay", "main.leaf")
	f.stopOn("franz-largest:a", func(int, *api.Hit) { f.checkWhole("franz-largest:a", f.stack("")) }, "Lull-Tag", "another")
	for _, route := range []string{"largest:a", "tight:a"} {
		f.stopOn(route, func(int, *api.Hit) {
			if got := headings(f.stack("")); !slices.Equal(got, []string{"untraced"}) {
				f.t.Errorf("%s has the headings %q", route, got)
			}
		}, followed(route)...)
	}
	f.Admin.Finish()

	f.Admin.Do("break", "relay", "main.leaf", "--capture")
	for _, way := range []string{"unacknowledged", "archived", "franz", "kafkago", "kafkago-unacknowledged", "sarama", "sarama-idempotent"} {
		_, request := f.request(f.t.Context(), "tight-"+way+":a", "Lull-Tag", "another")
		if err := do(request); err != nil {
			f.t.Error(err)
		}
	}
}

// What a consumer does between two messages is for neither, by whichever way it left the first.
func checkChores(f *fleet) {
	for range 2 {
		_, succeed := f.send("kafkago:a", "Lull-Tag", "admin")
		succeed()
		f.Admin.Do("break", "relay", "main.chore", "--if", `name == "a"`)
		f.Admin.Wait()
		if frames := f.stack(""); !slices.Equal(headings(frames), []string{"untraced"}) {
			f.t.Errorf("a chore has a caller:%s", describe(frames))
		}
		f.Admin.Finish()
	}
}

func checkSteps(f *fleet) {
	step := func(route string, args ...string) (hit *api.Hit, frames []api.Frame) {
		f.Admin.Do("break", "relay", "main.door", "--times", "1")
		f.stopOn(route, func(int, *api.Hit) {
			hit, frames = rig.Ask[api.FleetState](f.Admin, args[0], args[1:]...).Hit, f.stack("")
		})
		return hit, frames
	}
	_, frames := step(everyHop, "until", "relay", "main.leaf")
	f.checkWhole(everyHop, frames)
	for way, want := range map[string]string{
		"node": "main.serveHTTP", "fast": "main.serveFast", "fiber": "main.serveFiber", "request": "main.onRequest", "stream": "main.onStored",
		"publish": "main.eachPublished", "franz": "main.eachMessage", "sarama": "main.eachRecord", "raft": "main.machine.Apply",
	} {
		hit, frames := step(way+":a", "step", "--remote")
		if frames[0].Function != want || strings.Contains(hit.Note, "passed over a call to "+f.node) != (way == "node") {
			f.t.Errorf("%s: the step ended with the note %q in:%s", way, hit.Note, describe(frames))
		}
	}

	hit, _ := step("aside:node,http:a", "step", "--remote")
	if !strings.Contains(hit.Note, "passed over a call to "+f.node) || hit.Process != "a" {
		f.t.Errorf("after a call that ends in Node, the step ended in %s with the note %q", hit.Process, hit.Note)
	}
}
