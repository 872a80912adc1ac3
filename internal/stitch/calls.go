package stitch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/token"
)

// A PlacedCall is a call, and where it lies in its request.
type PlacedCall struct {
	token.LoggedCall
	Depth int
	// Start leaves out the time that the calls above it took to reach their servers.
	Start time.Duration
	// LeadsToPart says that it is on the way to the part from which the search began.
	LeadsToPart bool
}

// Calls returns up to some number of the calls of a request, given one of its parts. Each is followed by those that were made for it.
// Fetch returns all the calls of the first part, and of each part that has made or served any of some calls.
func Calls(first token.Part, most int, fetch func([]token.Link) []token.LoggedCall) (list []PlacedCall) {
	byPart, isKnown, count := map[token.Part][]token.LoggedCall{}, map[token.Link]bool{{}: true, first.Caller: true}, 0
	for links := []token.Link{first.Caller}; len(links) > 0 && count < most; {
		fetched := map[token.Part][]token.LoggedCall{}
		for _, call := range fetch(links) {
			if byPart[call.For] == nil {
				fetched[call.For], count = append(fetched[call.For], call), count+1
			}
		}
		maps.Copy(byPart, fetched)
		links = nil
		for _, call := range slices.Concat(slices.Collect(maps.Values(fetched))...) {
			for _, link := range []token.Link{call.Link, call.For.Caller} {
				if !isKnown[link] {
					isKnown[link], links = true, append(links, link)
				}
			}
		}
	}
	list = arrange(first, slices.Concat(slices.Collect(maps.Values(byPart))...))
	return list[:min(len(list), most)]
}

func arrange(first token.Part, calls []token.LoggedCall) (list []PlacedCall) {
	slices.SortFunc(calls, func(a, b token.LoggedCall) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Number, b.Number))
	})
	above, below := map[token.Link]token.Link{}, map[token.Link][]token.LoggedCall{}
	for _, call := range calls {
		above[call.Link] = call.For.Caller
	}
	delete(above, token.Link{})
	for _, call := range calls {
		caller := call.For.Caller
		if _, isLogged := above[caller]; !isLogged {
			caller = token.Link{}
		}
		below[caller] = append(below[caller], call)
	}
	leads := map[token.Link]bool{}
	for link := first.Caller; !link.IsZero() && !leads[link]; link = above[link] {
		leads[link] = true
	}
	var visit func(caller token.Link, depth int, start time.Duration)
	visit = func(caller token.Link, depth int, start time.Duration) {
		made := below[caller]
		delete(below, caller) // the messages of one batch share a link
		for _, call := range made {
			list = append(list, PlacedCall{call, depth, start + call.Offset, leads[call.Link]})
			visit(call.Link, depth+1, start+call.Offset)
		}
	}
	visit(token.Link{}, 0, 0)
	return list
}
