// Waiting measures what stopping breakpoints cost Fernhill while nothing hits them, and just after they are cleared.
// It does the same for a capture that one request in fifty passes.
//
// Each round has seven phases of one length, of which the first is the control. A last request shows that the stops were real.
// With --windows it opens that many windows instead, and counts the incidents against a control.
//
//	go run ./bench/waiting [--far] [--rounds 3] [--phase 6s] [--windows 500] [--lull BINARY]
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
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/ticket"
)

const engineers = 100

func main() {
	log.SetFlags(0)
	log.SetPrefix("waiting: ")
	o := stage.Options{Shape: stage.Near}
	o.AddFlags()
	far := flag.Bool("far", false, "delay lull's own traffic, as on sixty machines")
	hosts := flag.Int("hosts", 0, "how many agents run services (default: 3, or 5 if far)")
	rounds := flag.Int("rounds", 3, "how many times to go through the phases")
	length := flag.Duration("phase", 6*time.Second, "the length of each phase; the horizon must lift within it")
	windows := flag.Int("windows", 0, "open so many windows, in place of the phases; a near fleet's budget allows any number")
	flag.Parse()
	if flag.NArg() > 0 || *rounds < 1 || *length <= 0 {
		log.Fatal("give at least one round, a phase with some length, and no arguments: see -h")
	}
	if *far {
		o.Shape = stage.Far
	}
	o.Hosts = cmp.Or(*hosts, o.Hosts)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := stage.Run(ctx, o, func(s *stage.Stage) error {
		r := run{stage: s, length: *length}
		return errors.Join(r.measure(ctx, *rounds, *windows), r.tidy(context.WithoutCancel(ctx)))
	})
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

// A run is the benchmark on one fleet.
type run struct {
	stage     *stage.Stage
	length    time.Duration
	engineers []*rpc.Client
	spans     []span
	breaks    []float64 // how long each `break --mine` took, in ms
	toStop    time.Duration
}

func nameOf(engineer int) string { return fmt.Sprint("engineer", engineer) }

func (r *run) measure(ctx context.Context, rounds, windows int) error {
	for i := range engineers {
		invited, err := api.Invite.Call(ctx, r.stage.Admin, api.InviteRequest{User: api.User{Name: nameOf(i), Role: api.RoleDebug}})
		if err != nil {
			return err
		}
		parsed, err := ticket.Parse(invited.Ticket)
		if err != nil {
			return err
		}
		r.engineers = append(r.engineers, parsed.Client())
	}
	if windows > 0 {
		return r.openWindows(ctx, windows, os.Stdout)
	}
	for range rounds {
		for _, p := range phases {
			err := r.enter(ctx, p)
			if err != nil {
				return fmt.Errorf("%s: %w", p.name, err)
			}
		}
	}
	err := r.stopOnce(ctx)
	if err != nil {
		return err
	}
	return r.report(ctx, os.Stdout)
}

// A phase begins with some commands.
type phase struct {
	name  string
	begin func(*run, context.Context) error
}

var phases = []phase{
	{"nothing is armed", func(*run, context.Context) error { return nil }},
	{"100 --mine stops are in their window", (*run).breakForEach},
	{"100 --mine stops wait", (*run).awaitNoWindow},
	{"an --always-ready stop waits", (*run).breakForAll},
	{"just after clear", (*run).clear},
	{"a capture is passed", (*run).capture},
	{"just after the capture", (*run).clear},
}

func (r *run) breakForEach(ctx context.Context) error {
	for _, engineer := range r.engineers {
		began := time.Now()
		_, err := api.Break.Call(ctx, engineer, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Mine: true})
		if err != nil {
			return err
		}
		r.breaks = append(r.breaks, time.Since(began).Seconds()*1000)
	}
	return nil
}

// awaitNoWindow also waits for the horizon to lift, unless the fleet is one that stays ready.
func (r *run) awaitNoWindow(ctx context.Context) error {
	_, err := r.stage.Until(ctx, func(s api.Status) bool {
		return len(s.Readiness.Windows) == 0 && (!s.Readiness.OnlyInWindows || !s.Clock.Engaged && s.Clock.Rate >= 1)
	})
	return err
}

func (r *run) clearForEach(ctx context.Context) error {
	for _, engineer := range r.engineers {
		_, err := api.Clear.Call(ctx, engineer, api.ClearRequest{All: true})
		if err != nil {
			return err
		}
	}
	return nil
}

// tidy takes the run's breakpoints off a fleet on other machines.
func (r *run) tidy(ctx context.Context) error {
	if !r.stage.IsRemote() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return errors.Join(r.clearForEach(ctx), r.clear(ctx))
}

func (r *run) breakForAll(ctx context.Context) error {
	err := r.clearForEach(ctx)
	if err != nil {
		return err
	}
	_, err = api.Break.Call(ctx, r.stage.Admin, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Condition: "parcel.Lane < 0", AlwaysReady: true})
	return err
}

func (r *run) capture(ctx context.Context) error {
	_, err := api.Break.Call(ctx, r.stage.Admin, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Capture: true})
	return err
}

func (r *run) clear(ctx context.Context) error {
	_, err := api.Clear.Call(ctx, r.stage.Admin, api.ClearRequest{All: true})
	return err
}

// stopOnce times a tagged request as `lull send` would send it, from the asking for its window to its stop.
func (r *run) stopOnce(ctx context.Context) error {
	if err := cmp.Or(r.breakForEach(ctx), r.awaitNoWindow(ctx)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	window := client.Window{Client: r.engineers[0], Tell: func(news string) { log.Print(news) }}
	began := time.Now()
	if err := window.Enter(ctx); err != nil {
		return err
	}
	defer window.Leave()
	r.toStop = time.Since(began)
	return r.stopAt(ctx, 0)
}

// stopAt sends an engineer's tagged request, and continues from its stop.
func (r *run) stopAt(ctx context.Context, engineer int) error {
	sent, answered := time.Now(), make(chan error, 1)
	go func() { answered <- r.stage.SendFreight(ctx, nameOf(engineer), 1) }()
	_, err := r.stage.Until(ctx, func(s api.Status) bool { return s.State == api.Paused && s.Hit != nil })
	if err != nil {
		return fmt.Errorf("the tagged request did not stop the fleet: %w", err)
	}
	r.toStop += time.Since(sent)
	_, err = api.Continue.Call(ctx, r.engineers[engineer], api.ContinueRequest{})
	return errors.Join(err, <-answered)
}
