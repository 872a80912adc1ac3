package drive

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// This file has what the engineers do only in a wide layout.

var mailGroups = []string{layout.Sorter, layout.Packer, layout.Ledger}

func wideWatches() []record.Watch {
	picked := func(group, option string, remainder uint64) record.Watch {
		return record.Watch{Group: group, Modulus: tally.PickModulus, Remainder: remainder, Pick: option + "=customer=cedar"}
	}
	return []record.Watch{
		{Group: layout.Sorter, Modulus: 1}, {Group: layout.Packer, Modulus: 1}, {Group: layout.Ledger, Modulus: 1},
		{Group: layout.Sorter, Modulus: tally.TaggedEvery, Tagged: true},
		{Group: layout.Ledger, Modulus: tally.TaggedEvery, Tagged: true},
		{Group: layout.Burst, Modulus: 1}, {Group: layout.Burst, Modulus: 1, Every: 100},
		picked(layout.Store, "--header", tally.ByHeader),
		picked(layout.Router, "--query", tally.ByQuery),
		picked(layout.Gate, "--baggage", tally.ByBaggage),
		picked(layout.Sorter, "--header", tally.ByHeader),
		picked(layout.Ledger, "--baggage", tally.ByBaggage),
	}
}

func (d *Driver) anyGroup(random *rand.Rand) string {
	if d.Layout.Wide && random.IntN(2) == 0 {
		return mailGroups[random.IntN(len(mailGroups))]
	}
	return someGroup(random)
}

// snapshotRound takes snapshots with the default options, or sometimes a record, and reads them.
func (d *Driver) snapshotRound(ctx context.Context, random *rand.Rand) {
	idle(ctx, random, 500*time.Millisecond, 2*time.Second)
	u := d.snapper
	w, flags := record.Watch{Group: d.anyGroup(random), Modulus: 1, Times: 1 + random.IntN(2)}, []string{"--snapshot"}
	recording := random.IntN(3) == 0 && d.floor.TryLock()
	if recording {
		defer d.floor.Unlock()
		w.Times, flags = 1, []string{"--record", "6"}
	}
	var hits []record.Hit
	id, ok := u.watch(w, flags...)
	for deadline := time.Now().Add(8 * time.Second); ok && len(hits) < w.Times && time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		hits = slices.DeleteFunc(u.hits("--breakpoint", strconv.Itoa(id)), func(hit record.Hit) bool { return hit.LetGo })
	}
	u.clearAll()
	for _, hit := range hits {
		u.readStack(hit)
		if recording && hit.Kept {
			u.readSteps(hit)
		}
	}
}

func (u *user) readSteps(hit record.Hit) {
	reply, _ := u.ask(record.Intent{About: &hit}, "steps", "--hit", hit.ID)
	for _, step := range reply.Steps {
		u.ask(record.Intent{About: &hit, Stepped: true}, "stack", "--locals", "--hit", step.ID)
	}
}

func (d *Driver) lookRound(ctx context.Context, random *rand.Rand) {
	u := d.onlooker
	list, _ := u.ask(record.Intent{}, "requests", "--all")
	i := slices.IndexFunc(list.Requests, func(r record.Request) bool {
		return strings.HasSuffix(r.Function, tally.LingerFunction) && r.AgeMS < tally.Lingering.Milliseconds()/4
	})
	if i >= 0 && random.IntN(4) == 0 {
		u.snapshotRequest(list.Requests[i])
	}
	idle(ctx, random, 300*time.Millisecond, time.Second)
}

func (u *user) snapshotRequest(request record.Request) {
	ticket, named := request.Ticket()
	if !named {
		return
	}
	if taken, ok := u.ask(record.Intent{}, "snapshot", "--request", request.ID); ok {
		u.ask(record.Intent{About: taken.Hit, Again: true, Lingerer: ticket}, "stack", "--locals", "--hit", taken.Hit.ID)
	}
}

// burst has one member on the host that is struck, and one on the first host, so that they share a count.
func (t *take) burst() {
	var all sync.WaitGroup
	t.strikeWithin(1500*time.Millisecond, t.Host)
	for host, agent := range map[int]fleettest.Client{t.Host: t.Agent, 0: t.Config.Host} {
		all.Go(func() { t.start(agent, layout.Member(layout.Burst, t.Layout.Hosts[host], int(t.started.Add(1)))) })
	}
	all.Wait()
}

// stopBeyondQueue passes over the first stops, whose messages may have been sent before the breakpoint was set.
func (t *take) stopBeyondQueue() {
	u := t.stopper
	hit := t.stopAt(record.Watch{Group: mailGroups[t.Random.IntN(len(mailGroups))], Modulus: 1})
	for stops := 0; hit != nil; stops++ {
		host, id := t.hostOnPath(u.readStack(*hit)), hit.Breakpoint
		if stops == 6 {
			u.clearAll()
			t.strikeWithin(200*time.Millisecond, host)
			u.keep(hit)
			return
		}
		u.ask(record.Intent{}, "continue")
		hit = t.awaitStop(func(hit *record.Hit) bool { return hit.Breakpoint == id })
	}
}

// visit sets a stop with --mine, gives the horizon time to lift by mistake, and sends the one request that the stop is for.
func (t *take) visit() {
	u := t.stopper
	group := []string{layout.Store, layout.Router, layout.Sorter, layout.Ledger}[t.Random.IntN(4)]
	ticket := uint64(t.started.Add(1))*tally.PickModulus + tally.ByVisitor
	id, ok := u.watch(record.Watch{Group: group, Modulus: 1 << 62, Remainder: ticket, Tagged: true})
	if !ok {
		return
	}
	lifting, cancel := context.WithTimeout(context.Background(), 6*time.Second)
	defer cancel()
	_, _ = u.client.Until(lifting, func(s api.Status) bool { return !s.Clock.Engaged }) // if it lifts, the hit is no stop, and the check fails
	t.strikeWithin(time.Second, t.Host)
	done := make(chan struct{})
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), commandLimit)
		defer cancel()
		visit := record.Visit{Sent: record.Now(), Ticket: ticket, Breakpoint: id}
		if err := tally.Visit(ctx, t.Layout, ticket, u.name, slices.Contains(mailGroups, group)); err != nil {
			visit.Error = err.Error()
		}
		u.record.Write(record.Event{Visit: &visit})
		<-t.over
		time.Sleep(time.Second) // mail is answered before it is delivered
	}()
	for !isClosed(done) {
		if reply, _ := u.ask(record.Intent{}, "wait", "--timeout", "1s"); reply.Hit != nil && reply.Hit.Breakpoint == id {
			u.readStack(*reply.Hit)
			u.ask(record.Intent{}, "continue")
		}
		time.Sleep(100 * time.Millisecond)
	}
}
