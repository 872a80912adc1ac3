package coordinator

import (
	"context"
	"errors"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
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
	activities, err := ask(ctx, hostapi.Related, f.hosts.find(place.Incarnation), place)
	if err != nil || len(activities) == 0 {
		return nil, err
	}
	return f.workers(ctx, hostapi.Serves{Incarnation: place.Incarnation, Activities: activities})
}

func (f pausedFleet) workers(ctx context.Context, part hostapi.Serves) ([]stitch.Worker, error) {
	return read(ctx, f.coordinator, readerapi.Workers, f.hosts.find(part.Incarnation), readerapi.WorkersRequest{Activities: part.Activities, Detail: f.detail})
}

// Serving asks every host, since a caller does not know which member has its call.
func (f pausedFleet) Serving(ctx context.Context, links []token.Link) ([]stitch.Worker, error) {
	type answer struct {
		workers []stitch.Worker
		err     error
	}
	var workers []stitch.Worker
	var errs []error
	if !f.knowsAllProcesses() {
		errs = append(errs, rpc.Errorf(rpc.Unavailable, "a host is not connected"))
	}
	for _, a := range each(f.hosts.connected(), func(host *hostLink) (a answer) {
		parts, err := ask(ctx, hostapi.Serving, resident{link: host}, links)
		for _, part := range parts {
			workers, failure := f.workers(ctx, part)
			a.workers, err = append(a.workers, workers...), errors.Join(err, failure)
		}
		return answer{a.workers, err}
	}) {
		workers, errs = slices.Concat(workers, a.workers), append(errs, a.err)
	}
	return workers, errors.Join(errs...)
}
