package checkpoints

import (
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/snapshot"
)

// usualRequest is how long after its hit a step waits for a request to end, so that it has all of the checkpoints.
const usualRequest = 3 * time.Second

// A Share is the checkpoints that follow one hit. Several hits of one request share its series, and so its budget.
// It is safe for concurrent use, and a nil Share has no checkpoints.
type Share struct {
	service *Service
	series  *series
	first   int // of the series' entries
	expiry  *time.Timer

	mu   sync.Mutex
	held []snapshot.Checkpoint
}

// Claim returns the share of the pass at a start, or nil if that has none. Close must follow.
func (c *Service) Claim(at hostapi.Start) (share *Share) {
	c.change(func() {
		if share = c.shares[at]; share != nil {
			delete(c.shares, at)
			share.expiry.Stop()
		}
	})
	return share
}

// Close ends the series, unless another hit has a share of it.
func (s *Share) Close() {
	if s == nil {
		return
	}
	s.service.change(func() {
		if s.series.hits--; s.series.hits == 0 {
			s.series.close("")
		}
	})
}

// A Hold gives a snapshot an image that a process's host has written.
type Hold func(in api.Process, stored snapshot.Stored) error

// Soon is Final for a reader, who waits only a short while. The result may then be pending.
func (s *Share) Soon(ctx context.Context, hold Hold) snapshot.Checkpoints {
	if s == nil {
		return snapshot.Checkpoints{}
	}
	ctx, cancel := context.WithDeadline(ctx, s.series.began.Add(usualRequest))
	defer cancel()
	return s.Final(ctx, hold)
}

// Final waits for the series to end, or for ctx to. It has the snapshot hold the checkpoints that it does not yet.
func (s *Share) Final(ctx context.Context, hold Hold) (all snapshot.Checkpoints) {
	if s == nil {
		return all
	}
	var ready []*entry
	look := func() bool {
		s.service.mu.Lock()
		defer s.service.mu.Unlock()
		ready = s.series.entries[s.first:max(s.series.ready(), s.first)]
		all = snapshot.Checkpoints{WereAsked: true, End: s.series.end, Delay: s.series.spent(time.Now()), ArePending: !s.series.isFinal()}
		all.Lasted = max(s.series.last.Sub(s.series.began), 0)
		return !all.ArePending
	}
	if !look() {
		_ = s.service.changed.Until(ctx, look) // the result is then pending
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range ready[min(len(s.held), len(ready)):] {
		checkpoint := e.Checkpoint
		if e.Caller != nil && hold(e.Caller.Process, e.caller) != nil {
			checkpoint.Caller = nil
		}
		if e.Gap == "" {
			if err := hold(e.Process, e.image); err != nil {
				checkpoint.Member = snapshot.Member{Process: e.Process, Gap: api.GapNotKept, Lacks: "it could not be stored: " + err.Error()}
			}
		}
		checkpoint.Number = len(s.held) + 1
		s.held = append(s.held, checkpoint)
	}
	all.List = slices.Clip(s.held)
	return all
}
