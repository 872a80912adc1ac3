// Bench measures lull on Fernhill, from the services' side.
//
// It starts Fernhill under lull on this machine, stops it at a breakpoint again
// and again, and prints skew, jumps, stop times and the checker's verdict. Then
// it compares throughput at saturation with the plain build's. Those two fleets
// run at once, and swap halves of the cores ten times a second.
//
// For a fleet that already runs on real machines, run it twice on the plan's
// first host. With --home and --log it drives that fleet. With --log and
// --records it reports, once every machine's record is in that folder.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/fleettest"
)

type options struct {
	bystanders                    bool
	stackWait                     bool
	lull, bin, home, log, records string
	size, hosts, rate             int
	sizes                         stage.Sizes
	store, location               string
	stops                         int
	pause, run                    time.Duration
	slow                          string
	slowHosts                     int
	rounds                        int
	round                         time.Duration
	control, json, keep           bool
}

func main() {
	log.SetFlags(0)
	log.SetPrefix("bench: ")
	var o options
	flag.StringVar(&o.lull, "lull", "", "the lull `binary` to measure (default: build this checkout's)")
	flag.IntVar(&o.size, "size", 25, "Fernhill's size, in processes")
	flag.IntVar(&o.rate, "rate", 0, "front-door requests a second (default: follows from the size)")
	flag.IntVar(&o.hosts, "hosts", 0, "how many agents (default: 3, or 8 with --slow)")
	flag.StringVar(&o.store, "store", "bbolt", "Fernhill's store: bbolt or postgres")
	flag.IntVar(&o.stops, "stops", 20, "how many times to stop the fleet; 0 measures only throughput")
	flag.StringVar(&o.location, "location", fleettest.FreightFunction, "where to break, in the pricing group")
	flag.DurationVar(&o.pause, "pause", 300*time.Millisecond, "how long each pause lasts once the stack is read")
	flag.DurationVar(&o.run, "run", 300*time.Millisecond, "how long the fleet runs between stops, at least")
	flag.StringVar(&o.slow, "slow", "", "`kinds` of slowness, with commas: "+slowKinds)
	flag.IntVar(&o.slowHosts, "slow-hosts", 5, "how many hosts are slow; the leaders' and the store's come first")
	flag.BoolVar(&o.bystanders, "bystanders", false, "make the slow hosts further ones, which run no services")
	flag.IntVar(&o.rounds, "rounds", 6, "throughput rounds, each with a new pair of fleets; 0 skips them")
	flag.DurationVar(&o.round, "round", 5*time.Second, "the length of a throughput round")
	flag.BoolVar(&o.control, "control", false, "compare the plain build's throughput with its own")
	flag.BoolVar(&o.stackWait, "stack-wait", false, "read each stop with \"stack --wait\", in place of \"wait\" and then \"stack\"")
	flag.BoolVar(&o.json, "json", false, "print one JSON object")
	flag.BoolVar(&o.keep, "keep", false, "keep the fleet's logs and record")
	flag.StringVar(&o.home, "home", "", "drive the running fleet of this LULL_HOME `folder`, and start none")
	flag.StringVar(&o.log, "log", "", "the `file` that --home writes its timings to, and --records reads them from")
	flag.StringVar(&o.records, "records", "", "report on that fleet from the records in this `folder`")
	flag.StringVar(&o.bin, "bin", "", "with --records, the `folder` that has the fernhill program (default: build it)")
	o.sizes.AddFlags()
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.main(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func (o options) main(ctx context.Context) error {
	remote := o.home != "" || o.records != ""
	switch {
	case flag.NArg() > 0:
		return fmt.Errorf("unexpected argument %q: see -h", flag.Arg(0))
	case remote && (o.home == "" || o.records == "") && o.log == "":
		return errors.New("--home or --records alone needs --log, the file that joins the two runs")
	case remote && o.slow != "":
		return errors.New("--slow works only on a fleet that the benchmark starts")
	}
	builds, err := os.MkdirTemp("", "lull-bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(builds)
	if o.lull != "" {
		o.lull, err = filepath.Abs(o.lull)
	} else if !remote || o.home != "" {
		o.lull, err = fleettest.BuildLull(ctx, builds)
	}
	if err != nil {
		return err
	}

	measure := o.measureLocal
	if remote {
		measure = o.measureRemote
	}
	r, err := measure(ctx, builds)
	if err != nil || r == nil {
		return err
	}
	if !o.json {
		r.print(os.Stdout)
	} else if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
		return err
	}
	if r.Stops != nil && !r.Stops.Verdict.Clean {
		return errors.New("the services noticed something")
	}
	return nil
}

// measureRemote returns no report if it only drove the fleet.
func (o options) measureRemote(ctx context.Context, builds string) (*report, error) {
	s, err := o.remoteSession(ctx)
	if err != nil || o.records == "" {
		return nil, err
	}
	if o.bin == "" {
		o.bin = builds
		if err := fleettest.BuildFernhill(ctx, "go", o.bin); err != nil {
			return nil, err
		}
	}
	stops, err := judge(ctx, fleettest.Fernhill{Bin: o.bin}, s, "--records", o.records)
	return &report{Stops: stops}, err
}

func (o options) remoteSession(ctx context.Context) (s session, err error) {
	if o.home == "" {
		text, err := os.ReadFile(o.log)
		if err != nil {
			return s, err
		}
		return s, json.Unmarshal(text, &s)
	}
	if s, err = o.drive(ctx, fleettest.Client{Binary: o.lull, Home: o.home}); err != nil || o.log == "" {
		return s, err
	}
	text, err := json.Marshal(s)
	if err != nil {
		return s, err
	}
	return s, os.WriteFile(o.log, text, 0o644)
}
