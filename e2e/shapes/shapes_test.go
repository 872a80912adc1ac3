//go:build linux

package shapes

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/api/apitest"
	"lull.example/lull/internal/fleettest"
)

var (
	stacks = flag.Int("stacks", 200, "how many stacks to check under load")
	seed   = flag.Uint64("seed", 1, "the seed of the random routes")

	steadyMembers = []string{"m1", "m2", "m3", "m4"}
	doomedMembers = []string{"doomed1", "doomed2"}
)

func TestEachShape(t *testing.T) { debugBuild().eachShape(t) }

func (s build) eachShape(t *testing.T) {
	f := s.start(t, "m1", "m2", plainMember)
	f.breakAtLeaf(false)
	enter := routeStep{"direct", "grpc", "m1"}
	for _, transport := range allTransports {
		if route := (requestRoute{enter, {"direct", transport, "m2"}}); !f.follow(route) && transport != "abandon" && transport != "handed" {
			t.Errorf("route %v did not give a whole stack", route)
		}
	}
	if f.follow(requestRoute{enter, {"direct", "shared", "m2"}}) {
		t.Error("the second request on a stream was traced")
	}
	f.overtakeOnStream()
	for _, pattern := range allPatterns {
		for _, transport := range []string{"http1", "grpc", "here"} {
			f.follow(requestRoute{enter, {pattern, transport, "m1"}})
		}
		f.follow(requestRoute{{"direct", "chat", "m1"}, {pattern, "grpc", "m2"}})
	}
	for _, transport := range []string{"http1", "h2", "grpc"} {
		f.follow(requestRoute{enter, {"direct", transport, plainMember}, {"direct", transport, "m2"}})
	}
	members := []string{"m1", "m2"}
	f.follow(randomRoute(rand.New(rand.NewPCG(*seed, 0)), 50, gaplessPatterns, gaplessTransports, members, members))
}

// The opener of a stream has ended, and the handler that will read it has not begun to.
func TestStreamLeadsPastItsOpener(t *testing.T) {
	f := debugBuild().start(t, "m1", "m2")
	f.breakAtLeaf(false)
	f.send(requestRoute{{"direct", "grpc", "m1"}, {"direct", "handed", "m2"}})
	f.stopped()
	frames := f.stack("")
	f.verify(frames, always)
	if top := frames[len(frames)-1]; top.Process != driverName || top.Unproven {
		t.Errorf("the stack does not prove the driver:%s", describeFrames(frames))
	}
	if got, want := outline(call(f, api.GetTree, api.StackRequest{Process: driverName, Goroutine: frames[len(frames)-1].Place.Goroutine})), "driver*(m1(m2"; !strings.HasPrefix(got, want) {
		t.Errorf("from the top, the tree is %s, want it to begin %s", got, want)
	}
}

func TestTreeMarksWhatWasOnlyStarted(t *testing.T) {
	f := debugBuild().start(t, "m1", "m2")
	f.breakAtLeaf(false)
	for pattern, want := range map[string]api.Tie{"direct": "", "pool": "", "nested": api.StartedBy} {
		f.send(requestRoute{{"direct", "grpc", "m1"}, {pattern, "grpc", "m2"}})
		f.stopped()
		if tree := rig.Ask[api.Call](f.Admin, "tree"); outline(tree) != "driver*(m1*(m2*))" || tree.Calls[0].Tie != "" || tree.Calls[0].Calls[0].Tie != want {
			t.Errorf("%s: got %s with %+v", pattern, outline(tree), tree.Calls[0].Calls)
		}
		f.resume()
		f.succeeded()
	}
}

// overtakeOnStream makes one message's goroutine hit while the goroutine that
// started it is serving the stream's next message.
func (f *fleet) overtakeOnStream() {
	f.send(requestRoute{{"direct", "shared", "m1"}, {"forget", "here", "m1"}})
	time.Sleep(15 * time.Millisecond) // for the reply, which frees the stream
	f.send(requestRoute{{"direct", "shared", "m1"}, {"direct", "body1", "m2"}, {"direct", "body1", "m2"}})
	for range 2 {
		f.stopped()
		f.verify(f.stack(""), always)
		f.resume()
	}
	f.succeeded()
	f.succeeded()
}

