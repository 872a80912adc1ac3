// Package checkpoints follows the request of a snapshot to its end. Hosts copy it at each point that a private step cannot pass,
// and this package says for how long they may, and gives their copies to the snapshot. See journal/checkpoints.md.
//
//	checkpoints   the calls of agents
//	series        the checkpoints of one request
//	budget        the delay that those may cause
//	share         a snapshot's part of a series
package checkpoints

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

const (
	// longestRequest is how long a series waits for its request to end.
	longestRequest = 30 * time.Second
	// hostLimit is how long a host has to mark a caller, or to send a copy.
	hostLimit = 5 * time.Second
	// staleLife is how long a mark stays out of use if some goroutine may still have it.
	staleLife = 5 * time.Minute
	// mostCallers bounds a chain of them, which a peer could make a circle.
	mostCallers = 64
)

// A Service is safe for concurrent use.
type Service struct {
	Ctx   context.Context // ends at shutdown
	Hosts *hosts.Table
	Reach *reach.Service

	outlines memo.Cache[target.Outline] // by build
	changed  notify.Signal

	mu     sync.Mutex
	byMark [token.SeriesCount]*series
	last   int // of those marks, the one that was given last
	waits  map[string]func(hostapi.CheckpointCopy)
	shares map[hostapi.Start]*Share
}

// change runs an edit under the lock, and wakes those who wait for one.
func (c *Service) change(edit func()) {
	defer c.changed.Broadcast()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waits == nil {
		c.waits, c.shares = map[string]func(hostapi.CheckpointCopy){}, map[hostapi.Start]*Share{}
		c.last = mathrand.N(token.SeriesCount) //nolint:gosec // so that an earlier leader's marks are unlikely to be the first
	}
	edit()
}

// GetOutline answers the call of that name.
func (c *Service) GetOutline(ctx context.Context, process api.Process) (target.Outline, error) {
	link, err := c.Reach.Calling(ctx)
	if err != nil {
		return target.Outline{}, err
	}
	return c.outlines.Get(process.Build, func() (target.Outline, error) {
		return reach.Read(c.Ctx, c.Reach, readerapi.Outline, hosts.Resident{Process: process, Link: link}, api.None{})
	})
}

// seriesOf returns nil for a mark that is not in use. It needs the lock, as the next two do.
func (c *Service) seriesOf(mark token.Series) *series {
	if !mark.IsValid() {
		return nil
	}
	return c.byMark[mark-token.FirstSeries]
}

// newSeries returns one that is closed already if no mark is free.
func (c *Service) newSeries(wait time.Duration) *series {
	s := &series{began: time.Now(), budget: budget{total: wait}, processes: map[uint64]bool{}, owed: map[token.Link]bool{}}
	for range c.byMark {
		if c.last = (c.last + 1) % len(c.byMark); c.byMark[c.last] == nil {
			s.mark, c.byMark[c.last] = token.FirstSeries+token.Series(c.last), s
			return s
		}
	}
	s.close(fmt.Sprintf("it has no checkpoints, since %d other requests had them at the time", len(c.byMark)))
	return s
}

// expect names a wait, which is for an entry unless that is nil. If its end does not come in time, the entry says so.
func (c *Service) expect(s *series, w *wait, e *entry) hostapi.CheckpointGrant {
	name := rand.Text()
	silence := hostapi.CheckpointCopy{Wait: name, Waited: w.length, Lacks: "its host did not send it"}
	timer := time.AfterFunc(w.length+hostLimit, func() { c.put(silence) })
	c.waits[name] = func(copied hostapi.CheckpointCopy) {
		if w.end(copied.Waited); e != nil && !e.take(copied) {
			return
		}
		timer.Stop()
		delete(c.waits, name)
	}
	return hostapi.CheckpointGrant{Series: s.mark, Wait: name, Limit: w.length}
}

// BeginSeries answers the call of that name.
func (c *Service) BeginSeries(ctx context.Context, request hostapi.SeriesRequest) (grant hostapi.CheckpointGrant, _ error) {
	own, err := c.Reach.OwnProcess(ctx, request.At.Incarnation)
	if err != nil {
		return grant, err
	}
	var s *series
	isNew := false
	c.change(func() {
		s = c.seriesOf(request.Work.Series)
		if isNew = s == nil || !s.processes[own.Incarnation] || s.isClosed && s.end == ""; isNew {
			s = c.newSeries(request.Wait)
		}
		share := &Share{service: c, series: s, first: len(s.entries)}
		s.hits, c.shares[request.At] = s.hits+1, share
		share.expiry = time.AfterFunc(hostapi.DumpLife, func() { c.leave(request.At) })
		if !s.isClosed {
			grant = c.expect(s, s.add(time.Now().Add(-request.Waited), request.Wait), nil)
			s.processes[own.Incarnation] = true
		}
		if isNew = isNew && !s.isClosed; isNew {
			s.works++ // until all callers are marked
		}
	})
	if isNew {
		request.Work.Series = s.mark
		c.follow(s, own, request.Work)
	}
	return grant, nil
}

