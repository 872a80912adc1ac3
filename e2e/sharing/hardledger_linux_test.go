package sharing

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

var hardLedgerSeeds = flag.Uint64("hard-ledger-seeds", 1, "how many seeds TestFloodsCountsAndConditionsAreAccountedFor tries")

// The breakpoints of a hardLedger.
const (
	atEveryPass = 1 + iota
	atEverySeventh
	atFirstYeses // its condition needs a reader
)

// floodPasses is more than keep their places in a ring while they wait for a coordinator.
const floodPasses = 4500

// A hardLedger is the services' own record of their passes.
type hardLedger struct {
	counters
	random    *rand.Rand
	passes    []wordedPass
	times     int
	losesDisk bool
}

type wordedPass struct{ host, word string }

func TestFloodsCountsAndConditionsAreAccountedFor(t *testing.T) {
	t.Parallel()
	faults := []string{"cloned disk", "kill", "old disk", "empty disk", "none"}
	for seed := range *hardLedgerSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, fault := rand.New(rand.NewPCG(seed, 1)), faults[seed%5]
			l := &hardLedger{counters: countersOn(t, 1+int(seed%2)), random: random, times: 1 + random.IntN(4), losesDisk: fault == "old disk" || fault == "empty disk"}
			l.Admin.Do("break", "counter", "main.serve", "--capture")
			l.Admin.Do("break", "counter", "main.serve", "--capture", "--hit-count", "% 7")
			l.Admin.Do("break", "counter", "main.serve", "--capture", "--if", `len(word) < 4 && word+"." == "yes."`, "--times", fmt.Sprint(l.times))
			l.outage(t, fault)
			if random.IntN(2) == 0 {
				l.Admin.Do("clear", "--all")
			}
			var last string
			defer func() { t.Log(fault, last) }()
			rig.Until(t, "the list agrees with the services", func() bool {
				last = l.difference(t)
				return last == ""
			})
		})
	}
}

func (l *hardLedger) pass(host, count int, word string) {
	for range count {
		<-l.send(host, word, "")
		l.passes = append(l.passes, wordedPass{l.Hosts[host].Name, word})
	}
	time.Sleep(30 * time.Millisecond) // more than two hosts' clocks may differ by
}

func (l *hardLedger) passAFew() {
	for range 4 {
		l.pass(l.random.IntN(len(l.Hosts)), 1, []string{"yes", "yes", "no"}[l.random.IntN(3)])
	}
}

// outage has a flood wait for the coordinator, on a host that then has a fault.
func (l *hardLedger) outage(t *testing.T, fault string) {
	l.Coordinator.Crash()
	at := l.random.IntN(len(l.Hosts))
	host, disk := l.Hosts[at], home.Home(l.Hosts[at].Home).AgentDB()
	l.passAFew()
	var image []byte
	if fault == "old disk" || fault == "cloned disk" {
		killAgentAndWatchdog(t, host)
		image = rig.Must(os.ReadFile(disk))
		rig.Check(t, host.Restart())
	}
	l.pass(at, floodPasses, "flood")
	l.passAFew()
	if fault == "kill" || l.losesDisk {
		killAgentAndWatchdog(t, host)
		switch fault {
		case "old disk":
			rig.Check(t, os.WriteFile(disk, image, 0o600))
		case "empty disk":
			rig.Check(t, os.Remove(disk))
		}
		rig.Check(t, host.Restart())
	}
	rig.Check(t, l.Coordinator.Restart())
	l.awaitHosts(len(l.Hosts))
	if fault == "cloned disk" {
		l.startClone(t, host, image)
		l.awaitHosts(len(l.Hosts) + 1)
	}
	l.passAFew()
}

func (l *hardLedger) awaitHosts(count int) {
	l.awaitStatus("the hosts have joined", func(s api.Status) bool {
		return len(s.Hosts) == count && !slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Silent || h.AgentPID == 0 })
	})
}

func (l *hardLedger) startClone(t *testing.T, of *fleettest.Host, image []byte) {
	clone := fleettest.Client{Binary: of.Binary, Home: filepath.Join(l.Dir, "clone")}
	rig.Check(t, os.Mkdir(clone.Home, 0o700))
	rig.Check(t, os.WriteFile(home.Home(clone.Home).AgentDB(), image, 0o600))
	ticket := strings.TrimSpace(l.Admin.Do("invite", "--host"))
	command := clone.Command(context.WithoutCancel(t.Context()), "agent", "--join", ticket, "--listen", rig.Must(fleettest.FreeAddress()).String())
	agent := rig.Must(fleettest.Background(command, clone.Home+".log"))
	t.Cleanup(func() { fleettest.Stop(agent) })
}

