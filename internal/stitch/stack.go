// Package stitch joins the parts of a request that lie in different processes:
// upward into one stack, and downward into a tree of calls. It does no I/O of
// its own, so the rules for gaps are tested without a fleet.
package stitch

import (
	"context"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/token"
)

// maxHops bounds a stack. Links come from the network, so they may lead anywhere.
const maxHops = 1000

// Fetch returns the segment that waits on a link. If there is none, it returns a
// segment that holds only a gap, which [Missing] makes. An error counts as an
// unreachable gap. Fetch is called concurrently, and must heed its context.
type Fetch func(context.Context, token.Link) (api.Segment, error)

// Missing returns the segment of a caller that cannot be shown.
func Missing(gap api.Gap, process string) api.Segment {
	return api.Segment{Frames: []api.Frame{{Gap: gap, Process: process}}}
}

// Stack returns the frames of first and of all its callers, with their Hop set.
// It ends at the root or with a gap. Above a segment that ends unproven, all are.
func Stack(ctx context.Context, first api.Segment, fetch Fetch) []api.Frame {
	var frames []api.Frame
	var below api.Segment
	hop := 0
	for _, h := range climb(ctx, first, fetch) {
		unproven := len(frames) > 0 && frames[len(frames)-1].Unproven
		tie, forwarded := tieOf(below.Via), below.Forwarded
		if below.Via == token.ViaState && below.Relay.Span == h.segment.Span { // only proxies lie between
			tie = ""
		} else if below.Via == token.ViaState {
			frames = append(frames, api.Frame{Gap: api.GapForeign, Address: below.Relay.Peer, Hop: hop, Unproven: unproven})
			hop, unproven, forwarded = hop+1, true, false
		}
		for i, frame := range h.segment.Frames {
			frame.Hop, frame.Unproven, frame.Forwarded = hop, frame.Unproven || unproven, forwarded && i == 0
			if frame.Tie == "" && frame.Gap == "" {
				frame.Tie = tie
			}
			frames = append(frames, frame)
		}
		below, hop = h.segment, hop+1
	}
	// A call is a request that began in its caller. Work that has made none may still be a part of whatever it was fetched from.
	if last := len(frames) - 1; hop == 1 && last >= 0 && frames[last].MayBeFetched {
		frames[last].MayBeFetched = false
		frames = append(frames, api.Frame{Gap: api.GapUntraced, Process: frames[last].Process, Group: frames[last].Group, Host: frames[last].Host})
	}
	explainEnd(frames)
	return frames
}

// tieOf returns how a caller is tied to a request that came some way.
func tieOf(via token.Via) api.Tie {
	return map[token.Via]api.Tie{token.ViaState: api.TracedFrom, token.ViaQueue: api.SentBy, token.ViaProposal: api.ProposedBy}[via]
}

// Callers returns the links of the callers that Stack would show. Of each segment
// it needs only the links, and a first frame that says whether it is missing.
func Callers(ctx context.Context, first api.Segment, fetch Fetch) (links []token.Link) {
	for _, h := range climb(ctx, first, fetch) {
		if !h.link.IsZero() {
			links = append(links, h.link)
		}
	}
	return links
}

// A hop is a segment, and the link that it waits on. The first has no link.
type hop struct {
	segment api.Segment
	link    token.Link
}

func climb(ctx context.Context, first api.Segment, fetch Fetch) []hop {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pending := map[token.Link]chan api.Segment{}
	start := func(link token.Link) {
		if link.IsZero() || pending[link] != nil {
			return
		}
		result := make(chan api.Segment, 1)
		pending[link] = result
		go func() {
			segment, err := fetch(ctx, link)
			if err != nil || len(segment.Frames) == 0 {
				segment = Missing(api.GapUnreachable, "")
			}
			result <- segment
		}()
	}

	hops := []hop{{segment: first}}
	seen := map[token.Link]bool{}
	for caller, above := first.Caller, first.Above; !caller.IsZero(); {
		if seen[caller] || len(hops) == maxHops {
			return append(hops, hop{segment: Missing(api.GapUntraced, "")})
		}
		seen[caller] = true
		// Each segment names two callers, so two are on their way at a time.
		start(caller)
		start(above)
		segment := <-pending[caller]
		hops = append(hops, hop{segment, caller})
		if caller, above = segment.Caller, segment.Above; IsMissing(segment) {
			caller, above = hops[len(hops)-2].segment.Above, token.Link{}
		}
	}
	return hops
}

// IsMissing reports whether a segment only stands for a caller.
func IsMissing(s api.Segment) bool {
	return s.Caller.IsZero() && len(s.Frames) == 1 && s.Frames[0].Gap != ""
}
