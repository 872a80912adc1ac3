package dlv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

type goroutine struct {
	ID             int64             `json:"id"`
	CurrentLoc     location          `json:"currentLoc"`
	UserCurrentLoc location          `json:"userCurrentLoc"`
	GoStatementLoc location          `json:"goStatementLoc"` // always empty
	StartLoc       location          `json:"startLoc"`
	ThreadID       int               `json:"threadID"`
	Labels         map[string]string `json:"labels,omitempty"`
}

// A goroutineTest is one of Delve's filters. It tests what the client is shown.
type goroutineTest struct {
	Kind    int
	Negated bool
	Arg     string
}

func (test goroutineTest) passes(g goroutine) (bool, error) {
	const currentLoc, userLoc, startLoc, label, running, user, channel = 1, 2, 4, 5, 6, 7, 8
	has := func(l location) bool {
		return strings.Contains(fmt.Sprintf("%s:%d in %s", l.File, l.Line, l.Function["name"]), test.Arg)
	}
	var matches bool
	switch test.Kind {
	case currentLoc:
		matches = has(g.CurrentLoc)
	case userLoc:
		matches = has(g.UserCurrentLoc)
	case startLoc:
		matches = has(g.StartLoc)
	case label:
		name, value, hasValue := strings.Cut(test.Arg, "=")
		matches = g.Labels[name] != "" && (!hasValue || g.Labels[name] == value)
	case running:
		matches = g.Labels["state"] == "running"
	case user:
		matches = true // the runtime's own are never listed
	case channel: // Delve asks this whenever it prints a channel
		return false, errors.New("lull does not list the goroutines that wait on a channel")
	default:
		return false, errors.New("lull filters goroutines by curloc, userloc, startloc, label, running and user")
	}
	return matches != test.Negated, nil
}

// goroutines reads them once for each stop, since clients ask for them a page at a time.
func (s *session) goroutines(ctx context.Context) ([]client.Goroutine, error) {
	if s.stop == nil {
		return nil, errRunning
	}
	if s.stop.goroutines == nil {
		list, err := api.GetGoroutines.Call(ctx, s.rpc, api.GoroutinesRequest{Hit: s.stop.hit, Process: s.stop.process})
		if err != nil {
			return nil, err
		}
		s.stop.goroutines = client.Unmerge(list.Stacks)
		slices.SortFunc(s.stop.goroutines, func(a, b client.Goroutine) int { return cmp.Compare(a.ID, b.ID) })
	}
	return s.stop.goroutines, nil
}

func (s *session) describe(g client.Goroutine) goroutine {
	view := goroutine{ID: g.ID, Labels: map[string]string{"process": g.Process, "state": g.State}}
	view.CurrentLoc, view.UserCurrentLoc, view.StartLoc = s.locationOf(g.Frames[0]), s.locationOf(*g.Title), s.locationOf(g.Start())
	if g.ID == s.stop.thread.GoroutineID {
		view.ThreadID = threadID
	}
	return view
}

type goroutinesRequest struct {
	Start, Count int
	GroupBy      uint8
	Filters      []goroutineTest
}

func (s *session) listGoroutines(ctx context.Context, in goroutinesRequest) (any, error) {
	if in.GroupBy != 0 {
		return nil, errors.New("lull does not group goroutines here; `lull goroutines` merges them by their stacks")
	}
	all, err := s.goroutines(ctx)
	views := []goroutine{}
	for _, g := range api.PageOf(all, api.Page{Start: in.Start, Count: in.Count}) {
		views = append(views, s.describe(g))
	}
	next := max(0, in.Start) + len(views)
	if next >= len(all) {
		next = -1
	}
	for _, test := range in.Filters {
		views = slices.DeleteFunc(views, func(g goroutine) bool {
			passes, failure := test.passes(g)
			err = cmp.Or(err, failure)
			return !passes
		})
	}
	return object{"Goroutines": views, "Nextg": next}, err
}

func (s *session) switchTo(ctx context.Context, id int64) (state, error) {
	all, err := s.goroutines(ctx)
	i := slices.IndexFunc(all, func(g client.Goroutine) bool { return g.ID == id })
	if i < 0 {
		return state{}, cmp.Or(err, fmt.Errorf("there is no goroutine %d", id))
	}
	s.stop.selected = s.describe(all[i])
	return s.state(), nil
}

// pickGoroutine gives a halt a place, in the group's first member.
func (s *session) pickGoroutine(ctx context.Context) (state, error) {
	members, err := client.GoMembers(ctx, s.rpc, s.Group)
	if err != nil {
		return state{}, err
	}
	s.stop.process = members[0].Name
	all, err := s.goroutines(ctx)
	if len(all) > 0 {
		likeliest := slices.MinFunc(all, client.ByInterest)
		s.stop.thread.GoroutineID = likeliest.ID
		s.stop.selected = s.describe(likeliest)
		s.stop.thread.location = s.stop.selected.CurrentLoc
	}
	return s.state(), err
}