// An account is what the list says of one breakpoint.
type account struct {
	hits, undecided int
	lastPlace       int   // in any ring
	perhapsLost     int   // passes in runs that say they may be too long
	picked, unsure  []int // the hits and the undecided passes that could be found in the ledger, by index
}

// accounts finds each entry's pass by its place in its ring, where every pass begins with a hit of atEveryPass.
func (l *hardLedger) accounts(entries []api.Hit) (all [atFirstYeses + 1]account) {
	placeOf := func(hit api.Hit) int {
		_, place, _ := strings.Cut(hit.ID, "-")
		return rig.Must(strconv.Atoi(place))
	}
	slices.SortFunc(entries, func(a, b api.Hit) int { return cmp.Compare(placeOf(a), placeOf(b)) })
	indexes, seen := map[string][]int{}, map[string]int{}
	for i, pass := range l.passes {
		indexes[pass.host] = append(indexes[pass.host], i)
	}
	for _, e := range entries {
		a := &all[e.Breakpoint]
		found := &a.unsure
		switch {
		case e.Kind != api.HitUndecided:
			a.hits, found = a.hits+1, &a.picked
		case e.Note == api.AtMostOnLostDisk:
			a.perhapsLost += e.Passes
		default:
			a.undecided += max(1, e.Passes)
		}
		if e.Breakpoint == atEveryPass && e.Passes == 0 {
			seen[e.Host]++
			a.lastPlace = placeOf(e)
		}
		if n := seen[e.Host]; e.Passes == 0 && n > 0 && n <= len(indexes[e.Host]) {
			*found = append(*found, indexes[e.Host][n-1])
		}
	}
	for i := range all {
		slices.Sort(all[i].picked)
	}
	return all
}

// difference says how the list differs from the ledger, if it does.
func (l *hardLedger) difference(t *testing.T) string {
	list, err := fleettest.Ask[struct{ Hits, Undecided []api.Hit }](t.Context(), l.Client, "hits")
	if err != nil {
		return err.Error()
	}
	all, passes := l.accounts(slices.Concat(list.Hits, list.Undecided)), len(l.passes)
	every, seventh, yeses := all[atEveryPass], all[atEverySeventh], all[atFirstYeses]
	var sevenths, firstYeses []int
	for i, pass := range l.passes {
		if i%7 == 6 {
			sevenths = append(sevenths, i)
		}
		if pass.word == "yes" && (every.hits < passes || !slices.Contains(yeses.unsure, i)) {
			firstYeses = append(firstYeses, i)
		}
	}
	leastYeses := min(l.times, len(firstYeses)-yeses.undecided-yeses.perhapsLost)
	firstYeses = firstYeses[:min(l.times, len(firstYeses))]
	isWhole, counted := every.hits == passes, passes-seventh.undecided
	// Lost passes are counted as far as they are sure to be misses.
	least, most := (counted-seventh.perhapsLost)/7, min(passes, counted+6)/7
	if len(l.Hosts) == 1 && every.lastPlace < passes*3/2 { // the process had a share, so its ring and the runs have only hits
		most = passes/7 - seventh.undecided
		least = most - seventh.perhapsLost
	}
	var wrong string
	switch {
	case !l.losesDisk && (!isWhole || counted-seventh.perhapsLost < passes):
		wrong = "passes are missing though no disk was lost"
	case every.hits+every.undecided > passes, every.hits+every.undecided+every.perhapsLost < passes:
		wrong = "the passes do not add up"
	case seventh.hits > most, seventh.hits < least:
		wrong = "the hit count has the wrong number of hits"
	case isWhole && seventh.undecided+seventh.perhapsLost == 0 && len(l.Hosts) == 1 && !slices.Equal(seventh.picked, sevenths): // several hosts' shares are numbered first
		wrong = "the hit count has picked the wrong passes"
	case yeses.hits > len(firstYeses), yeses.hits < leastYeses,
		isWhole && yeses.undecided+yeses.perhapsLost == len(yeses.unsure) && !slices.Equal(yeses.picked, firstYeses):
		wrong = fmt.Sprintf("the condition has picked %v, and not %v", yeses.picked, firstYeses)
	default:
		return ""
	}
	return fmt.Sprintf("%s: %d passes have %d, %d and %d hits, with the undecided %+v", wrong, passes, every.hits, seventh.hits, yeses.hits, list.Undecided)
}
