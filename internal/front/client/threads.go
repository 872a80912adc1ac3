package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// A Goroutine is one member of a merged stack, for front ends that list goroutines one by one.
type Goroutine struct {
	Process string
	ID      int64
	State   string
	Frames  []api.Frame // shared with the others of its stack, and never empty
	// Title is its innermost frame of the program's own code, or else the function that it began with.
	Title *api.Frame
}

// Start returns the outermost frame, but for the runtime's own.
func (g Goroutine) Start() api.Frame {
	last := len(g.Frames) - 1
	if last > 0 && g.Frames[last].Function == "runtime.goexit" {
		last--
	}
	return g.Frames[last]
}

// Unmerge lists goroutines one by one.
func Unmerge(stacks []api.GoroutineStack) (all []Goroutine) {
	for _, stack := range stacks {
		g := Goroutine{State: stack.State, Frames: stack.Frames}
		if len(g.Frames) == 0 {
			g.Frames = []api.Frame{{Function: "?", Library: true}}
		}
		g.Title = new(g.Start())
		own := slices.IndexFunc(g.Frames, api.Frame.IsOwn)
		if own >= 0 {
			g.Title = &g.Frames[own]
		}
		for _, member := range stack.Members {
			for _, id := range member.IDs {
				g.Process, g.ID = member.Process, id
				all = append(all, g)
			}
		}
	}
	return all
}

// ByInterest puts goroutines in the program's own code first, and of those the newest, which most likely serve requests.
func ByInterest(a, b Goroutine) int {
	switch {
	case a.Title.Library == b.Title.Library:
		return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(b.ID, a.ID))
	case a.Title.Library:
		return 1
	}
	return -1
}

// GoMembers returns the Go processes of a group, or of all for AnyGroup. It fails if there are none.
func GoMembers(ctx context.Context, c *rpc.Client, group string) ([]api.Process, error) {
	status, err := api.GetStatus.Call(ctx, c, api.None{})
	members := slices.DeleteFunc(status.Processes, func(p api.Process) bool { return p.NotGo || p.MayExec || group != api.AnyGroup && p.Group != group })
	if err == nil && len(members) == 0 {
		err = fmt.Errorf("the group %.80q has no Go process now; `lull status` lists the groups", group)
	}
	return members, err
}
