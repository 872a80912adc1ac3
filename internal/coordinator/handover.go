package coordinator

import (
	"context"
	"log/slog"
	"time"

	"lull.example/lull/internal/api"
)

// handOverIfCramped gives the lead to a coordinator that has every snapshot and binary, if this one has no room for some.
// Only the leader's files are read. A pause or a job would end with the term, so it waits for those.
func (c *coordinator) handOverIfCramped(ctx context.Context) {
	if !c.blobs.IsCramped() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	for _, other := range c.term.Coordinators(ctx) {
		isBetter := !other.Leader && other.Ready && c.blobs.HasCaughtUp(ctx, other.Address)
		if isBetter && c.floor.State().State == api.Running && len(c.floor.Jobs()) == 0 {
			slog.Warn("this disk takes no more snapshots or binaries, so another coordinator is to lead", "address", other.Address)
			_ = c.term.HandOver(other.Address) // or else after the next fetch
			return
		}
	}
}