// load keeps random requests in flight, and kills members, until the test ends.
func (f *fleet) load(inFlight int, gap time.Duration) {
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	ctx := f.t.Context()
	running.Go(func() {
		random := rand.New(rand.NewPCG(*seed, 1))
		for sent := 0; fleettest.Sleep(ctx, gap) == nil; sent++ {
			if sent >= inFlight {
				select {
				case <-f.outcomes:
				case <-ctx.Done():
					return
				}
			}
			depth, patterns, transports, through := 1+random.IntN(8), allPatterns, allTransports, steadyMembers
			if random.IntN(2) == 0 {
				patterns, transports = gaplessPatterns, gaplessTransports
			}
			if random.IntN(3) == 0 {
				through = slices.Concat(steadyMembers, doomedMembers, []string{plainMember})
			}
			if random.IntN(100) == 0 {
				depth = 50
			}
			f.send(randomRoute(random, depth, patterns, transports, through, steadyMembers))
		}
	})
	running.Go(func() {
		kills := 0
		for ; fleettest.Sleep(ctx, 500*time.Millisecond) == nil; kills++ {
			name := doomedMembers[kills%len(doomedMembers)]
			if err := errors.Join(f.kill(name), f.launch(name)); err != nil {
				f.t.Errorf("replace %s: %v", name, err)
			}
		}
		f.t.Logf("killed %d members", kills)
	})
}

func avoidsDoomed(r requestRoute) bool { return !strings.Contains(r.String(), "doomed") }

// A stackTally counts the stacks with no gap, and the gaps of the rest.
type stackTally map[api.Gap]int

func (tally stackTally) add(frames []api.Frame, whole bool) {
	if whole {
		tally["whole"]++
	}
	for _, frame := range frames {
		if frame.Gap != "" {
			tally[frame.Gap]++
		}
	}
}

func startAll(t *testing.T) *fleet {
	return debugBuild().start(t, slices.Concat(steadyMembers, doomedMembers, []string{plainMember})...)
}

func TestStopsUnderLoad(t *testing.T) {
	f := startAll(t)
	f.breakAtLeaf(false)
	f.load(32, 0)
	tally := stackTally{}
	seen := 0
	for ; seen < *stacks && !t.Failed(); seen++ {
		f.stopped()
		frames := f.stack("")
		tally.add(frames, f.verify(frames, avoidsDoomed))
		f.resume()
	}
	t.Logf("%d stacks: %v", seen, tally)
}

// A capture has a time limit, so any frame may be a gap. None may be wrong.
func TestCapturesUnderLoad(t *testing.T) {
	f := startAll(t)
	f.marksMayBeUnread = true
	f.breakAtLeaf(true)
	f.load(32, 10*time.Millisecond)
	tally := stackTally{}
	request := api.HitsRequest{Wait: true}
	for seen := 0; seen < *stacks && !t.Failed(); {
		list := call(f, api.GetHits, request)
		for _, hit := range list.Hits {
			seen++
			if hit.Note != "" {
				tally["skipped"]++
				continue
			}
			frames := f.stack(hit.ID)
			if hasUnreadMark(frames[0]) {
				tally["late"]++
				continue
			}
			tally.add(frames, f.verify(frames, func(requestRoute) bool { return false }))
		}
		request.After = list.Next
	}
	if t.Logf("%v", tally); tally["whole"] == 0 {
		t.Error("no capture was whole")
	}
}

// wantCrashed checks the current stack of a route through m1, doomed1 and m2,
// and which processes it has above the crash.
func (f *fleet) wantCrashed(above ...string) {
	f.t.Helper()
	frames := f.stack("")
	f.verify(frames, avoidsDoomed)
	var got []string
	for _, frame := range frames {
		got = append(got, frame.Process+string(frame.Gap))
	}
	if want := append([]string{"m2", "doomed1crashed"}, above...); !slices.Equal(slices.Compact(got), want) {
		f.t.Errorf("want %v:%s", want, describeFrames(frames))
	}
}

