package fleettest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/home"
)

// found starts the first coordinator, and waits until it answers.
func (f *Fleet) found(ctx context.Context) (err error) {
	args := append([]string{"coordinator"}, f.config.CoordinatorArgs...)
	if f.config.FoundThree {
		args = append(args, foundThree)
	}
	if f.Coordinator, err = f.startDaemon(CoordinatorName, args); err != nil {
		return err
	}
	f.Client, f.Coordinators = f.Coordinator.Client, []*Daemon{f.Coordinator}
	if !f.config.FoundThree {
		_, err = f.Until(ctx, func(api.Status) bool { return true })
		return err
	}
	f.Coordinator.args = slices.DeleteFunc(f.Coordinator.args, func(arg string) bool { return arg == foundThree })
	for ; ctx.Err() == nil; notify.Sleep(ctx, 10*time.Millisecond) {
		if _, err = f.Run(ctx, "invite", "--coordinator"); err == nil {
			return nil
		}
	}
	return errors.Join(ctx.Err(), err)
}

const foundThree = "--found-three"

// AddCoordinators starts more, and returns once all are ready.
func (f *Fleet) AddCoordinators(ctx context.Context, count int) error {
	err := f.StartCoordinators(ctx, count)
	if err != nil {
		return err
	}
	return f.AwaitCoordinators(ctx)
}

// StartCoordinators starts more. From then on the fleet's Client has a home of its own, so that any coordinator may lose its disk.
func (f *Fleet) StartCoordinators(ctx context.Context, count int) error {
	ticket, err := f.Run(ctx, "invite", "--coordinator")
	if err != nil {
		return err
	}
	join := []string{"--join", strings.TrimSpace(ticket)}
	if f.added == 0 {
		f.Coordinator.args = append(f.Coordinator.args, join...)
		err = f.moveClient()
	}
	if err != nil {
		return err
	}
	for range count {
		f.added++
		args := slices.Concat([]string{"coordinator"}, join, f.config.CoordinatorArgs)
		d, err := f.startDaemon(fmt.Sprint(CoordinatorName, f.added+1), args)
		if err != nil {
			return err
		}
		f.Coordinators = append(f.Coordinators, d)
	}
	return nil
}

func (f *Fleet) moveClient() error {
	login, err := home.Home(f.Coordinator.Home).Ticket()
	if err != nil {
		return err
	}
	f.Home = filepath.Join(f.config.Dir, "administrator")
	return home.Home(f.Home).Login(login)
}

// AwaitCoordinators waits until the fleet has just those in Coordinators, and all are ready.
func (f *Fleet) AwaitCoordinators(ctx context.Context) error {
	_, err := f.Until(ctx, func(s api.Status) bool {
		return len(s.Coordinators) == len(f.Coordinators) && !slices.ContainsFunc(s.Coordinators, func(c api.Coordinator) bool { return !c.Ready })
	})
	return err
}

// Leader returns the coordinator that leads, once one does.
func (f *Fleet) Leader(ctx context.Context) (*Daemon, error) {
	status, err := f.Until(ctx, func(api.Status) bool { return true })
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(f.Coordinators, func(d *Daemon) bool { return d.Address == status.Address })
	if i < 0 {
		return nil, fmt.Errorf("the leader, %s, is none of the fleet's coordinators", status.Address)
	}
	return f.Coordinators[i], nil
}

// LoseDisk kills a coordinator and empties its home. Restart brings it back.
func (d *Daemon) LoseDisk() error {
	d.Crash()
	return os.RemoveAll(d.Home)
}

// CopyDisk kills a coordinator and copies its home. The function kills it again, and puts the copy in the home's place.
// Restart brings it back after either.
func (d *Daemon) CopyDisk() (putBack func() error, err error) {
	d.Crash()
	copied, err := os.MkdirTemp(filepath.Dir(d.Home), "old-disk")
	if err != nil {
		return nil, err
	}
	return func() error { return errors.Join(d.LoseDisk(), os.Rename(copied, d.Home)) }, os.CopyFS(copied, os.DirFS(d.Home))
}

// RestartInPlaceOfTicket is RestartWith for the options that take the place of a coordinator's ticket.
func (d *Daemon) RestartInPlaceOfTicket(options ...string) error {
	args := d.args
	defer func() { d.args = args }()
	if i := slices.Index(args, "--join"); i >= 0 {
		d.args = slices.Concat(args[:i], args[i+2:])
	}
	return d.RestartWith(options...)
}

// UseBinary has the fleet's client, and each later start of a daemon, use another lull.
func (f *Fleet) UseBinary(lull string) {
	f.config.Lull, f.Binary = lull, lull
	for _, d := range f.Coordinators {
		d.Binary = lull
	}
	for _, host := range f.Hosts {
		host.Binary = lull
	}
}
