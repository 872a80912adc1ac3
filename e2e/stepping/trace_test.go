//go:build linux

package stepping

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/truth"
)

// A trace is the statements that a program ran, as its twin recorded them, and says where a step may end.
type trace struct {
	events []event
	calls  map[int]*call
	lines  map[string][]string // by file
	begins map[string]bool     // the lines on which a statement does
}

// An event is the start of a statement or of a function.
type event struct {
	truth.Site
	call  *call
	depth int
	stack []*call
	// isDue says that no step which can end here may pass it.
	isDue bool
	// isUnwinding says that a panic is running its deferred calls.
	isUnwinding bool
}

// A call is one run of a function. The body of a range-over-func loop is in the call around it.
type call struct {
	caller *call
	depth  int
	events []int
}

// A position is where a program may be: in a call, with some event the last to have begun.
type position struct {
	event int
	call  *call
}

// noCode matches the statements that need no instruction, even without the optimiser.
var noCode = regexp.MustCompile(`^(_(, _)* = [\w., &]+$|const |type |var |switch \{|for \{|\w+:$|fallthrough|goto )`)

func needsCode(statement string) bool {
	to, from, _ := strings.Cut(statement, " = ")
	return to != from && !noCode.MatchString(statement)
}

// newTrace takes the lines on which the functions that the compiler can inline begin, or nil if it has not optimised.
func newTrace(program truth.Program, record *truth.Record, inlinable map[string]bool) *trace {
	t := &trace{calls: map[int]*call{}, lines: map[string][]string{}, begins: map[string]bool{}}
	for _, site := range record.Sites {
		if site.Kind != "func" {
			t.begins[fmt.Sprint(site.File, ":", site.Line)] = true
		}
	}
	for name, text := range program.Files {
		t.lines[name] = strings.Split(text, "\n")
	}
	var stack []*call
	newestAtPanic := -1
	for i, step := range record.Steps {
		e := event{Site: record.Sites[step.Site], call: t.calls[step.Call], depth: step.Depth}
		if e.call == nil {
			stack, e.call = stack[:min(len(stack), step.Depth-1)], &call{depth: step.Depth}
			if len(stack) > 0 { // the last to have run, which is not an iterator while its loop's body does
				e.call.caller = slices.MaxFunc(stack, func(a, b *call) int { return a.last() - b.last() })
			}
			stack, t.calls[step.Call] = append(stack, e.call), e.call
		}
		stack = stack[:min(len(stack), step.Depth)]
		e.stack = slices.Clone(stack)
		if step.Call <= newestAtPanic {
			newestAtPanic = -1
		}
		if e.isUnwinding = newestAtPanic >= 0; strings.HasPrefix(t.text(e.File, e.Line), "panic(") {
			newestAtPanic = step.Call
		}
		switch {
		case inlinable == nil:
			e.isDue = e.Alone && needsCode(t.text(e.File, e.Line)) || e.Kind == "func"
		case e.Kind == "func" && !inlinable[fmt.Sprint(e.File, ":", e.Line)]:
			// The optimiser keeps a call that it cannot inline, and so the statement that makes it.
			if e.isDue = true; i > 0 && t.events[i-1].call == e.call.caller && t.events[i-1].Alone && t.events[i-1].Kind != "func" {
				t.events[i-1].isDue = strings.Contains(t.text(t.events[i-1].File, t.events[i-1].Line), e.Function+"(") && t.events[i-1].Kind != "DeferStmt"
			}
		}
		e.call.events, t.events = append(e.call.events, i), append(t.events, e)
	}
	return t
}

func (c *call) last() int { return c.events[len(c.events)-1] }

// at returns the call's last event up to one, or -1 if it had not begun.
func (c *call) at(event int) int {
	if n, _ := slices.BinarySearch(c.events, event+1); n > 0 {
		return c.events[n-1]
	}
	return -1
}

func (c *call) isAbove(other *call) bool {
	for other = other.caller; other != nil && other != c; {
		other = other.caller
	}
	return other == c
}

func (t *trace) text(file string, line int) string {
	if line < 1 || line > len(t.lines[file]) {
		return ""
	}
	text, _, _ := strings.Cut(t.lines[file][line-1], " //")
	return strings.TrimSpace(text)
}

