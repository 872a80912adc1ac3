package steps

import (
	"context"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/token"
)

// passedOver names the servers without hooks that the request of a `step --remote` called on the way. It is empty if there were none.
func (c *Service) passedOver(ctx context.Context, s *floor.Step) string {
	if s.Kind != api.StepRemote {
		return ""
	}
	var servers []string
	for _, call := range c.markedCalls(ctx, s) {
		if via, entered := s.Entered.Load(call.Link); via == token.ViaState || !entered && call.Ended {
			servers = append(servers, call.Server)
		}
	}
	if len(servers) == 0 {
		return ""
	}
	slices.Sort(servers)
	return "the step passed over a call to " + strings.Join(slices.Compact(servers), " and ") + ", where no program built with `lull build` took it"
}

// hasWaitingMessage reports whether the step's request has sent a message that nobody has taken yet.
func (c *Service) hasWaitingMessage(s *floor.Step) bool {
	return slices.ContainsFunc(c.markedCalls(s.Ctx, s), func(call token.MarkedCall) bool {
		_, entered := s.Entered.Load(call.Link)
		return call.Link.IsMessage() && !entered
	})
}

func (c *Service) markedCalls(ctx context.Context, s *floor.Step) []token.MarkedCall {
	ctx, cancel := context.WithTimeout(ctx, hosts.EndPatience)
	defer cancel()
	var marking []uint64
	for incarnation := range s.Marking.Range {
		marking = append(marking, incarnation.(uint64))
	}
	return slices.Concat(reach.Each(marking, func(incarnation uint64) []token.MarkedCall {
		request := hostapi.MarkedRequest{Incarnation: incarnation, Step: s.Step}
		calls, _ := hosts.Ask(ctx, hostapi.MarkedCalls, c.Hosts.Find(incarnation), request) // the step has its result all the same
		return calls
	})...)
}
