package pauses

import (
	"context"
	"fmt"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/windows"
	"lull.example/lull/internal/horizon/pacer"
)

// lagNotice is how long before a mark its warning comes.
const lagNotice = time.Minute

// lagMarks are lags at which systems outside the fleet are known to refuse its requests, the largest first.
var lagMarks = []struct {
	lag  time.Duration
	harm string
}{
	{15 * time.Minute, "S3 and MinIO refuse signed requests, to the fleet and from it"},
	{5 * time.Minute, "Kerberos and many of AWS's services refuse signed requests, to the fleet and from it"},
}

// lagWarning names the worst that a lag will have done after some more time in a pause, or is empty.
func lagWarning(lag, more, maxLag time.Duration) string {
	verb := func(mark time.Duration) string {
		if lag >= mark {
			return "has passed"
		}
		return "will pass"
	}
	if maxLag > 0 && lag+more >= maxLag {
		return fmt.Sprintf("the fleet's lag behind real time will reach the coordinator's --max-lag of %v, which ends this pause", maxLag)
	}
	for _, mark := range lagMarks {
		if lag+more >= mark.lag {
			return fmt.Sprintf("the fleet's lag behind real time %s %.0f minutes in this pause, from where %s; `lull continue --keep` lets it go on", verb(mark.lag), mark.lag.Minutes(), mark.harm)
		}
	}
	return ""
}

// WatchLag warns those who hold the fleet of its lag, and ends their pause at the limit.
func (c *Service) WatchLag(ctx context.Context) {
	clock := c.Clock.Status()
	isOver := c.MaxLag > 0 && clock.Lag >= c.MaxLag && clock.Phase != pacer.Recovering
	if isOver && !clock.CatchingUp && !clock.Declined { // a small lag is not repaid unasked
		c.Clock.CatchUp(true)
	}
	if !clock.Paused {
		return
	}
	c.Floor.Tell(floor.Lagging{Warning: lagWarning(clock.Lag, lagNotice, c.MaxLag)})
	if isOver {
		c.Clock.AwaitRunning(ctx, c.Floor.Tell(floor.Endangered{Pause: clock.Pause, Why: windows.CappedNote(c.MaxLag)}).Resumed)
	}
}

// withLagAhead warns whoever has just been given a pause of a length that they chose, since they may not look again before it ends.
func (c *Service) withLagAhead(state api.FleetState, length time.Duration) api.FleetState {
	state.LagWarning = lagWarning(c.Clock.Status().Lag, max(length, lagNotice), c.MaxLag)
	return state
}
