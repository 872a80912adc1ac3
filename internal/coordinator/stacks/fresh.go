package stacks

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/coordinator/backlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
)

const (
	// storePatience is how long showing a stop waits for the disk. It is then shown as storing.
	storePatience = time.Second
	// recordPatience is how long the end of a pause waits for a stop's stack to be copied.
	recordPatience = 4 * time.Second
	// reportPatience is how long after its pause that stack is kept in memory, in case the disk has refused it.
	reportPatience = 10 * time.Second
)

// Fresh follows the stops, and the stacks that their agents copy, on their way to the disk.
type Fresh struct{ byHit sync.Map }

type freshStack struct {
	host    string
	began   time.Time
	changed notify.Signal

	mu      sync.Mutex
	record  hostapi.HitRecord // as it was announced
	copying *walk[hostapi.Copied]
	listed  bool        // the hit is on the disk
	copied  image.Stack // the best so far
	stored  image.Stack // the best on the disk, with its builds
	refused bool        // the disk has failed
	shown   []uint64    // the processes whose frames someone has read
	shownAt time.Time   // when the last of those was added
}

func (f *Fresh) find(hit string) *freshStack {
	found, _ := f.byHit.Load(hit)
	s, _ := found.(*freshStack)
	return s
}

func (s *freshStack) edit(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.changed.Broadcast()
}

// await waits for something, which is tested with the state locked.
func (s *freshStack) await(ctx context.Context, deadline time.Time, done func() bool) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_ = s.changed.Until(ctx, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return done()
	}) // each caller says what it has by then
}

// covers reports whether a copy has all that was shown, or all that its agent will ever copy.
func (s *freshStack) covers(stack image.Stack) bool {
	lacks := func(process uint64) bool {
		return !slices.ContainsFunc(stack, func(part image.Part) bool { return part.Image != nil && part.Incarnation == process })
	}
	isCut := slices.ContainsFunc(stack, func(part image.Part) bool { return part.Gap == string(api.GapUnreachable) })
	return stack != nil && (!isCut || !slices.ContainsFunc(s.shown, lacks))
}

func (f *Fresh) expect(hit, host string) *freshStack {
	now := time.Now()
	s := &freshStack{host: host, began: now, shownAt: now}
	f.byHit.Store(hit, s)
	return s
}

// arrive takes a copy, and returns its stop if it is the best so far.
func (f *Fresh) arrive(hit, host string, stack image.Stack) (improved *freshStack) {
	if s := f.find(hit); s != nil && s.host == host {
		s.edit(func() {
			if s.copied == nil || stack.Images() > s.copied.Images() {
				s.copied, improved = stack, s
			}
		})
	}
	return improved
}

// takeCopying returns the walk that ExpectStack began, or nil. Only a host's first request gets it, since a later one is a fresh attempt.
func (f *Fresh) takeCopying(request hostapi.CallersRequest, host string) (w *walk[hostapi.Copied]) {
	if s := f.find(request.Stop); s != nil && s.host == host {
		s.edit(func() { w, s.copying = s.copying, nil })
	}
	return w
}

// ExpectStack stores a stop, whose host is about to copy it, and begins to copy its callers. It does not wait.
func (c *Service) ExpectStack(host string, stop *Stop, announced hostapi.Announcement, captureSize int) {
	record := announced.Hit
	s := c.Fresh.expect(record.ID, host)
	stop.copies = c.beginCopies(announced.Origin, hostapi.Purpose{Breakpoint: record.Breakpoint, Size: max(image.StopSize, captureSize), Stop: record.ID})
	s.edit(func() { s.record, s.copying = record, stop.copies.walk })
	c.Hits.KeepSoon(host, record, func(err error) { s.edit(func() { s.listed, s.refused = err == nil, err != nil }) })
	go func() {
		for wasParked := true; wasParked && c.Ctx.Err() == nil; notify.Sleep(c.Ctx, reportPatience) {
			wasParked = c.parked(record.ID) != nil
		}
		c.Fresh.byHit.CompareAndDelete(record.ID, s)
	}()
}

