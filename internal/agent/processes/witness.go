package processes

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"time"

	"lull.example/lull/internal/agent/vitals"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
)

const vitalsPeriod = 500 * time.Millisecond

// trackVitals keeps the coordinator told where to look for this host's services.
func (k *Keeper) trackVitals() error {
	now := hostapi.Vitals{Page: k.config.Dir.ClockPage(), Inode: vitals.Inode(k.config.Dir.ClockPage())}
	ports := vitals.Ports{Address: k.config.Session.Port.Address().Addr()}
	for k.config.Ctx.Err() == nil {
		pids := map[uint64]int{}
		for _, m := range k.config.Members.Living() {
			pids[m.Incarnation] = m.PID
		}
		var looked bool
		now.Ports, looked = ports.Update(pids, time.Now())
		if looked || k.vitals.Load() == nil || now.Forks && len(pids) == 0 {
			now.Forks = len(k.forks(k.config.Members.LivingPids())) > 0
		}
		now.Footprint = k.config.Fences.Footprint()
		now.Waits = len(k.config.Orders.Get().Roster.ByID) != 1 // with none, it has yet to join
		if !reflect.DeepEqual(k.vitals.Swap(new(now)), &now) {
			k.config.Uplink.InventoryChanged()
		}
		notify.SleepToBeat(k.config.Ctx, vitalsPeriod)
	}
	return nil
}

// Services returns the pids of the members and their forks, in order.
func (k *Keeper) Services() []int {
	known := k.config.Members.LivingPids()
	return slices.Sorted(slices.Values(append(slices.Collect(maps.Keys(known)), k.forks(known)...)))
}

func (k *Keeper) Witness(ctx context.Context, request hostapi.WitnessRequest) (hostapi.Testimony, error) {
	if isAnothers := request.AddressReused && request.Patience > 0; !isAnothers && k.config.Peers.AskedWithin(request.Agent, request.Unheard) {
		return hostapi.AgentAnswers, nil
	}
	var services []proc.ID
	for _, m := range k.config.Members.Living() {
		services = append(services, m.ID)
	}
	return vitals.Testify(ctx, request, k.config.Session.Machine(), services)
}
