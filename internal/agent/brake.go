package agent

import (
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
)

const (
	// spareCoresNeeded is what loading symbols, or a wave of starts, can keep busy.
	spareCoresNeeded = 4
	// coresPerAgent counts instead where many agents share a machine, since they all begin at once.
	coresPerAgent = 2
	// brakePatience allows for engaging hosts that are 300 ms away.
	brakePatience = 10 * time.Second
	// armingPatience is less, since a user waits.
	armingPatience = time.Second
	// startingTime is how long a new process is taken to be busy starting.
	startingTime = time.Second
)

// brake slows the fleet's clock until release is called, unless the host has cores to
// spare. Work that lull causes would otherwise make its services miss their deadlines.
func (a *host) brake() (release func()) { return a.brakeWithin(brakePatience) }

func (a *host) brakeWithin(patience time.Duration) (release func()) {
	host := a.clock.Load()
	if host == nil || host.Running() && proc.SpareCores() > a.coresNeeded() { // a paused host only looks idle
		return func() {}
	}
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	if !a.uplink.Connected() { // with no coordinator, there is nothing to wait for
		cancel()
	}
	return host.Brake(ctx)
}

// brakeToArm slows the clock before a full host arms a breakpoint that records every pass.
// Engaging the horizon is a burst of work too, and with a flood beside it would be too much.
func (a *host) brakeToArm(changes *hostapi.Patch[hostapi.Intent]) (release func()) {
	if changes != nil && a.governor.Full() {
		for id, intent := range changes.Changed.ByID {
			_, known := a.orders.intent(id)
			recordsAll := (intent.Capture || intent.Log != "") && intent.Condition == "" && intent.HitCondition == ""
			if !known && recordsAll && slices.ContainsFunc(a.members.All(), func(m *members.Member) bool { return intent.Covers(m.Group) }) {
				return a.brakeWithin(armingPatience)
			}
		}
	}
	return func() {}
}

// crowding returns what tells the clock that the host's cores are nearly full.
func (a *host) crowding() func() bool {
	var cores governor.CoreWatch
	return func() bool {
		full := cores.Full(a.agentsOnMachine())
		if full {
			a.governor.NoteFull()
		}
		return full
	}
}

func (a *host) agentsOnMachine() int { return a.orders.get().OnMachineOf(a.uplink.HostName()) }

func (a *host) fleetTime() time.Duration {
	now, _ := a.page.Now()
	return time.Duration(now)
}

func (a *host) coresNeeded() float64 {
	return float64(max(spareCoresNeeded, coresPerAgent*a.agentsOnMachine()))
}

// awaitTurnToStart waits out any pause. Processes that were started at any time in
// it all begin in one instant of fleet time, so they do that under the brake.
func (a *host) awaitTurnToStart(ctx context.Context) error {
	host := a.clock.Load()
	if host == nil || host.Running() {
		return nil
	}
	release := a.brake()
	defer func() { time.AfterFunc(startingTime, release) }()
	return host.WaitRunning(ctx)
}
