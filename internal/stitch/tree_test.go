package stitch

import (
	"context"
	"errors"
	"slices"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/api/apitest"
	"lull.example/lull/internal/token"
)

type fakeFleet struct {
	workers []Worker
	down    error
}

func (f fakeFleet) Related(_ context.Context, place api.Place) ([]Worker, error) {
	i := slices.IndexFunc(f.workers, func(w Worker) bool { return w.Frames[0].Place == place })
	return f.serving(f.workers[i].Serves), nil
}

func (f fakeFleet) Serving(_ context.Context, links []token.Link) ([]Worker, error) {
	return f.serving(links...), f.down
}

func (f fakeFleet) serving(links ...token.Link) []Worker {
	return slices.DeleteFunc(slices.Clone(f.workers), func(w Worker) bool { return !slices.Contains(links, w.Serves) })
}

func outline(c api.Call) string {
	return apitest.Outline(c, func(f api.Frame) string { return f.Function })
}

func TestTreeHasEveryBranch(t *testing.T) {
	var workers []Worker
	add := func(name string, hop, serves, calls int) api.Frame {
		frame := api.Frame{Function: name, Hop: hop, Library: name == "library", Place: api.Place{G: uint64(len(workers) + 1)}}
		w := Worker{Frames: []api.Frame{frame}, Serves: linkTo(serves)}
		if calls != 0 {
			w.Call = linkTo(calls)
		}
		workers = append(workers, w)
		return frame
	}
	handler, child, hit := add("handler", 1, 1, 4), add("child", 1, 1, 2), add("hit", 0, 2, 0)
	add("sibling", 0, 1, 3)
	add("library", 0, 1, 0)
	add("callee", 0, 3, 5)
	add("helper", 0, 3, 0)
	add("forged", 0, 5, 3)

	for want, down := range map[string]error{
		"handler*(child*(hit*) unserved sibling(callee(forged helper)))":    nil,
		"handler*(child*(hit*) unreachable sibling(callee(forged helper)))": errors.New("no answer"),
	} {
		if got := outline(Tree(t.Context(), []api.Frame{hit, child, handler}, fakeFleet{workers, down})); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestWorkerAtAStopIsBelowItsHandler(t *testing.T) {
	frame := func(name string, g uint64) api.Frame { return api.Frame{Function: name, Place: api.Place{G: g}} }
	stack := []api.Frame{frame("ask", 1), frame("work", 1), frame("handle", 2)}
	fleet := fakeFleet{workers: []Worker{
		{Frames: stack[2:], Serves: linkTo(1)},
		{Frames: []api.Frame{frame("ask", 3)}, Serves: linkTo(1), Call: linkTo(2)},
		{Frames: []api.Frame{frame("slow", 4)}, Serves: linkTo(2)},
	}}
	if got, want := outline(Tree(t.Context(), stack, fleet)), "handle*(ask* ask(slow))"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
