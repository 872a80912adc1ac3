package lend

import (
	"context"
	"errors"
	"io"
	"sync"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
)

// Readers read a glimpse in its fork at first. It is copied later, as the host has time, and they then read the copy under the same name.

type preview struct {
	*dump.Preview
	ahead target.Excerpt // what its request's stack is likely to need
}

// previewOf returns nil unless a name stands for a fork that is being read in place.
func (t *glances) previewOf(name string) *preview {
	g := t.use(name)
	if g == nil {
		return nil
	}
	defer t.release(g.glimpse)
	return g.preview.Load()
}

func (g *namedGlimpse) lookAhead(memory io.ReaderAt, start hostapi.Start) target.Excerpt {
	if p := g.preview.Load(); p != nil {
		return p.ahead
	}
	return g.member.StacksAheadIn(memory, hostapi.LookRequest{Start: start, Follow: aheadSize}, hostapi.View{Hit: g.hit, Parked: g.rest.Parked})
}

// beginPreview returns nil if the glimpse must be copied at once.
func (a *Copies) beginPreview(g *namedGlimpse, start hostapi.Start) *preview {
	inFork := a.buffer.Preview(g.Glance, g.rest)
	if inFork == nil {
		return nil
	}
	p := &preview{inFork, g.lookAhead(inFork, start)}
	if p.CheckFork() != nil {
		return nil
	}
	g.preview.Store(p)
	return p
}

// dumpGlanced is Dump for a process that has been glanced at. It may have ended since.
func (a *Copies) dumpGlanced(ctx context.Context, request hostapi.DumpRequest) (reply hostapi.Dumped, _ error) {
	g := a.glances.use(request.Name)
	if g == nil {
		return hostapi.Dumped{}, errGlanceGone
	}
	defer a.glances.release(g.glimpse)
	if g.hit != nil {
		request.G = g.hit.Registers.G()
	}
	var parts []image.Part
	var copying sync.WaitGroup
	copying.Go(func() { parts = g.stackParts(request) })
	defer func() {
		copying.Wait()
		reply.Stack = parts
	}()
	if !request.MayPreview { // so nobody waits for it
		a.awaitPace(ctx, 0)
	} else if p := a.beginPreview(g, request.Start); p != nil {
		return hostapi.Dumped{IsPreview: true, Build: target.BuildID(p.Build), Lacks: p.Lacks, NeedsPause: p.NeedsPause, Hit: g.hit}, nil
	}
	c, err := a.leases.lendBest(request, g.moment, func() (*dump.Copy, error) {
		source := g.source
		source.Still = g.rest
		source.Roots = func() []image.Range { return rootsIn(g, request) }
		c, err := a.buffer.CopyGlance(g.Glance, g.whyUnforked, source, optionsOf(request))
		a.chargeCopy(c)
		if c != nil && errors.Is(g.whyUnforked, errPastPace) {
			c.NeedsPause = false
		}
		return c, err
	})
	if err == nil {
		c.Finish() // which gives most of its room back
		a.leases.setAhead(request.Name, g.lookAhead(c, request.Start))
		a.glances.drop(request.Name)
	}
	if errors.Is(err, dump.ErrForkGone) { // which need not happen to the next snapshot
		err = rpc.Errorf(rpc.Conflict, "%v", err)
	}
	return a.dumped(request, c, g.hit, err)
}

var errGlanceGone = rpc.Errorf(rpc.Conflict, "its agent restarted, or gave up waiting")

// rootsIn is rootsOf for a glimpse.
func rootsIn(g *namedGlimpse, request hostapi.DumpRequest) []image.Range {
	var stacks []uint64
	var objects []image.Range
	if g.hit != nil {
		for _, word := range g.hit.Registers.General {
			objects = append(objects, image.Range{Addr: word, Size: 1})
		}
	}
	chain, _, _ := chainIn(g.member, g, request) // a plain build has none
	for _, goroutine := range chain.Goroutines {
		stacks = append(stacks, goroutine.Addr)
	}
	return rankRoots(g.member, g, request, chain, stacks, objects)
}
