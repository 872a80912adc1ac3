package coordinator

import (
	"context"
	"log/slog"
	"time"

	"lull.example/lull/internal/api"
)

// handOverIfCramped gives the lead to a better coordinator, if this one has no room for some snapshot or binary, or for the next.
// A pause or a job would end with the term, so it waits for those.
func (c *coordinator) handOverIfCramped(ctx context.Context) {
	lacksFiles := c.blobs.IsCramped()
	if c.term.IsAlone() || !lacksFiles && c.member.checkRoom() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for _, other := range c.term.Coordinators(ctx) {
		// Only the leader's files are read, so having them all counts for more than room. The lead thus never comes back.
		isBetter := !other.Leader && other.Ready && (lacksFiles || other.Disk == "") && c.blobs.HasCaughtUp(ctx, other.Address)
		if isBetter && c.floor.State().State == api.Running && len(c.floor.Jobs()) == 0 {
			slog.Warn("this disk takes no more snapshots or binaries, so another coordinator is to lead", "address", other.Address)
			_ = c.term.HandOver(other.Address) // or else at the next look
			return
		}
	}
}
