package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"lull.example/lull/internal/fleettest"
)

const workersPerProcess = 2

// A build is a folder of Fernhill's programs, and whether they run under lull.
type build struct {
	bin       string
	underLull bool
}

// A contender is a saturated Fernhill. With or without lull, `fernhill run` starts
// its services: another supervisor would give them other sessions, and the kernel
// shares out CPU time by session.
type contender struct {
	fleettest.Fernhill
	daemons *fleettest.Fleet // nil without lull
	homes   []fleettest.Client
	runners []*fleettest.Process
}

// startContender does not wait for the fleet to be steady. The caller passes the
// result to dismiss, after an error too.
func (o options) startContender(ctx context.Context, b build) (c *contender, err error) {
	c = &contender{}
	// Where a file lies in memory affects its speed, so each round draws afresh.
	bin, err := os.MkdirTemp(filepath.Dir(b.bin), "copy")
	if err != nil {
		return c, err
	}
	c.Bin = bin
	if err := os.CopyFS(bin, os.DirFS(b.bin)); err != nil {
		return c, err
	}
	launcher := ""
	if b.underLull {
		launcher = fleettest.Launcher(o.lull)
	}
	fernhill, err := o.plan(ctx, bin, "--saturate", strconv.Itoa(workersPerProcess*o.size), "--launcher", launcher)
	if err != nil {
		return c, err
	}
	c.Fernhill = fernhill
	if b.underLull {
		if c.daemons, err = fleettest.Start(ctx, fleettest.Config{Lull: o.lull, Dir: c.Dir, Hosts: o.hosts}); err != nil {
			return c, err
		}
		c.homes = append(c.homes, c.daemons.Client)
	}
	for i := range o.hosts {
		host := fmt.Sprintf("h%d", i+1)
		home := fleettest.Client{Binary: filepath.Join(bin, "fernhill"), Home: filepath.Join(c.Dir, host)}
		run := home.Command(context.WithoutCancel(ctx), "run", "--fleet", c.FleetFile(), "--host", host, "--launcher", launcher)
		runner, err := fleettest.Background(run, filepath.Join(c.Dir, "fernhill.log"))
		if err != nil {
			return c, err
		}
		c.homes, c.runners = append(c.homes, home), append(c.runners, runner)
	}
	return c, nil
}

// processes returns the services, and lull's daemons.
func (c *contender) processes() (pids []int) {
	for _, home := range c.homes {
		pids = append(pids, home.Residents()...)
	}
	return pids
}

// rate returns the front-door requests a second between two moments.
func (c *contender) rate(ctx context.Context, since, until fleettest.Moment) (float64, error) {
	verdict, err := c.Check(ctx, fmt.Sprint("--since=", since), fmt.Sprint("--until=", until))
	if err == nil && verdict.RequestRate == 0 {
		err = errors.New("the saturated fleet answered no request")
	}
	return verdict.RequestRate, err
}

func (o options) dismiss(c *contender) {
	fleettest.Stop(c.runners...)
	if c.daemons != nil {
		c.daemons.Close()
	}
	o.discard(c.Fernhill)
	_ = os.RemoveAll(c.Bin) // it goes with the builds anyway
}