// sees reports whether a kind of step, from one call, can end in another.
func sees(kind api.StepKind, from, c *call) bool {
	return kind == api.StepInto || c == from && kind == api.StepOver || c.isAbove(from)
}

// after returns each position at which a step from one may have ended, if it shows a line.
func (t *trace) after(from position, kind api.StepKind, file string, line int) (found []position) {
	for i := from.event; i < len(t.events); i++ {
		e := t.events[i]
		// A loop's body is a callee of its iterator.
		isSeen := sees(kind, from.call, e.call) && (kind == api.StepInto || e.call == from.call || e.depth < from.call.depth)
		if i > from.event && (isSeen || e.isUnwinding && e.Kind == "func") && e.File == file && t.covers(e.Site, line) {
			found = append(found, position{i, e.call})
		}
		if i > from.event && isSeen && e.isDue {
			if e.Kind == "func" && e.File == file {
				found = append(found, t.firstStatements(i, line)...)
			}
			break
		}
		// Before the next event, the step may end in what is left of a statement.
		for _, c := range t.underWay(i) {
			if (sees(kind, from.call, c) || e.isUnwinding && kind != api.StepInto) && t.goesOnAt(c, i, file, line) {
				found = append(found, position{i, c})
			}
		}
	}
	return found
}

// firstStatements returns those on a line that a function may begin with, as it does if it has no prologue.
func (t *trace) firstStatements(entry, line int) (found []position) {
	for i := entry + 1; i < len(t.events) && t.events[i].call == t.events[entry].call && (i-1 == entry || !t.events[i-1].isDue); i++ {
		if t.covers(t.events[i].Site, line) {
			found = append(found, position{i, t.events[i].call})
		}
	}
	return found
}

// covers reports whether a line is a statement's, and not that of one in a literal that it has.
func (t *trace) covers(site truth.Site, line int) bool {
	return line == site.Line || site.Line < line && line <= site.Last && !t.begins[fmt.Sprint(site.File, ":", line)]
}

// underWay returns the calls that may run between an event and the next: those that return to the next one's, and those that are in a loop over one of them.
func (t *trace) underWay(i int) (calls []*call) {
	e, lowest := t.events[i], 1
	if i+1 < len(t.events) {
		next := t.events[i+1]
		if lowest = next.call.depth; next.Kind == "func" && next.call.caller != nil {
			lowest = next.call.caller.depth
		}
	}
	for _, c := range e.stack {
		if now := t.events[c.at(i)]; c.depth >= min(lowest, e.call.depth) || now.depth > c.depth || now.Kind == "RangeStmt" {
			calls = append(calls, c)
		}
	}
	return calls
}

// goesOnAt reports whether a call, after an event, may be on a line at which no statement starts then: that
// of the statement it is in, of a loop or a switch around that, or the end of a block around it.
func (t *trace) goesOnAt(c *call, i int, file string, line int) bool {
	now := t.events[c.at(i)]
	if now.File != file {
		return false
	}
	if t.covers(now.Site, line) {
		return true
	}
	indent := func(n int) int { return len(t.lines[file][n-1]) - len(strings.TrimLeft(t.lines[file][n-1], "\t")) }
	text := t.text(file, line)
	if text == "" || indent(line) > indent(now.Line) {
		return false
	}
	for n := min(line, now.Line) + 1; n < max(line, now.Line); n++ {
		if between := t.text(file, n); between != "" && !strings.HasSuffix(between, ":") && indent(n) < indent(line) {
			return false
		}
	}
	if line > now.Line { // a case is tested, or an else, or the function returns
		return strings.HasPrefix(text, "}") || strings.HasPrefix(text, "case ")
	}
	return strings.HasPrefix(text, "for ") && indent(line) < indent(now.Line)
}

// describe lists the events around a position.
func (t *trace) describe(at position) string {
	var out strings.Builder
	for i := max(0, at.event-2); i < min(len(t.events), at.event+6); i++ {
		e, mark := t.events[i], " "
		if i == at.event {
			mark = ">"
		} else if e.isDue {
			mark = "!"
		}
		fmt.Fprintf(&out, "\n%s %s%s:%d  %s", mark, strings.Repeat("  ", e.depth), e.File, e.Line, t.text(e.File, e.Line))
	}
	return out.String()
}
