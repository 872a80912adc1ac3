// Crowd measures the whole path of a snapshot while many engineers take them on Fernhill.
//
// Each engineer sets a --mine breakpoint ten services deep, sends a request of her own, reads the
// snapshot's stack, and prints a value that only her request has. Crowd reports what they waited,
// how many snapshots were whole, and what the fleet lost meanwhile.
//
//	go run ./bench/crowd --fleet overloaded [--lull BINARY]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"lull.example/lull/internal/fleettest"
)

// A shape is a kind of fleet, and of the crowd on it.
type shape struct {
	hosts int
	rate  int // of requests at the front door; zero follows from the size
	// delay is added each way to lull's own traffic with every host. A further host with no services, which
	// stands for the slowest of many, gets farDelay.
	delay, farDelay time.Duration
	period          time.Duration // in which each engineer takes one snapshot
}

var shapes = map[string]shape{
	"near":       {hosts: 3, period: 30 * time.Second},
	"far":        {hosts: 5, delay: 2 * time.Millisecond, farDelay: 8 * time.Millisecond, period: 30 * time.Second},
	"overloaded": {hosts: 5, delay: 2 * time.Millisecond, farDelay: 8 * time.Millisecond, period: 10 * time.Second, rate: 1200},
}

type options struct {
	shape
	lull, bin, memory string
	size, users       int
	rounds            int
	keep              bool
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("crowd: ")
	var o options
	fleet := flag.String("fleet", "near", "the `kind` of fleet: near, far or overloaded")
	period := flag.Duration("period", 0, "how often each engineer takes a snapshot (default: 30s, or 10s if overloaded)")
	rate := flag.Int("rate", 0, "front-door requests a second (default: follows from the size, or 1200 if overloaded)")
	flag.StringVar(&o.lull, "lull", "", "the lull `binary` to measure (default: build this checkout's)")
	flag.StringVar(&o.bin, "bin", "", "a `folder` with Fernhill's programs, as that binary built them (default: build them)")
	flag.StringVar(&o.memory, "snapshot-memory", "256MB", "each agent's `budget`")
	flag.IntVar(&o.size, "size", 25, "Fernhill's size, in processes")
	flag.IntVar(&o.users, "users", 60, "how many engineers")
	flag.IntVar(&o.rounds, "rounds", 1, "how many snapshots each takes")
	flag.BoolVar(&o.keep, "keep", false, "keep the fleet's logs and record")
	flag.Parse()

	var known bool
	if o.shape, known = shapes[*fleet]; !known || flag.NArg() > 0 || o.users < 1 || o.rounds < 1 {
		log.Fatal("give a known --fleet, at least one user and one round, and no arguments: see -h")
	}
	if *period > 0 {
		o.period = *period
	}
	if *rate > 0 {
		o.rate = *rate
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.run(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func (o options) run(ctx context.Context) error {
	builds, err := os.MkdirTemp("", "lull-bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(builds)
	if o.lull == "" {
		o.lull, err = fleettest.BuildLull(ctx, builds)
	} else {
		o.lull, err = filepath.Abs(o.lull)
	}
	if err == nil && o.bin == "" {
		o.bin = filepath.Join(builds, "fernhill")
		err = fleettest.BuildFernhill(ctx, o.lull, o.bin)
	}
	if err != nil {
		return err
	}
	fernhill := fleettest.Fernhill{Bin: o.bin}
	if fernhill.Dir, err = fleettest.TempDir(); err != nil {
		return err
	}
	if o.keep {
		log.Print("keeping ", fernhill.Dir)
	} else {
		defer os.RemoveAll(fernhill.Dir)
	}
	fleet, err := o.start(ctx, fernhill)
	if err != nil {
		return err
	}
	defer fleet.Close()
	r, err := o.measure(ctx, fleet)
	if err != nil {
		return err
	}
	fleet.Close()
	verdict, err := fernhill.Check(ctx, fmt.Sprint("--since=", r.began), fmt.Sprint("--until=", r.ended))
	if err != nil {
		return err
	}
	r.print(os.Stdout, verdict)
	if !verdict.Clean {
		return errors.New("the services noticed something")
	}
	return nil
}

func (o options) start(ctx context.Context, fernhill fleettest.Fernhill) (*fleettest.Fleet, error) {
	err := fernhill.Plan(ctx, "--size", strconv.Itoa(o.size), "--rate", strconv.Itoa(o.rate), "--hosts", strconv.Itoa(o.hosts), "--launcher", fleettest.Launcher(o.lull))
	if err != nil {
		return nil, err
	}
	config := fleettest.Config{Lull: o.lull, Hosts: o.hosts, AgentArgs: []string{"--snapshot-memory", o.memory}}
	if o.farDelay > 0 {
		config.Proxies, config.SpareHosts = true, 1
	}
	fleet, err := fernhill.RunUnder(ctx, config)
	if err != nil || !config.Proxies {
		return fleet, err
	}
	for _, host := range fleet.Hosts {
		fleet.Network.Set(host.Name, fleettest.Conditions{Delay: o.delay})
	}
	fleet.Network.Set(fleet.Hosts[o.hosts].Name, fleettest.Conditions{Delay: o.farDelay})
	return fleet, nil
}
