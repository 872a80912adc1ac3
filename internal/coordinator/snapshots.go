package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

const (
	// turnPatience is how long a record waits for others to be done with its pause.
	turnPatience = 5 * time.Second
	// recordedStepLimit is how long one recorded step may wait. Nobody is there to interrupt it, and stops are off meanwhile.
	recordedStepLimit = 2 * time.Second
	// resumePatience is how long copies wait to be fetched, while the cores are needed for other copies or the resume.
	resumePatience = 200 * time.Millisecond
	// outcomeLife is how long the agent of a hit has to ask what came of its snapshot.
	outcomeLife    = time.Minute
	savedPartBytes = 4 << 20
)

// The snapshotService takes snapshots and records, and answers for their files.
type snapshotService struct {
	*fleet
	pauses *pauseService
}

// A pendingSnapshot has its outcome once done is closed.
type pendingSnapshot struct {
	done chan struct{}
	hostapi.Taken
}

// begin starts on the snapshot of a hit that the floor has just admitted. It does not wait.
func (c *snapshotService) begin(hit *stoppedHit, pause uint32, spec api.BreakpointSpec) {
	pending := &pendingSnapshot{done: make(chan struct{})}
	c.takings.Store(hit.ID, pending)
	go func() {
		kept, err := c.take(hit, pause, spec)
		if pending.Kept, pending.Note = err == nil, kept.Note; err != nil {
			pending.Note = "no snapshot was kept: " + err.Error()
		}
		close(pending.done)
		time.AfterFunc(outcomeLife, func() { c.takings.Delete(hit.ID) })
	}()
}

func (c *snapshotService) take(hit *stoppedHit, pause uint32, spec api.BreakpointSpec) (api.Hit, error) {
	defer c.clock.wantStops()()
	t, note, began := c.newTaking(hit.Owner), "", time.Now()
	if spec.Record > 0 {
		t.record = hit.ID
	}
	err := t.add(hit)
	c.floor.AwaitStop(c.ctx, pause)
	c.floor.Tell(floor.Copied{Hit: hit.ID})
	if spec.Record > 0 {
		if err == nil {
			note = c.record(t, spec)
		}
		pause = cmp.Or(c.floor.Tell(floor.Recorded{Holder: floor.Recorder(hit.ID)}).Resumed, pause)
	}
	patient, cancel := context.WithTimeout(c.ctx, resumePatience)
	defer cancel()
	c.clock.awaitRunning(patient, pause)
	t.held = time.Since(began)
	kept, errStore := t.finish(note)
	if err != nil {
		return kept, err
	}
	return kept, errStore
}

// record steps a request and adds each step to its snapshot. It says why, if there are fewer than were asked for.
func (c *snapshotService) record(t *taking, spec api.BreakpointSpec) (note string) {
	recorder, kind := floor.Recorder(t.record), api.StepOver
	if spec.Into {
		kind = api.StepInto
	}
	patient, cancel := context.WithTimeout(c.ctx, turnPatience)
	defer cancel()
	var err error
	if c.floor.AwaitTurn(patient, recorder) == nil {
		err = errors.New("someone else had the fleet")
	}
	copying := new(errgroup.Group) // of the last step, while the next is planned
	for done := 0; done < spec.Record && err == nil; done++ {
		err = c.pauses.takeStep(c.ctx, floor.BeginStep{Holder: recorder, Admin: true}, hostapi.Course{Kind: kind, Patience: hostapi.StepPatience}, recordedStepLimit, nil)
		if err = cmp.Or(copying.Wait(), err); err != nil {
			break
		}
		at := c.floor.AwaitTurn(c.ctx, recorder)
		if at == nil {
			err = errors.New("its pause ended")
			break
		}
		c.floor.Tell(floor.Copy{Hit: at.ID})
		copying.Go(func() error {
			defer c.floor.Tell(floor.Copied{Hit: at.ID})
			return t.add(at.Reading.(*stoppedHit))
		})
	}
	if err = cmp.Or(copying.Wait(), err); err != nil {
		return fmt.Sprintf("%d of %d steps were recorded: %v", len(t.moments)-1, spec.Record, err)
	}
	return ""
}

// keep stores a stop that is being shown, for a user, while it is still held.
func (c *snapshotService) keep(hit *stoppedHit, owner string) (api.Hit, error) {
	if old := c.snapshots.Find(hit.ID); old != nil { // a variable may have been set since
		defer func() {
			if c.snapshots.Find(hit.ID) != old {
				c.snapshots.Remove(old, owner, "snapshot replaced")
			}
		}()
	}
	t := c.newTaking(owner)
	err := t.add(hit)
	kept, errStore := t.finish("")
	if err == nil {
		err = errStore
	}
	if err == nil && hit.Kind == api.HitStep { // no log has it, and it is not a hit of its breakpoint
		listed := kept
		listed.Breakpoint = 0
		c.hits.KeepSoon(hit.Host, hostapi.HitRecord{Hit: listed})
	}
	return kept, err
}

func (c *snapshotService) awaitSnapshot(ctx context.Context, hit string) (hostapi.Taken, error) {
	if _, err := c.calling(ctx); err != nil {
		return hostapi.Taken{}, err
	}
	kept, err := c.keptAs(ctx, hit)
	if kept != nil {
		return hostapi.Taken{Kept: true, Note: kept.Moments[0].Hit.Note}, nil
	}
	if pending, found := c.takings.Load(hit); found && err == nil {
		return pending.(*pendingSnapshot).Taken, nil
	}
	return hostapi.Taken{Note: "no snapshot was kept: the coordinator restarted"}, err
}

func (c *snapshotService) getBlock(_ context.Context, request readerapi.BlockRequest) ([]byte, error) {
	return c.snapshots.Read(request.File, request.Block)
}

func (c *snapshotService) getSnapshots(context.Context, api.None) (list api.SnapshotList, _ error) {
	for _, kept := range c.snapshots.List() {
		list.Snapshots = append(list.Snapshots, c.snapshots.Describe(kept))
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
	kept, err := c.keptAs(ctx, hit)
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
	return c.snapshots.Describe(kept), nil
}

func (c *snapshotService) getSaved(ctx context.Context, request api.SavedRequest) (part api.SavedPart, _ error) {
	kept, err := c.own(ctx, request.Hit)
	if err != nil {
		return part, err
	}
	who := callerOf(ctx).Name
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
