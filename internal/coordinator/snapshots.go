package coordinator

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

const (
	savedPartBytes = 4 << 20
)

// The snapshotService answers for the files of snapshots and records.
type snapshotService struct{ *fleet }

func (c *snapshotService) awaitSnapshot(ctx context.Context, hit string) (hostapi.Taken, error) {
	if _, err := c.calling(ctx); err != nil {
		return hostapi.Taken{}, err
	}
	failure := errors.New("the coordinator restarted")
	if job := c.floor.JobOf(hit); job != nil {
		_, failure = job.Await(ctx)
	}
	if kept := c.snapshots.Find(hit); kept != nil {
		return hostapi.Taken{Kept: true, Note: kept.Moments[0].Hit.Note}, nil
	}
	if failure == nil { // it has been discarded since
		return hostapi.Taken{Kept: true}, nil
	}
	return hostapi.Taken{Note: "no snapshot was kept: " + failure.Error()}, ctx.Err()
}

func (c *snapshotService) getBlock(_ context.Context, request readerapi.BlockRequest) ([]byte, error) {
	return c.snapshots.Read(request.File, request.Block)
}

func (c *snapshotService) getSnapshots(ctx context.Context, _ api.None) (list api.SnapshotList, _ error) {
	c.backups.awaitSnapshots(ctx)
	list.Incomplete = c.backups.missingSnapshots()
	for _, kept := range c.snapshots.Shown() {
		about := c.snapshots.Describe(kept)
		about.Backup = c.backups.holderOf(kept)
		list.Snapshots = append(list.Snapshots, about)
	}
	return list, nil
}

func (c *snapshotService) getSteps(ctx context.Context, request api.HitRequest) (list api.StepList, _ error) {
	kept, err := c.keptAs(ctx, request.Hit)
	if err != nil {
		return list, err
	}
	if kept == nil {
		if record, err := c.hits.Recording(request.Hit); err == nil && record.Kind != api.HitSnapshot {
			return api.StepList{Steps: []api.Hit{record.Hit}}, nil
		}
		return list, c.noSnapshot(request.Hit)
	}
	for _, moment := range kept.Moments {
		list.Steps = append(list.Steps, moment.Hit)
	}
	return list, nil
}

// own returns a snapshot that the caller may save or discard.
func (c *snapshotService) own(ctx context.Context, hit string) (*snapshots.Kept, error) {
	kept, err := c.stored(ctx, hit)
	switch who := callerOf(ctx); {
	case err != nil:
		return nil, err
	case kept == nil:
		return nil, c.noSnapshot(hit)
	case kept.Owner != who.Name && !who.Role.Includes(api.RoleAdmin):
		return nil, rpc.Errorf(rpc.Denied, "that snapshot belongs to %s; ask them, or an administrator", kept.Owner)
	}
	return kept, nil
}

func (c *snapshotService) discard(ctx context.Context, request api.HitRequest) (api.Snapshot, error) {
	kept, err := c.own(ctx, request.Hit)
	if err != nil {
		return api.Snapshot{}, err
	}
	c.snapshots.Remove(kept, callerOf(ctx).Name, "discard snapshot")
	c.backups.noteRemovals(ctx)
	return c.snapshots.Describe(kept), nil
}

func (c *snapshotService) getSaved(ctx context.Context, request api.SavedRequest) (part api.SavedPart, _ error) {
	kept, err := c.own(ctx, request.Hit)
	if err != nil {
		return part, err
	}
	who := callerOf(ctx).Name
	if !mayRead(ctx, kept) {
		return part, errPrivate(kept)
	}
	if _, again := kept.Savers.Load(who); !again || request.Build == "" && request.Offset == 0 { // no byte leaves without a record
		if err := c.audit.write(who, "save snapshot", "hit "+kept.ID()); err != nil {
			return part, err
		}
		kept.Savers.Store(who, true)
	}
	if part.Snapshot = c.snapshots.Describe(kept); request.Build == "" {
		part.Data, err = c.snapshots.Read(kept.Name, snapshot.Block{Offset: request.Offset, Size: savedPartBytes})
		return part, err
	}
	if !slices.Contains(part.Snapshot.Builds, request.Build) {
		return part, rpc.Errorf(rpc.NotFound, "the snapshot has no build %.80q", request.Build)
	}
	path, err := c.readers.FindBuild(ctx, target.BuildID(request.Build))
	if err != nil {
		return part, err
	}
	file, err := os.Open(path)
	if err != nil {
		return part, err
	}
	defer file.Close()
	part.Data, err = io.ReadAll(io.NewSectionReader(file, request.Offset, savedPartBytes))
	return part, err
}
