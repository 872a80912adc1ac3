package sharing

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/agent/peers"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/fleettest"
)

// The command waits 2 s for its silent peer. Its time limit leaves room for a loaded machine, and the cut outlasts it.
func TestACommandOnACutOffHostStartsWithoutItsSilentPeer(t *testing.T) {
	if !commandSucceedsAfterACut(t, 0, "5") {
		t.Error("it did not succeed within 5 s")
	}
}

// The host has had time to find out that its peer is silent.
func TestACommandLongAfterACutMeetsItsTimeLimit(t *testing.T) {
	if !commandSucceedsAfterACut(t, 3*peers.Timeout, "1.5") {
		t.Error("it did not succeed within 1.5 s")
	}
}

func TestACommandJustAfterACutMeetsItsTimeLimit(t *testing.T) {
	var showed error
	if !commandSucceedsAfterACut(t, 0, "1") {
		showed = errors.New("it did not succeed within 1 s")
	}
	knownbug.Expect(t, "cut-host-stalls-command", showed)
}

// commandSucceedsAfterACut starts a Go command some time after its host was cut off, with a limit in seconds.
func commandSucceedsAfterACut(t *testing.T, after time.Duration, limit string) bool {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 2, Proxies: true})}
	_, address := c.launch(c.Hosts[0], "near", counterProgram())
	far, start, outcome := c.Hosts[1], filepath.Join(c.Dir, "start"), filepath.Join(c.Dir, "outcome")
	const script = `until [ -e "$2" ]; do sleep 0.1; done; timeout "$4" "$0" "$1"; echo "exit $?." >"$3"`
	rig.Must(far.Launch("jobs", "jobs", "sh", "-c", script, rig.Program(rig.Lull(), "e2e/sharing/testdata/job"), address, start, outcome, limit))
	c.awaitStatus("the script is a member", func(s api.Status) bool { return len(s.Processes) >= 2 })
	silent := []int{c.Hosts[0].Pid, rig.Must(c.Hosts[0].AgentPID(t.Context()))} // peers call each other past the proxies
	signal := func(s syscall.Signal) {
		for _, pid := range silent {
			_ = syscall.Kill(pid, s) // the watchdog may replace its agent as it wakes
		}
	}
	c.Network.Isolate(far.Name)
	signal(syscall.SIGSTOP)
	time.Sleep(after)
	rig.Check(t, os.WriteFile(start, nil, 0o600))
	rig.Until(t, "the command ends", func() bool { return fileHas(outcome, ".") })
	signal(syscall.SIGCONT)
	c.Network.Reset()
	return fileHas(outcome, "exit 0.")
}
