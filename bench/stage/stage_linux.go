package stage

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/home"
)

// A Shape is a kind of fleet.
type Shape struct {
	Hosts int
	// Delay is added each way to lull's own traffic with every host. A further host with no services, which
	// stands for the slowest of many, gets FarDelay.
	Delay, FarDelay time.Duration
}

// Near is one machine. Far gives the clock about the rate that it has on sixty real ones.
var (
	Near = Shape{Hosts: 3}
	Far  = Shape{Hosts: 5, Delay: 2 * time.Millisecond, FarDelay: 8 * time.Millisecond}
)

// Options say what to run.
type Options struct {
	Shape
	Sizes           Sizes
	Lull, Bin       string
	Size, Rate      int
	Coordinators    int // 1 by default
	AgentArgs       []string
	CoordinatorArgs []string
	Keep            bool
	Remote          Remote
}

// AddFlags defines the flags that all benchmarks have.
func (o *Options) AddFlags() {
	flag.StringVar(&o.Lull, "lull", "", "the lull `binary` to measure (default: build this checkout's)")
	flag.StringVar(&o.Bin, "bin", "", "a `folder` with Fernhill's programs, as that binary built them (default: build them)")
	flag.IntVar(&o.Size, "size", 25, "Fernhill's size, in processes")
	flag.IntVar(&o.Rate, "rate", 0, "front-door requests a second (default: follows from the size and the kind of fleet)")
	flag.BoolVar(&o.Keep, "keep", false, "keep the fleet's logs and record")
	o.Sizes.AddFlags()
	o.Remote.addFlags()
}

// A Stage is a running fleet.
type Stage struct {
	*fleettest.Fleet
	Fernhill fleettest.Fernhill
	Admin    *rpc.Client
	gateways []string
	remote   Remote
}

// Run starts a fleet, calls measure, and removes all that it made. With a Remote, it starts and removes nothing.
func Run(ctx context.Context, o Options, measure func(*Stage) error) error {
	if o.Remote != (Remote{}) {
		return o.Remote.drive(o.Lull, measure)
	}
	builds, err := os.MkdirTemp("", "lull-bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(builds)
	err = o.build(ctx, builds)
	if err != nil {
		return err
	}
	s := &Stage{Fernhill: fleettest.Fernhill{Bin: o.Bin}}
	s.Fernhill.Dir, err = fleettest.TempDir()
	if err != nil {
		return err
	}
	if o.Keep {
		log.Print("keeping ", s.Fernhill.Dir)
	} else {
		defer os.RemoveAll(s.Fernhill.Dir)
	}
	s.Fleet, err = o.start(ctx, s.Fernhill)
	if err != nil {
		return err
	}
	defer s.Close()
	s.Admin, err = home.Home(s.Home).Client()
	if err != nil {
		return err
	}
	gateway, err := s.findGateway(ctx)
	if err != nil {
		return err
	}
	s.gateways = []string{gateway}
	return measure(s)
}

func (o *Options) build(ctx context.Context, folder string) (err error) {
	if o.Lull == "" {
		o.Lull, err = fleettest.BuildLull(ctx, folder)
	} else {
		o.Lull, err = filepath.Abs(o.Lull)
	}
	if err != nil || o.Bin != "" {
		return err
	}
	o.Bin = filepath.Join(folder, "fernhill")
	return o.Sizes.Build(ctx, o.Lull, o.Bin)
}

func (o *Options) start(ctx context.Context, fernhill fleettest.Fernhill) (*fleettest.Fleet, error) {
	err := fernhill.Plan(ctx, append(o.Sizes.PlanFlags(),
		"--size", strconv.Itoa(o.Size), "--rate", strconv.Itoa(o.Rate), "--hosts", strconv.Itoa(o.Hosts), "--launcher", fleettest.Launcher(o.Lull))...)
	if err != nil {
		return nil, err
	}
	config := fleettest.Config{Lull: o.Lull, Hosts: o.Hosts, Coordinators: o.Coordinators, CoordinatorArgs: o.CoordinatorArgs, AgentArgs: o.AgentArgs}
	if o.FarDelay > 0 {
		config.Proxies, config.SpareHosts = true, 1
	}
	fleet, err := fernhill.RunUnder(ctx, config)
	if err != nil || !config.Proxies {
		return fleet, err
	}
	for _, host := range fleet.Hosts {
		fleet.Network.Set(host.Name, fleettest.Conditions{Delay: o.Delay})
	}
	fleet.Network.Set(fleet.Hosts[o.Hosts].Name, fleettest.Conditions{Delay: o.FarDelay})
	return fleet, nil
}

// ErrNoticed says that the services' own record shows a pause, or harm from lull's work.
var ErrNoticed = errors.New("the services noticed something")

// Judge ends the fleet, and checks the services' record between two moments.
func (s *Stage) Judge(ctx context.Context, began, ended fleettest.Moment) (fleettest.Verdict, error) {
	if s.IsRemote() {
		return fleettest.Verdict{}, errors.New("the services' record is on other machines, so this benchmark cannot judge it")
	}
	err := fleettest.Sleep(ctx, time.Second) // so that the record reaches past the end
	if err != nil {
		return fleettest.Verdict{}, err
	}
	s.Close()
	return s.Fernhill.Check(ctx, fmt.Sprint("--since=", began), fmt.Sprint("--until=", ended))
}
