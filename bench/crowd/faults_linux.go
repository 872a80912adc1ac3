package main

import (
	"context"
	"errors"
	"flag"
	"slices"
	"syscall"
	"time"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// faults are those of a fleet on this machine. On other machines, whoever runs them causes the faults.
type faults struct {
	loseHost, killLeader, killReader, killHost bool
	churn                                      time.Duration
	forget                                     bool
}

func (f *faults) addFlags() {
	flag.BoolVar(&f.loseHost, "lose-host", false, "cut off the host with no services, a quarter of the way through; not for the near fleet")
	flag.DurationVar(&f.churn, "churn", 0, "destroy and replace the host with no services so often; not for the near fleet")
	flag.BoolVar(&f.forget, "forget", false, "tell lull of each host that --churn destroys, as a platform would")
	flag.BoolVar(&f.killReader, "kill-reader", false, "kill a reader a third of the way through")
	flag.BoolVar(&f.killLeader, "kill-leader", false, "run three coordinators, and kill their leader half way through")
	flag.BoolVar(&f.killHost, "kill-host", false, "destroy a host of the hits at the end, before the snapshots are read again")
}

// cause returns once the last fault of a run of some length has happened.
func (o options) cause(ctx context.Context, fleet *stage.Stage, length time.Duration) (err error) {
	began, replaced := time.Now(), time.Now()
	isDue := func(wanted *bool, at time.Duration) bool {
		due := *wanted && time.Since(began) >= at
		*wanted = *wanted && !due
		return due
	}
	for err == nil && time.Since(began) < length {
		switch {
		case isDue(&o.loseHost, length/4):
			fleet.Network.Cut(fleet.Hosts[o.Hosts].Name)
		case isDue(&o.killReader, length/3):
			err = killReader(ctx, fleet)
		case isDue(&o.killLeader, length/2):
			err = killLeader(ctx, fleet)
		case o.churn > 0 && time.Since(replaced) >= o.churn:
			replaced, err = time.Now(), o.replaceHost(ctx, fleet)
		default:
			err = fleettest.Sleep(ctx, 50*time.Millisecond)
		}
	}
	return err
}

func killReader(ctx context.Context, fleet *stage.Stage) error {
	status, err := fleet.Until(ctx, func(s api.Status) bool { return len(s.Readers) > 0 })
	if err != nil {
		return err
	}
	return syscall.Kill(status.Readers[0].PID, syscall.SIGKILL)
}

func killLeader(ctx context.Context, fleet *stage.Stage) error {
	leader, err := fleet.Leader(ctx)
	if err == nil {
		leader.Crash()
	}
	return err
}

// killHostOfHits comes after the timed part, since Fernhill itself does not outlast it on so few hosts.
func (o options) killHostOfHits(ctx context.Context, fleet *stage.Stage, status api.Status) error {
	i := slices.IndexFunc(status.Processes, func(p api.Process) bool { return p.Group == "pricing" })
	if !o.killHost || i < 0 {
		return nil
	}
	err := fleettest.Sleep(ctx, settleTime) // so that the services' record reaches past the end
	return errors.Join(err, fleet.Host(status.Processes[i].Host).LoseMemory())
}

func (o options) replaceHost(ctx context.Context, fleet *stage.Stage) error {
	old := fleet.Hosts[len(fleet.Hosts)-1]
	_, errLeader := fleet.Leader(ctx) // one must invite the new host
	fresh, err := fleet.AddHost(ctx)
	if err != nil {
		return errors.Join(errLeader, err)
	}
	fleet.Network.Set(fresh.Name, fleettest.Conditions{Delay: o.FarDelay})
	err = old.LoseMemory()
	if err != nil || !o.forget {
		return err
	}
	// Its proxy still answers, so lull cannot show that it is gone. This stands for its platform's word.
	_, errSilent := fleet.Until(ctx, func(s api.Status) bool {
		return !slices.ContainsFunc(s.Hosts, func(h api.Host) bool { return h.Name == old.Name && !h.Silent })
	})
	_, _ = fleet.Run(ctx, "forget", old.Name) // it may have left by itself
	return errSilent
}
