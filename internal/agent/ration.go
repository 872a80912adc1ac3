package agent

import (
	"context"
	"time"

	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

const (
	// rationPeriod is how often a host with hits asks for its paces.
	rationPeriod = 500 * time.Millisecond
	// rationStep is that while some breakpoint has no pace, and others have. Until it gets one, it is read as if it were alone.
	rationStep = rationPeriod / 5
	// staleRations is how many calls must fail in a row before the paces count as stale.
	staleRations = 4
)

// keepToRation tells the coordinator how many hits come, and takes the host's part of the fleet's budget for reading, until ctx ends.
func (a *host) keepToRation(ctx context.Context) error {
	failures := 0
	for a.governor.AwaitDemand(ctx) {
		calling, cancel := context.WithTimeout(ctx, 4*rationPeriod)
		paces, err := uplink.Call(calling, &a.uplink, hostapi.Ration, a.governor.TakeDemands())
		cancel()
		if err == nil {
			failures = 0
			a.governor.Ration(paces)
		} else if failures++; failures >= staleRations {
			a.governor.MissRation()
		}
		for range rationPeriod / rationStep {
			notify.Sleep(ctx, rationStep)
			if a.governor.HasNewDemand() {
				break
			}
		}
	}
	return nil
}

// admit returns how long a pass's breakpoint should stay away, or 0 if the pass may be read.
func (a *hitService) admit(p *visit) (wait time.Duration) {
	if p.mayBeRationed {
		return a.governor.AdmitRationed(p.account())
	}
	return a.governor.Admit(p.account())
}
