package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

// This file says which work the agent is about to do. Package brake decides whether that needs a slower clock.

const (
	// armingTimeout is how long work that somebody waits for may itself wait for the brake.
	armingTimeout = time.Second
	// leaseRetry is short, since the clock runs until every host is engaged and a lease is granted.
	leaseRetry = 2 * time.Millisecond
	// startingTime is how long a new process is taken to be busy starting.
	startingTime = time.Second
)

// A governedFleet is the fleet's clock as the governor sees it: a governor.Fleet.
type governedFleet struct{ *host }

func (a governedFleet) Time() time.Duration { return a.fleetTime() }

func (a governedFleet) Slow(ctx context.Context) (release func()) {
	clock := a.clock.Load()
	if clock == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !a.uplink.Connected() { // with no coordinator, there is nothing to wait for
		cancel()
	}
	return clock.Brake(ctx)
}

func (a governedFleet) SetExhausted(exhausted bool) {
	if clock := a.clock.Load(); clock != nil {
		clock.SetCrowded(exhausted)
	}
}

func (a governedFleet) CausesChanged() { a.uplink.InventoryChanged() }

func (a governedFleet) Agents() int { return a.orders.Get().OnMachineOf(a.uplink.HostName()) }

func (a *host) fleetTime() time.Duration {
	now, _ := a.page.Now()
	return time.Duration(now)
}

// brakeSoon is for work that somebody waits for.
func (a *host) brakeSoon(work brake.Work, payers ...hostapi.Payer) (release func()) {
	ctx, cancel := context.WithTimeout(a.ctx, armingTimeout)
	defer cancel()
	return a.governor.Brake(ctx, work, payers...)
}

func (a *host) brakeForSymbols() (release func()) {
	return a.governor.Brake(a.ctx, brake.LoadingSymbols)
}

// eraseStart holds the clock while a starting process waits for its plans, since its parent's timeouts
// are running. The brake engages the other hosts for that, and is all there is if the reader takes too long.
func (a *host) eraseStart(pid int) (release func()) {
	if a.clock.Load() == nil {
		return func() {}
	}
	holding, end := context.WithTimeout(a.ctx, hostapi.ReaderLimit/2) // a lease that ran out would put the coordinator in doubt
	var holder sync.WaitGroup
	holder.Go(func() {
		for ; holding.Err() == nil; notify.Sleep(holding, leaseRetry) {
			if lease, err := a.pauses.Lease(pid, time.Now()); err == nil {
				<-holding.Done()
				a.pauses.Return(lease)
			}
		}
	})
	unbrake := a.brakeSoon(brake.ArmingAtStart)
	return func() {
		end()
		holder.Wait()
		unbrake()
	}
}

// brakeToArm comes before new breakpoints are armed, since one that records every pass may bring a flood.
func (a *host) brakeToArm(added []hostapi.Intent) (release func()) {
	var all, flooding []hostapi.Payer
	for _, intent := range added {
		payer := hostapi.Payer{User: intent.Owner, Weight: 1 / float64(len(added))}
		all = append(all, payer)
		recordsAll := (intent.Capture || intent.Log != "") && intent.Condition == "" && intent.HitCondition == "" && !intent.Selects()
		if recordsAll && slices.ContainsFunc(a.members.All(), func(m *members.Member) bool { return intent.Covers(m.Group) }) {
			flooding = append(flooding, payer)
		}
	}
	a.governor.Changing(all)
	if len(flooding) == 0 {
		return func() {}
	}
	return a.brakeSoon(brake.ArmingAllPasses, flooding...)
}

// sendBuild sends a part of a binary. With the loading of its symbols, that takes more than a full host has to spare.
func (a *agent) sendBuild(ctx context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
	if request.IsSlow && request.Offset == 0 && a.governor.StaysFull() {
		return hostapi.BuildPart{IsPutOff: true}, nil
	}
	if request.IsSlow {
		return a.binaries.Part(ctx, request)
	}
	if request.Offset == 0 || request.Rushes {
		time.AfterFunc(startingTime, a.brakeSoon(brake.SendingBuild))
	}
	a.governor.Sending()
	part, err := a.binaries.Part(ctx, request)
	part.IdleCores = a.governor.IdleCores()
	return part, err
}

// awaitTurnToStart waits out any pause. Processes that were started at any time in
// it all begin in one instant of fleet time, so they do that under the brake.
func (a *host) awaitTurnToStart(ctx context.Context) error {
	host := a.clock.Load()
	if host == nil || host.Running() {
		return nil
	}
	release := a.governor.Brake(a.ctx, brake.StartingAfterPause)
	defer func() { time.AfterFunc(startingTime, release) }()
	return host.WaitRunning(ctx)
}
