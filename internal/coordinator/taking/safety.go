package taking

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/target"
)

// secondDiskTimeout is how long a job waits for another coordinator to have its snapshot.
const secondDiskTimeout = 10 * time.Second

// IsSafe reports whether a snapshot would outlive the loss of any one coordinator, as far as there are others.
func (c *Service) IsSafe(kept *snapshots.Kept) bool {
	return c.Blobs.HasStored(kept.Name, kept.Builds())
}

// awaitSafety waits for at most secondDiskTimeout.
func (c *Service) awaitSafety(ctx context.Context, kept *snapshots.Kept) error {
	ctx, cancel := context.WithTimeout(ctx, secondDiskTimeout)
	defer cancel()
	errs := []error{c.Blobs.Await(ctx, blobs.Snapshots+kept.Name)}
	for _, build := range kept.Builds() {
		errs = append(errs, c.Blobs.AwaitBuild(ctx, target.BuildID(build)))
	}
	return errors.Join(errs...)
}

// awaitSecondDisk leaves a snapshot that is not safe yet as "storing", since its processes have gone on and one copy is better than none.
// A user who keeps a stop still has that stop. So that job waits as long as the copying goes well, and otherwise fails.
func (t *taking) awaitSecondDisk(ctx context.Context) (isSafe bool, _ error) {
	kept, err := t.draft()
	if err != nil {
		return false, err
	}
	for {
		err := t.awaitSafety(ctx, kept)
		switch {
		case err == nil:
			t.Snapshots.Confirm(t.IsSafe)
			return true, nil
		case ctx.Err() != nil || t.job.Kind != api.JobKeep:
			return false, ctx.Err()
		case errors.Is(err, context.DeadlineExceeded):
			err = t.Blobs.Problem(kept.Name, kept.Builds())
		}
		if err != nil {
			_ = t.Snapshots.Remove(kept, t.job.User, "snapshot not stored") // a failure ends the term
			return false, fmt.Errorf("no other coordinator takes it: %w", err)
		}
	}
}
