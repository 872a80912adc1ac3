package requests

import (
	"context"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
)

// GetGoroutines answers api.GetGoroutines. It names each one's request as GetRequests does.
func (c *Service) GetGoroutines(ctx context.Context, request api.GoroutinesRequest) (api.GoroutineList, error) {
	get := c.Stacks.GetGoroutines
	if request.Hit == "" && request.Process+request.Group != "" && c.Floor.State().State != api.Paused {
		get = c.runningGoroutines
	}
	list, err := get(ctx, request)
	switch {
	case err != nil:
	case list.Snapshot:
		nameRequests(list, c.keptRoots(ctx, request.Hit))
	default:
		nameRequests(list, c.survey(ctx).roots)
	}
	return list, err
}

// keptRoots returns the first call of each request that a snapshot has.
func (c *Service) keptRoots(ctx context.Context, hit string) []*hop {
	var hops []*hop
	for process, flights := range c.Stacks.KeptFlights(ctx, hit) {
		for _, flight := range flights {
			hops = append(hops, &hop{Flight: flight, process: hosts.Resident{Process: process}})
		}
	}
	roots, orphans := join(hops, nil)
	return append(roots, orphans...)
}

func nameRequests(list api.GoroutineList, roots []*hop) {
	type goroutine struct {
		process string
		id      int64
	}
	rootOf := map[goroutine]*hop{}
	for _, root := range roots {
		root.find(func(h *hop) bool {
			for _, worker := range h.Workers {
				rootOf[goroutine{h.process.Name, int64(worker.Goroutine.ID)}] = root
			}
			return false
		})
	}
	for _, stack := range list.Stacks {
		for _, member := range stack.Members {
			for i, g := range member.Goroutines {
				if root := rootOf[goroutine{member.Process, g.ID}]; root != nil {
					member.Goroutines[i].Request, member.Goroutines[i].Operation = root.ID.String(), root.Operation
				}
			}
		}
	}
}

// runningGoroutines reads each goroutine at a moment of its own.
func (c *Service) runningGoroutines(ctx context.Context, request api.GoroutinesRequest) (api.GoroutineList, error) {
	members, lack, err := c.Stacks.Reach.Pick(ctx, request.Process, request.Group)
	if err != nil {
		return api.GoroutineList{}, err
	}
	type answer struct {
		crowds []hostapi.Crowd
		err    error
	}
	answers := reach.Each(members, func(member hosts.Resident) (a answer) {
		a.crowds, a.err = hosts.Ask(ctx, hostapi.Goroutines, member, member.Incarnation)
		return a
	})
	list, sites := api.GoroutineList{Running: true}, callSites{}
	for i, a := range answers {
		if a.err != nil {
			list.Errors = append(list.Errors, fmt.Sprintf("%s: %v", members[i].Name, a.err))
		}
		for _, crowd := range a.crowds {
			sites.need(members[i], crowd.Calls)
		}
	}
	if len(list.Errors) == len(members) {
		return api.GoroutineList{}, rpc.Errorf(rpc.Failed, "%s", list.Errors[0])
	}
	if lack != "" {
		list.Errors = append(list.Errors, lack)
	}
	for _, unread := range sites.read(ctx) {
		list.Errors = append(list.Errors, unread.Process+": "+unread.Why)
	}
	var stacks []api.GoroutineStack
	for i, a := range answers {
		for _, crowd := range a.crowds {
			crowd.Process = members[i].Name
			stacks = append(stacks, api.GoroutineStack{
				State: crowd.State, Frames: sites.frames(members[i], crowd.Calls), Count: len(crowd.IDs), Members: []api.GoroutineIDs{crowd.GoroutineIDs},
			})
		}
	}
	list.Stacks = stitch.MergeGoroutines(stacks)
	return list, nil
}
