// Crowd measures the whole path of a snapshot while many engineers take them on Fernhill.
//
// Each engineer sets a --mine breakpoint ten services deep, sends a request of her own, reads the
// snapshot's stack, and prints a value that only her request has. Crowd reports what they waited,
// how many snapshots were whole, and what the fleet lost meanwhile. Beside them, others can step in
// private copies, leave logpoints and stops set, and stop the fleet. The last example is all of that at once.
//
//	go run ./bench/crowd --fleet overloaded [--lull BINARY]
//	go run ./bench/crowd --fleet far --users 250 --period 2m --record-every 10 --watchers 100
//	go run ./bench/crowd --fleet far --users 250 --period 2m --rounds 5 --kill-leader --churn 1m
//	go run ./bench/crowd --users 250 --period 2m --rounds 5 --steppers 25 --logpoints 100 --waiting 10 --stop-every 3m
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"lull.example/lull/bench/stage"
)

// A shape is a kind of fleet, and of the crowd on it.
type shape struct {
	stage.Shape
	rate   int           // of requests at the front door; zero follows from the size
	period time.Duration // in which each engineer takes one snapshot
}

var shapes = map[string]shape{
	"near":       {Shape: stage.Near, period: 30 * time.Second},
	"far":        {Shape: stage.Far, period: 30 * time.Second},
	"overloaded": {Shape: stage.Far, period: 10 * time.Second, rate: 1200},
}

type options struct {
	stage.Options
	faults
	period        time.Duration
	users, rounds int
	pause         bool
	isControl     bool

	recordEvery, steps           int
	watchers, logpoints, waiting int
	steppers                     int
	think, stopEvery             time.Duration
	timeline                     string
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("crowd: ")
	var o options
	o.AddFlags()
	o.addFlags()
	fleet := flag.String("fleet", "near", "the `kind` of fleet: near, far or overloaded")
	hosts := flag.Int("hosts", 0, "how many hosts have services (default: 3 if near, or else 5)")
	flag.IntVar(&o.Coordinators, "coordinators", 1, "how many coordinators: 1 or 3")
	memory := flag.String("snapshot-memory", "256MB", "each agent's `budget`")
	flag.Func("snapshot-disk", "the coordinators' `quota` (default: theirs)", func(size string) error {
		o.CoordinatorArgs = []string{"--snapshot-disk", size}
		return nil
	})
	flag.DurationVar(&o.period, "period", 0, "how often each engineer takes a snapshot (default: 30s, or 10s if overloaded)")
	flag.IntVar(&o.users, "users", 60, "how many engineers")
	flag.IntVar(&o.rounds, "rounds", 1, "how many snapshots each takes")
	flag.BoolVar(&o.pause, "pause", false, "pause the fleet for each snapshot")
	flag.BoolVar(&o.isControl, "control", false, "run the same fleet and faults for as long, with no breakpoint")
	flag.IntVar(&o.recordEvery, "record-every", 0, "make one snapshot in so many a record")
	flag.IntVar(&o.steps, "steps", 20, "the steps of each record")
	flag.IntVar(&o.watchers, "watchers", 0, "how many captures and logpoints are set meanwhile, for everyone's requests")
	flag.IntVar(&o.logpoints, "logpoints", 0, "how many further logpoints are")
	flag.IntVar(&o.waiting, "waiting", 0, "how many stops are set meanwhile, which no request meets")
	flag.IntVar(&o.steppers, "steppers", 0, "how many further engineers step in private copies all the while")
	flag.DurationVar(&o.think, "think", time.Second, "how long each of those looks at a step")
	flag.DurationVar(&o.stopEvery, "stop-every", 0, "have one more engineer stop the fleet for 2 s so often")
	flag.StringVar(&o.timeline, "timeline", "", "write each wait and the clock's rate to this CSV `file`")
	flag.Parse()

	chosen, known := shapes[*fleet]
	if !known || flag.NArg() > 0 || o.users < 1 || o.rounds < 1 {
		log.Fatal("give a known --fleet, at least one user and one round, and no arguments: see -h")
	}
	if o.faults != (faults{}) && o.Remote.Home != "" || (o.loseHost || o.churn > 0) && chosen.FarDelay == 0 {
		log.Fatal("that fault is not for this fleet: see -h")
	}
	if o.killLeader {
		o.Coordinators = 3
	}
	o.Shape, o.Rate, o.period = chosen.Shape, cmp.Or(o.Rate, chosen.rate), cmp.Or(o.period, chosen.period)
	o.Hosts = cmp.Or(*hosts, o.Hosts)
	o.AgentArgs = []string{"--snapshot-memory", *memory}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := stage.Run(ctx, o.Options, func(fleet *stage.Stage) error { return o.run(ctx, fleet) })
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func (o options) run(ctx context.Context, fleet *stage.Stage) error {
	r, err := o.measure(ctx, fleet)
	if err != nil {
		return err
	}
	if o.timeline != "" {
		r.trouble = errors.Join(r.trouble, r.writeTimeline(o.timeline))
	}
	if fleet.IsRemote() {
		r.print(os.Stdout, nil)
		return errors.Join(fleet.LogPhase("the crowd", r.began, r.ended), r.failure())
	}
	verdict, err := fleet.Judge(ctx, r.began, r.ended)
	if err != nil {
		r.print(os.Stdout, nil)
		return err
	}
	r.print(os.Stdout, &verdict)
	if !verdict.Clean {
		return stage.ErrNoticed
	}
	return r.failure()
}

// failure says if the run is flawed, or a stored snapshot was lost or wrong.
func (r *result) failure() error {
	errs := []error{r.trouble}
	if r.vanished > 0 {
		errs = append(errs, fmt.Errorf("%d stored snapshots were lost", r.vanished))
	}
	for _, a := range r.attempts {
		if errors.Is(a.flaw, errAnothers) {
			errs = append(errs, fmt.Errorf("hit %s: %w", a.hit, a.flaw))
		}
	}
	return errors.Join(errs...)
}
