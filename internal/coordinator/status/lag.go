package status

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/doctor"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/horizon/pacer"
)

// harmfulLag is half of the two minutes by which Istio, for one, backdates its certificates.
const harmfulLag = time.Minute

func lagWarning(clock pacer.Status) string {
	const harm = `certificates and tokens that were just issued outside the fleet may look "not yet valid" to its members`
	switch {
	case clock.Lag < harmfulLag || clock.Phase == pacer.Recovering:
		return ""
	case clock.Repaying:
		return harm + ", until the lag is repaid"
	case clock.CatchingUp && (clock.Phase == horizon.Free || clock.Rate > 1):
		return harm + ", until the clock has caught up, which takes 25 times the lag; the coordinator's --step-wall-clock is quicker"
	}
	return harm + "; lag is repaid only while every host answers, and the clock is neither paused nor slowed for a stop"
}

// checkLag is the part of `lull doctor` about the wall clock.
func (c *Service) checkLag() (findings []api.Finding) {
	clock := c.Clock.Status()
	if warning := lagWarning(clock); warning != "" {
		findings = append(findings, doctor.Findingf(api.Warning, doctor.CheckClock, "the fleet is %v behind real time, so %s", clock.Lag.Round(time.Second), warning))
	}
	c.outside.mu.Lock()
	defer c.outside.mu.Unlock()
	for _, issuer := range c.outside.issuers {
		findings = append(findings, doctor.Findingf(api.Warning, doctor.CheckClock,
			`%s is outside the fleet, so what it issues after a long pause looks "not yet valid"; %s`, issuer.Name, issuer.Reason))
	}
	return findings
}
