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

func (g *gathering) knowSurvey(start hostapi.Start, found hostapi.Surveyed) {
	g.surveys.Store(start, func() (hostapi.Surveyed, error) { return found, nil })
}

// beginStep first copies the process of a record's hit, since its next step waits only for that. Last is nil for its first hit.
func (g *gathering) beginStep(ctx context.Context, last *gathering) {
	if last != nil {
		<-last.hitCopied // which is this copy's base
	}
	patient, cancel := context.WithTimeout(ctx, hosts.EndPatience) // such a step's host may be gone
	defer cancel()
	g.Floor.AwaitFailedSteps(patient)
	g.take(ctx, g.Hosts.Find(g.hit.At.Incarnation), hostapi.DumpRequest{Start: g.hit.At, Step: g.hit.ID})
	g.walk.work.Wait()
	close(g.hitCopied)
	if last != nil {
		<-last.walked
		g.goOnFrom(ctx, last)
	}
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
			g.knowSurvey(start, found)
		} else {
			go g.surveyOnce(ctx, start) //nolint:errcheck // the walk meets any error that matters
		}
	}
}
