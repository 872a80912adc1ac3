package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// rememberedHits bounds the ids that a follower of hits keeps.
const rememberedHits = 10_000

// A sieve keeps hits from being shown twice. A coordinator that lost its disk lists
// them again from the start, in another order. Only each host's own stay roughly in theirs.
type sieve struct {
	limit  int // of remembered ids
	seen   map[string]bool
	recent []sighting // oldest first
	// Hits up to these times were shown and forgotten, or came before the first that was wanted.
	start     time.Time
	forgotten map[string]time.Time // by host
	restarted bool
}

type sighting struct {
	id, host string
	at       time.Time
}

func (s *sieve) pass(page api.HitList, visit func(api.Hit)) {
	s.restarted = s.restarted || page.Restarted
	for _, hit := range page.Hits {
		if s.seen[hit.ID] || s.restarted && (!hit.Time.After(s.start) || !hit.Time.After(s.forgotten[hit.Host])) {
			continue
		}
		s.seen[hit.ID], s.recent = true, append(s.recent, sighting{hit.ID, hit.Host, hit.Time})
		if oldest := s.recent[0]; len(s.recent) > s.limit {
			delete(s.seen, oldest.id)
			if s.recent = s.recent[1:]; oldest.at.After(s.forgotten[oldest.host]) {
				s.forgotten[oldest.host] = oldest.at
			}
		}
		visit(hit)
	}
}

func newSieve(limit int, start time.Time) *sieve {
	return &sieve{limit: limit, seen: map[string]bool{}, start: start, forgotten: map[string]time.Time{}}
}

// Hits passes each hit that a request selects to visit, once and in order.
// With request.Wait it follows new hits until ctx ends.
func Hits(ctx context.Context, c *rpc.Client, request api.HitsRequest, visit func(api.Hit)) error {
	if request.Wait {
		return newSieve(rememberedHits, time.Time{}).follow(ctx, c, request, visit)
	}
	left := cmp.Or(request.Latest, math.MaxInt)
	page, err := api.GetHits.Call(ctx, c, request)
	for err == nil {
		hits, more := page.Hits[:min(left, len(page.Hits))], page.More && left > len(page.Hits)
		var fetching sync.WaitGroup
		if more { // while this page is shown
			request.After, request.Latest = page.Next, 0
			fetching.Go(func() { page, err = api.GetHits.Call(ctx, c, request) })
		}
		for _, hit := range hits {
			visit(hit)
		}
		fetching.Wait()
		switch left -= len(hits); {
		case page.Restarted:
			return errors.New("the coordinator has restarted with its hits in another order; list them again")
		case !more && page.Incomplete != "":
			return errors.New(page.Incomplete)
		case !more:
			return nil
		}
	}
	return err
}

func (s *sieve) follow(ctx context.Context, c *rpc.Client, request api.HitsRequest, visit func(api.Hit)) error {
	request.Wait = false // so that the first page shows whether the fleet answers
	page, err := api.GetHits.Call(ctx, c, request)
	if request.Latest > 0 && (len(page.Hits) >= request.Latest || page.More && len(page.Hits) > 0) {
		s.start = page.Hits[0].Time
	}
	for err == nil {
		s.pass(page, visit)
		request.After, request.Latest, request.Wait = page.Next, 0, true
		page, err = Retry(ctx, c, api.GetHits, request)
	}
	return err
}
