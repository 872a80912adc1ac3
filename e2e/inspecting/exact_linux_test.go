package inspecting

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var long = flag.Bool("long", false, "100,000 hits, 1,000 new members, and 1,000 faults; takes about 15 minutes")

func size(short, full int) int {
	if *long {
		return full
	}
	return short
}

// killAgent kills a host's agent, and waits for the watchdog's next one to join.
func (d *depots) killAgent(host *fleettest.Host) {
	d.t.Helper()
	old := rig.Must(host.AgentPID(d.t.Context()))
	rig.Check(d.t, syscall.Kill(old, syscall.SIGKILL))
	rig.Until(d.t, "the agent is back", func() bool {
		pid, err := host.AgentPID(d.t.Context())
		return err == nil && pid != old && pid != 0
	})
}

// load keeps some members passing the line in tally, on several threads at once,
// and checks their replies. The function that it returns ends that.
func (d *depots) load(pause time.Duration, members ...*member) (stop func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var clients sync.WaitGroup
	for _, m := range members {
		for range 4 {
			clients.Go(func() {
				for fleettest.Sleep(ctx, pause) == nil {
					if sum := m.get("tally", 10); sum != "45" {
						d.t.Errorf("%s answered %s", m.name, sum)
						return
					}
				}
			})
		}
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	d.t.Cleanup(stop)
	return stop
}

// A follower reads the hits by cursor, on a new connection for every page.
type follower struct {
	cursor api.Cursor
	counts map[string]int // by process
	seen   map[string]bool
}

func (f *follower) catchUp(d *depots) {
	for more := true; more; {
		connection := d.API()
		page, err := api.GetHits.Call(d.t.Context(), connection, api.HitsRequest{After: f.cursor})
		if connection.Close(); err != nil {
			return // the coordinator is down
		}
		for _, hit := range page.Hits {
			if f.seen[hit.ID] {
				d.t.Errorf("hit %s came twice", hit.ID)
			}
			f.seen[hit.ID] = true
			f.counts[hit.Process]++
		}
		f.cursor, more = page.Next, page.More
	}
}

// expect waits until the hits that have been read equal the lines' own counters.
func (f *follower) expect(d *depots, want map[string]int) {
	d.t.Helper()
	for deadline := time.Now().Add(rig.Patience); !maps.Equal(f.counts, want) && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		f.catchUp(d)
	}
	f.catchUp(d)
	for name := range want {
		equal(d.t, "hits in "+name, f.counts[name], want[name])
	}
	equal(d.t, "processes with hits", len(f.counts), len(want))
}

func newFollower() *follower { return &follower{counts: map[string]int{}, seen: map[string]bool{}} }

func (m *member) passes() int { return rig.Must(strconv.Atoi(m.get("passes", 0))) }

func TestHitsEqualTheLinesCounters(t *testing.T) {
	for _, kind := range [][]string{{"--capture"}, {"--log", "{i}"}} {
		t.Run(kind[0][2:], func(t *testing.T) {
			d, f, want := start(t, woven(), woven()), newFollower(), map[string]int{}
			d.arm(mark("tally"), kind...)
			stop := d.load(50*time.Millisecond, d.members...)
			faults := []func(){
				func() { d.killAgent(d.Hosts[0]) },
				func() { rig.Check(t, d.Coordinator.Restart()) },
				func() { d.killAgent(d.Hosts[1]) },
			}
			round := 0
			for ; round < len(faults) || len(f.seen) < size(5_000, 100_000); round++ {
				// This member's last hits are still in its ring when it dies.
				brief := d.launch(woven())
				equal(t, "the sum", brief.get("tally", 100), "4950")
				want[brief.name] = brief.passes()
				rig.Check(t, brief.Signal(syscall.SIGKILL))
				faults[round%len(faults)]()
				rig.Must(d.Fleet.Until(t.Context(), func(s api.Status) bool { return len(s.Hosts) == 2 && !s.Hosts[0].Silent && !s.Hosts[1].Silent }))
				f.catchUp(d)
			}
			stop()
			for _, m := range d.members {
				want[m.name] = m.passes()
			}
			f.expect(d, want)
			t.Logf("%d hits, through %d faults", len(f.seen), round)
		})
	}
}

func TestNewMembersHitOnTheirFirstRequest(t *testing.T) {
	d, f, want := start(t, woven()), newFollower(), map[string]int{}
	d.arm(mark("quote"), "--capture")
	for range size(20, 1000) {
		m := d.launch(woven())
		equal(t, "the reply", m.get("quote", 1), "13")
		want[m.name] = 1
		fleettest.Stop(m.Process)
	}
	f.expect(d, want)
}

func TestAMemberThatEndsAsItIsArmedLeavesTheBreakpointStanding(t *testing.T) {
	d := start(t, woven())
	for round := range 40 {
		m := d.members[len(d.members)-1]
		killer := time.AfterFunc(time.Duration(round)*time.Millisecond, func() { _ = m.Kill() })
		d.arm(mark("quote"), "--capture")
		if killer.Stop() {
			rig.Check(t, m.Kill())
		}
		m.Wait()
		d.Do("clear", "--all")
		d.members = append(d.members, d.launch(woven()))
	}
}

func TestNoServiceDiesOfATrap(t *testing.T) {
	d := start(t, woven(), woven())
	stop := d.load(time.Millisecond, d.members...)
	kinds := [][]string{{"--if", "i < 0"}, {"--if", `string(rune(i)) == ""`}, {"--log", "{i}", "--if", "i == 1"}, {"--capture", "--if", "i == 2"}}
	for round := range size(12, 1000) {
		d.arm(mark("tally"), kinds[round%len(kinds)]...)
		if round%3 == 0 || *long {
			d.killAgent(d.Hosts[round/len(kinds)%2])
		}
		d.Do("clear", "--all")
	}
	stop()
	if len(d.hits()) == 0 {
		t.Error("nothing hit, so nothing was tested")
	}
	for _, m := range d.members {
		equal(t, fmt.Sprint(m.name, "'s last reply"), m.get("tally", 5), "10")
	}
}
