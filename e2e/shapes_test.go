//go:build linux

package e2e

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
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

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var (
	shapesStacks = flag.Int("shapes.stacks", 200, "how many stacks TestShapes checks under load")
	shapesSeed   = flag.Uint64("shapes.seed", 1, "the seed of its routes")

	steadyMembers = []string{"m1", "m2", "m3", "m4"}
	doomedMembers = []string{"doomed1", "doomed2"}
)

func TestShapes(t *testing.T) {
	bin := t.TempDir()
	s := shapesSuite{woven: filepath.Join(bin, "woven"), plain: filepath.Join(bin, "plain")}
	s.lull = orFail(fleettest.BuildLull(t.Context(), bin))(t)
	failOn(t, fleettest.Build(t.Context(), s.lull, "testdata/shapes", "--debug-main", "-o", s.woven))
	failOn(t, fleettest.Build(t.Context(), "go", "testdata/shapes", "-o", s.plain))
	t.Run("EachShape", s.eachShape)
	t.Run("StopsUnderLoad", s.stopsUnderLoad)
	t.Run("CapturesUnderLoad", s.capturesUnderLoad)
	t.Run("CrashDuringPause", s.crashDuringPause)
	t.Run("CrashBeforePause", s.crashBeforePause)
	t.Run("Tree", s.tree)
}

func (s shapesSuite) eachShape(t *testing.T) {
	f := s.start(t, "m1", "m2", plainMember)
	f.breakAtLeaf(false)
	enter := shapeStep{"direct", "grpc", "m1"}
	for _, transport := range shapeTransports {
		route := shapeRoute{enter, {"direct", transport, "m2"}}
		// A caller that is caught between two reads is a gap, but seldom.
		whole := transport == "abandon"
		for try := 0; try < 5 && (try == 0 || !whole); try++ {
			whole = f.follow(route) || whole
		}
		if !whole {
			t.Errorf("route %v never gave a whole stack", route)
		}
	}
	if f.follow(shapeRoute{enter, {"direct", "shared", "m2"}}) {
		t.Error("the second request on a stream was traced")
	}
	f.overtakeOnStream()
	for _, pattern := range shapePatterns {
		for _, transport := range []string{"http1", "grpc", "here"} {
			f.follow(shapeRoute{enter, {pattern, transport, "m1"}})
		}
		f.follow(shapeRoute{{"direct", "chat", "m1"}, {pattern, "grpc", "m2"}})
	}
	for _, transport := range []string{"http1", "h2", "grpc"} {
		f.follow(shapeRoute{enter, {"direct", transport, plainMember}, {"direct", transport, "m2"}})
	}
	members := []string{"m1", "m2"}
	f.follow(randomRoute(rand.New(rand.NewPCG(*shapesSeed, 0)), 50, gaplessPatterns, gaplessTransports, members, members))
}

// overtakeOnStream makes one message's goroutine hit while the goroutine that
// started it is serving the stream's next message.
func (f *shapesFleet) overtakeOnStream() {
	f.send(shapeRoute{{"direct", "shared", "m1"}, {"forget", "here", "m1"}})
	time.Sleep(15 * time.Millisecond) // for the reply, which frees the stream
	f.send(shapeRoute{{"direct", "shared", "m1"}, {"direct", "body1", "m2"}, {"direct", "body1", "m2"}})
	for range 2 {
		f.stopped()
		f.verify(f.stack(""), always)
		f.resume()
	}
	f.succeeded()
	f.succeeded()
}

