package reader

import (
	"context"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/target"
)

// prepare loads a build that nobody waits for. It works for a tenth of the time, since services may share its cores.
func (r *reader) prepare(ctx context.Context, id target.BuildID) (api.None, error) {
	const stint, longestRest = 2 * time.Millisecond, time.Second
	if !r.shelf.cache.HasRoomAhead() {
		return api.None{}, nil
	}
	build, err := r.shelf.get(ctx, id)
	if err != nil {
		return api.None{}, err
	}
	began := time.Now()
	return api.None{}, build.Prepare(func() {
		if worked := time.Since(began); worked > stint {
			notify.Sleep(ctx, min(9*worked, longestRest))
			began = time.Now()
		}
	})
}

// prepareForHits works out, beside a build's first plan, what its hosts and its first hit will ask for next.
func (r *reader) prepareForHits(id target.BuildID) {
	build, err := r.shelf.get(r.shelf.ctx, id)
	if err != nil { // the plan meets the same errors
		return
	}
	build.preparing.Do(func() {
		_, _ = build.Roots()
		_ = build.Prepare(func() {})
	})
}
