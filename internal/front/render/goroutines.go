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
			members = append(members, fmt.Sprintf("%s [%s]", m.Process, some(strings.Fields(strings.Trim(fmt.Sprint(m.IDs), "[]")), 5)))
		}
		p.line(strong.of("%s, %s", Count(stack.Count, "goroutine"), stack.State), plain.of(": %s", some(members, 4)))
		for i, f := range stack.Frames {
			if unfold || telling(stack.Frames, i) {
				p.line(plain.of("    %s", FrameName(f)), faint.of("  %s", Position(f.File, f.Line)))
			}
		}
	}
	for _, problem := range list.Errors {
		p.Warnf("Not read: %s", problem)
	}
}

// telling reports whether frame i helps to recognise a goroutine: it is the
// service's own, or called by such a frame, or the first or last outside the runtime.
func telling(frames []api.Frame, i int) bool {
	outsideRuntime := func(f api.Frame) bool { return !f.IsInRuntime() }
	if !frames[i].Library || i == slices.IndexFunc(frames, outsideRuntime) {
		return true
	}
	if i+1 == len(frames) {
		return frames[i].Function != "runtime.goexit"
	}
	return !frames[i+1].Library || frames[i+1].Function == "runtime.goexit"
}
