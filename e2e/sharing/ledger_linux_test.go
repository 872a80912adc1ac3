package sharing

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

var ledgerSeeds = flag.Uint64("ledger-seeds", 2, "how many seeds TestEachPassIsAccountedFor tries")

// A ledger is the services' own record of their passes.
type ledger struct {
	counters
	random   *rand.Rand
	passes   []string // the host of each, in order
	rebooted map[string]bool
}

func TestEachPassIsAccountedFor(t *testing.T) {
	t.Parallel()
	for seed := range *ledgerSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config := fleettest.Config{Hosts: 2}
			if seed%8 == 1 {
				config.Coordinators = 3
			}
			l := &ledger{counters: countersIn(t, config), random: rand.New(rand.NewPCG(seed, 0)), rebooted: map[string]bool{}}
			times := 2 + l.random.IntN(8)
			l.Admin.Do("break", "counter", "main.serve", "--capture")
			l.Admin.Do("break", "counter", "main.serve", "--capture", "--times", fmt.Sprint(times))
			l.outage(t)
			l.Admin.Do("disable", "1")
			l.Admin.Do("enable", "1")
			l.outage(t)
			l.Admin.Do("clear", "--all")
			var last string
			defer func() { t.Log(last) }()
			rig.Until(t, "the list agrees with the services", func() bool {
				last = l.difference(t, times)
				return last == ""
			})
		})
	}
}

func (l *ledger) pass(count int) {
	host := l.random.IntN(len(l.Hosts))
	for range count {
		<-l.send(host, "word", "")
		l.passes = append(l.passes, l.Hosts[host].Name)
	}
	time.Sleep(30 * time.Millisecond) // more than two hosts' clocks may differ by
}

// outage has passes wait for a leader, while one of their hosts has a fault.
func (l *ledger) outage(t *testing.T) {
	for _, coordinator := range l.Coordinators {
		coordinator.Crash()
	}
	at := l.random.IntN(len(l.Hosts))
	host, disk := l.Hosts[at], home.Home(l.Hosts[at].Home).AgentDB()
	fault := []string{"none", "kill", "old disk", "empty disk", "reboot"}[l.random.IntN(5)]
	t.Log(host.Name, fault)
	var old []byte
	for i := range 5 {
		if l.pass(1); i == 1 && fault == "old disk" {
			killAgentAndWatchdog(t, host)
			old = rig.Must(os.ReadFile(disk))
			rig.Check(t, host.Restart())
		}
	}
	l.pass(300 * l.random.IntN(2))
	switch fault {
	case "kill":
		killAgentAndWatchdog(t, host)
	case "old disk":
		killAgentAndWatchdog(t, host)
		rig.Check(t, os.WriteFile(disk, old, 0o600))
	case "empty disk":
		killAgentAndWatchdog(t, host)
		rig.Check(t, os.Remove(disk))
	case "reboot":
		l.rebooted[host.Name] = true
		rig.Check(t, host.LoseMemory())
	}
	if fault != "none" {
		rig.Check(t, host.Restart())
	}
	for _, coordinator := range l.Coordinators {
		rig.Check(t, coordinator.Restart())
	}
	l.awaitStatus("both hosts are back", func(s api.Status) bool {
		return len(s.Hosts) == 2 && !s.Hosts[0].Silent && !s.Hosts[1].Silent
	})
	if fault == "reboot" {
		_, l.addresses[at] = l.launch(host, fmt.Sprint("counter-", len(l.passes)), counterProgram())
	}
}

// difference says how the list differs from the ledger, if it does.
func (l *ledger) difference(t *testing.T, times int) string {
	list, err := fleettest.Ask[struct {
		Hits, Undecided []api.Hit
		Notes           []string
	}](t.Context(), l.Client, "hits")
	if err != nil {
		return err.Error()
	}
	for _, host := range l.Hosts {
		onHost := func(passes []string) int {
			return len(slices.DeleteFunc(slices.Clone(passes), func(name string) bool { return name != host.Name }))
		}
		listed, lastCounted := map[int]int{}, 0
		for _, hit := range slices.Concat(list.Hits, list.Undecided) {
			if hit.Host != host.Name {
				continue
			}
			if listed[hit.Breakpoint] += max(1, hit.Passes); hit.Breakpoint == 2 {
				_, place, _ := strings.Cut(hit.ID, "-")
				lastCounted = max(lastCounted, (rig.Must(strconv.Atoi(place))+1)/2) // each pass has two places in its ring
			}
		}
		all, first := onHost(l.passes), onHost(l.passes[:times])
		isNamed := strings.Contains(strings.Join(list.Notes, ""), host.Name+" was lost")
		switch {
		case isNamed != l.rebooted[host.Name]:
			return fmt.Sprintf("%v rebooted, and the notes are %q", l.rebooted, list.Notes)
		case listed[1] > all || listed[1] < all && !isNamed:
			return fmt.Sprintf("%s had %d passes, and %d are listed, with the undecided %+v", host.Name, all, listed[1], list.Undecided)
		case len(l.rebooted) == 0 && (listed[2] != first || lastCounted != first):
			return fmt.Sprintf("%s had %d of the first passes, but has %d hits up to its pass %d, with the undecided %+v", host.Name, first, listed[2], lastCounted, list.Undecided)
		}
	}
	if counted := len(slices.DeleteFunc(list.Hits, func(hit api.Hit) bool { return hit.Breakpoint != 2 })); counted > times {
		return fmt.Sprintf("--times %d has %d hits", times, counted)
	}
	return ""
}

// killAgentAndWatchdog needs no coordinator.
func killAgentAndWatchdog(t *testing.T, host *fleettest.Host) {
	rig.Halt(t, host.Pid)
	var agents []proc.ID
	for _, file := range rig.Must(filepath.Glob(proc.Path(host.Pid, "task/*/children"))) {
		for _, pid := range strings.Fields(string(rig.Must(os.ReadFile(file)))) {
			agent := rig.Must(proc.Identify(rig.Must(strconv.Atoi(pid))))
			rig.Check(t, syscall.Kill(agent.Pid, syscall.SIGKILL))
			agents = append(agents, agent)
		}
	}
	host.Crash()
	rig.Until(t, "the agent has ended", func() bool { return !slices.ContainsFunc(agents, proc.ID.Alive) })
}
