package sharing

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/home"
)

// tallied is a fleet whose line has a logpoint, a capture and a stop with hit
// counts. Each request's word is the number that its pass should get.
type tallied struct {
	counters
	passes int
	want   []string // each hit's breakpoint and word
}

// arm sets breakpoints 1 to 4. The last lists every pass, so it shows when one has been counted.
func (c *tallied) arm() {
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", "% 3")
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--hit-count", "2")
	c.Admin.Do("break", "counter", "main.serve", "--hit-count", "5")
	c.Admin.Do("break", "counter", "main.serve", "--log", "{word}", "--hit-count", ">= 1")
}

// pass sends the next request, and waits for its hits.
func (c *tallied) pass(member int) {
	c.T.Helper()
	reply := c.begin(member)
	if c.passes == 5 {
		c.Admin.Wait()
		c.Admin.Do("continue")
	}
	<-reply
	c.expectHits()
}

func (c *tallied) begin(member int) <-chan string {
	c.passes++
	for breakpoint, fires := range map[int]bool{1: c.passes%3 == 0, 2: c.passes == 2, 3: c.passes == 5, 4: true} {
		if fires {
			c.want = append(c.want, fmt.Sprint(breakpoint, ":", c.passes))
		}
	}
	return c.send(member, strconv.Itoa(c.passes), "")
}

func (c *tallied) expectHits() {
	c.T.Helper()
	var got []string
	listed := map[int]int{}
	for _, hit := range awaitHits(c.Admin, len(c.want)) {
		word := hit.Message
		if hit.Kind != api.HitLog {
			word = c.Admin.Print("word", "--hit", hit.ID)
		}
		got = append(got, fmt.Sprint(hit.Breakpoint, ":", strings.Trim(word, `"`)))
		listed[hit.Breakpoint]++
	}
	slices.Sort(got)
	if slices.Sort(c.want); !slices.Equal(got, c.want) {
		c.T.Fatalf("after %d passes the hits are %v, want %v", c.passes, got, c.want)
	}
	for _, breakpoint := range rig.Ask[api.BreakpointList](c.Admin, "breakpoints").Breakpoints {
		if breakpoint.Hits != listed[breakpoint.ID] {
			c.T.Fatalf("breakpoint %d counts %d hits, and %d are listed", breakpoint.ID, breakpoint.Hits, listed[breakpoint.ID])
		}
	}
}

func (c *tallied) restartCoordinator(disk string, old []byte) {
	c.Coordinator.Crash()
	rig.Check(c.T, damages[disk](home.Home(c.Coordinator.Home).CoordinatorDB(), old))
	rig.Check(c.T, c.Coordinator.Restart())
	rig.Must(c.Until(c.T.Context(), func(api.Status) bool { return true }))
}

// The hosts take turns, so no order in which they restore is the order of their passes.
func startTallied(t *testing.T) (c *tallied, oldDisk []byte) {
	c = &tallied{counters: startThree(t)}
	c.arm()
	oldDisk = rig.Must(os.ReadFile(home.Home(c.Coordinator.Home).CoordinatorDB()))
	for n := range 7 {
		c.pass(n % 2)
	}
	return c, oldDisk
}

func TestHitCountsOutliveTheCoordinatorsDisk(t *testing.T) {
	for disk := range damages {
		t.Run(disk, func(t *testing.T) {
			c, old := startTallied(t)
			c.restartCoordinator(disk, old)
			c.expectHits()
			for n := range 6 {
				c.pass(n % 2)
			}
		})
	}
}

func TestHitCountsOutliveOneLostDiskAfterAnother(t *testing.T) {
	c, _ := startTallied(t)
	host := c.Hosts[0]
	file := home.Home(host.Home).AgentDB()
	hits := awaitHits(c.Admin, 1)
	crashAgent(t, host)
	rig.Check(t, os.Remove(file))
	rig.Check(t, host.Restart())
	rig.Until(t, "the hits are on the agent's disk again", func() bool {
		data, _ := os.ReadFile(file)
		return !slices.ContainsFunc(hits, func(hit api.Hit) bool { return hit.Host == host.Name && !bytes.Contains(data, []byte(hit.ID)) })
	})
	c.pass(0) // its hit is written after those, so they are whole
	c.restartCoordinator("empty", nil)
	c.expectHits()
	c.pass(1)
}

// The host asks for the pass's number, and never reads the answer.
func TestRebootSkipsNoNumber(t *testing.T) {
	for _, name := range []string{"kept --capture", "lost --capture", "kept --log={word}", "lost --log={word}"} {
		t.Run(name, func(t *testing.T) {
			disk, kind, _ := strings.Cut(name, " ")
			c := startCounters(t)
			host, file := c.Hosts[0], home.Home(c.Hosts[0].Home).AgentDB()
			c.Admin.Do("break", "counter", "main.serve", kind, "--hit-count", "2")
			<-c.send(0, "first", "")
			c.awaitPasses(1)
			agent := rig.Must(host.AgentPID(t.Context()))
			rig.Halt(t, c.Coordinator.Pid)
			<-c.send(0, "second", "")
			awaitOnDisk(t, file, `-2","breakpoint"`)
			<-c.send(0, "uncounted", "")
			awaitOnDisk(t, file, `-3","breakpoint"`) // so the last write is whole
			rig.Halt(t, host.Pid)
			rig.Halt(t, agent)
			rig.Check(t, c.Coordinator.Signal(syscall.SIGCONT))
			rig.Check(t, host.LoseMemory())
			if disk == "lost" {
				rig.Check(t, os.Remove(file))
			}
			rig.Check(t, host.Restart())
			want := []string{`"second"`, `"third"`} // if the coordinator never had its record
			if disk == "kept" {
				want = want[:1]
				awaitHits(c.Admin, 1)
			}
			<-c.send(1, "third", "")
			awaitHits(c.Admin, 1)
			<-c.send(1, "fourth", "")
			if disk == "kept" {
				c.awaitPasses(5)
			}
			c.Admin.Do("clear", "--all")
			wordOf := func(hit api.Hit) string {
				if hit.Kind == api.HitLog {
					return strconv.Quote(hit.Message)
				}
				return c.Admin.Print("word", "--hit", hit.ID)
			}
			if hits := awaitHits(c.Admin, 1); len(hits) != 1 || !slices.Contains(want, wordOf(hits[0])) {
				t.Errorf("the hits are %+v, want only one of %s", hits, want)
			}
		})
	}
}

// The host that has the last pass is away when the leader loses its disk.
func TestACountGoesOnWhileAHostThatHasOldPassesIsAway(t *testing.T) {
	c, _ := startTallied(t)
	crashAgent(t, c.Hosts[0])
	c.restartCoordinator("empty", nil)
	c.expectSilent(c.Hosts[0])
	c.pass(1)
	c.pass(1)
	rig.Check(t, c.Hosts[0].Restart())
	c.awaitProcesses(2)
	for n := range 3 {
		c.pass(n % 2)
	}
}
