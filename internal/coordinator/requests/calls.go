package requests

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/token"
)

// maxCalls bounds the list of one request's calls.
const maxCalls = 1000

// GetCalls answers api.GetCalls. The calls are read from the running processes, so they are as of now.
func (c *Service) GetCalls(ctx context.Context, request api.StackRequest) (api.CallList, error) {
	stack, err := c.Stacks.GetStack(ctx, request)
	if err != nil {
		return api.CallList{}, err
	}
	if stack.Hit != nil && stack.Hit.NotAllowed {
		return api.CallList{}, access.CheckProcess(ctx, stack.Hit.Process, stack.Hit.Group)
	}
	if len(stack.Frames) == 0 || stack.Frames[0].Logged == (token.Part{}) {
		return api.CallList{}, rpc.Errorf(rpc.NotFound, "calls are kept only for a request that is tagged or picked, and this work is not known to be for one; "+
			"give the breakpoint --mine, --header, --query or --baggage, or see the calls in flight with `lull tree`")
	}
	s := callSearch{c, stack.Frames[0].Logged, map[token.Incarnation]bool{}, map[string]bool{}}
	calls := stitch.Calls(s.first, maxCalls, func(links []token.Link) []token.LoggedCall { return s.fetch(ctx, links) })
	list := api.CallList{Calls: []api.LoggedCall{}}
	for _, call := range calls {
		list.Calls = append(list.Calls, s.describe(call))
	}
	if len(calls) == maxCalls {
		s.notes[fmt.Sprintf("at most %d calls are listed", maxCalls)] = true
	}
	s.noteMissing(stack.Frames)
	list.Notes = slices.Sorted(maps.Keys(s.notes))
	return list, ctx.Err()
}

// A callSearch finds the calls of one request.
type callSearch struct {
	*Service
	first token.Part
	// mayHaveLost has the processes that have forgotten some calls, and have none of this request's.
	mayHaveLost map[token.Incarnation]bool
	notes       map[string]bool
}

// fetch asks every host, since a caller does not know which member had its call.
func (s callSearch) fetch(ctx context.Context, links []token.Link) (calls []token.LoggedCall) {
	roster := s.Orders.Get().Roster
	silence := func(id int) string {
		return "host " + roster.ByID[id].Name + " does not answer, so any calls that were made there are missing"
	}
	ids := slices.DeleteFunc(roster.IDs(), func(id int) bool { return s.notes[silence(id)] })
	answers := reach.Each(ids, func(id int) *hostapi.Calls {
		found, ok := askHost(ctx, s.Hosts.Link(id), hostapi.LoggedCalls, hostapi.CallsRequest{Request: s.first.Request, Links: links})
		if !ok {
			return nil
		}
		return &found
	})
	for i, found := range answers {
		if found == nil {
			s.notes[silence(ids[i])] = true
			continue
		}
		calls = append(calls, found.Calls...)
		for _, process := range found.Forgetful {
			s.mayHaveLost[process] = true
		}
	}
	return calls
}

func (s callSearch) describe(call stitch.PlacedCall) api.LoggedCall {
	process := s.Hosts.Find(uint64(call.For.Request.Incarnation))
	delete(s.mayHaveLost, call.For.Request.Incarnation)
	if call.FollowsLost {
		s.noteForgotten(process.Name)
	}
	milliseconds := func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
	return api.LoggedCall{
		Operation: call.Operation, Process: process.Name, Group: process.Group, Depth: call.Depth,
		StartMS: milliseconds(call.Start), DurationMS: milliseconds(call.Took), Finished: call.Finished,
		Status: call.Status, Request: call.Request, Reply: call.Reply, LeadsToHit: call.LeadsToPart,
	}
}

func (s callSearch) noteForgotten(process string) {
	s.notes[fmt.Sprintf("%s may have forgotten some of this request's calls, since a process keeps its last %d; --times ends the logging sooner", process, token.MaxLogged)] = true
}

// noteMissing is for the processes that the request is known to have been in.
func (s callSearch) noteMissing(frames []api.Frame) {
	for _, frame := range frames {
		switch {
		case frame.Gap != "" && frame.Gap != api.GapCrashed:
		case s.mayHaveLost[token.Incarnation(frame.Place.Incarnation)]:
			s.noteForgotten(frame.Process)
		case s.Hosts.Find(frame.Place.Incarnation).Link == nil:
			s.notes[frame.Process+" has ended or cannot be reached, so its calls are missing"] = true
		}
	}
}
