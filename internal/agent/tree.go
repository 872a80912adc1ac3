package agent

import (
	"context"
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

func (a *agent) related(_ context.Context, request hostapi.RelatedRequest) (hostapi.WorkerList, error) {
	return reading(a, request.Place.Incarnation, func(m *member) (hostapi.WorkerList, error) {
		workers, err := a.workers(m, request.Detail, func(records *token.Process) ([]token.Activity, error) {
			return records.Related(request.Place.G)
		})
		return hostapi.WorkerList{Workers: workers}, err
	})
}

func (a *agent) serving(_ context.Context, request hostapi.ServingRequest) (list hostapi.WorkerList, _ error) {
	for _, m := range a.members.living() {
		if m.reader == nil {
			continue
		}
		// A member that cannot be read, having just started or exited, serves nothing that can be shown.
		workers, _ := a.workers(m, request.Detail, func(records *token.Process) ([]token.Activity, error) {
			return records.Serving(request.Links...)
		})
		list.Workers = append(list.Workers, workers...)
	}
	return list, nil
}

// workers reads the frames of the goroutines that find picks from a member's call records.
func (a *agent) workers(m *member, detail api.Detail, find func(*token.Process) ([]token.Activity, error)) ([]stitch.Worker, error) {
	records, err := m.reader.CallRecords()
	if errors.Is(err, token.ErrNotWoven) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	activities, err := find(records)
	var workers []stitch.Worker
	for _, activity := range activities {
		frames, err := m.reader.Frames(activity.Goroutine, detail)
		if err != nil {
			frames = []api.Frame{{Gap: api.GapUntraced}}
		}
		a.label(m, frames)
		workers = append(workers, stitch.Worker{Frames: frames, Call: activity.Call, Serves: activity.Serves, Unproven: activity.Unproven})
	}
	return workers, err
}
