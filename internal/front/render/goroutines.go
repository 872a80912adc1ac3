package render

import (
	"fmt"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// Goroutines writes merged stacks. Unless told to unfold, it leaves out most
// library frames.
func (p *Printer) Goroutines(list api.GoroutineList, unfold bool) {
	if len(list.Stacks) == 0 {
		p.Linef("No goroutines.")
	}
	for _, stack := range list.Stacks {
		var members []string
		for _, m := range stack.Members {
			if len(m.IDs) == 0 {
				members = append(members, m.Process)
				continue
			}
			members = append(members, fmt.Sprintf("%s [%s]", m.Process, Some(strings.Fields(strings.Trim(fmt.Sprint(m.IDs), "[]")), 5)))
		}
		p.line(strong.of("%s, %s", Count(stack.Count, "goroutine"), stack.State), plain.of("%s: %s", waited(stack), Some(members, 4)))
		for i, f := range stack.Frames {
			if unfold || telling(stack.Frames, i) {
				p.line(plain.of("    %s", FrameName(f)), faint.of("  %s", Position(f.File, f.Line)))
			}
		}
		p.requestsOf(stack, unfold)
	}
	if list.Running {
		p.line(faint.of("The fleet is running, so each goroutine was read at a moment of its own."))
	}
	for _, problem := range list.Errors {
		p.Warnf("Not read: %s", problem)
	}
}

// waited says how long a stack's goroutines have waited, if that is known and is not brief.
func waited(stack api.GoroutineStack) string {
	const briefMS = 100
	var longest int64
	for _, member := range stack.Members {
		for _, g := range member.Goroutines {
			longest = max(longest, g.WaitedMS)
		}
	}
	switch {
	case longest < briefMS:
		return ""
	case stack.Count == 1:
		return " for " + age(longest)
	}
	return " for up to " + age(longest)
}

// requestsOf writes those of a stack's goroutines that have a request.
func (p *Printer) requestsOf(stack api.GoroutineStack, all bool) {
	count := 0
	for _, member := range stack.Members {
		for _, g := range member.Goroutines {
			if g.Request == "" {
				continue
			}
			wait := ""
			if g.WaitedMS > 0 {
				wait = ", and has waited " + age(g.WaitedMS)
			}
			count++
			if count <= requestsShown || all {
				p.line(faint.of("    · %s [%d] serves %s (%s)%s", member.Process, g.ID, g.Request, g.Operation, wait))
			}
		}
	}
	if count > requestsShown && !all {
		p.line(faint.of("    · and %d more (--all lists them)", count-requestsShown))
	}
}

// telling reports whether frame i helps to recognise a goroutine: it is the
// service's own, or called by such a frame, or the first or last outside the runtime.
func telling(frames []api.Frame, i int) bool {
	outsideRuntime := func(f api.Frame) bool { return !f.IsInRuntime() }
	if frames[i].IsOwn() || i == slices.IndexFunc(frames, outsideRuntime) {
		return true
	}
	if i+1 == len(frames) {
		return frames[i].Function != "runtime.goexit"
	}
	return frames[i+1].IsOwn() || frames[i+1].Function == "runtime.goexit"
}