func TestCrashDuringPause(t *testing.T) {
	t.Run("below a child", func(t *testing.T) { crashDuringPause(t, "fanout", "direct").wantCrashed("m1", driverName) })
	t.Run("with a context", func(t *testing.T) { crashDuringPause(t, "direct", "fanout").wantCrashed("m1", driverName) })
	// Such a goroutine may be on another's job, so its token names no caller's caller.
	t.Run("with none", func(t *testing.T) { crashDuringPause(t, "direct", "spawn").wantCrashed() })
	t.Run("in its own pool", func(t *testing.T) { crashDuringPause(t, "direct", "ownpool").wantCrashed() })
}

func crashDuringPause(t *testing.T, above, pattern string) *fleet {
	f := debugBuild().start(t, "m1", "m2", "doomed1")
	f.breakAtLeaf(false)
	f.send(requestRoute{{"direct", "grpc", "m1"}, {above, "http1", "doomed1"}, {pattern, "grpc", "m2"}})
	f.stopped()
	if !f.verify(f.stack(""), always) {
		t.Error("the stack has a gap before the crash")
	}
	rig.Check(t, f.kill("doomed1"))
	rig.Until(t, "the change of members is seen", func() bool {
		return !slices.ContainsFunc(call(f, api.GetStatus, api.None{}).Processes, func(p api.Process) bool { return p.Name == "doomed1" })
	})
	return f
}

// relay publishes a way to a member that shows neither side when the other hangs
// up, as when a machine loses power. It passes nothing on until open is closed.
func (f *fleet) relay(name, to string, open <-chan struct{}) (accepted <-chan struct{}) {
	l := rig.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := rig.Must(net.Dial("tcp", f.card(to).Addrs["http"]))
	f.t.Cleanup(func() { l.Close(); server.Close() })
	card := rig.Must(json.Marshal(memberCard{f.card(to).Key, map[string]string{"http": l.Addr().String()}}))
	rig.Check(f.t, os.WriteFile(filepath.Join(f.Dir, name+".json"), card, 0o600))
	arrived := make(chan struct{})
	go func() {
		client, err := l.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		request, err := http.ReadRequest(bufio.NewReader(client))
		if err != nil {
			return
		}
		text, _ := httputil.DumpRequest(request, true)
		close(arrived)
		<-open
		_, _ = server.Write(text)
		<-f.t.Context().Done()
	}()
	return arrived
}

// The caller dies, and another process takes its address, before its call arrives.
func TestCrashBeforePause(t *testing.T) {
	f := debugBuild().start(t, "m1", "m2", "doomed1")
	f.breakAtLeaf(false)
	now, later := make(chan struct{}), make(chan struct{})
	close(now)
	f.relay("to-doomed1", "doomed1", now)
	sent := f.relay("to-m2", "m2", later)
	f.send(requestRoute{{"direct", "grpc", "m1"}, {"direct", "http1", "to-doomed1"}, {"direct", "http1", "to-m2"}})
	f.routes[0][1].to, f.routes[0][2].to = "doomed1", "m2"
	select {
	case <-sent:
	case <-f.patient().Done():
		t.Fatal("the call was not made")
	}
	rig.Check(t, errors.Join(f.kill("doomed1"), f.launch("doomed1")))
	rig.Until(t, "the change of members is seen", func() bool {
		return slices.ContainsFunc(call(f, api.GetStatus, api.None{}).Processes, func(p api.Process) bool { return p.PID == f.members["doomed1"].Pid })
	})
	close(later)
	f.stopped()
	f.wantCrashed("m1", driverName)
	if frames := f.stack(""); !frames[slices.IndexFunc(frames, func(f api.Frame) bool { return f.Hop == 1 })].Forwarded || frames[0].Forwarded {
		t.Error("the relay is not shown")
	}
}

