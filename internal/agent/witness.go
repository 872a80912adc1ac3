package agent

import (
	"context"
	"log/slog"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"lull.example/lull/internal/agent/vitals"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
)

const (
	vitalsPeriod = 500 * time.Millisecond
	// mostPeersTried is how many hosts stand for the fleet, when this one asks whether it is cut off.
	mostPeersTried = 16
)

// trackVitals keeps the coordinator told where to look for this host's services.
func (a *familyService) trackVitals() error {
	now := hostapi.Vitals{Page: a.dir.ClockPage(), Inode: vitals.Inode(a.dir.ClockPage()), Address: a.port.Address()}
	ports := vitals.Ports{Address: now.Address.Addr()}
	for a.ctx.Err() == nil {
		pids := map[uint64]int{}
		for _, m := range a.members.Living() {
			pids[m.Incarnation] = m.PID
		}
		var looked bool
		if now.Ports, looked = ports.Update(pids, time.Now()); looked || a.vitals.Load() == nil || now.Forks && len(pids) == 0 {
			now.Forks = len(a.forks(a.livingPids())) > 0
		}
		now.Waits = len(a.orders.get().Roster.ByID) > 1
		if !reflect.DeepEqual(a.vitals.Swap(new(now)), &now) {
			a.uplink.InventoryChanged()
		}
		notify.Sleep(a.ctx, vitalsPeriod)
	}
	return nil
}

func (a *familyService) witness(ctx context.Context, request hostapi.WitnessRequest) (hostapi.Testimony, error) {
	var services []proc.ID
	for _, m := range a.members.Living() {
		services = append(services, m.ID)
	}
	return vitals.Testify(ctx, request, a.enrolment.site.Machine, services)
}

// awaitCompany keeps an idle host idle while it is cut off from everyone. The fleet drops such
// a host and pauses without it, so a service that started here would be ahead of the rest.
func (a *memberService) awaitCompany(ctx context.Context) error {
	for waited := false; len(a.members.Living()) == 0 && ctx.Err() == nil; waited = true {
		if a.isOnRoster(ctx, reportPatience) {
			break
		}
		enrolled := a.enrolment.get()
		others := []netip.AddrPort{enrolled.Reached}
		for id, member := range a.orders.get().Roster.ByID {
			if id != enrolled.ID && len(others) <= mostPeersTried {
				others = append(others, member.Address)
			}
		}
		if len(others) == 1 {
			break
		}
		if answers, _ := vitals.Knock(ctx, others...); slices.Max(answers) > vitals.Nothing {
			if answers[0] == vitals.Accepted || waited && answers[0] == vitals.Nothing { // the cut may have just healed
				a.isOnRoster(ctx, joinPatience)
			}
			break
		}
		if !waited {
			slog.Warn("neither the coordinator nor any other host answers, so the first service here waits to start")
		}
		notify.Sleep(ctx, vitalsPeriod)
	}
	return ctx.Err()
}

// isOnRoster has a report go through, which shows that the session still stands.
func (a *memberService) isOnRoster(ctx context.Context, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for a.uplink.AwaitSession(ctx) == nil && ctx.Err() == nil {
		if a.uplink.AwaitReported(ctx, a.uplink.InventoryChanged(), 0); ctx.Err() == nil && a.uplink.Connected() {
			return true
		}
	}
	return false
}
