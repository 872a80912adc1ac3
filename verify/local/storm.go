package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/fleettest"
	"lull.example/lull/verify/drive"
	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/record"
)

// A Storm draws faults for a wide layout with three coordinators. It changes the firewall and mounts disks,
// so its process must have network and mount namespaces of its own.
type Storm struct {
	For     time.Duration
	AtOnce  int            // faults in each round
	Only    *regexp.Regexp // the names of those that may be drawn
	Control bool           // each fault is replaced by a wait
}

// A blow is a fault that has been drawn.
type blow struct {
	scene
	name  string
	after time.Duration
}

// stormMoments has the new moments twice. The empty one is no moment: the fault strikes whatever is going on.
var stormMoments = slices.Concat(record.Moments, []record.Moment{record.InGate, record.InGate, record.InLink, record.InLink, record.InBurst, record.InBurst, "", "", "", ""})

func (r *run) prepareStorm(config *fleettest.Config) error {
	config.Proxies, config.GroupByPort, config.Coordinators = false, true, 3
	config.CoordinatorArgs = []string{"--gone-check", r.platform()}
	err := os.WriteFile(r.platform(), []byte("#!/bin/sh\ntest -e \"$0.$1\"\n"), 0o700)
	for _, suffix := range []string{"", "2", "3"} {
		err = errors.Join(err, r.mountDisk(fleettest.CoordinatorName+suffix))
	}
	return err
}

func (r *run) storm(ctx context.Context) error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(stormFaults)), func(name string) bool { return !r.Storm.Only.MatchString(name) })
	if len(names) == 0 {
		return fmt.Errorf("no fault matches; choose from %v", slices.Sorted(maps.Keys(stormFaults)))
	}
	if err := cmp.Or(r.backUp(), r.revokeTickets(ctx), fleettest.Sleep(ctx, r.Calm)); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(r.Seed, 0x5707))
	moments, faults := deck(random, stormMoments), deck(random, names)
	for end := time.Now().Add(r.Storm.For); time.Now().Before(end); {
		blows, err := r.draw(ctx, random, faults)
		if err != nil {
			return err
		}
		if err := r.round(blows, moments()); err != nil {
			return err
		}
		if err := r.settle(ctx, time.Duration(random.Int64N(int64(2*r.Calm)+1))); err != nil {
			return err
		}
	}
	return fleettest.Sleep(ctx, longOutage)
}

// deck deals each item once before any comes again.
func deck[T any](random *rand.Rand, items []T) (deal func() T) {
	var order []int
	return func() T {
		if len(order) == 0 {
			order = random.Perm(len(items))
		}
		item := items[order[0]]
		order = order[1:]
		return item
	}
}

// revokeTickets comes after the backup, so that each old disk lacks the revocations.
func (r *run) revokeTickets(ctx context.Context) error {
	host, hostErr := r.fleet.Run(ctx, "invite", "--host", "--label", "leaked")
	user, userErr := r.fleet.Run(ctx, "invite", "--user", "leaver")
	r.revoked, r.revokedUser = strings.TrimSpace(host), strings.TrimSpace(user)
	r.admin.Do("revoke", "leaver")
	r.admin.Do("revoke", "--host", "--label", "leaked")
	return errors.Join(hostErr, userErr)
}

// settle waits for all three coordinators, so that no two of their disks are lost together.
func (r *run) settle(ctx context.Context, calm time.Duration) error {
	waiting, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if err := r.fleet.AwaitCoordinators(waiting); err != nil {
		return fmt.Errorf("the coordinators did not recover: %w", err)
	}
	return errors.Join(fleettest.Sleep(ctx, calm), r.admin.Knock(r.revoked), r.admin.KnockAsUser(r.revokedUser))
}

// draw returns a round's faults. No two strike the same host, and at most one the coordinators.
func (r *run) draw(ctx context.Context, random *rand.Rand, deal func() string) (blows []blow, err error) {
	const coordinators = -1
	taken := map[int]bool{}
	for tries := 0; len(blows) < r.Storm.AtOnce && tries < 100; tries++ {
		name := deal()
		among := r.layout.Hosts[1:]
		if group, found := strings.CutSuffix(name[strings.Index(name, "-")+1:], "-leader"); found {
			if among, err = r.leaderOf(group); err != nil {
				return nil, err
			}
		} else if effect := stormFaults[name].effect; effect == record.PowerLoss || effect == record.Crash {
			among = r.layout.TierHosts()
		}
		victim := slices.Index(r.layout.Hosts, among[random.IntN(len(among))])
		target := victim
		if strings.Contains(name, "coordinator") || strings.Contains(name, "follower") {
			target = coordinators
		}
		if !taken[target] {
			taken[target] = true
			after := time.Duration(len(blows)) * time.Duration(random.Int64N(int64(1500*time.Millisecond)))
			blows = append(blows, blow{scene{r, ctx, rand.New(rand.NewPCG(random.Uint64(), 0)), victim}, name, after})
		}
	}
	return blows, nil
}

// leaderOf returns the host of the group's member that became its leader last.
func (r *run) leaderOf(group string) ([]string, error) {
	events, err := record.ReadGroup(r.Records(), group)
	for _, e := range slices.Backward(events) {
		if e.Role != nil && e.Role.State == "Leader" {
			return []string{e.Host}, nil
		}
	}
	return nil, errors.Join(err, fmt.Errorf("the %s has had no leader", group))
}

// round strikes with some faults at once, aimed at a moment if it has one.
func (r *run) round(blows []blow, moment record.Moment) (err error) {
	first := blows[0]
	if r.leader, err = r.fleet.Leader(first.ctx); err != nil {
		return err
	}
	strike := func(int) {
		var all errgroup.Group
		for _, b := range blows {
			all.Go(func() error { return b.fall(moment) })
		}
		err = all.Wait()
	}
	aim := drive.Aim{Moment: moment, Host: first.victim, Agent: first.host().Client, Random: rand.New(rand.NewPCG(first.random.Uint64(), 0)), Strike: strike}
	if moment == "" {
		strike(0)
	} else if !r.driver.Play(aim) {
		r.missed = errors.Join(r.missed, fmt.Errorf("lull did not let the moment %s come about; the driver's record has its answers", moment))
	}
	return err
}

func (b blow) fall(moment record.Moment) error {
	if err := fleettest.Sleep(b.ctx, b.after); err != nil {
		return err
	}
	if b.Storm.Control {
		return b.wait()
	}
	if b.after > 0 {
		moment = ""
	}
	if err := b.suffer(b.name, stormFaults[b.name], moment); err != nil {
		return fmt.Errorf("%s: %w", b.name, err)
	}
	return nil
}

// length draws how long a fault lasts, from either side of each of lull's timeouts.
func (s scene) length() time.Duration {
	return []time.Duration{100, 500, 1200, 3000, 4500, 6000}[s.random.IntN(6)] * time.Millisecond
}

func (s scene) wait() error { return fleettest.Sleep(s.ctx, s.length()) }

func (s scene) member(group string) layout.Service {
	return layout.Member(group, s.layout.Hosts[s.victim], s.victim)
}
