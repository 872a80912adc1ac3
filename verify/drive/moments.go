package drive

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// An Aim asks the stopper to bring about a moment, and to have a fault strike in it.
type Aim struct {
	Moment record.Moment
	Host   int              // where the moment is to be, unless a request's path decides that; never the first
	Agent  fleettest.Client // that host's
	Random *rand.Rand
	Strike func(host int) // returns once the fault has been undone
}

// A take is one playing of a moment.
type take struct {
	*Driver
	Aim
	over chan struct{} // closed once the fault has been undone; nil until it is on its way
}

var plays = map[record.Moment]func(*take){
	record.InStep:         (*take).stepRequest,
	record.InWaitingStep:  (*take).stepOverSleeps,
	record.InKeep:         (*take).keepStop,
	record.InSnapshot:     func(t *take) { t.takeSnapshot(t.inStore(), 200*time.Millisecond, "--snapshot") },
	record.InRecord:       func(t *take) { t.takeSnapshot(t.onHost(), 3*time.Second, "--record", "40") },
	record.InAnnouncement: (*take).stopAgainAndAgain,
	record.InCondition:    (*take).stopByReader,
	record.InRescue:       (*take).abandonStop,
	record.InStart:        (*take).startMembers,
	record.InGate:         (*take).visit,
	record.InLink:         (*take).stopBeyondQueue,
	record.InBurst:        (*take).burst,
}

// Play may be called during Work. The stopper and the pauser leave their rounds for it; the others work on.
// It reports whether the moment came, which it may not while the fleet is recovering.
func (d *Driver) Play(aim Aim) bool {
	d.wanted.Store(true)
	d.turn.Lock()
	defer d.turn.Unlock()
	d.wanted.Store(false)
	d.floor.Lock()
	defer d.floor.Unlock()
	t := &take{Driver: d, Aim: aim}
	plays[aim.Moment](t)
	if t.over != nil {
		<-t.over
	}
	d.letGo(aim.Random)
	return t.over != nil
}

