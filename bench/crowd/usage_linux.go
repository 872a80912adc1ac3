package main

import (
	"context"
	"time"

	"lull.example/lull/bench/stage"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

// lookPeriod is how often the snapshots and the daemons are looked at. A daemon that is killed takes up to so much of its CPU time along.
const lookPeriod = 5 * time.Second

// usage is what lull has used and kept during a run.
type usage struct {
	stored     map[string]life // by hit
	mostDisk   int64
	mostMemory map[string]int64   // of any one daemon, by kind
	cpu        map[string]float64 // seconds, by kind of daemon
	cpuSoFar   map[int]float64    // by process
	lastLook   time.Time
}

// A life is the time for which a snapshot was listed as stored.
type life struct {
	api.Snapshot
	first, last time.Time
}

// watch fills in the usage, which is final once stop has returned.
func (u *usage) watch(ctx context.Context, fleet *stage.Stage) (stop func()) {
	*u = usage{stored: map[string]life{}, mostMemory: map[string]int64{}, cpu: map[string]float64{}, cpuSoFar: map[int]float64{}}
	u.look(ctx, fleet)
	clear(u.cpu)
	watching, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for fleettest.Sleep(watching, lookPeriod) == nil {
			u.look(ctx, fleet)
		}
		u.look(ctx, fleet)
	}()
	return func() {
		cancel()
		<-done
	}
}

func (u *usage) look(ctx context.Context, fleet *stage.Stage) {
	daemons, _ := fleet.Daemons(ctx) // the next look counts what this one misses
	for _, d := range daemons {
		u.cpu[d.Kind] += d.CPU - u.cpuSoFar[d.PID]
		u.cpuSoFar[d.PID], u.mostMemory[d.Kind] = d.CPU, max(u.mostMemory[d.Kind], d.Memory)
	}
	list, err := api.GetSnapshots.Call(ctx, fleet.Admin, api.None{})
	if err != nil {
		return
	}
	u.lastLook = time.Now()
	var disk int64
	for _, s := range list.Snapshots {
		seen, isKnown := u.stored[s.Hit.ID]
		if !isKnown {
			seen.first = u.lastLook
		}
		u.stored[s.Hit.ID] = life{s, seen.first, u.lastLook}
		disk += s.Bytes
	}
	u.mostDisk = max(u.mostDisk, disk)
}

// evicted returns how long each snapshot lasted that is no longer listed.
func (u *usage) evicted() (lives []time.Duration) {
	for _, s := range u.stored {
		if s.last.Before(u.lastLook) {
			lives = append(lives, s.last.Sub(s.first))
		}
	}
	return lives
}
