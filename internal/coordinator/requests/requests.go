// Package requests lists the requests in flight across the fleet, and their goroutines, and takes snapshots of them. It needs no pause.
//
// Each agent reads its running processes. This package joins their inbound calls by their links, follows each
// request down to its innermost goroutine, and has an agent name that place.
package requests

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/reach"
	"lull.example/lull/internal/coordinator/stacks"
	"lull.example/lull/internal/coordinator/taking"
	"lull.example/lull/internal/token"
)

// A Service is safe for concurrent use.
type Service struct {
	Orders *intents.Book
	Hosts  *hosts.Table
	Reach  *reach.Service
	Floor  *floor.Floor
	Stacks *stacks.Service
	Clock  *clock.Clock
	Taking *taking.Service

	users sync.Map // of names, by token.Tag
}

// NoteUser lets lists show a user's tag by name. Services keep only a hash of it.
func (c *Service) NoteUser(name string) { c.users.LoadOrStore(token.TagOf(name), name) }

func (c *Service) nameOf(tag token.Tag) string {
	if tag == 0 {
		return ""
	}
	if name, isKnown := c.users.Load(tag); isKnown {
		return name.(string)
	}
	return fmt.Sprintf("#%08x", uint32(tag))
}

// GetRequests answers api.GetRequests.
func (c *Service) GetRequests(ctx context.Context, request api.RequestsRequest) (api.RequestList, error) {
	isWanted, err := c.filter(ctx, request)
	if err != nil {
		return api.RequestList{}, err
	}
	found := c.survey(ctx)
	paths := make([]path, len(found.roots))
	for i, root := range found.roots {
		paths[i] = root.descend()
	}
	list := api.RequestList{Requests: []api.Request{}, Cycles: [][]string{}, Unlisted: append([]api.Unlisted{}, found.unlisted...)}
	waits, cycles := cyclesOf(holdersOf(paths, found.took))
	var innermost []stage
	for i, p := range paths {
		if !isWanted(found.roots[i]) {
			continue
		}
		described := c.describe(p)
		if h, isKnown := waits.holderFor(i); isKnown && h.isSure {
			described.WaitsFor = found.roots[h.request].ID.String()
		} else if isKnown {
			described.MayWaitFor = found.roots[h.request].ID.String()
		}
		list.Requests, innermost = append(list.Requests, described), append(innermost, p.innermost())
	}
	list.PossibleCycles = found.namesIn(cycles, isWanted)
	c.addPlaces(ctx, &list, innermost)
	return list, ctx.Err()
}

// namesIn returns the ids of the requests in each cycle that has a wanted one.
func (s *survey) namesIn(cycles [][]int, isWanted func(root *hop) bool) (named [][]string) {
	for _, cycle := range cycles {
		var ids []string
		for _, i := range cycle {
			ids = append(ids, s.roots[i].ID.String())
		}
		if slices.ContainsFunc(cycle, func(i int) bool { return isWanted(s.roots[i]) }) {
			named = append(named, ids)
		}
	}
	return named
}

// addPlaces gives each request the line at which its innermost stage is.
func (c *Service) addPlaces(ctx context.Context, list *api.RequestList, innermost []stage) {
	sites := callSites{}
	for _, s := range innermost {
		sites.need(s.process, s.worker.Calls)
	}
	list.Unlisted = append(list.Unlisted, sites.read(ctx)...)
	for i, s := range innermost {
		request, place := &list.Requests[i], placeOf(sites.frames(s.process, s.worker.Calls))
		request.Function, request.File, request.Line = place.Function, place.File, place.Line
	}
}

func (c *Service) filter(ctx context.Context, request api.RequestsRequest) (func(root *hop) bool, error) {
	if request.OlderMS < 0 {
		return nil, rpc.Errorf(rpc.Invalid, "an age cannot be negative")
	}
	isAnyGroup := request.Group == "" || request.Group == api.AnyGroup
	if !isAnyGroup {
		_, err := c.Hosts.Members(request.Group)
		if err = cmp.Or(access.CheckGroup(ctx, request.Group), err); err != nil {
			return nil, err
		}
	}
	own := token.TagOf(access.CallerOf(ctx).Name)
	return func(root *hop) bool {
		return root.age().Milliseconds() >= request.OlderMS && (!request.Mine || root.Tag == own) &&
			(isAnyGroup || root.find(func(h *hop) bool { return h.process.Group == request.Group }) != nil)
	}, nil
}

func (c *Service) describe(p path) api.Request {
	root, last := p[0], p.innermost()
	request := api.Request{
		ID: root.ID.String(), AgeMS: root.age().Milliseconds(), Operation: root.Operation, Entry: root.process.Name,
		Tag: c.nameOf(root.Tag), Process: last.process.Name, Group: last.process.Group, Host: last.process.Host,
		Goroutine: int64(last.worker.Goroutine.ID), State: last.worker.State, Stream: root.IsStream,
	}
	for _, s := range p {
		request.Through, request.Trace = append(request.Through, s.process.Group), cmp.Or(request.Trace, s.Trace.String())
		request.Unproven = request.Unproven || s.worker.Unproven
	}
	return request
}
