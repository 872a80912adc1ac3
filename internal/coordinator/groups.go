package coordinator

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/stitch"
)

// maxParallelCalls bounds the calls to agents that one request has in flight.
const maxParallelCalls = 256

// each calls do for all items side by side, and returns the results in order.
func each[Item, Result any](items []Item, do func(Item) Result) []Result {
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

func (c *readService) evalGroup(ctx context.Context, request api.EvalGroupRequest) (api.GroupValues, error) {
	in, members, err := c.processesOf(ctx, api.GoroutinesRequest{Hit: request.Hit, Group: request.Group})
	if err != nil {
		return api.GroupValues{}, err
	}
	return api.GroupValues{Values: each(members, func(member api.Process) api.Variable {
		value, err := readIn(ctx, in, readerapi.Eval, member.Incarnation, readerapi.EvalRequest{Place: api.Place{Incarnation: member.Incarnation}, Expr: request.Expr})
		if err != nil {
			value = api.Variable{Unavailable: true, Value: err.Error()}
		}
		value.Name = member.Name
		return value
	})}, nil
}

func (c *readService) getGoroutines(ctx context.Context, request api.GoroutinesRequest) (api.GoroutineList, error) {
	in, members, err := c.processesOf(ctx, request)
	if err != nil {
		return api.GoroutineList{}, err
	}
	var merged api.GoroutineList
	var stacks [][]api.GoroutineStack
	for _, list := range each(members, func(member api.Process) api.GoroutineList {
		list, err := readIn(ctx, in, readerapi.Goroutines, member.Incarnation, api.None{})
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
	if in.kept != nil {
		merged.Errors = append(merged.Errors, lacksOf(in.moment, members...)...)
	}
	merged.Stacks = stitch.MergeGoroutines(stacks...)
	return merged, nil
}

// processesOf returns the processes that a request means: by default, its hit's or the current one's.
func (c *readService) processesOf(ctx context.Context, request api.GoroutinesRequest) (in scene, picked []api.Process, err error) {
	if in, err = c.wholeSceneOf(ctx, request.Hit); err != nil {
		return in, nil, err
	}
	if request.Process != "" || request.Group != "" {
		picked, err = in.pick(request.Process, request.Group)
		return in, picked, err
	}
	if in.kept != nil {
		return in, []api.Process{in.find(in.moment.Incarnation)}, nil
	}
	if hit, _ := c.liveHit(request.Hit); hit != nil {
		return in, []api.Process{in.find(hit.at.Incarnation)}, c.needPause()
	}
	return in, nil, cmp.Or(c.needPause(), rpc.Errorf(rpc.Invalid, "there is no current hit; name a process or a group"))
}
