package release

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

var previous = flag.String("previous", "", "a binary of the last release, for the tests of an upgrade")

// A lone coordinator is upgraded after its agent was killed. The services take breakpoints before they restart, and afterwards.
func TestUpgradeStrandsNoHitOrTrap(t *testing.T) {
	needPrevious(t)
	old := newDesk(t, *previous)
	next := old.with("v9.0.0")
	shop := old.buildShop()
	coordinator, ticket := old.startCoordinator()
	watchdog := old.start("host", "agent", "--join", ticket)
	startShop := func(d desk) (services []*fleettest.Process) {
		for _, service := range []string{"pricing", "checkout"} {
			_ = os.Remove(filepath.Join(old.dir, service+".address")) // there is none at first
			services = append(services, d.start("host", "run", "--group", service, "--", shop, service, filepath.Clean(old.dir)))
			old.addressOf(service)
		}
		return services
	}
	services := startShop(old)
	order := func() {
		response, err := http.Get("http://" + old.addressOf("checkout") + "/?quantity=6")
		rig.Check(t, err)
		defer response.Body.Close()
		rig.Must(io.Copy(io.Discard, response.Body))
	}
	old.user("admin").Do("break", "pricing", "main.quote", "--capture")
	old.user("admin").Do("break", "pricing", "main.quote", "--log", "passed", "--hit-count", "% 2")
	for range 6 {
		order()
	}
	awaitHits := func(u rig.User, count int) {
		rig.Until(t, fmt.Sprint(count, " hits are listed"), func() bool { return len(rig.Ask[api.HitList](u, "hits").Hits) == count })
	}
	awaitHits(old.user("admin"), 6+3)
	old.user("admin").Do("clear", "--all")
	old.user("admin").Do("break", "pricing", "main.quote", "--if", "quantity == 9")
	agent := rig.Must(proc.Identify(rig.Ask[api.Status](old.user("admin"), "status").Hosts[0].AgentPID))
	rig.Check(t, syscall.Kill(watchdog.Pid, syscall.SIGKILL))
	rig.Until(t, "the agent follows its watchdog", func() bool { return !agent.Alive() })
	fleettest.Stop(coordinator)

	next.start("admin", "coordinator")
	next.start("host", "agent")
	admin := next.user("admin")
	next.await("the services are back", func(s api.Status) bool { return len(s.Processes) == 2 && !s.Hosts[0].Silent })
	awaitHits(admin, 6+3)
	order()
	admin.Do("pause")
	admin.Do("continue")
	order()
	var stopped sync.WaitGroup // by the breakpoint that the last release armed
	stopped.Go(func() {
		if response, err := http.Get("http://" + old.addressOf("checkout") + "/?quantity=9"); err != nil || response.Body.Close() != nil {
			t.Errorf("the stopped request failed: %v", err)
		}
	})
	admin.Wait()
	if got := admin.Print("quantity"); got != "9" {
		t.Errorf("the stop has the quantity %s", got)
	}
	admin.Finish()
	stopped.Wait()
	admin.Do("break", "pricing", "main.quote", "--capture")
	order()
	awaitHits(admin, 6+3+2)
	admin.Do("clear", "--all")
	if slices.ContainsFunc(services, hasExited) {
		t.Error("a service has exited")
	}

	for _, service := range services {
		fleettest.Stop(service)
	}
	startShop(next)
	admin.Do("break", "pricing", "main.quote", "--capture")
	order()
	awaitHits(admin, 6+3+3)
}