// strikeWithin draws its delay on a logarithmic scale, since the stages of a command differ that much in length.
func (t *take) strikeWithin(most time.Duration, host int) {
	const spread = 30
	delay := time.Duration(float64(most) / math.Pow(spread, t.Random.Float64()))
	t.over = make(chan struct{})
	time.AfterFunc(delay, func() {
		defer close(t.over)
		t.Strike(host)
	})
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

func (t *take) onHost() record.Watch {
	return record.Watch{Group: layout.Witness, Modulus: tally.StrollModulus, Remainder: uint64(t.Host) * tally.WatchedEvery}
}

func (*take) inStore() record.Watch { return record.Watch{Group: layout.Store, Modulus: 1} }

// stopAt returns a stop of a new breakpoint, or nil.
func (t *take) stopAt(w record.Watch) *record.Hit {
	id, ok := t.stopper.watch(w, "--always-ready") // a moment must not depend on what is left of the stopper's budget
	if !ok {
		return nil
	}
	return t.awaitStop(func(hit *record.Hit) bool { return hit.Breakpoint == id })
}

func (t *take) awaitStop(wanted func(*record.Hit) bool) *record.Hit {
	u := t.stopper
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); {
		reply, answered := u.ask(record.Intent{}, "wait", "--timeout", "3s")
		if hit := reply.Hit; hit != nil && wanted(hit) && hit.Kind == "stop" {
			return hit
		} else if answered {
			u.ask(record.Intent{}, "continue")
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

// hostOnPath picks the host of one of a stack's processes, other than the first host.
func (t *take) hostOnPath(frames []record.Frame) int {
	var hosts []int
	for i, host := range t.Layout.Hosts[1:] {
		for _, s := range t.Layout.Services(host) {
			if slices.ContainsFunc(frames, func(f record.Frame) bool { return f.Process == s.Name }) {
				hosts = append(hosts, i+1)
			}
		}
	}
	if len(hosts) == 0 {
		return t.Host
	}
	return hosts[t.Random.IntN(len(hosts))]
}

// stepRequest walks a request back toward its client, which takes the whole fleet.
func (t *take) stepRequest() {
	if hit := t.stopAt(t.inStore()); hit != nil {
		host := t.hostOnPath(t.stopper.readStack(*hit))
		t.stopper.walk(hit, "stepout", "stepout")
		t.strikeWithin(600*time.Millisecond, host)
		t.stopper.walk(hit, slices.Repeat([]string{"stepout"}, 5)...)
		t.stopper.ask(record.Intent{}, "continue")
	}
}

// stepOverSleeps makes steps that end a good while after they were asked for.
func (t *take) stepOverSleeps() {
	if hit := t.stopAt(t.onHost()); hit != nil {
		t.stopper.readStack(*hit)
		t.stopper.walk(hit, "stepout", "stepout", "next")
		t.strikeWithin(time.Second, t.Host)
		t.stopper.walk(hit, "next", "next")
		t.stopper.ask(record.Intent{}, "continue")
	}
}

func (t *take) keepStop() {
	if hit := t.stopAt(t.inStore()); hit != nil {
		host := t.hostOnPath(t.stopper.readStack(*hit))
		t.stopper.clearAll()
		t.strikeWithin(200*time.Millisecond, host)
		t.stopper.keep(hit)
	}
}

// takeSnapshot waits for the hit, and reads it.
func (t *take) takeSnapshot(w record.Watch, within time.Duration, flags ...string) {
	u := t.stopper
	w.Times = 1
	id, ok := u.watch(w, flags...)
	if !ok {
		return
	}
	host := t.Host
	if tiers := t.Layout.TierHosts(); w.Group == layout.Store { // most requests come by one of these
		host = slices.Index(t.Layout.Hosts, tiers[t.Random.IntN(len(tiers))])
	}
	t.strikeWithin(within, host)
	<-t.over
	time.Sleep(time.Second) // for a hit that the fault put off
	u.clearAll()
	u.ask(record.Intent{}, "pause") // a record may have many steps to go
	u.ask(record.Intent{}, "continue")
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		if hits := u.hits("--breakpoint", strconv.Itoa(id)); len(hits) > 0 {
			u.readStack(hits[0])
			return
		}
	}
}

// stopAgainAndAgain has the next hit on its way, from one host, whenever the last has been let go.
func (t *take) stopAgainAndAgain() {
	if t.stopAt(t.onHost()) != nil {
		t.stopper.ask(record.Intent{}, "continue")
		t.strikeWithin(300*time.Millisecond, t.Host)
		t.continueEach(t.over)
	}
}

// continueEach ends each stop as it comes, until done is closed.
func (t *take) continueEach(done <-chan struct{}) {
	for !isClosed(done) {
		if reply, _ := t.stopper.ask(record.Intent{}, "wait", "--timeout", "3s"); reply.Hit != nil {
			t.stopper.ask(record.Intent{}, "continue")
		} else {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// startUntilOver starts one member after another on the host.
func (t *take) startUntilOver(between time.Duration) {
	for ok := true; ok; ok = !isClosed(t.over) {
		t.start(t.Agent, t.newMember(t.Host))
		time.Sleep(between)
	}
}

// stopByReader has members pass a stop whose condition needs a reader, more slowly than lull would suspend it for.
func (t *take) stopByReader() {
	if _, ok := t.stopper.watch(record.Watch{Group: layout.Late, Modulus: 1}, "--new-group", "--if", tally.ReaderCondition); !ok {
		return
	}
	time.Sleep(time.Second) // so that even the first pass is due
	t.strikeWithin(time.Second, t.Host)
	done := make(chan struct{})
	go func() {
		defer close(done)
		t.startUntilOver(500 * time.Millisecond)
	}()
	t.continueEach(done)
}

// startMembers sets logpoints for the members' group meanwhile. One that waits for the fault's end delays no other.
func (t *take) startMembers() {
	var all sync.WaitGroup
	t.strikeWithin(300*time.Millisecond, t.Host)
	for range 2 {
		all.Go(func() { t.startUntilOver(100 * time.Millisecond) })
	}
	for set := 0; set < 5 && !isClosed(t.over); set++ {
		all.Go(func() {
			t.stopper.watch(record.Watch{Group: layout.Late, Modulus: 1}, "--new-group", "--log", "{ticket}")
		})
		idle(context.Background(), t.Random, 300*time.Millisecond, 3*time.Second)
	}
	all.Wait()
}

// abandonStop kills a prompt at its stop, and then only looks on.
func (t *take) abandonStop() {
	u := t.stopper
	ctx, kill := context.WithCancel(context.Background())
	defer kill()
	prompt := u.client.Command(ctx, "debug")
	input, err := prompt.StdinPipe()
	if err != nil || prompt.Start() != nil {
		return
	}
	defer prompt.Wait()                                                      //nolint:errcheck // it is killed
	_, _ = fmt.Fprintln(input, "break", layout.Store, tally.WatchedFunction) // if the prompt has died, no stop comes
	hit, host := t.awaitStop(func(*record.Hit) bool { return true }), 0
	if hit != nil {
		host = t.hostOnPath(u.readStack(*hit))
	}
	if kill(); hit == nil {
		return
	}
	u.record.Write(record.Event{Command: &record.Command{User: u.name, Args: []string{"debug"}, Sent: record.Now(), Intent: record.Intent{About: hit}}})
	t.strikeWithin(12*time.Second, host)
	waiting, cancel := context.WithTimeout(context.Background(), 15*time.Second)
	defer cancel()
	_, _ = t.counter.client.Until(waiting, func(s api.Status) bool { return s.State != api.Paused }) // the witnesses show how long that took
	u.openSnapshot(*hit)
}
