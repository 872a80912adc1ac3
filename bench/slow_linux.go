package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/fleettest"
)

const slowKinds = "delay=80ms (each way), loss=5%, starve-agent=8 or starve-host=2 (busy loops on its one core), hiccup=300ms (the agent stops, again and again)"

// hiccupPeriod is the mean time between the hiccups of one agent.
const hiccupPeriod = 5 * time.Second

// slowness is what makes a slow host slow.
type slowness struct {
	network     fleettest.Conditions
	loops       int
	servicesToo bool
	hiccup      time.Duration
}

func parseSlowness(text string) (s slowness, err error) {
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		switch kind, value, _ := strings.Cut(item, "="); kind {
		case "delay":
			s.network.Delay, err = time.ParseDuration(value)
		case "loss":
			s.network.Loss, err = strconv.ParseFloat(strings.TrimSuffix(value, "%"), 64)
			s.network.Loss /= 100
		case "starve-agent", "starve-host":
			s.loops, err = strconv.Atoi(value)
			s.servicesToo = kind == "starve-host"
		case "hiccup":
			s.hiccup, err = time.ParseDuration(value)
		default:
			err = errors.New("unknown kind")
		}
		if err != nil {
			return s, fmt.Errorf("--slow %s: %w; the kinds are %s", item, err, slowKinds)
		}
	}
	return s, nil
}

// sensitiveHosts picks n hosts, starting with those where slowness hurts most:
// the consensus leaders' and the store's.
func sensitiveHosts(ctx context.Context, fleet *fleettest.Fleet, fernhill fleettest.Fernhill, n int) ([]*fleettest.Host, error) {
	if n < 1 || n > len(fleet.Hosts) {
		return nil, fmt.Errorf("--slow-hosts must be from 1 to %d, the number of hosts", len(fleet.Hosts))
	}
	if err := fleettest.Sleep(ctx, time.Second); err != nil { // the checker needs some steady running
		return nil, err
	}
	verdict, err := fernhill.Check(ctx)
	if err != nil {
		return nil, err
	}
	status, err := fleet.Status(ctx)
	if err != nil {
		return nil, err
	}
	candidates := []*fleettest.Host{fleet.Host(verdict.Leaders["ledger"]), fleet.Host(verdict.Leaders["metadata"])}
	for _, p := range status.Processes {
		if p.Group == "store" {
			candidates = append(candidates, fleet.Host(p.Host))
		}
	}
	if slices.Contains(candidates, nil) {
		return nil, fmt.Errorf("the record names no host for a leader: %v", verdict.Leaders)
	}
	var hosts []*fleettest.Host
	for _, h := range append(candidates, fleet.Hosts...) {
		if len(hosts) < n && !slices.Contains(hosts, h) {
			hosts = append(hosts, h)
		}
	}
	return hosts, nil
}

// apply slows the hosts until restore is called. Its error is a fault that could not be made.
func (s slowness) apply(ctx context.Context, fleet *fleettest.Fleet, hosts []*fleettest.Host) (restore func() error, err error) {
	slow, end := context.WithCancel(ctx)
	var faults errgroup.Group
	restore = func() error {
		end()
		return faults.Wait()
	}
	for i, h := range hosts {
		if fleet.Network != nil {
			fleet.Network.Set(h.Name, s.network)
		}
		if s.loops > 0 {
			feed, err := h.Starve(ctx, s.loops, s.servicesToo)
			if err != nil {
				return nil, errors.Join(err, restore())
			}
			faults.Go(func() error {
				<-slow.Done()
				feed()
				return nil
			})
		}
		if s.hiccup > 0 {
			faults.Go(func() error {
				random := rand.New(rand.NewPCG(uint64(i), 0))
				for fleettest.Sleep(slow, time.Duration(random.Int64N(2*int64(hiccupPeriod)))) == nil {
					if err := h.Hiccup(ctx, s.hiccup); err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	return restore, nil
}
