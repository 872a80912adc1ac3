package inspect

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/stitch"
)

// ListedFrames is the most frames in each stack that Goroutines returns.
const ListedFrames = 64

// Goroutines returns the goroutines of a frozen process, merged by equal stacks.
// The runtime's own are left out. Members have no process name yet.
func (p *Process) Goroutines() ([]api.GoroutineStack, error) {
	s, err := p.tables()
	if err != nil {
		return nil, err
	}
	st, now := p.newStill(s), p.target.Identity().Clock.Monotonic
	var stacks []api.GoroutineStack
	err = guard(st.mem, func() error {
		groups, err := st.stacks.Groups(ListedFrames)
		for _, group := range groups {
			if group.Lacking > 0 {
				stacks = append(stacks, api.GoroutineStack{State: "not captured, and perhaps ended", Count: group.Lacking, Frames: []api.Frame{}, Members: []api.GoroutineIDs{{}}})
				continue
			}
			if s.startsInRuntime(p.ToSymbols(group.First.StartPC)) {
				continue
			}
			st.at, st.frames = &stack.Position{}, group.Frames
			frames := st.listFrames(api.Detail{})
			for i := range frames {
				frames[i].Place = api.Place{}
			}
			var member api.GoroutineIDs
			for i, id := range group.IDs {
				member.Add(id, group.Since[i], now)
			}
			stacks = append(stacks, api.GoroutineStack{State: st.stacks.State(group.First), Count: len(group.IDs), Frames: frames, Members: []api.GoroutineIDs{member}})
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return stitch.MergeGoroutines(stacks), nil
}

func (s *tables) startsInRuntime(pc uint64) bool {
	fn := s.table.FuncAt(pc)
	return fn != nil && fn.Package() == "runtime" && fn.Name != "runtime.main"
}
