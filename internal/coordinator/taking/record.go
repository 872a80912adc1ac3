package taking

import (
	"context"
	"sync"

	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
)

// A pendingSurvey returns a host's answer, once that has come.
type pendingSurvey = func() (hostapi.Surveyed, error)

// surveyOnce asks about each start only once for a gathering.
func (g *gathering) surveyOnce(ctx context.Context, start hostapi.Start) (hostapi.Surveyed, error) {
	pending, _ := g.surveys.LoadOrStore(start, sync.OnceValues(func() (hostapi.Surveyed, error) {
		return hosts.Ask(ctx, hostapi.Survey, g.Hosts.Find(start.Incarnation), start)
	}))
	return pending.(pendingSurvey)()
}

// goOnFrom saves a record's step the trips that its last one made. A process that has not run since needs none.
// Otherwise the last step's callers are all asked at once, since they are likely to be this one's.
func (g *gathering) goOnFrom(ctx context.Context, last *gathering) {
	isUnchanged := func(incarnation uint64) bool { return g.hit.RanAlone && incarnation != g.hit.At.Incarnation }
	for incarnation, c := range last.members {
		if c.isMade && isUnchanged(incarnation) {
			g.unchanged.Store(incarnation, c)
		}
	}
	for _, link := range last.walk.callers {
		start := hostapi.Start{Incarnation: uint64(link.Incarnation), Link: link}
		found, err := last.surveyOnce(ctx, start)
		if err == nil && isUnchanged(start.Incarnation) {
			g.surveys.Store(start, func() (hostapi.Surveyed, error) { return found, nil })
		} else {
			go g.surveyOnce(ctx, start) //nolint:errcheck // the walk meets any error that matters
		}
	}
}
