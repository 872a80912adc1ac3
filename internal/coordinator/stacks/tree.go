package stacks

import (
	"context"
	"errors"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

func (c *Service) GetTree(ctx context.Context, request api.StackRequest) (api.Call, error) {
	live := c.liveScene()
	stack, err := c.GetStack(ctx, request)
	if err != nil {
		return api.Call{}, err
	}
	if in, _ := c.sceneOf(ctx, request.Hit); stack.Snapshot && in.Kept != nil {
		tree := stitch.Tree(ctx, stack.Frames, keptFleet{in, request.Detail})
		if renameGaps(&tree, api.GapUnreachable); request.Process != "" { // another request's servers were not looked for
			renameGaps(&tree, api.GapUnserved, api.GapUntraced)
		}
		return tree, nil
	}
	if !stack.Live {
		return stitch.Tree(ctx, stack.Frames, recordedFleet{}), nil
	}
	c.Floor.AwaitStop(ctx, c.Clock.Status().Pause) // its calls may be on any host
	tree := stitch.Tree(ctx, stack.Frames, pausedFleet{c, request.Detail})
	return tree, live.checkStill()
}

// A recordedFleet has no workers: a recording holds only the stack's own path.
type recordedFleet struct{ stitch.Fleet }

func (recordedFleet) Related(context.Context, api.Place) ([]stitch.Worker, error) { return nil, nil }

type pausedFleet struct {
	*Service
	detail api.Detail
}

func (f pausedFleet) Related(ctx context.Context, place api.Place) ([]stitch.Worker, error) {
	activities, err := hosts.Ask(ctx, hostapi.Related, f.Hosts.Find(place.Incarnation), place)
	if err != nil || len(activities) == 0 {
		return nil, err
	}
	return f.workers(ctx, hostapi.Serves{Incarnation: place.Incarnation, Activities: activities})
}

func (f pausedFleet) workers(ctx context.Context, part hostapi.Serves) ([]stitch.Worker, error) {
	return reach.Read(ctx, f.Reach, readerapi.Workers, f.Hosts.Find(part.Incarnation), readerapi.WorkersRequest{Activities: part.Activities, Detail: f.detail})
}

// Serving asks every host, since a caller does not know which member has its call.
func (f pausedFleet) Serving(ctx context.Context, links []token.Link) ([]stitch.Worker, error) {
	type answer struct {
		workers []stitch.Worker
		err     error
	}
	var workers []stitch.Worker
	var errs []error
	if !f.Reach.KnowsAllProcesses() {
		errs = append(errs, rpc.Errorf(rpc.Unavailable, "a host is not connected"))
	}
	for _, a := range reach.Each(f.Hosts.Connected(), func(host *hosts.Link) (a answer) {
		parts, err := hosts.Ask(ctx, hostapi.Serving, hosts.Resident{Link: host}, links)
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
