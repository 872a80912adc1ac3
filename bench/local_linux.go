package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"lull.example/lull/internal/fleettest"
)

func (o options) measureLocal(ctx context.Context, builds string) (*report, error) {
	slowness, err := parseSlowness(o.slow)
	if err != nil {
		return nil, err
	}
	if o.hosts == 0 {
		if o.hosts = 3; o.slow != "" {
			o.hosts = 8
		}
	}
	woven, plain := filepath.Join(builds, "woven"), filepath.Join(builds, "plain")
	if err := o.sizes.Build(ctx, o.lull, woven); err != nil {
		return nil, err
	}
	r := &report{}
	if o.stops > 0 {
		if r.Stops, err = o.measureStops(ctx, woven, slowness); err != nil {
			return nil, err
		}
	}
	if o.rounds > 0 {
		if err := o.sizes.Build(ctx, "go", plain); err != nil {
			return nil, err
		}
		if r.Throughput, err = o.measureThroughput(ctx, plain, woven); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// plan lays out a new Fernhill. The caller passes it to discard.
func (o options) plan(ctx context.Context, bin string, flags ...string) (fleettest.Fernhill, error) {
	dir, err := fleettest.TempDir()
	if err != nil {
		return fleettest.Fernhill{}, err
	}
	fernhill := fleettest.Fernhill{Bin: bin, Dir: dir}
	flags = append(flags, o.sizes.PlanFlags()...)
	flags = append(flags, "--size", strconv.Itoa(o.size), "--rate", strconv.Itoa(o.rate), "--hosts", strconv.Itoa(o.hosts), "--store", o.store)
	if err := fernhill.Plan(ctx, flags...); err != nil {
		return fernhill, errors.Join(err, os.RemoveAll(dir))
	}
	return fernhill, nil
}

func (o options) discard(fernhill fleettest.Fernhill) {
	if o.keep {
		log.Print("kept ", fernhill.Dir)
	} else if err := os.RemoveAll(fernhill.Dir); err != nil {
		log.Print(err)
	}
}

func (o options) measureStops(ctx context.Context, bin string, slow slowness) (*stopFigures, error) {
	fernhill, err := o.plan(ctx, bin, "--launcher", fleettest.Launcher(o.lull))
	if err != nil {
		return nil, err
	}
	defer o.discard(fernhill)
	config := fleettest.Config{Lull: o.lull, Hosts: o.hosts, Proxies: slow.network != fleettest.Conditions{}}
	if o.bystanders {
		config.SpareHosts = o.slowHosts
	}
	fleet, err := fernhill.RunUnder(ctx, config)
	if err != nil {
		return nil, err
	}
	defer fleet.Close()

	hosts := fleet.Hosts[o.hosts:]
	if o.slow != "" && !o.bystanders {
		if hosts, err = sensitiveHosts(ctx, fleet, fernhill, o.slowHosts); err != nil {
			return nil, err
		}
	}
	restore, err := slow.apply(ctx, fleet, hosts)
	if err != nil {
		return nil, err
	}
	s, err := o.drive(ctx, fleet.Client)
	if err := errors.Join(err, restore()); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, fleet.Logs())
	}
	fleet.Close()
	figures, err := judge(ctx, fernhill, s)
	if err != nil {
		return nil, err
	}
	figures.Slow = o.slow
	for _, h := range hosts {
		figures.SlowHosts = append(figures.SlowHosts, h.Name)
	}
	return figures, nil
}
