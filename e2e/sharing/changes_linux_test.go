package sharing

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/fleettest"
)

var (
	changeRuns = flag.Int("changes", len(changes), "how many changes of the coordinators are struck by a fault, each in a fleet of its own")
	cutRuns    = flag.Int("cuts", 0, "how many more are struck by a cut of the network; this needs root, nft, and a network namespace of its own")
)

// A change of a fleet's coordinators. Begin returns those that have yet to catch up. No other may lose its disk, since that would be a second loss.
var changes = []struct {
	name         string
	coordinators int
	begin        func(*changing) (newcomers []*fleettest.Daemon)
}{
	{"join", 1, func(c *changing) []*fleettest.Daemon {
		rig.Check(c.T, c.StartCoordinators(c.T.Context(), 2))
		return c.Coordinators[1:]
	}},
	{"replacement", 3, func(c *changing) []*fleettest.Daemon {
		lost := c.pick(c.Coordinators)
		lost.Crash()
		c.awaitStatus("another leads", func(api.Status) bool { return true })
		c.Admin.Do("forget", lost.Address)
		c.Coordinators = slices.DeleteFunc(c.Coordinators, func(d *fleettest.Daemon) bool { return d == lost })
		rig.Check(c.T, c.StartCoordinators(c.T.Context(), 1))
		return c.Coordinators[2:]
	}},
	{"catch-up", 3, func(c *changing) []*fleettest.Daemon {
		empty := c.pick(c.Coordinators)
		rig.Check(c.T, empty.LoseDisk())
		rig.Check(c.T, empty.Restart())
		return []*fleettest.Daemon{empty}
	}},
	{"restore", 3, func(c *changing) []*fleettest.Daemon {
		c.stopWriting()
		return c.goOnWith(c.pick(c.Coordinators), "--restore", c.saveBackup())
	}},
	{"alone", 3, func(c *changing) []*fleettest.Daemon {
		c.stopWriting()
		return c.goOnWith(c.leader(), "--alone")
	}},
}

// changing is a fleet in which users are invited all the time.
type changing struct {
	counters
	*rand.Rand
	tried       int
	confirmed   []string
	stopWriting func()
}

func (c *changing) pick(among []*fleettest.Daemon) *fleettest.Daemon {
	return among[c.IntN(len(among))]
}

// dawdle waits for a random time, as often under 100 ms as over it. It only places a fault.
func (c *changing) dawdle() { time.Sleep(time.Duration(c.IntN(25<<c.IntN(8))) * time.Millisecond) }

func (c *changing) startWriting() {
	ctx, stop := context.WithCancel(c.T.Context())
	var writing sync.WaitGroup
	c.stopWriting = func() { stop(); writing.Wait() }
	writing.Go(func() {
		for ; ctx.Err() == nil; notify.Sleep(ctx, 10*time.Millisecond) {
			c.tried++
			name := fmt.Sprint("user", c.tried)
			if _, err := c.Admin.Run(ctx, "invite", "--user", name); err == nil {
				c.confirmed = append(c.confirmed, "debug "+name)
			}
		}
	})
}

// goOnWith ends all coordinators, and starts one with some options. The others return later, with their disks from before.
func (c *changing) goOnWith(survivor *fleettest.Daemon, options ...string) (others []*fleettest.Daemon) {
	for _, d := range c.Coordinators {
		if d.Crash(); d != survivor {
			others = append(others, d)
		}
	}
	rig.Check(c.T, survivor.RestartInPlaceOfTicket(options...))
	c.startWriting()
	c.dawdle()
	rig.Check(c.T, survivor.RestartInPlaceOfTicket(options...))
	c.awaitStatus("the survivor leads", func(s api.Status) bool { return s.Gap != "" })
	for _, d := range others {
		rig.Check(c.T, d.Restart())
	}
	return others
}

func (c *changing) strike(newcomers []*fleettest.Daemon) {
	victim, fault := c.pick(c.Coordinators), []string{"stop", "long stop", "same disk", "old disk", "empty disk"}[c.IntN(5)]
	if fault == "old disk" || fault == "empty disk" {
		victim = c.pick(newcomers)
	}
	c.T.Logf("%s: %s", victim.Name, fault)
	c.dawdle()
	switch fault {
	case "stop", "long stop":
		rig.Halt(c.T, victim.Pid)
		if c.dawdle(); fault == "long stop" { // for which a member may lose its place
			time.Sleep(time.Duration(4+c.IntN(9)) * time.Second)
		}
		rig.Check(c.T, victim.Signal(syscall.SIGCONT))
		return
	case "same disk":
		victim.Crash()
	case "old disk":
		rig.Check(c.T, os.MkdirAll(victim.Home, 0o700)) // it may not have got that far
		putBack := rig.Must(victim.CopyDisk())
		rig.Check(c.T, victim.Restart())
		c.dawdle()
		rig.Check(c.T, putBack())
	case "empty disk":
		rig.Check(c.T, victim.LoseDisk())
	}
	c.dawdle()
	rig.Check(c.T, victim.Restart())
}

// cut parts a coordinator from one other, from both, or from the host too. Half the time another fault strikes meanwhile.
func (c *changing) cut(newcomers []*fleettest.Daemon) {
	all := slices.Clone(c.Coordinators)
	c.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	victim, from, way := all[0], append(all[1:], c.Hosts[0].Daemon)[:1+c.IntN(3)], min(fleettest.Way(c.IntN(5)), fleettest.BothWays)
	c.T.Logf("%s: cut from %d others, of which the first is %s, in way %d", victim.Name, len(from), from[0].Name, way)
	c.dawdle()
	heal := rig.Must(victim.Block(from, way, ""))
	defer func() { rig.Check(c.T, heal()) }()
	if c.IntN(2) == 0 {
		c.strike(newcomers)
	}
	time.Sleep(time.Duration(c.IntN(1000<<c.IntN(5))) * time.Millisecond) // up to 16 s, for which a member loses its place
}

func TestEveryChangeOfCoordinatorsOutlivesAFault(t *testing.T) {
	t.Parallel()
	for run := range *changeRuns + *cutRuns {
		change, isCut, fault := changes[run%len(changes)], run >= *changeRuns, (*changing).strike
		if isCut {
			fault = (*changing).cut
		}
		t.Run(fmt.Sprint(change.name, "-", run), func(t *testing.T) {
			t.Parallel()
			c := &changing{
				counters: counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1, Coordinators: change.coordinators, GroupByPort: isCut})},
				Rand:     rand.New(rand.NewPCG(*faultSeed, uint64(run))),
			}
			c.startWriting()
			defer func() { c.stopWriting() }()
			rig.Until(t, "users are invited", func() bool { return c.auditHas("debug user2") })
			fault(c, change.begin(c))
			c.awaitStatus("three are ready", func(s api.Status) bool {
				return len(slices.DeleteFunc(s.Coordinators, func(c api.Coordinator) bool { return !c.Ready })) == 3
			})
			c.stopWriting()
			for _, entry := range rig.Ask[api.AuditLog](c.Admin, "audit", "--last", "10000").Entries {
				c.confirmed = slices.DeleteFunc(c.confirmed, func(detail string) bool { return detail == entry.Detail })
			}
			if len(c.confirmed) > 0 {
				t.Errorf("the audit log lacks %q, which were confirmed", c.confirmed)
			}
		})
	}
}