// storeStack takes a stop's stack on its way to its agent, whose own disk may be slow, or lost with its host.
func (c *Service) storeStack(hit, host string, stack image.Stack) {
	s := c.Fresh.arrive(hit, host, stack)
	if s == nil {
		return
	}
	var record hostapi.HitRecord
	s.edit(func() { record = s.record })
	record.Stack, record.Builds, record.Revision = stack.Bytes(), stack.Builds(), stack.Images()
	c.Hits.KeepSoon(host, record, func(err error) {
		for i := 0; err == nil && i < len(record.Builds); i++ {
			err = c.Readers.Secure(c.Ctx, target.BuildID(record.Builds[i]))
		}
		s.edit(func() {
			if s.refused = err != nil; err == nil && stack.Images() > s.stored.Images() {
				s.listed, s.stored = true, stack
			}
		})
	})
}

// Show returns a stop for a user to see, once it is on the disk or else marked as storing.
func (f *Fresh) Show(ctx context.Context, hit *api.Hit) *api.Hit {
	if hit == nil {
		return nil
	}
	s, shown := f.find(hit.ID), *hit
	if s != nil {
		shown.Storing = true
		s.await(ctx, s.began.Add(storePatience), func() bool {
			shown.Storing = !s.listed
			return s.listed || s.refused
		})
	}
	return &shown
}

// showFrames is show for a stop's live stack. It reports whether that is still storing.
func (f *Fresh) showFrames(ctx context.Context, hit string, frames []api.Frame) (storing bool) {
	s := f.find(hit)
	if s == nil {
		return false
	}
	var since time.Time
	s.edit(func() {
		for _, frame := range frames {
			if frame.Gap == "" && !slices.Contains(s.shown, frame.Place.Incarnation) {
				s.shown, s.shownAt = append(s.shown, frame.Place.Incarnation), time.Now()
			}
		}
		since = s.shownAt
	})
	s.await(ctx, since.Add(storePatience), func() bool {
		storing = !s.covers(s.stored)
		return !storing || s.refused
	})
	return storing
}

// ShownIn returns the processes whose frames someone has read in a stop.
func (f *Fresh) ShownIn(hit string) (shown []uint64) {
	if s := f.find(hit); s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		shown = slices.Clone(s.shown)
	}
	return shown
}

// Await keeps a quick `continue` from outrunning the copying of this pause's stacks, as far as they were shown.
func (f *Fresh) Await(ctx context.Context) {
	for _, s := range f.byHit.Range {
		s.(*freshStack).awaitCopy(ctx)
	}
}

func (s *freshStack) awaitCopy(ctx context.Context) (stack image.Stack) {
	s.mu.Lock()
	deadline := s.shownAt.Add(recordPatience)
	s.mu.Unlock()
	s.await(ctx, deadline, func() bool {
		stack = s.copied
		return s.covers(stack)
	})
	return stack
}

func (f *Fresh) get(ctx context.Context, hit string) image.Stack {
	if s := f.find(hit); s != nil {
		return s.awaitCopy(ctx)
	}
	return nil
}

// awaitStoredStack is showFrames for a snapshot that is not safe yet, whose stack its agent stores with the hit.
func (c *Service) awaitStoredStack(early *backlog.Readable) {
	const period = 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(c.Ctx, storePatience)
	defer cancel()
	hit := early.Moment.Hit
	for hit.Breakpoint != 0 && ctx.Err() == nil { // one with no breakpoint is stored before anyone learns its id
		if record, _ := c.Hits.Recording(hit.ID); record.Kind == api.HitSnapshot {
			break
		}
		notify.Sleep(ctx, period)
	}
	for _, build := range early.Stack.Builds() {
		_ = c.Readers.Secure(ctx, target.BuildID(build)) // it is shown as storing in any case
	}
}
