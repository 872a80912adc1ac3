package requests

import (
	"context"
	"maps"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/readerapi"
)

// The callSites of a build are the addresses in it that a list needs, with their names once a reader has given those.
type callSites struct {
	process hosts.Resident // any that runs the build
	byAddr  map[uint64]api.Frame
}

// addPlaces gives each request the line at which its innermost stage is. It asks once for each build.
func (c *Service) addPlaces(ctx context.Context, list *api.RequestList, innermost []stage) {
	byBuild := map[string]callSites{}
	for _, s := range innermost {
		if byBuild[s.process.Build].byAddr == nil {
			byBuild[s.process.Build] = callSites{s.process, map[uint64]api.Frame{}}
		}
		sites := byBuild[s.process.Build]
		for _, addr := range s.worker.Calls {
			sites.byAddr[addr] = api.Frame{}
		}
	}
	builds := slices.Collect(maps.Values(byBuild))
	failures := reach.Each(builds, func(sites callSites) error {
		addrs := slices.Collect(maps.Keys(sites.byAddr))
		frames, err := reach.Read(ctx, c.Reach, readerapi.CallSites, sites.process, addrs)
		for i, frame := range frames {
			sites.byAddr[addrs[i]] = frame
		}
		return err
	})
	for i, err := range failures {
		if err != nil {
			process := builds[i].process
			list.Unlisted = append(list.Unlisted, api.Unlisted{Host: process.Host, Process: process.Name, Why: "the lines of its build cannot be read: " + err.Error()})
		}
	}
	for i, s := range innermost {
		request, place := &list.Requests[i], byBuild[s.process.Build].placeOf(s.worker.Calls)
		request.Function, request.File, request.Line = place.Function, place.File, place.Line
	}
}

// placeOf returns the innermost frame of the program's own code, or else the innermost outside the runtime.
func (s callSites) placeOf(calls []uint64) (place api.Frame) {
	for _, addr := range calls {
		frame := s.byAddr[addr]
		switch {
		case frame.Function != "" && !frame.Library:
			return frame
		case place.Function == "" && !frame.IsInRuntime():
			place = frame
		}
	}
	return place
}
