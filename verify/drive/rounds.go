package drive

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// idle waits for a random time, or until ctx ends.
func idle(ctx context.Context, random *rand.Rand, least, most time.Duration) {
	_ = fleettest.Sleep(ctx, least+time.Duration(random.Int64N(int64(most-least))))
}

func someGroup(random *rand.Rand) string {
	return []string{layout.Store, layout.Store, layout.Router, layout.Gate}[random.IntN(4)]
}

func (d *Driver) stopRound(ctx context.Context, random *rand.Rand) {
	d.turn.Lock()
	u := d.stopper
	if _, ok := u.watch(record.Watch{Group: someGroup(random), Modulus: 8 * tally.WatchedEvery}); ok {
		for stops := 0; stops < 5 && ctx.Err() == nil && !d.wanted.Load(); stops++ {
			if reply, _ := u.ask(record.Intent{}, "wait", "--timeout", "3s"); reply.Hit != nil {
				d.continueLate(reply)
				stepped := d.examine(reply.Hit, random)
				idle(ctx, random, 0, 700*time.Millisecond)
				if random.IntN(6) == 0 && !stepped && reply.Hit.Kind == "stop" {
					u.keep(reply.Hit)
				} else {
					u.ask(record.Intent{}, "continue")
				}
			} else {
				idle(ctx, random, 200*time.Millisecond, 400*time.Millisecond)
			}
		}
	}
	d.letGo(random)
	d.turn.Unlock()
	idle(ctx, random, 300*time.Millisecond, 2500*time.Millisecond)
}

// letGo ends the stopper's breakpoints and its hold.
func (d *Driver) letGo(random *rand.Rand) {
	u := d.stopper
	u.clearAll()
	for range 100 { // hits may be queued
		if reply, _ := u.ask(record.Intent{}, "continue"); reply.Hit == nil {
			break
		}
		idle(context.Background(), random, 100*time.Millisecond, 200*time.Millisecond)
	}
}

// continueLate names the stop before this one, as a script whose continue was delayed would.
func (d *Driver) continueLate(now record.Reply) {
	before := d.lastStop
	if d.lastStop = now.Stop; before == now.Stop || !slices.Contains(now.Holds, record.Hold{Owner: d.stopper.name}) {
		return
	}
	late := record.Intent{About: now.Hit, Late: true}
	d.stopper.ask(late, "continue", "--stop", strconv.FormatUint(before, 10))
	d.stopper.ask(late, "status")
}

// examine reads a stop, and walks the request some way back toward its client.
func (d *Driver) examine(hit *record.Hit, random *rand.Rand) (stepped bool) {
	u, about := d.stopper, record.Intent{About: hit}
	if hit.Kind != "stop" {
		return false
	}
	u.readStack(*hit)
	u.ask(about, "print", "ticket", "--hit", hit.ID)
	if random.IntN(2) == 0 || !d.floor.TryLock() {
		return false
	}
	defer d.floor.Unlock()
	if reply, _ := u.ask(record.Intent{}, "status"); reply.Hit == nil || reply.Hit.ID != hit.ID {
		return false
	}
	u.walk(hit, append([]string{"next", "step"}, slices.Repeat([]string{"stepout"}, random.IntN(7))...)...)
	return true
}

func (d *Driver) captureRound(ctx context.Context, random *rand.Rand) {
	u := d.capturer
	id, ok := u.watch(record.Watch{Group: d.anyGroup(random), Modulus: 4 * tally.WatchedEvery, Remainder: tally.WatchedEvery}, "--capture")
	idle(ctx, random, 2*time.Second, 5*time.Second)
	u.clearAll()
	if !ok {
		return
	}
	for _, hit := range u.hits("--mine", "--last", "8") {
		if hit.Breakpoint == id {
			u.readStack(hit)
		}
	}
	for range min(len(u.read), 3) {
		u.readAgain(u.read[random.IntN(len(u.read))])
	}
}

func (d *Driver) pauseRound(ctx context.Context, random *rand.Rand) {
	idle(ctx, random, 3*time.Second, 9*time.Second)
	d.floor.Lock()
	var members sync.WaitGroup
	if _, ok := d.pauser.ask(record.Intent{}, "pause"); ok {
		for range d.Starters {
			members.Go(func() { d.start(d.Host, d.newMember(0)) })
		}
		idle(context.Background(), random, time.Second, 3*time.Second)
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		if c, _ := d.pauser.run(record.Intent{}, "continue"); c.Exit == 0 {
			break
		} else if _, answers := d.pauser.ask(record.Intent{}, "status"); answers {
			d.pauser.ask(record.Intent{}, "continue")
			break
		}
	}
	d.floor.Unlock()
	members.Wait()
}

func (d *Driver) newMember(host int) layout.Service {
	return layout.Member(layout.Late, d.Layout.Hosts[host], int(d.started.Add(1)))
}

// start runs a member that passes the watched line and exits.
func (d *Driver) start(agent fleettest.Client, member layout.Service) {
	ctx, cancel := context.WithTimeout(context.Background(), commandLimit)
	defer cancel()
	c := record.Command{User: d.pauser.name, Args: []string{"run", member.Name}, Sent: record.Now()}
	if _, err := agent.Run(ctx, RunArgs(d.Layout, d.Tally, member)...); err != nil {
		c.Exit, c.Error = 1, err.Error()
		if ctx.Err() != nil {
			c.Exit = -1 // no failure excuses a hang
		}
	}
	d.record.Write(record.Event{Command: &c})
}

// RunArgs returns the arguments with which lull runs a service.
func RunArgs(l layout.Layout, program string, s layout.Service) []string {
	return append([]string{"run", "--group", s.Group, "--name", s.Name, "--", program}, l.Args(s)...)
}

func (d *Driver) countRound(ctx context.Context, random *rand.Rand) {
	d.counter.watch(record.Watch{Group: someGroup(random), Modulus: 1, Times: 1 + random.IntN(60)}, "--log", "{ticket}")
	// Every pass meets the old condition and the new one, so none may be missed between them.
	d.counter.ask(record.Intent{}, "condition", strconv.Itoa(d.lasting[random.IntN(len(d.lasting))]), "ticket != "+strconv.Itoa(1+2*random.IntN(1000)))
	for range 8 {
		d.counter.ask(record.Intent{}, "breakpoints")
		idle(ctx, random, 200*time.Millisecond, 600*time.Millisecond)
	}
	d.counter.listHits()
}
