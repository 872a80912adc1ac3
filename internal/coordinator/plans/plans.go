// Package plans has each breakpoint resolved once for each build, however many hosts ask at a time.
package plans

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
)

const (
	// A reader gets so many goals in a call, and so many calls for one request at a time.
	batchGoals, batchesAtOnce = 64, 4
	// generation is how many plans are kept at least, of those that were used last.
	generation = 1 << 15
)

// A Cache is safe for concurrent use. Its zero value is ready.
type Cache struct {
	mu           sync.Mutex // nothing is taken under it
	young, older map[key]*entry
}

type key struct {
	build string
	goal  hostapi.Goal
}

// An entry does not change once done is closed.
type entry struct {
	key
	done chan struct{}
	plan hostapi.Plan
	err  error
}

// A Resolver returns a plan for each goal.
type Resolver func([]hostapi.Goal) ([]hostapi.Plan, error)

// Get returns a build's plans for the first goals, as far as they have been made when ctx ends or one fails.
// The work goes on after that, since others may be waiting for it. A failure may pass, so it is not kept.
func (c *Cache) Get(ctx context.Context, build string, goals []hostapi.Goal, resolve Resolver) (plans []hostapi.Plan, err error) {
	entries, lacking := c.claim(build, goals)
	go func() {
		var calls errgroup.Group
		calls.SetLimit(batchesAtOnce)
		for batch := range slices.Chunk(lacking, batchGoals) {
			calls.Go(func() error {
				c.fill(batch, resolve)
				return nil
			})
		}
	}()
	for _, e := range entries {
		if err := notify.Await(ctx, e.done); err != nil {
			return plans, err
		}
		if e.err != nil {
			return plans, e.err
		}
		plans = append(plans, e.plan)
	}
	return plans, nil
}

// claim also returns those entries that the caller must fill.
func (c *Cache) claim(build string, goals []hostapi.Goal) (entries, lacking []*entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.young == nil || len(c.young) >= generation {
		c.young, c.older = map[key]*entry{}, c.young
	}
	for _, goal := range goals {
		k := key{build, goal}
		e := c.young[k]
		if e == nil {
			e = c.older[k]
		}
		if e == nil {
			e = &entry{key: k, done: make(chan struct{})}
			lacking = append(lacking, e)
		}
		c.young[k], entries = e, append(entries, e)
	}
	return entries, lacking
}

func (c *Cache) fill(batch []*entry, resolve Resolver) {
	var goals []hostapi.Goal
	for _, e := range batch {
		goals = append(goals, e.goal)
	}
	plans, err := resolve(goals)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, e := range batch {
		if e.err = err; err == nil {
			e.plan = plans[i]
		} else {
			delete(c.young, e.key)
			delete(c.older, e.key)
		}
		close(e.done)
	}
}
