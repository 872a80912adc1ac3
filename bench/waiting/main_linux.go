// Waiting measures what stopping breakpoints cost Fernhill while nothing hits them, and just after they are cleared.
// It does the same for a capture that one request in fifty passes.
//
// Each round has six phases of one length, of which the first is the control. A last request shows that the stops were real.
//
//	go run ./bench/waiting [--far] [--rounds 3] [--phase 6s] [--lull BINARY]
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
		return errors.Join(r.measure(ctx, *rounds), r.tidy(context.WithoutCancel(ctx)))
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

func (r *run) measure(ctx context.Context, rounds int) error {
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
	{"100 --mine stops wait", (*run).breakForEach},
	{"a plain stop waits", (*run).breakForAll},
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
	_, err = api.Break.Call(ctx, r.stage.Admin, api.BreakpointSpec{Group: "pricing", Location: fleettest.FreightFunction, Condition: "parcel.Lane < 0"})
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

// stopOnce times a tagged request, from its sending to its stop.
func (r *run) stopOnce(ctx context.Context) error {
	err := r.breakForEach(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	sent, answered := time.Now(), make(chan error, 1)
	go func() { answered <- r.stage.SendFreight(ctx, nameOf(0), 1) }()
	_, err = r.stage.Until(ctx, func(s api.Status) bool { return s.State == api.Paused && s.Hit != nil })
	if err != nil {
		return fmt.Errorf("the tagged request did not stop the fleet: %w", err)
	}
	r.toStop = time.Since(sent)
	_, err = api.Continue.Call(ctx, r.engineers[0], api.ContinueRequest{})
	return errors.Join(err, <-answered)
}
