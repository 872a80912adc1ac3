package stitch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// MergeGoroutines joins the stacks that have the same state and lines, and puts
// the rarest first, so that the odd one out stands out.
func MergeGoroutines(lists ...[]api.GoroutineStack) []api.GoroutineStack {
	merged := []api.GoroutineStack{}
	index := map[string]int{}
	for _, stack := range slices.Concat(lists...) {
		key := stackKey(stack)
		if _, ok := index[key]; !ok {
			index[key] = len(merged)
			merged = append(merged, api.GoroutineStack{State: stack.State, Frames: stack.Frames})
		}
		into := &merged[index[key]]
		into.Count += stack.Count
		for _, member := range stack.Members {
			i := slices.IndexFunc(into.Members, func(m api.GoroutineIDs) bool { return m.Process == member.Process })
			if i < 0 {
				i, into.Members = len(into.Members), append(into.Members, api.GoroutineIDs{Process: member.Process, IDs: []int64{}})
			}
			into.Members[i].IDs = append(into.Members[i].IDs, member.IDs...)
			into.Members[i].Goroutines = append(into.Members[i].Goroutines, member.Goroutines...)
		}
	}
	for _, stack := range merged {
		slices.SortFunc(stack.Members, func(a, b api.GoroutineIDs) int { return cmp.Compare(a.Process, b.Process) })
		for i, member := range stack.Members {
			slices.Sort(member.IDs)
			TrimGoroutines(&stack.Members[i])
		}
	}
	slices.SortStableFunc(merged, func(a, b api.GoroutineStack) int { return cmp.Compare(a.Count, b.Count) })
	return merged
}

// TrimGoroutines keeps the details of those that have waited longest, in that order.
func TrimGoroutines(member *api.GoroutineIDs) {
	slices.SortFunc(member.Goroutines, func(a, b api.Goroutine) int {
		return cmp.Or(cmp.Compare(b.WaitedMS, a.WaitedMS), cmp.Compare(a.ID, b.ID))
	})
	member.Goroutines = member.Goroutines[:min(len(member.Goroutines), api.MaxDetailedGoroutines)]
}

func stackKey(stack api.GoroutineStack) string {
	var key strings.Builder
	key.WriteString(stack.State)
	for _, frame := range stack.Frames {
		fmt.Fprintf(&key, "\n%s %s:%d", frame.Function, frame.File, frame.Line)
	}
	return key.String()
}
