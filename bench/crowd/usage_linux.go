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
	stored              map[string]life // by hit
	mostDisk            int64
	mostMemory          map[string]int64   // of any one daemon, by kind
	cpu                 map[string]float64 // seconds, by kind of daemon
	cpuSoFar            map[int]float64    // by process
	firstLook, lastLook time.Time
	clock               clockRecord
	lives               []time.Duration // of the snapshots that the quota has evicted
	vanished            int             // stored snapshots that are gone for no such reason
}

// A life is the time for which a snapshot was listed as stored.
type life struct {
	api.Snapshot
	first, last time.Time
}

// watch fills in the usage, which is final once stop has returned.
func (u *usage) watch(ctx context.Context, fleet *stage.Stage) (stop func()) {
	*u = usage{stored: map[string]life{}, mostMemory: map[string]int64{}, cpu: map[string]float64{}, cpuSoFar: map[int]float64{}, firstLook: time.Now()}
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
	u.clock.extend(ctx, fleet, u.firstLook)
	list, err := api.GetSnapshots.Call(ctx, fleet.Admin, api.None{})
	if err != nil {
		return
	}
	u.lastLook = time.Now()
	var disk int64
	for _, s := range list.Snapshots {
		seen, isKnown := u.stored[s.Hit.ID]
		if !isKnown && s.Hit.Storing {
			continue
		}
		if !isKnown {
			seen.first = u.lastLook
		}
		u.stored[s.Hit.ID] = life{s, seen.first, u.lastLook}
		disk += s.Bytes
	}
	u.mostDisk = max(u.mostDisk, disk)
}

// explainAbsent asks the audit log about each stored snapshot that is no longer listed.
func (u *usage) explainAbsent(ctx context.Context, fleet *stage.Stage) error {
	isEvicted := map[string]bool{}
	for request := (api.AuditRequest{}); ; {
		page, err := insist(ctx, api.GetAudit, fleet.Admin, request)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			isEvicted[entry.Detail] = isEvicted[entry.Detail] || entry.Action == "snapshot dropped for room"
		}
		if page.Next == 0 {
			break
		}
		request.After = page.Next
	}
	for hit, s := range u.stored {
		switch {
		case s.last.Equal(u.lastLook):
		case isEvicted["hit "+hit]:
			u.lives = append(u.lives, s.last.Sub(s.first))
		default:
			u.vanished++
		}
	}
	return nil
}
