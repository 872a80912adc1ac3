package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
)

const (
	// confirmPatience is how long a hit's stack waits for the last host to stop.
	// After that it is recorded anyway, since a silent host will end the pause.
	confirmPatience = time.Second
	recordTimeout   = 15 * time.Second
)

// A storedReading describes the stack that is on disk for a parked hit. An agent
// may be away when it is first read, so a later reading with more frames replaces it.
type storedReading struct {
	mu     sync.Mutex
	final  bool // no host was unreachable, or none is to be stored
	frames int  // other than gaps
	stores int
}

// recordStop reads a hit's stack as soon as the fleet has stopped, so that it is
// ready when asked for and outlives the pause.
func (c *coordinator) recordStop(hit *stoppedHit, origin hostapi.Origin) {
	defer c.storing.Delete(hit.ID)
	defer close(hit.stored)
	ctx, cancel := context.WithTimeout(c.ctx, confirmPatience+recordTimeout)
	defer cancel()
	stack, frames, err := c.readStop(ctx, hit, origin, func() {
		patient, cancel := context.WithTimeout(ctx, confirmPatience)
		defer cancel()
		c.floor.AwaitStop(patient, hit.pause)
	})
	close(hit.recorded)
	if err != nil {
		warnUnrecorded(hit, err)
		return
	}
	c.storeStack(hit, stack, frames)
}

// recordAgain follows a repeated announcement, which may be a new agent's.
func (c *coordinator) recordAgain(hit *stoppedHit) {
	if notify.Await(c.ctx, hit.recorded) != nil {
		return
	}
	if _, err := c.liveFrames(c.ctx, hit); err != nil {
		warnUnrecorded(hit, err)
	}
}

// reviseRecording takes in a later reading, before anyone sees it.
func (c *coordinator) reviseRecording(hit *stoppedHit, stack hostapi.StoredStack, frames []api.Frame) {
	if c.storeStack(hit, stack, frames) {
		// An agent that misses this fetches them in its next session.
		go func() { _, _ = ask(c.ctx, hostapi.FetchStops, c.hosts.find(hit.at.Incarnation), api.None{}) }()
	}
}

// storeStack stores a reading unless the disk has one as good, and reports whether it did.
func (c *coordinator) storeStack(hit *stoppedHit, stack hostapi.StoredStack, frames []api.Frame) bool {
	known := 0
	for _, frame := range frames {
		if frame.Gap == "" {
			known++
		}
	}
	disk := &hit.onDisk
	disk.mu.Lock()
	defer disk.mu.Unlock()
	if disk.final || disk.stores > 0 && known <= disk.frames {
		return false
	}
	if err := c.hits.Keep(hit.Host, hostapi.HitRecord{Hit: hit.Hit, Stack: stack.Bytes(), Revision: disk.stores}); err != nil {
		warnUnrecorded(hit, err)
		return false
	}
	disk.final, disk.frames, disk.stores = !slices.ContainsFunc(frames, isUnreachable), known, disk.stores+1
	return true
}

func warnUnrecorded(hit *stoppedHit, err error) {
	slog.Warn("cannot record a stack", "hit", hit.ID, "error", err)
}

// awaitRecordings keeps a quick `continue` from outrunning the recording of this pause's stacks.
func (c *coordinator) awaitRecordings(ctx context.Context) {
	_, all := c.parkedHits()
	for _, hit := range all {
		_ = notify.Await(ctx, hit.recorded)
	}
}

// recording returns a stored hit. A stop's stack is waited for, as its pause may end before it is on disk.
func (c *coordinator) recording(ctx context.Context, id string) (hostapi.HitRecord, error) {
	if hit, found := c.storing.Load(id); found {
		if err := notify.Await(ctx, hit.(*stoppedHit).stored); err != nil {
			return hostapi.HitRecord{}, err
		}
	}
	return c.hits.Recording(id)
}

func (c *coordinator) recordedStack(ctx context.Context, id string) (api.Stack, error) {
	record, err := c.recording(ctx, id)
	if err != nil {
		return api.Stack{}, err
	}
	if record.Stack == nil {
		reason := "logpoints have none, and only the newest are kept"
		if record.Kind == api.HitStop {
			reason = "its agent did not answer in the pause, or it is no longer among the newest"
		}
		return api.Stack{}, rpc.Errorf(rpc.NotFound, "hit %s has no stack: %s", id, cmp.Or(record.Note, reason))
	}
	frames, err := c.joined.frames(c.ctx, record)
	return api.Stack{Hit: &record.Hit, Frames: frames}, err
}

// record gives an agent the whole stack of one of its hits, to keep with the hit.
func (c *coordinator) record(ctx context.Context, request hostapi.RecordRequest) (hostapi.Recording, error) {
	if _, err := c.hosts.calling(ctx); err != nil {
		return hostapi.Recording{}, err
	}
	record, err := c.recording(ctx, request.Hit.ID)
	return hostapi.Recording{Verdict: hostapi.Met, Stack: record.Stack, Revision: record.Revision}, err
}
