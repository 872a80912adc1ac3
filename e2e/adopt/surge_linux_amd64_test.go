package adopt

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// Each surge loses two agents: one while it starts services, and the next while
// it finishes what the first left. Every other surge is cut short by a pause too.
func TestSurgesOutliveTheirAgents(t *testing.T) {
	const surges, size = 6, 30
	r, random := newSite(t), rand.New(rand.NewPCG(3, 4))
	wrappers := [][]string{nil, {"sh", "-c", `exec "$@"`, "sh"}, {"env", "PATH=/none:/usr/bin:/bin", "env"}}
	program, control := service(), r.Admin.API()
	r.start(nil, "--", program, "127.0.0.1:0") // an idle host takes no part in a pause
	r.process(isService)
	r.pause()
	r.Admin.Do("break", "api", "main.boot", "--log", "boot")
	r.Admin.Do("break", "api", "main.quote", "--log", "{sku}")
	for surge := range surges {
		agent := r.agentAfter(0)
		addresses := map[string]string{} // by name
		var members []*fleettest.Process
		for i := range size {
			name, address := fmt.Sprintf("api-%d-%d", surge, i), freeAddress()
			addresses[name] = address
			members = append(members, rig.Must(r.host.Launch("api", name, slices.Concat(wrappers[i%len(wrappers)], []string{program, address})...)))
		}
		paused := surge%2 == 1
		if paused {
			rig.Must(api.Pause.Call(t.Context(), control, api.PauseRequest{}))
		}
		for range 2 {
			time.Sleep(time.Duration(random.Int64N(int64(30 * time.Millisecond))))
			rig.Check(t, unix.Kill(agent, unix.SIGKILL))
			agent = r.agentAfter(agent)
		}
		if paused {
			rig.Until(t, "the new agent has joined", func() bool { pid, _ := r.host.AgentPID(t.Context()); return pid == agent })
			r.Admin.Do("continue")
		}
		for name, address := range addresses {
			r.wantFleetTime(address)
			if got := get(address, "/quote?"+name); got != "quote "+name {
				t.Fatalf("%s answered %q", name, got)
			}
		}
		rig.Until(t, "every member has hit on starting and on its first request", func() bool {
			hits := map[string]int{}
			for _, hit := range rig.Ask[struct{ Hits []api.Hit }](r.Admin, "hits").Hits {
				if addresses[hit.Process] != "" {
					hits[hit.Process+" "+hit.Function]++
				}
			}
			return len(hits) == 2*size
		})
		fleettest.Stop(members...)
	}
}

// agentAfter returns the pid of the host's agent as soon as another than old listens.
func (r site) agentAfter(old int) (pid int) {
	rig.Until(r.T, "an agent listens", func() bool {
		socket := rig.Must(unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
		defer func() { _ = unix.Close(socket) }()
		if unix.Connect(socket, &unix.SockaddrUnix{Name: home.Home(r.host.Home).AgentSocket()}) != nil {
			return false
		}
		pid = int(rig.Must(unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)).Pid)
		return pid != old
	})
	return pid
}
