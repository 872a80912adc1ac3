package lend

import (
	"context"
	"io"
	"slices"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// These find a request in a member: where it goes on from there, and which memory matters most to it.

// rootsSize is what a partial copy takes by the types of the request's variables, before it goes by guesses.
const rootsSize = 512 << 10

// imageAt copies the goroutines at a start, and what they reach.
func (a *Copies) imageAt(m *members.Member, start hostapi.Start, options copier.Options) (*image.Image, error) {
	p, err := m.Copier()
	if err != nil {
		return nil, err
	}
	if !start.Link.IsZero() {
		return p.Link(start.Link, options)
	}
	if thread := a.Parked.Find(m, start.Hit); thread != nil {
		return p.Hit(thread.Hit, options)
	}
	return nil, trap.ErrNotParked
}

func (a *Copies) Survey(ctx context.Context, start hostapi.Start) (hostapi.Surveyed, error) {
	return members.Read(a.Members, start.Incarnation, func(m *members.Member) (hostapi.Surveyed, error) {
		_, err := a.Pauses.AwaitFrozen(ctx, m)
		if err != nil {
			return hostapi.Surveyed{}, err
		}
		if !start.Link.IsZero() {
			return surveyIn(m, m.Local, hostapi.DumpRequest{Start: start})
		}
		traced, err := a.imageAt(m, start, copier.Options{StacksOnly: true, Frozen: true})
		if err != nil {
			return hostapi.Surveyed{}, err
		}
		return SurveyHit(m, traced)
	})
}

func (a *Lender) LinksAbove(ctx context.Context, link token.Link) ([]token.Link, error) {
	return a.FollowLinks(ctx, link)[1:], nil
}

// FollowLinks adds to some links those above them that are in this host's members.
func (a *Lender) FollowLinks(ctx context.Context, links ...token.Link) []token.Link {
	const most = 64
	for i := 0; i < len(links) && len(links) < most; i++ {
		origin, _ := a.Links(ctx, links[i]) // it may be another host's, or have returned
		for _, above := range []token.Link{origin.Caller, origin.Above} {
			if !above.IsZero() && !slices.Contains(links, above) {
				links = append(links, above)
			}
		}
	}
	return links
}

func (a *Copies) SurveyRunning(_ context.Context, link token.Link) (hostapi.Surveyed, error) {
	return members.Read(a.Members, uint64(link.Incarnation), func(m *members.Member) (hostapi.Surveyed, error) {
		return surveyIn(m, m.Local, hostapi.DumpRequest{Start: hostapi.Start{Link: link}})
	})
}

// SurveyHit is Survey for a parked thread whose request has been traced.
func SurveyHit(m *members.Member, traced *image.Image) (hostapi.Surveyed, error) {
	records, err := m.Local.CallRecords(m.Local)
	switch {
	case err != nil:
		return hostapi.Surveyed{}, err
	case traced.Unproven != nil: // only a reader can tell which is right
		return surveyOf(records, traced.Chain, *traced.Unproven), nil
	}
	return surveyOf(records, traced.Chain), nil
}

func surveyIn(m *members.Member, memory io.ReaderAt, request hostapi.DumpRequest) (hostapi.Surveyed, error) {
	chain, records, err := chainIn(m, memory, request)
	if err != nil {
		return hostapi.Surveyed{}, err
	}
	return surveyOf(records, chain), nil
}

// chainIn finds a request by its link or its goroutine, in some view of a member's memory. With neither, the chain is empty.
func chainIn(m *members.Member, memory io.ReaderAt, request hostapi.DumpRequest) (chain token.Chain, _ *token.Process, _ error) {
	records, err := m.Local.CallRecords(memory)
	switch {
	case err != nil:
	case !request.Link.IsZero():
		chain, err = records.Resolve(request.Link)
	case request.G != 0:
		chain, err = records.Trace(request.G)
	}
	return chain, records, err
}

func surveyOf(records *token.Process, chains ...token.Chain) (found hostapi.Surveyed) {
	for _, chain := range chains {
		addToSurvey(&found, chain, relatedTo(records, chain))
	}
	return found
}

func addToSurvey(found *hostapi.Surveyed, chain token.Chain, related []token.Activity) {
	found.Callers = append(found.Callers, chain.Token.Caller, chain.Token.Above)
	for _, activity := range related {
		found.Calls = append(found.Calls, activity.Call)
	}
}

func relatedTo(records *token.Process, chain token.Chain) []token.Activity {
	if len(chain.Goroutines) == 0 {
		return nil
	}
	activities, _ := records.Related(chain.Goroutines[len(chain.Goroutines)-1].Addr) // a reading of the tree fails likewise
	return activities
}

// rootsOf says what a partial copy takes first: the request's goroutines, the records that join them to it, and what their variables reach.
func (a *Copies) rootsOf(m *members.Member, request hostapi.DumpRequest, isFrozen bool) []image.Range {
	sizes := []int{image.DefaultSize}
	if isFrozen { // so there is time for more, and to put the nearest first
		sizes = []int{image.MinSize, image.DefaultSize, rootsSize}
	}
	var objects []image.Range
	var stacks []uint64
	var chain token.Chain
	for _, size := range sizes {
		typed, err := a.imageAt(m, request.Start, copier.Options{Size: size, Frozen: isFrozen})
		if err == nil {
			stacks, chain, objects = typed.Stacks, typed.Chain, append(objects, typed.Memory.Ranges...)
		}
	}
	if hit, _ := a.threadOf(m, request.Start); hit != nil {
		objects = append(a.stepRanges(m, m.Local, hit.Registers, time.Millisecond, stepLimit/5), objects...) // its request may be waiting
	}
	if !isFrozen { // the search for its other goroutines looks at them all, which the request cannot wait for
		chain = token.Chain{}
	}
	goroutines := slices.Concat(stacks, request.Goroutines)
	if request.G != 0 {
		goroutines = slices.Insert(goroutines, 0, request.G)
	}
	var others []uint64
	var records []image.Range
	calls, err := m.Local.CallRecords(m.Local)
	if err == nil {
		for _, activity := range relatedTo(calls, chain) {
			others = append(others, activity.Goroutine.Addr)
		}
		calls.Footprint(request.Link, slices.Concat(goroutines, others), func(addr, size uint64) {
			records = append(records, image.Range{Addr: addr, Size: size})
		})
	}
	starts := func(goroutines []uint64) (ranges []image.Range) {
		for _, g := range goroutines {
			ranges = append(ranges, image.Range{Addr: g, Size: 1})
		}
		return ranges
	}
	return slices.Concat(starts(goroutines), records, objects, starts(others))
}
