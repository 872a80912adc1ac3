package taking

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/target"
)

// secondDiskTimeout is how long a job waits for another coordinator to have its binaries.
const secondDiskTimeout = 10 * time.Second

// awaitBuilds waits for at most secondDiskTimeout.
func (c *Service) awaitBuilds(ctx context.Context, kept *snapshots.Kept) (err error) {
	ctx, cancel := context.WithTimeout(ctx, secondDiskTimeout)
	defer cancel()
	for _, build := range kept.Builds() {
		err = errors.Join(err, c.Blobs.AwaitBuild(ctx, target.BuildID(build)))
	}
	return err
}

// awaitSecondDisk leaves a snapshot that is not safe yet as "storing", since its processes have gone on and one copy is better than none.
// A user who keeps a stop still has that stop. So that job waits as long as the copying goes well, and otherwise fails.
func (t *taking) awaitSecondDisk(ctx context.Context) (isSafe bool, _ error) {
	kept := t.draft()
	for {
		err := t.awaitBuilds(ctx, kept)
		switch {
		case err == nil && t.Snapshots.IsSafe(kept):
			t.Snapshots.Confirm()
			return true, nil
		case ctx.Err() != nil || t.job.Kind != api.JobKeep:
			return false, ctx.Err()
		case err == nil:
			err = errors.New("no second machine takes it; see `lull status`")
		case errors.Is(err, context.DeadlineExceeded):
			if err = t.Blobs.Problem(kept.Builds()); err == nil {
				continue
			}
			fallthrough
		default:
			err = fmt.Errorf("no other coordinator takes it: %w", err)
		}
		_ = t.Snapshots.Remove(kept, t.job.User, "snapshot not stored") // a failure ends the term
		return false, err
	}
}
