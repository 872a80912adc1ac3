package reach

import (
	"golang.org/x/sync/errgroup"
)

// maxParallelCalls bounds the calls to agents that one request has in flight.
const maxParallelCalls = 256

// Each calls do for all items side by side, and returns the results in order.
func Each[Item, Result any](items []Item, do func(Item) Result) []Result {
	results := make([]Result, len(items))
	var group errgroup.Group
	group.SetLimit(maxParallelCalls)
	for i, item := range items {
		group.Go(func() error {
			results[i] = do(item)
			return nil
		})
	}
	_ = group.Wait() // none of them fails
	return results
}
