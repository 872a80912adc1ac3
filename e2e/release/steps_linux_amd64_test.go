package release

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// The breakpoints are disabled while the daemons are upgraded and the services rebuilt.
func TestUpgradeStepsLoseNoPassOrPause(t *testing.T) {
	needPrevious(t)
	old := newDesk(t, *previous)
	next := old.with("v9.0.0")
	coordinator, ticket := old.startCoordinator()
	agent := old.start("host", "agent", "--join", ticket)
	startShop := func(d desk) (services []*fleettest.Process) {
		rig.Check(t, os.RemoveAll(filepath.Join(d.dir, "source")))
		shop := d.buildShop()
		for _, service := range []string{"pricing", "checkout"} {
			_ = os.Remove(filepath.Join(d.dir, service+".address")) // there is none at first
			services = append(services, d.start("host", "run", "--group", service, "--", shop, service, filepath.Clean(d.dir)))
			d.addressOf(service)
		}
		return services
	}
	order := func(d desk, times, wantHits int) {
		t.Helper()
		for range times {
			response, err := http.Get("http://" + d.addressOf("checkout") + "/?quantity=6")
			rig.Check(t, err)
			rig.Check(t, response.Body.Close())
		}
		rig.Until(t, fmt.Sprint(wantHits, " hits are listed"), func() bool { return len(rig.Ask[api.HitList](d.user("admin"), "hits").Hits) == wantHits })
	}
	services := startShop(old)
	rig.Check(t, syscall.Mkfifo(filepath.Join(old.dir, "go"), 0o644))
	// Once it is told to, this starts a command, and then writes how many milliseconds that was ahead.
	old.start("host", "run", "--group", "shell", "--", "bash", "-c",
		`read <go; echo 1 >started.address; its=$(date +%s%3N); own=${EPOCHREALTIME/[.,]/}; echo $((its - own / 1000)) >ahead.address`)
	old.await("the shell has joined", hasGroup("shell"))
	admin := old.user("admin")
	admin.Do("break", "pricing", "main.quote", "--log", "each")
	admin.Do("break", "pricing", "main.quote", "--log", "fourth", "--hit-count", "% 4")
	order(old, 3, 3)
	admin.Do("pause")
	time.Sleep(time.Second) // which real time is then ahead by, at least
	admin.Do("continue")

	admin.Do("disable", "1")
	admin.Do("disable", "2")
	fleettest.Stop(coordinator)
	next.start("admin", "coordinator")
	fleettest.Stop(agent)
	rig.Check(t, os.WriteFile(filepath.Join(old.dir, "go"), nil, 0o600))
	old.addressOf("started")
	next.start("host", "agent")
	if ahead := rig.Must(strconv.Atoi(strings.TrimSpace(old.addressOf("ahead")))); ahead > 0 {
		t.Errorf("a command was ahead of its parent by %d ms", ahead)
	}
	next.await("the services have joined", hasGroup("pricing"))
	order(next, 2, 3)
	fleettest.Stop(services...)
	startShop(next)
	admin = next.user("admin")
	admin.Do("enable", "1")
	admin.Do("enable", "2")
	order(next, 1, 4+1)
	order(next, 4, 8+2)
}
