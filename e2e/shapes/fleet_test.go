//go:build linux

package shapes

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

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
)

const (
	group  = "shapes"
	source = "testdata/shapes"
)

func TestMain(m *testing.M) { rig.Main(m) }

// A build is the test fleet's program.
type build struct {
	woven string
	// marksMayBeUnread is for optimised builds and captures, in which a variable may say that it is unavailable.
	marksMayBeUnread bool
}

// A fleet is the fleet in testdata/shapes on three hosts, and its driver.
type fleet struct {
	build
	rig.Fleet
	t       *testing.T
	api     *rpc.Client
	members map[string]*fleettest.Process
	driver  io.Writer
	// outcomes has the error text of each request that has ended, or "<nil>".
	outcomes chan string

	mu     sync.Mutex
	routes []requestRoute // by id
}

type memberCard struct {
	Key   string            `json:"key"`
	Addrs map[string]string `json:"addrs"`
}

func debugBuild() build {
	return build{woven: rig.Program(rig.Lull(), source, "--debug-main")}
}

func (s build) start(t *testing.T, members ...string) *fleet {
	f := &fleet{build: s, t: t, members: map[string]*fleettest.Process{}, outcomes: make(chan string, 1000)}
	f.Fleet = rig.Start(t, fleettest.Config{Hosts: 3})
	f.api = f.Admin.API()
	for _, name := range members {
		rig.Check(t, f.launch(name))
	}

	cmd := f.Hosts[0].Command(t.Context(), "run", "--group", driverName, "--name", driverName, "--", s.woven, "drive", f.Dir, driverName)
	cmd.Stderr = os.Stderr
	f.driver = rig.Must(cmd.StdinPipe())
	lines := bufio.NewScanner(rig.Must(cmd.StdoutPipe()))
	rig.Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
	go func() {
		for lines.Scan() {
			if words := strings.SplitN(lines.Text(), " ", 3); words[0] == "done" {
				f.outcomes <- words[2]
			}
		}
	}()
	for _, name := range append(members, driverName) {
		f.card(name)
	}
	return f
}

// launch starts a member, on the host that its name picks.
func (f *fleet) launch(name string) error {
	program := f.woven
	if name == plainMember {
		program = rig.Program("go", source)
	}
	p, err := f.Hosts[int(name[len(name)-1])%len(f.Hosts)].Launch(group, name, program, "serve", f.Dir, name)
	f.members[name] = p
	return err
}

func (f *fleet) kill(name string) error {
	err := f.members[name].Kill()
	f.members[name].Wait()
	return err
}

// card waits until a member is ready.
func (f *fleet) card(name string) (card memberCard) {
	f.t.Helper()
	rig.Until(f.t, name+" is ready", func() bool {
		text, err := os.ReadFile(filepath.Join(f.Dir, name+".json"))
		return err == nil && json.Unmarshal(text, &card) == nil
	})
	return card
}

func (f *fleet) patient() context.Context {
	ctx, cancel := context.WithTimeout(f.t.Context(), rig.Patience)
	f.t.Cleanup(cancel)
	return ctx
}

// call makes an API call that must succeed.
func call[Request, Reply any](f *fleet, method rpc.Method[Request, Reply], request Request) Reply {
	f.t.Helper()
	reply, err := method.Call(f.patient(), f.api, request)
	rig.Check(f.t, err)
	return reply
}

// send starts a request. It is safe for concurrent use.
func (f *fleet) send(route requestRoute) {
	f.mu.Lock()
	defer f.mu.Unlock()
	fmt.Fprintln(f.driver, len(f.routes), 0, route)
	f.routes = append(f.routes, route)
}

func (f *fleet) breakAtLeaf(capture bool) {
	f.t.Helper()
	call(f, api.Break, api.BreakpointSpec{Group: group, Location: "main.leaf", Capture: capture})
}

// stopped waits for a hit.
func (f *fleet) stopped() {
	f.t.Helper()
	call(f, api.Wait, api.None{})
}

func (f *fleet) stack(hit string) []api.Frame {
	f.t.Helper()
	return call(f, api.GetStack, api.StackRequest{Hit: hit, Detail: api.Detail{Locals: true}}).Frames
}

func (f *fleet) resume() {
	f.t.Helper()
	call(f, api.Continue, api.ContinueRequest{})
}

// verify checks a stack against the route of the request that its first frame
// names, and reports whether it has no gap.
func (f *fleet) verify(frames []api.Frame, exact func(requestRoute) bool) (whole bool) {
	f.t.Helper()
	mark := markIn(frames[0])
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
	truth, keys := route.trueFrames(f.marksMayBeUnread), map[string]string{}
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

func always(requestRoute) bool { return true }

// follow sends one request, and checks its stack.
func (f *fleet) follow(route requestRoute) (whole bool) {
	f.t.Helper()
	f.send(route)
	f.stopped()
	whole = f.verify(f.stack(""), always)
	f.resume()
	f.succeeded()
	return whole
}

// succeeded waits for a request to end well.
func (f *fleet) succeeded() {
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
