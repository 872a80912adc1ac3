package stacks

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/token"
)

// copyPatience is how long a caller's host has to answer. It includes the time for that host to stop.
const copyPatience = 2 * time.Second

// CopyCallers passes each caller's image from its host to the hit's, unread. A captured request's reply waits for this.
func (c *Service) CopyCallers(ctx context.Context, request hostapi.CallersRequest) (hostapi.CallerList, error) {
	asking, err := c.Reach.Calling(ctx)
	if err != nil {
		return hostapi.CallerList{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := c.Fresh.takeCopying(request, asking.Name)
	if w == nil {
		w = c.copyingWalk(ctx, request.Purpose)
		scout := c.newScout(ctx)
		w.follow(scout)
		scout.climb(request.Origin)
	}
	var list hostapi.CallerList
	for _, copied := range w.callers(ctx, request.Origin) {
		list.Callers, list.Wait = append(list.Callers, copied.Part), max(list.Wait, copied.Wait)
		list.Waiting = append(list.Waiting, copied.Waiting)
	}
	if request.First != nil {
		c.storeStack(request.Stop, asking.Name, append(image.Stack{*request.First}, list.Callers...))
	}
	return list, nil
}

// stopCopies are the images of a stop's callers. Each is fetched once, and serves both to store the stack and to read it.
type stopCopies struct {
	scout *scout
	walk  *walk[hostapi.Copied]
}

func (c *Service) beginCopies(from hostapi.Origin, purpose hostapi.Purpose) *stopCopies {
	copies := &stopCopies{c.newScout(c.Ctx), c.copyingWalk(c.Ctx, purpose)}
	copies.walk.follow(copies.scout)
	copies.scout.climb(from)
	if !from.Above.IsZero() {
		c.listWaiters(c.Ctx, copies.scout)
	}
	return copies
}

// await returns the copy of a caller, or nil if a reader must ask its host.
func (s *stopCopies) await(ctx context.Context, link token.Link) *hostapi.FrozenCaller {
	if s == nil || link.IsZero() {
		return nil
	}
	done := make(chan hostapi.Copied, 1)
	go func() {
		copied, _ := s.walk.partAt(link)
		done <- copied
	}()
	select {
	case copied := <-done:
		if copied.View != nil && copied.Part.Image != nil {
			return &hostapi.FrozenCaller{View: *copied.View, Image: copied.Part.Image}
		}
	case <-time.After(copyPatience / 8): // a slow host must not be waited for twice
	case <-ctx.Done():
	}
	return nil
}

func (c *Service) copyingWalk(ctx context.Context, purpose hostapi.Purpose) *walk[hostapi.Copied] {
	var size atomic.Int64
	return &walk[hostapi.Copied]{read: func(link token.Link) (hostapi.Copied, hostapi.Origin) {
		ctx, cancel := context.WithTimeout(ctx, copyPatience)
		defer cancel()
		process := c.Hosts.Find(uint64(link.Incarnation))
		copied, err := hosts.Ask(ctx, hostapi.CopyCaller, process, hostapi.CopyRequest{Purpose: purpose, Link: link, HasBuild: c.Readers.Has(process.Build)})
		if err != nil {
			copied.Part = image.Part{Process: process.Name, Gap: string(c.Reach.Missing(process, err).Frames[0].Gap)}
		}
		part := &copied.Part
		if part.Gap == string(api.GapReturned) && purpose.Stop != "" && c.parked(purpose.Stop) == nil { // it was read in a later pause
			part.Gap = string(api.GapTooLate)
		}
		if part.Link = link; size.Add(int64(len(part.Image))) > image.MaxStackBytes {
			part.Image, part.Gap = nil, string(api.GapUnreachable)
		}
		return copied, hostapi.Origin{Caller: part.Caller, Above: part.Above, Missing: part.Image == nil}
	}}
}

// ReadPasses fails as a whole if no reader answers, and the agent then keeps its passes for later.
func (c *Service) ReadPasses(ctx context.Context, request hostapi.PassList) (hostapi.ReadingList, error) {
	const atOnce = 4
	if _, err := c.Reach.Calling(ctx); err != nil {
		return hostapi.ReadingList{}, err
	}
	list := hostapi.ReadingList{Readings: make([]hostapi.Reading, len(request.Passes))}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(atOnce)
	for i, pass := range request.Passes {
		reads.Go(func() (err error) {
			list.Readings[i], err = c.readPass(ctx, pass)
			return err
		})
	}
	return list, reads.Wait()
}

func (c *Service) readPass(ctx context.Context, pass hostapi.Pass) (hostapi.Reading, error) {
	if pass.Holds {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, c.credit.Deadline(pass.Part.Build, time.Now()))
		defer cancel()
	}
	reading, err := reach.ReadImage(ctx, c.Reach, readerapi.ImagePass, pass.Part, readerapi.PassRequest{Test: pass.Test, Log: pass.Log, For: pass.For})
	if err != nil && (rpc.CodeOf(err) == rpc.Unavailable || ctx.Err() != nil) {
		return reading, err
	}
	if c.credit.Answered(pass.Part.Build); err != nil {
		reading = hostapi.Reading{Failed: true, Problem: err.Error()}
	}
	return reading, nil
}

func (c *Service) GetRoots(ctx context.Context, process api.Process) (image.Roots, error) {
	link, err := c.Reach.Calling(ctx)
	if err != nil {
		return image.Roots{}, err
	}
	return c.roots.Get(process.Build, func() (image.Roots, error) {
		return reach.Read(c.Ctx, c.Reach, readerapi.Roots, hosts.Resident{Process: process, Link: link}, api.None{})
	})
}
