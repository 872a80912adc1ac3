package adopt

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/proc"
)

const (
	patience = time.Minute
	// pauseLength is the least lag that a pause leaves on the fleet's clock.
	pauseLength = time.Second
	nobody      = 65534
)

// The binaries, in a folder that every user can read.
var lull, service string

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "adopt"))
	defer func() { _ = os.RemoveAll(dir) }()
	must(0, os.Chmod(dir, 0o755))
	ctx := context.Background()
	lull, service = must(fleettest.BuildLull(ctx, dir)), filepath.Join(dir, "service")
	must(0, fleettest.Build(ctx, "go", ".", "-o", service, "./e2e/adopt/testdata/service"))
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is a fleet of one host.
type rig struct {
	*testing.T
	fleet *fleettest.Fleet
	host  *fleettest.Host
	dir   string
}

func newRig(t *testing.T, agentArgs ...string) rig {
	t.Parallel()
	dir := must(fleettest.TempDir())
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	fleet, err := fleettest.Start(t.Context(), fleettest.Config{Lull: lull, Dir: dir, Hosts: 1, AgentArgs: agentArgs})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if fleet.Close(); t.Failed() {
			t.Log(fleet.Logs())
		}
	})
	return rig{t, fleet, fleet.Hosts[0], dir}
}

// start runs a command with the host's home. prefix comes before `lull run`, and
// args after its group and name.
func (r rig) start(prefix []string, args ...string) {
	cmd := r.host.Command(context.Background(), append([]string{"run", "--group", "api", "--name", "api1"}, args...)...)
	if prefix != nil {
		cmd.Path, cmd.Args = prefix[0], append(prefix, cmd.Args...)
	}
	r.host.Adopt(must(fleettest.Background(cmd, filepath.Join(r.dir, "api1.log"))))
	r.Cleanup(func() { // wrappers do not pass signals on
		status, _ := r.fleet.Status(context.Background())
		for _, p := range status.Processes {
			_ = unix.Kill(p.PID, unix.SIGKILL)
		}
	})
}

func ask[Result any](r rig, command string, args ...string) Result {
	r.Helper()
	result, err := fleettest.Ask[Result](r.Context(), r.fleet.Client, command, args...)
	if err != nil {
		r.Fatal(err)
	}
	return result
}

func (r rig) do(command string, args ...string) { r.Helper(); ask[struct{}](r, command, args...) }

func (r rig) until(what string, ok func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("never happened: ", what)
		}
	}
}

// process waits for the status to list a process that matches.
func (r rig) process(match func(api.Process) bool) (found api.Process) {
	r.Helper()
	r.until("the process is listed", func() bool {
		processes := ask[api.Status](r, "status").Processes
		i := slices.IndexFunc(processes, match)
		if i >= 0 {
			found = processes[i]
		}
		return i >= 0
	})
	return found
}

func isService(p api.Process) bool { return p.Executable == service }

// pause checks that each process is stopped during a pause.
func (r rig) pause(pids ...int) {
	r.Helper()
	r.do("pause")
	for _, pid := range pids {
		r.until("process "+strconv.Itoa(pid)+" is frozen", func() bool { return isFrozen(pid) })
	}
	time.Sleep(pauseLength)
	r.do("continue")
}

func isFrozen(pid int) bool {
	tids, err := proc.Threads(pid)
	return err == nil && !slices.ContainsFunc(tids, func(tid int) bool { stat, _ := proc.ReadStat(tid); return stat.State != 't' })
}

// lag waits for a service to answer, and returns how far its clock is behind at least.
func (r rig) lag(address string) (lag time.Duration) {
	r.Helper()
	r.until(address+" answers", func() bool {
		asked := time.Now()
		nanos, err := strconv.ParseInt(get(address, "/now"), 10, 64)
		lag = asked.Sub(time.Unix(0, nanos))
		return err == nil
	})
	return lag
}

func (r rig) wantFleetTime(address string) {
	r.Helper()
	if lag := r.lag(address); lag < pauseLength/2 {
		r.Errorf("the service at %s is only %v behind real time after a pause", address, lag)
	}
}

// debug breaks on a request to a service, and reads its argument.
func (r rig) debug(address, name string, members int) {
	r.Helper()
	if b := ask[api.Breakpoint](r, "break", "api", "main.quote"); b.Armed != members || len(b.Unarmed) > 0 {
		r.Errorf("breakpoint %+v, want %d armed", b, members)
	}
	reply := make(chan string, 1)
	go func() { reply <- get(address, "/quote?crate") }()
	if hit := ask[api.FleetState](r, "wait").Hit; hit == nil || hit.Process != name {
		r.Fatalf("hit %+v, want one in %s", hit, name)
	}
	if v := ask[api.Variable](r, "print", "sku"); v.Value != `"crate"` {
		r.Errorf("sku is %+v", v)
	}
	r.do("clear", "--all")
	r.do("continue")
	if got := <-reply; got != "quote crate" {
		r.Errorf("the request got %q", got)
	}
}

var client = http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}

// get returns the body of a reply, or the error.
func get(address, path string) string {
	response, err := client.Get("http://" + address + path)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

func freeAddress() string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = l.Close() }()
	return l.Addr().String()
}
