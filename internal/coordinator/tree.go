package coordinator

import (
	"context"
	"errors"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

func (c *coordinator) getTree(ctx context.Context, request api.StackRequest) (api.Call, error) {
	stack, err := c.getStack(ctx, request)
	if err != nil {
		return api.Call{}, err
	}
	if !stack.Live {
		return stitch.Tree(ctx, stack.Frames, recordedFleet{}), nil
	}
	return stitch.Tree(ctx, stack.Frames, pausedFleet{c, request.Detail}), nil
}

// A recordedFleet has no workers: a recording holds only the stack's own path.
type recordedFleet struct{ stitch.Fleet }

func (recordedFleet) Related(context.Context, api.Place) ([]stitch.Worker, error) { return nil, nil }

type pausedFleet struct {
	*coordinator
	detail api.Detail
}

func (f pausedFleet) Related(ctx context.Context, place api.Place) ([]stitch.Worker, error) {
	list, err := ask(ctx, hostapi.Related, f.hosts.find(place.Incarnation), hostapi.RelatedRequest{Place: place, Detail: f.detail})
	return list.Workers, err
}

// Serving asks every host, since a caller does not know which member has its call.
func (f pausedFleet) Serving(ctx context.Context, links []token.Link) ([]stitch.Worker, error) {
	type answer struct {
		hostapi.WorkerList
		err error
	}
	var workers []stitch.Worker
	var errs []error
	if !f.knowsAllProcesses() {
		errs = append(errs, rpc.Errorf(rpc.Unavailable, "a host is not connected"))
	}
	for _, a := range each(f.hosts.connected(), func(host *hostLink) answer {
		list, err := ask(ctx, hostapi.Serving, resident{link: host}, hostapi.ServingRequest{Links: links, Detail: f.detail})
		return answer{list, err}
	}) {
		workers, errs = slices.Concat(workers, a.Workers), append(errs, a.err)
	}
	return workers, errors.Join(errs...)
}
