// Package drive plays four engineers who share the fleet, through the lull command line alone:
// one stops and steps, one captures, one pauses and starts members meanwhile, one keeps count.
package drive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// Stopper is the engineer who stops the fleet, and plays the moments.
const Stopper = "stopper"

// Users are the engineers' names. Each has a home of that name, which is logged in.
var Users = []string{Stopper, "capturer", "pauser", "counter"}

// WideUsers are the further engineers of a wide layout.
var WideUsers = []string{"snapper", "onlooker"}

// Config says what to drive. The driver runs on the layout's first host.
type Config struct {
	Layout   layout.Layout
	Host     fleettest.Client // the first host's agent
	Tally    string           // the workload's program
	Homes    string           // the folder of the users' homes
	Starters int              // members to start in each pause
	Seed     uint64
}

// A Driver's methods are called in order: Arm, Begin, Work, End.
type Driver struct {
	Config
	record                             *record.Writer
	stopper, capturer, pauser, counter *user
	snapper, onlooker                  *user
	floor                              sync.Mutex  // lull refuses a step while another user holds the fleet
	turn                               sync.Mutex  // whoever has it plays the stopper; it is taken before the floor
	wanted                             atomic.Bool // Play waits for the turn
	started                            atomic.Int64
	lasting                            []int  // the logpoints that take every pass, or count it, for the whole run
	lastStop                           uint64 // the number that the stopper saw last
}

// New starts the driver's record.
func New(config Config) (*Driver, error) {
	w, err := record.Create(config.Layout.Records, record.Start{Process: "driver", Host: config.Layout.Hosts[0]})
	if err != nil {
		return nil, err
	}
	d := &Driver{Config: config, record: w}
	for i, u := range []**user{&d.stopper, &d.capturer, &d.pauser, &d.counter, &d.snapper, &d.onlooker} {
		name := slices.Concat(Users, WideUsers)[i]
		client := fleettest.Client{Binary: config.Host.Binary, Home: filepath.Join(config.Homes, name)}
		*u = &user{name: name, client: client, record: w}
	}
	return d, nil
}

// Arm sets the logpoints that last the whole run, best before any service starts.
func (d *Driver) Arm() error {
	watches := []record.Watch{
		{Group: layout.Gate, Modulus: 1}, {Group: layout.Router, Modulus: 1}, {Group: layout.Store, Modulus: 1}, {Group: layout.Late, Modulus: 1},
		{Group: layout.Store, Modulus: tally.TaggedEvery, Tagged: true},
		{Group: layout.Gate, Modulus: 1, Every: 3},
		{Group: layout.Witness, Modulus: 1},
	}
	if d.Layout.Wide {
		d.record.Write(record.Event{Milestone: record.Wide})
		watches = append(watches, wideWatches()...)
	}
	for _, w := range watches {
		id, ok := d.counter.watch(w, "--new-group", "--log", "{ticket}")
		if !ok {
			return fmt.Errorf("cannot set a logpoint in %s; the driver's record has the error", w.Group)
		}
		if !w.Tagged && w.Pick == "" && w.Group != layout.Burst {
			d.lasting = append(d.lasting, id)
		}
	}
	status, _ := d.stopper.ask(record.Intent{}, "status")
	d.lastStop = status.Stop
	return nil
}

// Begin waits until the clients get steady answers. What follows is judged.
func (d *Driver) Begin(ctx context.Context) error {
	for {
		events, err := record.Read(d.Layout.Records)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(events, func(e record.Event) bool { return e.Milestone == record.Steady }) {
			d.record.Write(record.Event{Milestone: record.Begin})
			return nil
		}
		if err := fleettest.Sleep(ctx, 500*time.Millisecond); err != nil {
			return fmt.Errorf("the workload never became steady: %w", err)
		}
	}
}

// Work plays the engineers until ctx ends. Each then finishes its round.
func (d *Driver) Work(ctx context.Context) {
	var all sync.WaitGroup
	rounds := []func(context.Context, *rand.Rand){d.stopRound, d.captureRound, d.pauseRound, d.countRound}
	if d.Layout.Wide {
		rounds = append(rounds, d.snapshotRound, d.lookRound)
	}
	for i, round := range rounds {
		all.Go(func() {
			for random := rand.New(rand.NewPCG(d.Seed, uint64(i))); ctx.Err() == nil; {
				round(ctx, random)
			}
		})
	}
	all.Wait()
}

// flood sets more on the store's line than a host may read.
func (d *Driver) flood() {
	const logpoints, length = 40, 3 * time.Second
	every := record.Watch{Group: layout.Store, Modulus: 1}
	d.capturer.watch(every, "--capture")
	for range logpoints {
		d.capturer.watch(every, "--log", "{ticket}")
	}
	time.Sleep(length)
	d.capturer.clearAll()
}

// rest lets the witnesses measure the clock's rate once lull says that it is free, or should have.
func (d *Driver) rest() {
	const patience, length = 10 * time.Second, 1500 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	_, _ = d.counter.client.Until(ctx, func(s api.Status) bool { return !s.Clock.Engaged && s.Clock.Rate == 1 })
	d.record.Write(record.Event{Milestone: record.Rest})
	time.Sleep(length)
}

// End floods the fleet with hits and lets it rest. Then it clears the logpoints, and lists the hits
// once the last have had time to arrive. Last, each snapshot is opened, and each stack that a user has seen is read again.
func (d *Driver) End() error {
	defer d.record.Close()
	d.flood()
	d.rest()
	d.record.Write(record.Event{Milestone: record.End})
	d.counter.ask(record.Intent{}, "status") // it says what has slowed the clock, if anything has
	cleared := d.counter.clearAll()
	time.Sleep(3 * time.Second)
	if !cleared || !d.counter.listHits() {
		return errors.New("lull did not answer at the end of the run; the driver's record has the error")
	}
	for _, hit := range d.counter.listed {
		if hit.Kept {
			d.stopper.openSnapshot(hit)
		}
	}
	d.stopper.readAgain(d.stopper.read...)
	d.capturer.readAgain(d.capturer.read...)
	d.snapper.readAgain(d.snapper.read...)
	return nil
}