// follow marks the callers of some work, and has the series end when all of those have.
func (c *Service) follow(s *series, in hosts.Resident, work hostapi.MarkedWork) {
	following, stop := context.WithTimeoutCause(c.Ctx, longestRequest, fmt.Errorf("it had not ended after %v", longestRequest))
	ctx, cancel := context.WithTimeout(c.Ctx, hostLimit)
	defer cancel()
	for range mostCallers {
		c.change(func() { s.works++ })
		go func(in hosts.Resident, work hostapi.MarkedWork) {
			_, err := hosts.Ask(following, hostapi.AwaitWork, in, work)
			if err != nil {
				err = cmp.Or(context.Cause(following), err)
			}
			c.change(func() { s.workEnded(in.Process, err) })
		}(in, work)
		link := work.Caller
		if link.IsZero() || link.IsMessage() {
			break
		}
		var err error
		if in = c.Hosts.Find(uint64(link.Incarnation)); in.Link != nil {
			c.change(func() { s.processes[in.Incarnation] = true })
		}
		if work, err = hosts.Ask(ctx, hostapi.MarkCaller, in, hostapi.CallerMark{Link: link, Series: s.mark}); err != nil {
			break // a step that returns there says that it has no checkpoint
		}
		if work.IsRequest {
			c.change(func() { s.owed[link] = true })
		}
	}
	c.change(func() { s.workEnded(api.Process{}, nil) })
	go func() {
		defer stop()
		c.retire(s)
	}()
}

// retire takes a series' mark from its processes once it has closed, and then frees that.
func (c *Service) retire(s *series) {
	var processes []uint64
	if c.changed.Until(c.Ctx, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		processes = slices.Collect(maps.Keys(s.processes))
		return s.isClosed
	}) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.Ctx, hostLimit)
	defer cancel()
	rest := time.Duration(0)
	if slices.Contains(reach.Each(processes, func(incarnation uint64) bool {
		_, err := hosts.Ask(ctx, hostapi.EndSeries, c.Hosts.Find(incarnation), hostapi.MarkedWork{Incarnation: incarnation, Series: s.mark})
		return err == nil || rpc.CodeOf(err) == rpc.NotFound
	}), false) {
		rest = staleLife
	}
	time.AfterFunc(rest, func() { c.change(func() { c.byMark[s.mark-token.FirstSeries] = nil }) })
}

// LeaveSeries answers the call of that name.
func (c *Service) LeaveSeries(ctx context.Context, at hostapi.Start) (api.None, error) {
	_, err := c.Reach.OwnProcess(ctx, at.Incarnation)
	if err == nil {
		c.leave(at)
	}
	return api.None{}, err
}

// leave ends the share of a pass that no snapshot has claimed.
func (c *Service) leave(at hostapi.Start) {
	if share := c.Claim(at); share != nil {
		share.Close()
	}
}

// AskCheckpoint answers the call of that name.
func (c *Service) AskCheckpoint(ctx context.Context, request hostapi.CheckpointRequest) (grant hostapi.CheckpointGrant, _ error) {
	now := time.Now()
	own, err := c.Reach.OwnProcess(ctx, uint64(request.LastCall.Incarnation))
	if err != nil {
		return grant, err
	}
	c.change(func() {
		s := c.seriesOf(request.Series)
		if s == nil {
			return
		}
		e, w := s.ask(own.Process, request, now)
		if e == nil {
			return
		}
		grant = c.expect(s, w, e)
		if grant.Declined = e.declined; !request.Answers.IsZero() && e.declined == "" {
			e.awaited++
			go c.copyCaller(e, request.Answers)
		}
	})
	return grant, nil
}

// copyCaller keeps the frames of a caller for the steps in its callee. That takes longer over its checkpoint, so nothing waits for this.
func (c *Service) copyCaller(e *entry, link token.Link) {
	ctx, cancel := context.WithTimeout(c.Ctx, hostLimit)
	defer cancel()
	caller := c.Hosts.Find(uint64(link.Incarnation))
	stored, err := hosts.Ask(ctx, hostapi.KeepCaller, caller, link)
	c.change(func() {
		if e.awaited--; err == nil { // or else the stack has a gap
			e.Caller, e.caller = &snapshot.Member{Process: caller.Process, Own: stored.Part()}, stored
		}
	})
}

// PutCheckpoint answers the call of that name.
func (c *Service) PutCheckpoint(ctx context.Context, copied hostapi.CheckpointCopy) (api.None, error) {
	_, err := c.Reach.Calling(ctx)
	if err == nil {
		c.put(copied)
	}
	return api.None{}, err
}

func (c *Service) put(copied hostapi.CheckpointCopy) {
	c.change(func() {
		if put := c.waits[copied.Wait]; put != nil {
			put(copied)
		}
	})
}
