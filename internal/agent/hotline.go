package agent

import (
	"errors"
	"time"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/agent/hotline"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/hostapi"
)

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
	a.trapBrake.Prolong(errors.Is(err, pause.ErrStopsOff), func() func() { return a.brakeSoon(brake.BurstOfTraps, a.payers()...) })
	if err != nil {
		return nil
	}
	return func() { a.pauses.Return(lease) }
}

func (a hotMember) payers() (payers []hostapi.Payer) {
	for id, intent := range a.orders.Get().Intents.ByID {
		if site, _ := a.member.Site(id); site.Plan != nil && !intent.Rationed {
			payers = append(payers, hostapi.Payer{User: intent.Owner, Breakpoint: id, Weight: 1})
		}
	}
	return payers
}
