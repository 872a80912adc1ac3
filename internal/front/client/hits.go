package client

import (
	"context"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// rememberedHits bounds the ids that a follower of hits keeps.
const rememberedHits = 10_000

// A sieve keeps hits from being shown twice. A coordinator that lost its disk lists
// them again from the start, in another order. Only each host's own stay roughly in theirs.
type sieve struct {
	limit  int // of remembered ids, or zero for none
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
		if oldest := s.recent[0]; s.limit > 0 && len(s.recent) > s.limit {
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
	shown := newSieve(0, time.Time{})
	if request.Wait {
		shown.limit = rememberedHits
	}
	return shown.list(ctx, c, request, visit)
}

func (s *sieve) list(ctx context.Context, c *rpc.Client, request api.HitsRequest, visit func(api.Hit)) error {
	follow := request.Wait
	request.Wait = false // so that the first page shows whether the fleet answers
	page, err := api.GetHits.Call(ctx, c, request)
	if request.Latest > 0 && len(page.Hits) == request.Latest {
		s.start = page.Hits[0].Time
	}
	for err == nil {
		s.pass(page, visit)
		request.After, request.Latest, request.Wait = page.Next, 0, follow
		switch {
		case follow:
			page, err = Retry(ctx, c, api.GetHits, request)
		case page.More:
			page, err = api.GetHits.Call(ctx, c, request)
		default:
			return nil
		}
	}
	return err
}