// load keeps random requests in flight, and kills members, until the test ends.
func (f *shapesFleet) load(inFlight int, gap time.Duration) {
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	ctx := f.t.Context()
	running.Go(func() {
		random := rand.New(rand.NewPCG(*shapesSeed, 1))
		for sent := 0; fleettest.Sleep(ctx, gap) == nil; sent++ {
			if sent >= inFlight {
				select {
				case <-f.outcomes:
				case <-ctx.Done():
					return
				}
			}
			depth, patterns, transports, through := 1+random.IntN(8), shapePatterns, shapeTransports, steadyMembers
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

func avoidsDoomed(r shapeRoute) bool { return !strings.Contains(r.String(), "doomed") }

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

func (s shapesSuite) startAll(t *testing.T) *shapesFleet {
	return s.start(t, slices.Concat(steadyMembers, doomedMembers, []string{plainMember})...)
}

func (s shapesSuite) stopsUnderLoad(t *testing.T) {
	f := s.startAll(t)
	f.breakAtLeaf(false)
	f.load(32, 0)
	tally := stackTally{}
	for i := 0; i < *shapesStacks && !t.Failed(); i++ {
		f.stopped()
		frames := f.stack("")
		tally.add(frames, f.verify(frames, avoidsDoomed))
		f.resume()
	}
	t.Logf("%d stacks: %v", *shapesStacks, tally)
}

// A capture has a time limit, so any frame may be a gap. None may be wrong.
func (s shapesSuite) capturesUnderLoad(t *testing.T) {
	s.marksMayBeUnread = true
	f := s.startAll(t)
	f.breakAtLeaf(true)
	f.load(32, 10*time.Millisecond)
	tally := stackTally{}
	request := api.HitsRequest{Wait: true}
	for seen := 0; seen < *shapesStacks && !t.Failed(); {
		list := orFail(api.GetHits.Call(f.patient(), f.api, request))(t)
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
			tally.add(frames, f.verify(frames, func(shapeRoute) bool { return false }))
		}
		request.After = list.Next
	}
	if t.Logf("%v", tally); tally["whole"] == 0 {
		t.Error("no capture was whole")
	}
}

// wantCrashed checks the current stack of a route through m1, doomed1 and m2.
func (f *shapesFleet) wantCrashed() {
	f.t.Helper()
	frames := f.stack("")
	f.verify(frames, avoidsDoomed)
	var got []string
	for _, frame := range frames {
		got = append(got, frame.Process+string(frame.Gap))
	}
	if want := []string{"m2", "doomed1crashed", "m1", shapeDriver}; !slices.Equal(slices.Compact(got), want) {
		f.t.Errorf("want %v:%s", want, describeFrames(frames))
	}
}

func (s shapesSuite) crashDuringPause(t *testing.T) {
	f := s.start(t, "m1", "m2", "doomed1")
	f.breakAtLeaf(false)
	f.send(shapeRoute{{"direct", "grpc", "m1"}, {"fanout", "http1", "doomed1"}, {"direct", "grpc", "m2"}})
	f.stopped()
	if !f.verify(f.stack(""), always) {
		t.Error("the stack has a gap before the crash")
	}
	failOn(t, f.kill("doomed1"))
	orFail(f.Until(f.patient(), func(s api.Status) bool {
		return !slices.ContainsFunc(s.Processes, func(p api.Process) bool { return p.Name == "doomed1" })
	}))(t)
	f.wantCrashed()
}

// relay publishes a way to a member that shows neither side when the other hangs
// up, as when a machine loses power. It passes nothing on until open is closed.
func (f *shapesFleet) relay(name, to string, open <-chan struct{}) (accepted <-chan struct{}) {
	l := orFail(net.Listen("tcp", "127.0.0.1:0"))(f.t)
	server := orFail(net.Dial("tcp", f.card(to).Addrs["http"]))(f.t)
	f.t.Cleanup(func() { l.Close(); server.Close() })
	card := orFail(json.Marshal(shapeCard{f.card(to).Key, map[string]string{"http": l.Addr().String()}}))(f.t)
	failOn(f.t, os.WriteFile(filepath.Join(f.dir, name+".json"), card, 0o600))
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
func (s shapesSuite) crashBeforePause(t *testing.T) {
	f := s.start(t, "m1", "m2", "doomed1")
	f.breakAtLeaf(false)
	now, later := make(chan struct{}), make(chan struct{})
	close(now)
	f.relay("to-doomed1", "doomed1", now)
	sent := f.relay("to-m2", "m2", later)
	f.send(shapeRoute{{"direct", "grpc", "m1"}, {"direct", "http1", "to-doomed1"}, {"direct", "http1", "to-m2"}})
	f.routes[0][1].to, f.routes[0][2].to = "doomed1", "m2"
	select {
	case <-sent:
	case <-f.patient().Done():
		t.Fatal("the call was not made")
	}
	failOn(t, errors.Join(f.kill("doomed1"), f.launch("doomed1")))
	orFail(f.Until(f.patient(), func(s api.Status) bool {
		return slices.ContainsFunc(s.Processes, func(p api.Process) bool { return p.PID == f.members["doomed1"].Pid })
	}))(t)
	close(later)
	f.stopped()
	f.wantCrashed()
}

// outline writes each call as its process, or its gap, and stars those on the path.
func outline(c api.Call) string {
	text := cmp.Or(string(c.Frames[0].Gap), c.Frames[0].Process)
	if c.OnPath {
		text += "*"
	}
	var below []string
	for _, call := range c.Calls {
		below = append(below, outline(call))
	}
	if below != nil {
		text += "(" + strings.Join(below, " ") + ")"
	}
	return text
}

func (s shapesSuite) tree(t *testing.T) {
	f := s.start(t, "m1", "m2", "m3")
	f.breakAtLeaf(false)
	// The reply of a flushed call waits a moment, in which the fan-out's two other calls arrive.
	route := shapeRoute{{"direct", "grpc", "m1"}, {"fanout", "grpc", "m2"}, {"direct", "body1", "m3"}}
	const want, wantFromTop = "driver*(m1*(m2*(m3*) m1(m2) m1(m2)))", "driver*(m1(m1(m2(m3)) m1(m2) m1(m2)))"
	var got api.Call
	for try := 0; try < 10 && (try == 0 || outline(got) != want); try++ {
		if try > 0 {
			f.resume()
			f.succeeded()
		}
		f.send(route)
		f.stopped()
		got = orFail(fleettest.Ask[api.Call](f.patient(), f.Client, "tree"))(t)
	}
	if outline(got) != want {
		t.Fatalf("got %s, want %s", outline(got), want)
	}
	// From the top, the whole path is found by looking downward.
	got = orFail(api.GetTree.Call(f.patient(), f.api, api.StackRequest{Process: shapeDriver, Goroutine: got.Frames[0].Place.Goroutine}))(t)
	slices.SortFunc(got.Calls[0].Calls, func(a, b api.Call) int { return len(outline(b)) - len(outline(a)) })
	if outline(got) != wantFromTop {
		t.Errorf("got %s, want %s", outline(got), wantFromTop)
	}
}
