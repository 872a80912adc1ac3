package taking

import (
	"context"
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// holdCheckpoint is a checkpoints.Hold.
func (t *taking) holdCheckpoint(in api.Process, stored snapshot.Stored) error {
	path, err := t.Readers.FindBuild(t.ctx, target.BuildID(in.Build))
	if err == nil && path == "" {
		err = errors.New("the coordinator cannot store its binary")
	}
	if err == nil {
		err = t.Snapshots.Hold(t.draft(), in.Host, stored)
	}
	if err == nil {
		t.checkpointed = append(t.checkpointed, stored.Segments...)
	}
	return err
}

func (t *taking) checkpointsSoon(ctx context.Context) snapshot.Checkpoints {
	all := t.series.Soon(ctx, t.holdCheckpoint)
	all.WereAsked = t.wantsCheckpoints
	return all
}

// addCheckpoints waits for the request to end, and for the second copies of its checkpoints. With none, the snapshot stays "storing".
func (t *taking) addCheckpoints(kept *snapshots.Kept) error {
	kept.Checkpoints = t.series.Final(t.ctx, t.holdCheckpoint)
	if kept.Checkpoints.WereAsked = t.wantsCheckpoints; kept.Checkpoints.ArePending {
		return t.ctx.Err()
	}
	_ = t.Segments.Await(t.ctx, t.checkpointed...) // a step that needs one which is lost says so
	return t.ctx.Err()
}