// outline writes each call as its process, or its gap, and stars those on the path.
func outline(c api.Call) string {
	return apitest.Outline(c, func(f api.Frame) string { return f.Process })
}

func TestTree(t *testing.T) {
	f := debugBuild().start(t, "m1", "m2", "m3")
	f.breakAtLeaf(false)
	// The reply of a flushed call waits a moment, in which the fan-out's two other calls arrive.
	route := requestRoute{{"direct", "grpc", "m1"}, {"fanout", "grpc", "m2"}, {"direct", "body1", "m3"}}
	const want, wantFromTop = "driver*(m1*(m1*(m2*(m3*)) m1(m2) m1(m2)))", "driver*(m1(m1(m2(m3)) m1(m2) m1(m2)))"
	var got api.Call
	for try := 0; try < 10 && (try == 0 || outline(got) != want); try++ {
		if try > 0 {
			f.resume()
			f.succeeded()
		}
		f.send(route)
		f.stopped()
		got = rig.Ask[api.Call](f.Admin, "tree")
	}
	if outline(got) != want {
		t.Fatalf("got %s, want %s", outline(got), want)
	}
	// From the top, the whole path is found by looking downward.
	got = call(f, api.GetTree, api.StackRequest{Process: driverName, Goroutine: got.Frames[0].Place.Goroutine})
	slices.SortFunc(got.Calls[0].Calls, func(a, b api.Call) int { return len(outline(b)) - len(outline(a)) })
	if outline(got) != wantFromTop {
		t.Errorf("got %s, want %s", outline(got), wantFromTop)
	}
}

// A tag counts where a context or the handler's own goroutine proves the request, and
// not in a goroutine that the request only started, or below one.
func TestMineNeedsProof(t *testing.T) {
	f := debugBuild().start(t, "m1", "m2")
	ada := f.Invite("ada", api.RoleDebug)
	routes := []string{"spawn/here/m1", "direct/here/m1", "pollpool/here/m1", "fanout/here/m1", "spawn/grpc/m2", "pool/grpc/m2"}
	address := "http://" + f.card("m1").Addrs["http"]
	send := func(id int) error {
		request := rig.Must(http.NewRequest(http.MethodPost, address, strings.NewReader(fmt.Sprint(id, " 0 ", routes[id]))))
		request.Header.Set("Lull-Tag", "ada")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	for _, kind := range [][]string{{"--log", "{mark}"}, {"--capture"}} {
		ada.Do(append([]string{"break", group, "main.leaf", "--mine"}, kind...)...)
		before := len(rig.Ask[api.HitList](ada, "hits").Hits)
		for id := range routes {
			rig.Check(t, send(id))
		}
		var ids []string
		rig.Until(t, "her requests have hit", func() bool {
			ids = nil
			for _, hit := range rig.Ask[api.HitList](ada, "hits").Hits[before:] {
				mark := strings.Trim(hit.Message, `"`)
				if mark == "" {
					mark = markIn(f.stack(hit.ID)[0])
				}
				id, _, _ := strings.Cut(mark, "/")
				ids = append(ids, id)
			}
			return slices.Contains(ids, "5") && slices.Contains(ids, "3") && slices.Contains(ids, "1") // captures come in any order
		})
		if slices.Sort(ids); !slices.Equal(ids, []string{"1", "3", "5"}) {
			t.Errorf("%v fired for the requests %v of %v", kind, ids, routes)
		}
		ada.Do("clear", "--all")
	}

	ada.Do("break", group, "main.leaf", "--mine")
	sent := make(chan error, 1)
	go func() { sent <- errors.Join(send(0), send(2), send(3)) }()
	if mark := markIn(f.stack(ada.Wait().ID)[0]); !strings.HasPrefix(mark, "3/") {
		t.Errorf("the fleet stopped for %s", mark)
	}
	ada.Finish()
	rig.Check(t, <-sent)
}
