// Package taking takes snapshots, and answers for their files.
package taking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/delay"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/coordinator/blobs"
	"lull.example/lull/internal/coordinator/checkpoints"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/counts"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hits"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/readers"
	"lull.example/lull/internal/coordinator/recovery"
	"lull.example/lull/internal/coordinator/segments"
	"lull.example/lull/internal/coordinator/snapshots"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

const (
	savedPartBytes = 4 << 20
	// listingPatience is how long a list of snapshots waits for those that are being stored.
	listingPatience = 5 * time.Second
)

// AwaitSnapshot answers the call of that name.
func (c *Service) AwaitSnapshot(ctx context.Context, hit string) (hostapi.Taken, error) {
	if _, err := c.Reach.Calling(ctx); err != nil {
		return hostapi.Taken{}, err
	}
	return c.awaitReadableHit(ctx, hit)
}

func (c *Service) awaitReadableHit(ctx context.Context, hit string) (hostapi.Taken, error) {
	if readable, found := c.copying.Load(hit); found {
		_ = notify.Await(ctx, readable.(chan struct{})) // AwaitStored meets any error
	}
	if r := c.Backlog.Find(hit); r != nil {
		return hostapi.Taken{Kept: true, Storing: true, Note: r.Moment.Hit.Note, LetGo: r.Moment.Hit.LetGo, Stack: r.Stack}, nil
	}
	return c.awaitOutcome(ctx, hit)
}

// AwaitStored answers the call of that name.
func (c *Service) AwaitStored(ctx context.Context, hit string) (hostapi.Taken, error) {
	if _, err := c.Reach.Calling(ctx); err != nil {
		return hostapi.Taken{}, err
	}
	return c.awaitFinalOutcome(ctx, hit)
}

// awaitFinalOutcome waits until a snapshot is safe or gone.
func (c *Service) awaitFinalOutcome(ctx context.Context, hit string) (hostapi.Taken, error) {
	const period = 250 * time.Millisecond
	for ; ctx.Err() == nil; notify.Sleep(ctx, period) {
		if taken, err := c.awaitOutcome(ctx, hit); err != nil || !taken.Storing {
			return taken, err
		}
	}
	return hostapi.Taken{}, ctx.Err()
}

var errRestarted = errors.New("the coordinator restarted")

func (c *Service) awaitOutcome(ctx context.Context, hit string) (hostapi.Taken, error) {
	failure := errRestarted
	if job := c.Floor.JobOf(hit); job != nil {
		_, failure = job.Await(ctx)
	}
	c.Snapshots.TakeArrivals(c.Blobs.Arrivals()) // the last leader may have stored it
	kept := c.Snapshots.Find(hit)
	isStoring := kept != nil && c.Snapshots.IsStoring(kept)
	if kept != nil && !isStoring && !c.Snapshots.IsSafe(kept) {
		c.Snapshots.Confirm() // which may give it up
		kept = c.Snapshots.Find(hit)
	}
	if failure = cmp.Or(c.Snapshots.WhyLost(hit), failure); kept != nil {
		taken := hostapi.Taken{Kept: true, Storing: isStoring, Note: kept.Moments[0].Hit.Note, LetGo: kept.Moments[0].Hit.LetGo}
		if taken.Storing {
			taken.Stack = c.stackOf(hit)
		}
		return taken, nil
	}
	if failure == nil { // it has been discarded since
		return hostapi.Taken{Kept: true}, nil
	}
	return hostapi.Taken{Note: "no snapshot was kept: " + failure.Error(), LetGo: isFault(failure), Stack: c.stackOf(hit)}, ctx.Err()
}

// isFault reports whether a snapshot was lost with a daemon, a host or a pause, or to others that were being stored. The next one may then do better, as it would not on a full disk.
func isFault(failure error) bool {
	var coded *rpc.Error
	if errors.As(failure, &coded) {
		return slices.Contains([]rpc.Code{rpc.Unavailable, rpc.NotFound, rpc.Conflict, readerapi.HostSilent}, coded.Code)
	}
	return errors.Is(failure, errRestarted) || errors.Is(failure, snapshots.ErrBusy) || errors.Is(failure, floor.ErrPauseEnded) || errors.Is(failure, context.Canceled)
}

