package agent

import (
	"errors"
	"sync"
	"time"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/agent/hotline"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/hostapi"
)

// trapBrakeTime keeps the horizon engaged for the next burst, which is then erased from its start.
const trapBrakeTime = 3 * time.Second

// A trapBrake engages the horizon for bursts of traps, if no stopping breakpoint does.
type trapBrake struct {
	budget hotline.Budget // for the brake and the holds alike

	mu  sync.Mutex
	end *time.Timer
}

// A hotMember is a hotline.Process.
type hotMember struct {
	*hitService
	member *members.Member
}

func (a hotMember) Passes() int64 { return a.member.Traps.Passes() }

func (a hotMember) Breakpoints() map[int]hotline.Breakpoint {
	intents, armed := a.orders.Get().Intents.ByID, map[int]hotline.Breakpoint{}
	for id, passes := range a.member.Traps.PassesByBreakpoint() {
		if intent, stands := intents[int(id)]; stands || id > members.EntryTrap {
			armed[int(id)] = hotline.Breakpoint{Passes: passes, IsRationed: intent.Rationed}
		}
	}
	return armed
}

func (a hotMember) Suspend(id int) { a.arming.SuspendForBurst(id) }

func (a hotMember) Hold() (release func()) {
	lease, err := a.pauses.Lease(pause.NoProcess, time.Now())
	a.brake(errors.Is(err, pause.ErrStopsOff))
	if err != nil {
		return nil
	}
	return func() { a.pauses.Return(lease) }
}

// brake prolongs the trapBrake if it is on, and otherwise puts it on if that is needed.
func (a hotMember) brake(isNeeded bool) {
	b := &a.trapBrake
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end != nil && b.end.Stop() {
		b.end.Reset(trapBrakeTime)
	} else if isNeeded {
		over := make(chan struct{})
		b.end = time.AfterFunc(trapBrakeTime, func() { close(over) })
		go func() {
			defer a.brakeSoon(brake.BurstOfTraps, a.payers()...)()
			<-over
		}()
	}
}

func (a hotMember) payers() (payers []hostapi.Payer) {
	for id, intent := range a.orders.Get().Intents.ByID {
		if site, _ := a.member.Site(id); site.Plan != nil && !intent.Rationed {
			payers = append(payers, hostapi.Payer{User: intent.Owner, Breakpoint: id, Weight: 1})
		}
	}
	return payers
}
