package stitch

import (
	"slices"

	"lull.example/lull/internal/api"
)

// pickTitles gives each call of a tree the frame that best tells it from the
// others. Services share their plumbing, so that is the innermost frame of
// their own code among those whose function the fewest calls have.
// Where the stack starts, it is simply the innermost.
func pickTitles(root *api.Call) {
	shared := map[string]int{}
	eachCall(root, func(call *api.Call) {
		seen := map[string]bool{}
		for _, frame := range call.Frames {
			if !seen[frame.Function] {
				seen[frame.Function] = true
				shared[frame.Function]++
			}
		}
	})
	eachCall(root, func(call *api.Call) {
		fewest := 0
		isStart := call.OnPath && !slices.ContainsFunc(call.Calls, func(c api.Call) bool { return c.OnPath })
		for i, frame := range call.Frames {
			if n := shared[frame.Function]; frame.IsOwn() && (fewest == 0 || n < fewest && !isStart) {
				call.Title, fewest = i, n
			}
		}
	})
}

func eachCall(call *api.Call, visit func(*api.Call)) {
	visit(call)
	for i := range call.Calls {
		eachCall(&call.Calls[i], visit)
	}
}
