package taking

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"lull.example/lull/internal/base/notify"
)

// drainStall is how long a leader that is shut down waits for snapshots whose storing makes no progress.
const drainStall = 10 * time.Second

// Drain waits until the snapshots that are being stored now are safe or have failed, since they would end with this leader.
// Their size does not matter: it gives up only if nothing is moving, either to a disk or between two.
func (c *Service) Drain(ctx context.Context) {
	const period, leastProgress = 50 * time.Millisecond, 8 << 20 // more than hits add to the disks meanwhile
	awaited, movedAt := c.unstored(), time.Now()
	if len(awaited) > 0 {
		slog.Info("waiting for snapshots to be stored before shutting down", "hits", awaited)
	}
	_, written := c.Segments.Room()
	for len(awaited) > 0 && ctx.Err() == nil {
		if _, used := c.Segments.Room(); used > written+leastProgress || slices.ContainsFunc(awaited, c.isBeingMirrored) {
			movedAt, written = time.Now(), used
		}
		if min(time.Since(movedAt), time.Since(c.Backlog.MovedAt())) > drainStall {
			slog.Warn("shutting down with snapshots that cannot be stored", "hits", awaited)
			return
		}
		notify.Sleep(ctx, period)
		awaited = c.stillUnstored(awaited)
	}
}

// isBeingMirrored reports whether the binaries of a hit's snapshot are on their way to another coordinator, with no fault so far.
func (c *Service) isBeingMirrored(hit string) bool {
	kept := c.Snapshots.Find(hit)
	files, _ := c.Blobs.Storing()
	return kept != nil && files > 0 && c.Blobs.Problem(kept.Builds()) == nil
}

func (c *Service) stillUnstored(hits []string) []string {
	left := c.unstored()
	return slices.DeleteFunc(hits, func(hit string) bool { return !slices.Contains(left, hit) })
}
