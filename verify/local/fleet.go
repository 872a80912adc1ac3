// Package local runs the whole check on one machine: each host is a home and a loopback address.
package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/drive"
	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
	"lull.example/lull/verify/tally"
)

// A Mode is the real run, or one of its controls.
type Mode string

// The modes.
const (
	Debugged Mode = "debugged" // engineers at work, and faults
	Idle     Mode = "idle"     // no lull, and no stops: what the machine does by itself
	Signals  Mode = "signals"  // no lull, and stops by SIGSTOP: this must fail
)

// Config describes a run.
type Config struct {
	Mode     Mode
	Dir      string // for programs, homes, logs and the record
	Lull     string // a lull binary; by default the checkout's is built
	Hosts    int
	Idle     int           // further hosts, with no services; there is always one
	Faults   []string      // NAME or NAME@MOMENT, in order
	Calm     time.Duration // before the first fault, and after each
	Election time.Duration
	Think    time.Duration
	Starters int
	Seed     uint64
	Storm    *Storm // if set, it draws the faults
}

// Records returns the folder in which a run leaves its record.
func (c Config) Records() string { return filepath.Join(c.Dir, "records") }

type run struct {
	Config
	layout   layout.Layout
	tally    string
	fleet    *fleettest.Fleet
	services map[string]*fleettest.Process // by name
	notes    *record.Writer
	admin    *drive.Admin
	leader   *fleettest.Daemon // as a storm's round began
	driver   *drive.Driver
	starting sync.Mutex // guards the fleet's lists while two faults strike
	missed   error      // the moments that never came; they fail the run, but do not end it
	// A host's and a user's ticket that no longer work, if there are any yet.
	revoked, revokedUser string
}

// Run builds the programs, runs the fleet, and leaves no process behind.
func Run(ctx context.Context, config Config) (err error) {
	r := &run{Config: config, tally: filepath.Join(config.Dir, "tally"), services: map[string]*fleettest.Process{}}
	r.layout = layout.Layout{Election: r.Election, Think: r.Think, Records: r.Records(), Data: filepath.Join(r.Dir, "data"), Wide: r.Storm != nil}
	for i := range r.Hosts { // the process id keeps runs on one machine apart
		r.layout.Hosts = append(r.layout.Hosts, fmt.Sprintf("127.%d.%d.%d", 1+os.Getpid()/256%250, os.Getpid()%256, i+1))
	}
	if err := errors.Join(r.layout.Validate(), checkFaults(r.Faults)); err != nil {
		return err
	}
	if r.Lull == "" {
		if r.Lull, err = fleettest.BuildLull(ctx, r.Dir); err != nil {
			return err
		}
	}
	program := "./cmd/tally"
	if r.layout.Wide {
		program = "./cmd/widetally"
	}
	if err := fleettest.Build(ctx, r.Lull, "verify", "-o", r.tally, program); err != nil {
		return err
	}
	if slices.Contains(r.Faults, "unseen-build") {
		if err := fleettest.Build(ctx, r.Lull, "verify", "-gcflags=lull.example/lull/verify/...=-N", "-o", r.otherTally(), "./cmd/tally"); err != nil {
			return err
		}
	}
	if r.notes, err = record.Create(r.Records(), record.Start{Process: "faults"}); err != nil {
		return err
	}
	defer r.notes.Close()
	stopWatching, err := tally.WatchMachine(r.notes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopWatching()) }()
	switch r.Mode {
	case Debugged:
		return r.debugged(ctx)
	case Idle, Signals:
		return r.control(ctx)
	}
	return fmt.Errorf("there is no mode %q", r.Mode)
}

func (r *run) debugged(ctx context.Context) (err error) {
	config := fleettest.Config{Lull: r.Lull, Dir: r.Dir, Hosts: r.Hosts + max(r.Idle, 1), Proxies: true}
	inject := r.injectAll
	if r.Storm != nil {
		inject = r.storm
		if err := r.prepareStorm(&config); err != nil {
			return err
		}
	}
	if r.fleet, err = fleettest.Start(ctx, config); err != nil {
		return err
	}
	defer r.fleet.Close()
	r.admin = drive.NewAdmin(r.fleet.Client, r.notes)
	if err := r.logIn(ctx); err != nil {
		return err
	}
	driver, err := drive.New(drive.Config{
		Layout: r.layout, Host: r.fleet.Hosts[0].Client, Tally: r.tally, Homes: r.Dir, Starters: r.Starters, Seed: r.Seed,
	})
	if err != nil {
		return err
	}
	r.driver = driver
	if err := driver.Arm(); err != nil {
		return err
	}
	for i := range r.Hosts {
		if err := r.launch(i); err != nil {
			return err
		}
	}
	if err := begin(ctx, driver); err != nil {
		return err
	}
	working, finish := context.WithCancelCause(ctx)
	go func() { finish(inject(ctx)) }()
	driver.Work(working)
	if err := context.Cause(working); !errors.Is(err, context.Canceled) {
		return err
	}
	return errors.Join(ctx.Err(), driver.End(), r.missed)
}

func begin(ctx context.Context, driver *drive.Driver) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return driver.Begin(ctx)
}

func (r *run) logIn(ctx context.Context) error {
	users := drive.Users
	if r.layout.Wide {
		users = slices.Concat(users, drive.WideUsers)
	}
	for _, name := range users {
		if err := r.logInAs(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) logInAs(ctx context.Context, name string) error {
	ticket, err := r.fleet.Run(ctx, "invite", "--user", name)
	if err != nil {
		return err
	}
	user := fleettest.Client{Binary: r.Lull, Home: filepath.Join(r.Dir, name)}
	_, err = user.Run(ctx, "login", strings.TrimSpace(ticket))
	return err
}

// launch starts a host's services.
func (r *run) launch(host int) (err error) {
	for _, s := range r.layout.Services(r.layout.Hosts[host]) {
		err = errors.Join(err, r.launchOne(host, s))
	}
	return err
}

func (r *run) launchOne(host int, s layout.Service) (err error) {
	r.starting.Lock()
	defer r.starting.Unlock()
	r.services[s.Name], err = r.fleet.Hosts[host].Launch(s.Group, s.Name, append([]string{r.tally}, r.layout.Args(s)...)...)
	return err
}

// control runs the workload without lull, for three calm spells.
func (r *run) control(ctx context.Context) error {
	var processes []*fleettest.Process
	defer func() { fleettest.Stop(processes...) }()
	for _, host := range r.layout.Hosts {
		for _, s := range r.layout.Services(host) {
			p, err := fleettest.Background(exec.Command(r.tally, r.layout.Args(s)...), filepath.Join(r.Dir, s.Name+".log"))
			if err != nil {
				return err
			}
			processes = append(processes, p)
		}
	}
	driver, err := drive.New(drive.Config{Layout: r.layout})
	if err != nil {
		return err
	}
	err = begin(ctx, driver)
	for spell := 0; spell < 3 && err == nil; spell++ {
		if r.Mode == Signals && spell > 0 {
			err = signalAll(processes, syscall.SIGSTOP)
			err = errors.Join(err, fleettest.Sleep(ctx, 6*r.Election), signalAll(processes, syscall.SIGCONT))
		}
		err = errors.Join(err, fleettest.Sleep(ctx, r.Calm))
	}
	r.notes.Write(record.Event{Milestone: record.End})
	return errors.Join(err, fleettest.Sleep(ctx, 5*r.Election)) // requests in flight belong in the history
}

func signalAll(processes []*fleettest.Process, signal syscall.Signal) (err error) {
	for _, p := range processes {
		err = errors.Join(err, p.Signal(signal))
	}
	return err
}