func (c *Service) GetBlock(ctx context.Context, request readerapi.BlockRequest) ([]byte, error) {
	if request.Chunk.Segment == 0 {
		c.Blobs.NoteReading(blobs.Snapshots + request.File)
		return c.Snapshots.Read(request.File, snapshot.BlockOf(request.Chunk))
	}
	blocks, err := c.Segments.Read(ctx, snapshot.ExtentOf(request.Chunk))
	if err != nil && c.Segments.WasRemoved(request.Chunk.Segment) {
		return nil, rpc.Errorf(rpc.NotFound, "that part of it has expired, or was removed")
	} else if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

func (c *Service) GetSnapshots(ctx context.Context, _ api.None) (list api.SnapshotList, _ error) {
	storing := c.awaitReadable(ctx)
	defer func() { list.Snapshots = c.addStoring(list.Snapshots, storing) }()
	c.Recovery.AwaitSnapshots(ctx)
	list.Incomplete = c.Recovery.MissingSnapshots()
	for _, kept := range c.Snapshots.List() {
		about := c.Snapshots.Describe(kept)
		about.Hit.Storing = c.Snapshots.IsStoring(kept)
		list.Snapshots = append(list.Snapshots, about)
	}
	return list, nil
}

// awaitReadable waits a while for the caller's own snapshots to be stored, since a busy fleet is always storing someone's. It returns all that can be read, and are not stored.
func (c *Service) awaitReadable(ctx context.Context) (storing []*backlog.Readable) {
	ctx, cancel := context.WithTimeout(ctx, listingPatience)
	defer cancel()
	for _, hit := range c.Backlog.Shown() {
		if job := c.Floor.JobOf(hit); job != nil && job.User == access.CallerOf(ctx).Name {
			_, _ = job.Await(ctx) // one that has failed is not listed
		}
		if r := c.Backlog.Find(hit); r != nil {
			storing = append(storing, r)
		}
	}
	return storing
}

// AwaitStoring waits a while for the snapshots that are being stored now, and returns the hits of those that still are.
func (c *Service) AwaitStoring(ctx context.Context) []string {
	const period = 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, listingPatience)
	defer cancel()
	awaited := c.unstored()
	for len(awaited) > 0 && ctx.Err() == nil {
		notify.Sleep(ctx, period)
		awaited = c.stillUnstored(awaited)
	}
	return awaited
}

func (c *Service) unstored() (ids []string) {
	for _, job := range c.Floor.Jobs() { // first, so that a job which ends meanwhile is seen one way or the other
		if job.Kind != api.JobStep {
			ids = append(ids, job.Hit)
		}
	}
	for _, kept := range c.Snapshots.Pending() {
		if hit := kept.Moments[0].Hit.ID; c.Snapshots.IsStoring(kept) && !slices.Contains(ids, hit) {
			ids = append(ids, hit)
		}
	}
	return ids
}

// addStoring adds to a list the snapshots that it does not have yet.
func (c *Service) addStoring(list []api.Snapshot, storing []*backlog.Readable) []api.Snapshot {
	places := c.Backlog.Places()
	slices.SortFunc(storing, func(a, b *backlog.Readable) int { return a.Moment.Hit.Time.Compare(b.Moment.Hit.Time) })
	for _, r := range storing {
		manifest := snapshot.Manifest{Moments: []snapshot.Moment{r.Moment}}
		about := api.Snapshot{Hit: r.Moment.Hit, Paused: !r.Moment.Running, Processes: manifest.Processes(), Builds: manifest.Builds()}
		about.Hit.Place = places[about.Hit.ID]
		if !slices.ContainsFunc(list, func(s api.Snapshot) bool { return s.Hit.ID == about.Hit.ID }) {
			list = append(list, about)
		}
	}
	return list
}

func (c *Service) GetSteps(ctx context.Context, request api.HitRequest) (list api.StepList, _ error) {
	if r := c.Backlog.Find(request.Hit); r != nil {
		return api.StepList{Steps: []api.Hit{r.Moment.Hit}}, nil
	}
	kept, err := c.Stacks.KeptAs(ctx, request.Hit)
	if err != nil {
		return list, err
	}
	if kept == nil {
		if record, err := c.Hits.Recording(request.Hit); err == nil && record.Kind != api.HitSnapshot {
			return api.StepList{Steps: []api.Hit{record.Hit}}, nil
		}
		return list, c.Stacks.NoSnapshot(request.Hit)
	}
	for _, moment := range kept.Moments {
		list.Steps = append(list.Steps, moment.Hit)
	}
	return list, nil
}

// A Service takes snapshots. Each one on its way has its own state.
type Service struct {
	Ctx         context.Context // ends at shutdown
	Hosts       *hosts.Table
	Hits        *hits.Store
	Counts      *counts.Counts
	Snapshots   *snapshots.Store
	Segments    *segments.Index
	Readers     *readers.Pool
	Recovery    *recovery.Service
	Blobs       *blobs.Store
	Sources     builds.Sources
	Audit       *access.Audit
	Clock       *clock.Clock
	Floor       *floor.Floor
	Reach       *reach.Service
	Stacks      *stacks.Service
	Backlog     *backlog.Backlog
	Checkpoints *checkpoints.Service
	// AwaitSource waits for a build's source that is still being copied.
	AwaitSource func(ctx context.Context, build string) error
	// Review is breakpoints.Service.ReviewSnapshot.
	Review func(ctx context.Context, breakpoint int, groups []string, shortfall hostapi.Shortfall) (isRetaken bool)

	copying   sync.Map           // by hit, a channel that is closed once its snapshot can be read
	sightings sync.Map           // of *sighting, by name, until their verdicts
	stacks    sync.Map           // of image.Stack, by hit; see stackOf
	texts     memo.Cache[string] // of source files, by build and name
	wholes    lastWholes
	delays    delay.Ledger[hostapi.Work]
}

