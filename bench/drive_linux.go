package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// settleTime is longer than the second after which the checker compares clocks.
const settleTime = 1500 * time.Millisecond

// A session is what the client saw, in real time.
type session struct {
	Began  fleettest.Moment `json:"began"`
	Armed  fleettest.Moment `json:"armed"`  // the first breakpoint is set
	Steady fleettest.Moment `json:"steady"` // it has been armed, with no stop, until now
	Ended  fleettest.Moment `json:"ended"`
	Stops  []stop           `json:"stops"`
}

// A stop is one hit, and the pause that followed.
type stop struct {
	Host      string           `json:"host"`
	Services  int              `json:"services"`  // how many the stack showed
	Reported  fleettest.Moment `json:"reported"`  // `lull wait` returned
	Stacked   fleettest.Moment `json:"stacked"`   // `lull stack --locals` returned
	Continued fleettest.Moment `json:"continued"` // the last `lull continue` was started
}

// drive stops a running Fernhill again and again. A breakpoint that never fires
// stays set throughout, so that the fleet is armed between stops too.
func (o options) drive(ctx context.Context, lull fleettest.Client) (s session, err error) {
	defer func() { err = errors.Join(err, release(context.WithoutCancel(ctx), lull)) }()
	s.Began = fleettest.Now()
	if _, err := lull.Run(ctx, "break", "pricing", fleettest.FreightFunction, "--if", "parcel.Lane < 0", "--always-ready"); err != nil {
		return s, err
	}
	s.Armed = fleettest.Now()
	if err := fleettest.Sleep(ctx, 2*settleTime); err != nil {
		return s, err
	}
	s.Steady = fleettest.Now()
	for i := range o.stops {
		next, err := o.stopOnce(ctx, lull)
		if err != nil {
			return s, fmt.Errorf("stop %d: %w", i+1, err)
		}
		s.Stops = append(s.Stops, next)
		run := o.run
		if i%10 == 9 || i == o.stops-1 {
			run = max(run, settleTime)
		}
		if err := fleettest.Sleep(ctx, run); err != nil {
			return s, err
		}
	}
	s.Ended = fleettest.Now()
	return s, nil
}

func (o options) stopOnce(ctx context.Context, lull fleettest.Client) (s stop, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The hit can come before `lull break` returns, so the reader starts first.
	read := make(chan error, 1)
	go func() { read <- s.read(ctx, lull, o.stackWait) }()
	breakpoint, err := fleettest.Ask[api.Breakpoint](ctx, lull, "break", "pricing", o.location)
	if err != nil {
		cancel()
	}
	if err := errors.Join(err, <-read); err != nil {
		return s, err
	}
	if _, err := lull.Run(ctx, "clear", strconv.Itoa(breakpoint.ID)); err != nil {
		return s, err
	}
	if err := fleettest.Sleep(ctx, o.pause); err != nil {
		return s, err
	}
	s.Continued, err = resume(ctx, lull)
	return s, err
}

// read waits for a hit and reads its stack, with one command or with two.
func (s *stop) read(ctx context.Context, lull fleettest.Client, oneCommand bool) error {
	flags := []string{"--locals"}
	if oneCommand {
		flags = append(flags, "--wait", "2m")
	} else if _, err := lull.Run(ctx, "wait", "--timeout", "2m"); err != nil {
		return err
	}
	s.Reported = fleettest.Now()
	stack, err := fleettest.Ask[api.Stack](ctx, lull, "stack", flags...)
	if err != nil {
		return err
	}
	if s.Stacked, s.Host = fleettest.Now(), stack.Hit.Host; oneCommand {
		s.Reported = s.Stacked
	}
	services := map[string]bool{}
	for _, frame := range stack.Frames {
		if frame.Gap == "" && frame.Group != "load" {
			services[frame.Process] = true
		}
	}
	s.Services = len(services)
	return nil
}

// resume continues past any queued hits, and returns when the last `continue` began.
func resume(ctx context.Context, lull fleettest.Client) (fleettest.Moment, error) {
	for {
		began := fleettest.Now()
		if state, err := fleettest.Ask[api.FleetState](ctx, lull, "continue"); err != nil || state.State != api.Paused {
			return began, err
		} else if state.Hit == nil {
			return began, errors.New("someone else holds the fleet")
		}
	}
}

// release leaves the fleet running, with none of our breakpoints.
func release(ctx context.Context, lull fleettest.Client) error {
	if _, err := lull.Run(ctx, "clear", "--all"); err != nil {
		return err
	}
	status, err := lull.Status(ctx)
	if err == nil && status.State == api.Paused {
		_, err = resume(ctx, lull)
	}
	return err
}
