package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// rememberedHits is how many ids a follower of hits gathers before it asks for marks in their place.
const rememberedHits = 5_000

// A sieve keeps hits from being shown twice. A coordinator that lost its disk lists them again from the start, in another order.
type sieve struct {
	limit int // of ids since the last marks
	// Hits up to the marks were shown, or came before the first that was wanted.
	marks api.Marks
	// seen has the ids since then. Those of the time before stay too, since the one write that marks a new hit may be lost.
	seen, seenBefore map[string]bool
	restarted        bool
	flush            func() error // see FollowHits
}

func newSieve(limit int) *sieve {
	return &sieve{limit: limit, seen: map[string]bool{}, flush: func() error { return nil }}
}

// ask adds what the sieve needs to a request.
func (s *sieve) ask(request api.HitsRequest) api.HitsRequest {
	request.Marks, request.Writes = s.marks == nil || len(s.seen) >= s.limit, s.restarted
	return request
}

func (s *sieve) pass(page api.HitList, visit func(api.Hit)) {
	s.restarted = s.restarted || page.Restarted
	for i, hit := range page.Hits {
		if !s.seen[hit.ID] && !s.seenBefore[hit.ID] && (i >= len(page.Writes) || !s.covers(page.Writes[i])) {
			s.seen[hit.ID] = true
			visit(hit)
		}
	}
	if s.marks == nil && !page.More { // an empty log has none to give
		s.marks = api.Marks{}
	}
	for log, last := range page.Marks {
		s.marks[log] = max(s.marks[log], last)
	}
	if len(page.Marks) > 0 {
		s.seen, s.seenBefore = map[string]bool{}, s.seen
	}
}

func (s *sieve) covers(writes api.Marks) bool {
	for log, number := range writes {
		if number <= s.marks[log] {
			return true
		}
	}
	return false
}

// FollowHits is Hits with request.Wait. It calls flush after each page, and ends if that fails.
func FollowHits(ctx context.Context, c *rpc.Client, request api.HitsRequest, visit func(api.Hit), flush func() error) error {
	s := newSieve(rememberedHits)
	s.flush = flush
	return s.follow(ctx, c, request, visit)
}

// Hits passes each hit that a request selects to visit, once and in order.
// With request.Wait it follows new hits until ctx ends.
func Hits(ctx context.Context, c *rpc.Client, request api.HitsRequest, visit func(api.Hit)) error {
	if request.Wait {
		return newSieve(rememberedHits).follow(ctx, c, request, visit)
	}
	_, err := ListHits(ctx, c, request, visit)
	return err
}

// ListHits is Hits for those so far. It also returns the list's notes.
func ListHits(ctx context.Context, c *rpc.Client, request api.HitsRequest, visit func(api.Hit)) (notes []string, _ error) {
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
			return nil, errors.New("the coordinator has restarted with its hits in another order; list them again")
		case !more && page.Incomplete != "":
			return nil, errors.New(page.Incomplete)
		case !more:
			return page.Notes, nil
		}
	}
	return nil, err
}

func (s *sieve) follow(ctx context.Context, c *rpc.Client, request api.HitsRequest, visit func(api.Hit)) error {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request.Wait = false // so that the first page shows whether the fleet answers
	page, err := api.GetHits.Call(ctx, c, s.ask(request))
	for err == nil {
		hits := page.Hits[:0]
		s.pass(page, func(hit api.Hit) { hits = append(hits, hit) })
		request.After, request.Latest, request.Wait = page.Next, 0, true
		fetching.Go(func() { page, err = Retry(ctx, c, api.GetHits, s.ask(request)) }) // while this page is shown
		for _, hit := range hits {
			visit(hit)
		}
		if err := s.flush(); err != nil {
			return err
		}
		fetching.Wait()
	}
	return err
}