// own returns a snapshot that the caller may save or discard.
func (c *Service) own(ctx context.Context, hit string) (*snapshots.Kept, error) {
	kept, err := c.Stacks.Stored(ctx, hit)
	switch who := access.CallerOf(ctx); {
	case err != nil:
		return nil, err
	case kept == nil:
		return nil, c.Stacks.NoSnapshot(hit)
	case kept.Owner != who.Name && !who.Role.Includes(api.RoleAdmin):
		return nil, rpc.Errorf(rpc.Denied, "that snapshot belongs to %s; ask them, or an administrator", kept.Owner)
	}
	return kept, nil
}

func (c *Service) Discard(ctx context.Context, request api.HitRequest) (api.Snapshot, error) {
	kept, err := c.own(ctx, request.Hit)
	if err != nil {
		return api.Snapshot{}, err
	}
	about := c.Snapshots.Describe(kept)
	if record, _ := c.Hits.Recording(kept.ID()); record.Kind == api.HitSnapshot && record.Stack != nil { // its host has yet to hear that it was stored
		if err := c.Hits.Keep(record.Host, hostapi.Taken{Kept: true, Note: about.Hit.Note, LetGo: about.Hit.LetGo}.Of(record)); err != nil {
			return api.Snapshot{}, err
		}
	}
	for owner := kept.Owner; kept != nil && kept.Owner == owner && err == nil; kept = c.Snapshots.Find(request.Hit) { // and any that it was about to replace
		err = c.Snapshots.Remove(kept, access.CallerOf(ctx).Name, "discard snapshot")
	}
	return about, err
}

func (c *Service) GetSaved(ctx context.Context, request api.SavedRequest) (part api.SavedPart, _ error) {
	kept, err := c.own(ctx, request.Hit)
	if err != nil {
		return part, err
	}
	who := access.CallerOf(ctx).Name
	if !stacks.MayRead(ctx, kept) {
		return part, stacks.ErrPrivate(kept)
	}
	for member := range kept.AllMembers() {
		if groups := access.GroupsOf(ctx); !groups.Allow(member.Process.Group) && (member.Gap == "" || member.Process != api.Process{}) {
			return part, groups.Refuse("saving a snapshot that has process " + member.Process.Name)
		}
	}
	if _, again := kept.Savers.Load(who); !again || request.Build == "" && request.Offset == 0 { // no byte leaves without a record
		if err := c.Audit.Write(who, "save snapshot", "hit "+kept.ID()); err != nil {
			return part, err
		}
		kept.Savers.Store(who, true)
	}
	// Only a file with a second copy has a hash in the catalog, and that hash may be younger than the damage. So its own checksums decide.
	check := func(name string, checkSums func() error) error {
		if request.Offset > 0 {
			return nil
		}
		if err := c.Blobs.Check(ctx, name); err != nil {
			return err
		}
		if err := checkSums(); err != nil {
			return fmt.Errorf("the coordinator cannot read all of %s: %w", name, err)
		}
		return nil
	}
	for i := 0; i < len(kept.Moments) && part.Doubt == "" && request.Build == "" && request.Offset == 0; i++ {
		if part.Doubt, err = c.Stacks.DoubtOf(&kept.Moments[i], kept.Checkpoints); err != nil {
			return part, err
		}
	}
	if part.Snapshot = c.Snapshots.Describe(kept); request.Build == "" {
		if err := check(blobs.Snapshots+kept.Name, func() error { return c.Snapshots.Check(ctx, kept) }); err != nil {
			return part, err
		}
		part.Data, err = c.Snapshots.Export(ctx, kept, snapshot.Block{Offset: request.Offset, Size: savedPartBytes})
		return part, err
	}
	if !slices.Contains(part.Snapshot.Builds, request.Build) {
		return part, rpc.Errorf(rpc.NotFound, "the snapshot has no build %.80q", request.Build)
	}
	build, source := target.BuildID(request.Build), builds.SourcePart(request.Source)
	folder, path := blobs.Sources, c.Sources.Path(build, source)
	checkSums := func() error { return c.Sources.Check(build, source) }
	switch {
	case source == "":
		folder, checkSums = blobs.Builds, func() error { return builds.CheckFile(path) }
		path, err = c.Readers.FindBuild(ctx, build)
	case !slices.Contains(builds.SourceParts, source):
		return part, rpc.Errorf(rpc.Invalid, "%.80q is no part of a build's source", source)
	default:
		if err := c.AwaitSource(ctx, request.Build); err != nil || !c.Sources.Has(build, source) {
			return part, err
		}
	}
	if err == nil {
		err = check(folder+filepath.Base(path), checkSums)
	}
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
