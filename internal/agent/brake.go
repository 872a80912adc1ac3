package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/horizon/pacer"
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
	// leaseRetry is short, since the clock runs until every host is engaged and a lease is granted.
	leaseRetry = 2 * time.Millisecond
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
	return a.brakeAnyway(host, patience)
}

func (a *host) brakeAnyway(host *pacer.Host, patience time.Duration) (release func()) {
	ctx, cancel := context.WithTimeout(a.ctx, patience)
	defer cancel()
	if !a.uplink.Connected() { // with no coordinator, there is nothing to wait for
		cancel()
	}
	return host.Brake(ctx)
}

// eraseStart holds the clock while a starting process waits for its plans, since its parent's timeouts
// are running. The brake engages the other hosts for that, and is all there is if the reader takes too long.
func (a *host) eraseStart(pid int) (release func()) {
	host := a.clock.Load()
	if host == nil {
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
	unbrake := a.brakeAnyway(host, armingPatience)
	return func() {
		end()
		holder.Wait()
		unbrake()
	}
}

// brakeToArm slows the clock before a full host arms a breakpoint that records every pass.
// Engaging the horizon is a burst of work too, and with a flood beside it would be too much.
func (a *host) brakeToArm(added []hostapi.Intent) (release func()) {
	if len(added) > 0 {
		a.governor.Arming()
	}
	floods := func(intent hostapi.Intent) bool {
		recordsAll := (intent.Capture || intent.Log != "") && intent.Condition == "" && intent.HitCondition == ""
		return recordsAll && slices.ContainsFunc(a.members.All(), func(m *members.Member) bool { return intent.Covers(m.Group) })
	}
	if slices.ContainsFunc(added, floods) && a.governor.Full() {
		return a.brakeWithin(armingPatience)
	}
	return func() {}
}

// sendBuild slows the clock before a full host sends a binary. That happens once for each
// build, and with the loading of its symbols it takes more than such a host has to spare.
func (a *agent) sendBuild(ctx context.Context, request hostapi.BuildRequest) (hostapi.BuildPart, error) {
	if request.Offset == 0 && a.governor.StaysFull() {
		time.AfterFunc(startingTime, a.brakeWithin(armingPatience))
	}
	a.governor.Sending()
	return a.binaries.Part(ctx, request)
}

// watchCores tells the governor and the clock how full the host's cores are.
func (a *host) watchCores(ctx context.Context) error {
	var cores governor.CoreWatch
	atFullRate := false // since the last reading; a slowed host only looks idle
	for ctx.Err() == nil {
		shortage := cores.Sense(a.agentsOnMachine())
		a.governor.NoteCores(shortage.Full)
		if (!shortage.Full || !shortage.Cramped) && atFullRate {
			a.governor.NoteRoom(!shortage.Cramped)
		}
		if host := a.clock.Load(); host != nil {
			host.SetCrowded(shortage.Exhausted)
		}
		period := time.Second
		if a.governor.Full() {
			period = governor.FullSensePeriod
		}
		began, fleetBegan := time.Now(), a.fleetTime()
		notify.Sleep(ctx, period)
		atFullRate = a.fleetTime()-fleetBegan > time.Since(began)*19/20
	}
	return nil
}

func (a *host) agentsOnMachine() int { return a.orders.Get().OnMachineOf(a.uplink.HostName()) }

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
