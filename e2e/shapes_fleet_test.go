//go:build linux

package e2e

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/rpc"
)

const (
	shapesGroup    = "shapes"
	shapesPatience = time.Minute
)

type shapesSuite struct {
	lull, woven, plain string
	// marksMayBeUnread is for optimised builds and captures, in which a variable may say that it is unavailable.
	marksMayBeUnread bool
}

// A shapesFleet is the fleet in testdata/shapes on three hosts, and its driver.
type shapesFleet struct {
	shapesSuite
	*fleettest.Fleet
	t       *testing.T
	dir     string
	api     *rpc.Client
	members map[string]*fleettest.Process
	driver  io.Writer
	// outcomes has the error text of each request that has ended, or "<nil>".
	outcomes chan string

	mu     sync.Mutex
	routes []shapeRoute // by id
}

type shapeCard struct {
	Key   string            `json:"key"`
	Addrs map[string]string `json:"addrs"`
}

func orFail[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		failOn(t, err)
		return value
	}
}

func failOn(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startHosts starts an empty fleet, and returns its folder.
func startHosts(t *testing.T, lull string, hosts int) (*fleettest.Fleet, string) {
	dir := orFail(fleettest.TempDir())(t)
	t.Cleanup(func() { os.RemoveAll(dir) })
	fleet := orFail(fleettest.Start(t.Context(), fleettest.Config{Lull: lull, Dir: dir, Hosts: hosts}))(t)
	t.Cleanup(func() {
		fleet.Close()
		if t.Failed() {
			t.Log(fleet.Logs())
		}
	})
	return fleet, dir
}

func (s shapesSuite) start(t *testing.T, members ...string) *shapesFleet {
	f := &shapesFleet{shapesSuite: s, t: t, members: map[string]*fleettest.Process{}, outcomes: make(chan string, 1000)}
	f.Fleet, f.dir = startHosts(t, s.lull, 3)
	f.api = orFail(home.Home(f.Home).Client())(t)
	for _, name := range members {
		failOn(t, f.launch(name))
	}

	cmd := f.Hosts[0].Command(t.Context(), "run", "--group", shapeDriver, "--name", shapeDriver, "--", s.woven, "drive", f.dir, shapeDriver)
	cmd.Stderr = os.Stderr
	f.driver = orFail(cmd.StdinPipe())(t)
	lines := bufio.NewScanner(orFail(cmd.StdoutPipe())(t))
	failOn(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
	go func() {
		for lines.Scan() {
			if words := strings.SplitN(lines.Text(), " ", 3); words[0] == "done" {
				f.outcomes <- words[2]
			}
		}
	}()
	for _, name := range append(members, shapeDriver) {
		f.card(name)
	}
	return f
}

// launch starts a member, on the host that its name picks.
func (f *shapesFleet) launch(name string) error {
	program := f.woven
	if name == plainMember {
		program = f.plain
	}
	p, err := f.Hosts[int(name[len(name)-1])%len(f.Hosts)].Launch(shapesGroup, name, program, "serve", f.dir, name)
	f.members[name] = p
	return err
}

func (f *shapesFleet) kill(name string) error {
	err := f.members[name].Kill()
	f.members[name].Wait()
	return err
}

// card waits until a member is ready.
func (f *shapesFleet) card(name string) (card shapeCard) {
	f.t.Helper()
	for ctx := f.patient(); ; {
		if text, err := os.ReadFile(filepath.Join(f.dir, name+".json")); err == nil {
			failOn(f.t, json.Unmarshal(text, &card))
			return card
		}
		failOn(f.t, fleettest.Sleep(ctx, 10*time.Millisecond))
	}
}

func (f *shapesFleet) patient() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), shapesPatience)
	f.t.Cleanup(cancel)
	return ctx
}

// send starts a request. It is safe for concurrent use.
func (f *shapesFleet) send(route shapeRoute) {
	f.mu.Lock()
	defer f.mu.Unlock()
	fmt.Fprintln(f.driver, len(f.routes), 0, route)
	f.routes = append(f.routes, route)
}

func (f *shapesFleet) breakAtLeaf(capture bool) {
	f.t.Helper()
	orFail(api.Break.Call(f.patient(), f.api, api.BreakpointSpec{Group: shapesGroup, Location: "main.leaf", Capture: capture}))(f.t)
}

// stopped waits for a hit.
func (f *shapesFleet) stopped() {
	f.t.Helper()
	orFail(api.Wait.Call(f.patient(), f.api, api.None{}))(f.t)
}

func (f *shapesFleet) stack(hit string) []api.Frame {
	f.t.Helper()
	return orFail(api.GetStack.Call(f.patient(), f.api, api.StackRequest{Hit: hit, Detail: api.Detail{Locals: true}}))(f.t).Frames
}

func (f *shapesFleet) resume() {
	f.t.Helper()
	orFail(api.Continue.Call(f.patient(), f.api, api.ContinueRequest{}))(f.t)
}

// verify checks a stack against the route of the request that its first frame
// names, and reports whether it has no gap.
func (f *shapesFleet) verify(frames []api.Frame, exact func(shapeRoute) bool) (whole bool) {
	f.t.Helper()
	mark, _ := markIn(frames[0])
	idText, _, _ := strings.Cut(mark, "/")
	id, err := strconv.Atoi(idText)
	if err != nil {
		f.t.Fatalf("the hit has no mark:%s", describeFrames(frames))
	}
	if !f.marksMayBeUnread && slices.ContainsFunc(frames, hasUnreadMark) {
		f.t.Errorf("a mark is unavailable:%s", describeFrames(frames))
	}
	f.mu.Lock()
	route := f.routes[id]
	f.mu.Unlock()
	truth, keys := route.trueFrames(), map[string]string{}
	for _, frame := range truth {
		if keys[frame.member] == "" {
			keys[frame.member] = f.card(frame.member).Key
		}
	}
	whole, err = checkStack(frames, truth, func(want trueFrame) string {
		place := fmt.Sprintf("%d/%d", id, want.depth)
		sum := sha256.Sum256([]byte(keys[want.member] + place))
		return fmt.Sprintf("%s/%x", place, sum[:8])
	}, exact(route))
	if err != nil {
		f.t.Errorf("route %v: %v%s", route, err, describeFrames(frames))
	}
	return whole
}

func always(shapeRoute) bool { return true }

// follow sends one request, and checks its stack.
func (f *shapesFleet) follow(route shapeRoute) (whole bool) {
	f.t.Helper()
	f.send(route)
	f.stopped()
	whole = f.verify(f.stack(""), always)
	f.resume()
	f.succeeded()
	return whole
}

// succeeded waits for a request to end well.
func (f *shapesFleet) succeeded() {
	f.t.Helper()
	select {
	case outcome := <-f.outcomes:
		if outcome != "<nil>" {
			f.t.Errorf("a request failed: %s", outcome)
		}
	case <-f.patient().Done():
		f.t.Fatal("a request did not end")
	}
}
