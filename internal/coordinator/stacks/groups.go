package stacks

import (
	"cmp"
	"context"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/stitch"
)

func (c *Service) EvalGroup(ctx context.Context, request api.EvalGroupRequest) (api.GroupValues, error) {
	in, members, err := c.processesOf(ctx, api.GoroutinesRequest{Hit: request.Hit, Group: request.Group})
	if err != nil {
		return api.GroupValues{}, err
	}
	return api.GroupValues{Values: reach.Each(members, func(member api.Process) api.Variable {
		value, err := in.eval(ctx, readerapi.EvalRequest{Place: api.Place{Incarnation: member.Incarnation}, Expr: request.Expr})
		if err != nil {
			value = api.Variable{Unavailable: true, Value: err.Error()}
		}
		value.Name = member.Name
		return value
	})}, nil
}

func (c *Service) GetGoroutines(ctx context.Context, request api.GoroutinesRequest) (api.GoroutineList, error) {
	in, members, err := c.processesOf(ctx, request)
	if err != nil {
		return api.GoroutineList{}, err
	}
	merged := api.GoroutineList{Snapshot: in.Kept != nil}
	var stacks [][]api.GoroutineStack
	for _, list := range reach.Each(members, func(member api.Process) api.GoroutineList {
		list, err := ReadIn(ctx, in, readerapi.Goroutines, member.Incarnation, api.None{})
		if err != nil {
			list.Errors = []string{fmt.Sprintf("%s: %v", member.Name, err)}
		}
		return list
	}) {
		stacks, merged.Errors = append(stacks, list.Stacks), append(merged.Errors, list.Errors...)
	}
	if len(merged.Errors) == len(members) {
		return api.GoroutineList{}, rpc.Errorf(rpc.Failed, "%s", merged.Errors[0])
	}
	if in.Kept != nil {
		merged.Errors = append(merged.Errors, LacksOf(in.Moment, members...)...)
	}
	merged.Stacks = stitch.MergeGoroutines(stacks...)
	return merged, nil
}

// processesOf returns the processes that a request means: by default, its hit's or the current one's.
func (c *Service) processesOf(ctx context.Context, request api.GoroutinesRequest) (in Scene, picked []api.Process, err error) {
	if in, err = c.wholeSceneOf(ctx, request.Hit); err != nil {
		return in, nil, err
	}
	if request.Process != "" || request.Group != "" {
		picked, err = in.pick(ctx, request.Process, request.Group)
		return in, picked, err
	}
	if in.Kept != nil {
		process := in.Find(in.Moment.Incarnation)
		return in, []api.Process{process}, access.CheckProcess(ctx, process.Name, process.Group)
	}
	if hit, _ := c.liveHit(ctx, request.Hit); hit != nil {
		return in, []api.Process{in.Find(hit.At.Incarnation)}, cmp.Or(access.CheckProcess(ctx, hit.Process, hit.Group), c.needPause(ctx))
	}
	return in, nil, cmp.Or(c.needPause(ctx), rpc.Errorf(rpc.Invalid, "there is no current hit; name a process or a group"))
}

// KeptFlights returns the requests in each process of a snapshot. It leaves out a process whose records cannot be read.
func (c *Service) KeptFlights(ctx context.Context, hit string) map[api.Process][]hostapi.Flight {
	in, members, _ := c.processesOf(ctx, api.GoroutinesRequest{Hit: hit, Group: api.AnyGroup}) // one that has gone has none
	lists := reach.Each(members, func(member api.Process) []hostapi.Flight {
		flights, _ := ReadIn(ctx, in, readerapi.InFlight, member.Incarnation, api.None{})
		return flights
	})
	byProcess := map[api.Process][]hostapi.Flight{}
	for i, member := range members {
		byProcess[member] = lists[i]
	}
	return byProcess
}
