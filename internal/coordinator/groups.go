package coordinator

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/reader/inspect"
	"lull.example/lull/internal/readerapi"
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
	members, err := c.hosts.Members(request.Group)
	if err = cmp.Or(err, c.needPause()); err != nil {
		return api.GroupValues{}, err
	}
	return api.GroupValues{Values: each(members, func(member hosts.Resident) api.Variable {
		value, err := read(ctx, c.fleet, readerapi.Eval, member, readerapi.EvalRequest{Place: api.Place{Incarnation: member.Incarnation}, Expr: request.Expr})
		if err != nil {
			value = api.Variable{Unavailable: true, Value: err.Error()}
		}
		value.Name = member.Name
		return value
	})}, nil
}

func (c *readService) getGoroutines(ctx context.Context, request api.GoroutinesRequest) (api.GoroutineList, error) {
	members, err := c.goroutineSources(request)
	if err = cmp.Or(err, c.needPause()); err != nil {
		return api.GoroutineList{}, err
	}
	var merged api.GoroutineList
	var stacks [][]api.GoroutineStack
	for _, list := range each(members, func(member hosts.Resident) api.GoroutineList {
		list, err := read(ctx, c.fleet, readerapi.Goroutines, member, api.None{})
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
	merged.Stacks = inspect.MergeGoroutines(stacks...)
	return merged, nil
}

// goroutineSources returns the processes that a request means: by default, the current hit's.
func (c *readService) goroutineSources(request api.GoroutinesRequest) ([]hosts.Resident, error) {
	if request.Group != "" {
		return c.hosts.Members(request.Group)
	}
	if request.Process != "" {
		process, err := c.hosts.Only(request.Process)
		return []hosts.Resident{process}, err
	}
	if current, _ := c.parkedHits(); current != nil {
		return []hosts.Resident{c.hosts.Find(current.at.Incarnation)}, nil
	}
	return nil, cmp.Or(c.needPause(), rpc.Errorf(rpc.Invalid, "there is no current hit; name a process or a group"))
}
