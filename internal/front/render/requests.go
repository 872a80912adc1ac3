package render

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"lull.example/lull/internal/api"
)

// requestsShown is how many requests are listed at one place, unasked.
const requestsShown = 3

// Requests merges the requests that came the same way to the same place. Each set is headed by its oldest.
func (p *Printer) Requests(list api.RequestList, all bool) {
	var requests, streams []api.Request
	for _, r := range list.Requests {
		if isIdleStream(r) && !all {
			streams = append(streams, r)
		} else {
			requests = append(requests, r)
		}
	}
	if len(requests) == 0 {
		p.Linef("No such requests are in flight.")
	}
	sets := groupBy(requests, func(r api.Request) string {
		return fmt.Sprint(r.Through, r.Function, r.File, r.Line, r.State, r.WaitsFor, "?", r.MayWaitFor)
	})
	for _, awaitsLock := range []bool{true, false} { // long polls may be older, but are seldom the trouble
		for _, set := range sets {
			if strings.HasSuffix(set[0].State, "Lock") == awaitsLock {
				p.requestSet(set, all)
			}
		}
	}
	p.idleStreams(streams)
	for _, cycle := range list.PossibleCycles {
		p.Warnf("Possible deadlock, not proven: %s.", cycleText(cycle))
	}
	for _, set := range groupBy(list.Unlisted, func(u api.Unlisted) string { return u.Why }) {
		var names []string
		for _, u := range set {
			names = append(names, cmp.Or(u.Process, "host "+u.Host))
		}
		p.Warnf("Not listed: %s: %s", Some(names, 8), set[0].Why)
	}
}

func cycleText(ids []string) string {
	if len(ids) == 1 {
		return ids[0] + " waits for a lock that it may hold itself"
	}
	return fmt.Sprintf("%s waits for %s, which waits for %[1]s", ids[0], strings.Join(ids[1:], ", which waits for "))
}

// isIdleStream reports whether a request is a stream that seems to wait for its next message.
func isIdleStream(r api.Request) bool {
	return r.Stream && (r.State == "select" || r.State == "chan receive" || r.State == "IO wait")
}

func (p *Printer) idleStreams(streams []api.Request) {
	var kinds []string
	for _, set := range groupBy(streams, func(r api.Request) string { return r.Operation }) {
		kinds = append(kinds, fmt.Sprintf("%d of %s", len(set), set[0].Operation))
	}
	if len(streams) > 0 {
		p.line(faint.of("Idle streams, which --all lists: %s", Some(kinds, 4)))
	}
}

func (p *Printer) requestSet(set []api.Request, all bool) {
	first := set[0]
	p.line(strong.of("%s, %s", Count(len(set), "request"), first.State), plain.of(": %s", strings.Join(first.Through, " > ")))
	if first.Function != "" {
		p.line(plain.of("    %s", Function(first.Function)), faint.of("  %s", Position(first.File, first.Line)))
	}
	if first.WaitsFor != "" {
		p.Linef("    The lock is held by %s.", first.WaitsFor)
	} else if first.MayWaitFor != "" {
		p.Linef("    The lock may be held by %s, unless that has let go of it for a while.", first.MayWaitFor)
	}
	shown := set
	if !all {
		shown = set[:min(len(set), requestsShown)]
	}
	var rows [][]string
	for _, r := range shown {
		row := []string{"    " + r.ID, age(r.AgeMS), r.Operation, "in " + r.Process}
		if r.Tag != "" {
			row = append(row, "tag "+r.Tag)
		}
		if r.Trace != "" {
			row = append(row, "trace "+r.Trace)
		}
		rows = append(rows, row)
	}
	p.Table(nil, rows)
	if rest := set[len(shown):]; len(rest) > 0 {
		p.line(faint.of("    and %d more, from %s to %s old (--all lists them)", len(rest), age(rest[len(rest)-1].AgeMS), age(rest[0].AgeMS)))
	}
}

// age keeps two or three digits.
func age(milliseconds int64) string {
	switch d := time.Duration(milliseconds) * time.Millisecond; {
	case d < time.Second:
		return fmt.Sprint(milliseconds, "ms")
	case d < time.Minute:
		return fmt.Sprintf("%.1fs", d.Seconds())
	default:
		return d.Truncate(time.Second).String()
	}
}

// groupBy keeps the order of the items, and of each group's first.
func groupBy[Item any](items []Item, keyOf func(Item) string) (groups [][]Item) {
	index := map[string]int{}
	for _, item := range items {
		key := keyOf(item)
		if _, isKnown := index[key]; !isKnown {
			index[key], groups = len(groups), append(groups, nil)
		}
		groups[index[key]] = append(groups[index[key]], item)
	}
	return groups
}
