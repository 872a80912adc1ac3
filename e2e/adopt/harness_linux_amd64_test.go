package adopt

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

const (
	// pauseLength is the least lag that a pause leaves on the fleet's clock.
	pauseLength = time.Second
	nobody      = 65534
)

func TestMain(m *testing.M) { rig.Main(m) }

func service() string { return rig.Program("go", "e2e/adopt/testdata/service") }

// A site is a fleet of one host.
type site struct {
	rig.Fleet
	host *fleettest.Host
}

func newSite(t *testing.T, agentArgs ...string) site {
	t.Parallel()
	fleet := rig.Start(t, fleettest.Config{Hosts: 1, AgentArgs: agentArgs})
	return site{fleet, fleet.Hosts[0]}
}

// start runs a command with the host's home. prefix comes before `lull run`, and
// args after its group and name.
func (r site) start(prefix []string, args ...string) {
	cmd := r.host.Command(context.Background(), append([]string{"run", "--group", "api", "--name", "api1"}, args...)...)
	if prefix != nil {
		cmd.Path, cmd.Args = prefix[0], append(prefix, cmd.Args...)
	}
	r.host.Adopt(rig.Must(fleettest.Background(cmd, filepath.Join(r.Dir, "api1.log"))))
	r.T.Cleanup(func() { // wrappers do not pass signals on
		status, _ := r.Status(context.Background())
		for _, p := range status.Processes {
			_ = unix.Kill(p.PID, unix.SIGKILL)
		}
	})
}

// process waits for the status to list a process that matches.
func (r site) process(match func(api.Process) bool) (found api.Process) {
	r.T.Helper()
	rig.Until(r.T, "the process is listed", func() bool {
		processes := rig.Ask[api.Status](r.Admin, "status").Processes
		i := slices.IndexFunc(processes, match)
		if i >= 0 {
			found = processes[i]
		}
		return i >= 0
	})
	return found
}

func isService(p api.Process) bool { return p.Executable == service() }

// pause checks that each process is stopped during a pause.
func (r site) pause(pids ...int) {
	r.T.Helper()
	r.Admin.Do("pause")
	for _, pid := range pids {
		rig.Until(r.T, "process "+strconv.Itoa(pid)+" is frozen", func() bool { return isFrozen(pid) })
	}
	time.Sleep(pauseLength)
	r.Admin.Do("continue")
}

func isFrozen(pid int) bool {
	tids, err := proc.Threads(pid)
	return err == nil && !slices.ContainsFunc(tids, func(tid int) bool { stat, _ := proc.ReadStat(tid); return stat.State != 't' })
}

// lag waits for a service to answer, and returns how far its clock is behind at least.
func (r site) lag(address string) (lag time.Duration) {
	r.T.Helper()
	rig.Until(r.T, address+" answers", func() bool {
		asked := time.Now()
		nanos, err := strconv.ParseInt(get(address, "/now"), 10, 64)
		lag = asked.Sub(time.Unix(0, nanos))
		return err == nil
	})
	return lag
}

func (r site) wantFleetTime(address string) {
	r.T.Helper()
	if lag := r.lag(address); lag < pauseLength/2 {
		r.T.Errorf("the service at %s is only %v behind real time after a pause", address, lag)
	}
}

// debug breaks on a request to a service, and reads its argument.
func (r site) debug(address string, members int) {
	const name = "api1"
	r.T.Helper()
	if b := rig.Ask[api.Breakpoint](r.Admin, "break", "api", "main.quote"); b.Armed != members || len(b.Unarmed) > 0 {
		r.T.Errorf("breakpoint %+v, want %d armed", b, members)
	}
	reply := make(chan string, 1)
	go func() { reply <- get(address, "/quote?crate") }()
	if hit := rig.Ask[api.FleetState](r.Admin, "wait").Hit; hit == nil || hit.Process != name {
		r.T.Fatalf("hit %+v, want one in %s", hit, name)
	}
	if v := rig.Ask[api.Variable](r.Admin, "print", "sku"); v.Value != `"crate"` {
		r.T.Errorf("sku is %+v", v)
	}
	r.Admin.Do("clear", "--all")
	r.Admin.Do("continue")
	if got := <-reply; got != "quote crate" {
		r.T.Errorf("the request got %q", got)
	}
}

var client = http.Client{Timeout: rig.Patience, Transport: &http.Transport{DisableKeepAlives: true}}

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

func freeAddress() string { return rig.Must(fleettest.FreeAddress()).String() }
