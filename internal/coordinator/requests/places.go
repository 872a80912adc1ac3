package requests

import (
	"context"
	"maps"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
)

// callSites has the addresses that a list needs, by build, and their frames once agents have given those.
type callSites map[string]buildSites

type buildSites struct {
	process hosts.Resident // any that runs the build
	byAddr  map[uint64][]api.Frame
}

func (s callSites) need(process hosts.Resident, calls []uint64) {
	if s[process.Build].byAddr == nil {
		s[process.Build] = buildSites{process, map[uint64][]api.Frame{}}
	}
	byAddr := s[process.Build].byAddr
	for _, addr := range calls {
		byAddr[addr] = nil
	}
}

// read asks once for each build, and names one process of each build that cannot be read.
func (s callSites) read(ctx context.Context) (unread []api.Unlisted) {
	builds := slices.Collect(maps.Values(s))
	failures := reach.Each(builds, func(sites buildSites) error {
		addrs := slices.Collect(maps.Keys(sites.byAddr))
		frames, err := hosts.Ask(ctx, hostapi.CallSites, sites.process, hostapi.CallSitesRequest{Incarnation: sites.process.Incarnation, Addrs: addrs})
		for i := range min(len(frames), len(addrs)) {
			sites.byAddr[addrs[i]] = frames[i]
		}
		return err
	})
	for i, err := range failures {
		if err != nil {
			process := builds[i].process
			unread = append(unread, api.Unlisted{Host: process.Host, Process: process.Name, Why: "the lines of its build cannot be read: " + err.Error()})
		}
	}
	return unread
}

func (s callSites) frames(process hosts.Resident, calls []uint64) []api.Frame {
	frames, byAddr := make([]api.Frame, 0, len(calls)*3/2), s[process.Build].byAddr
	for _, addr := range calls {
		frames = append(frames, byAddr[addr]...)
	}
	stitch.MarkInterceptors(frames)
	return frames
}

// placeOf returns the innermost frame of the program's own code, or else the innermost outside the runtime.
func placeOf(frames []api.Frame) (place api.Frame) {
	for _, frame := range frames {
		switch {
		case frame.IsOwn():
			return frame
		case place.Function == "" && !frame.IsInRuntime():
			place = frame
		}
	}
	return place
}
