package inspect

import "slices"

// A history is what the source says about a variable's value on one line.
type history struct {
	assignments []assignment // those that may have given it
	// latest, if not zero, is the line of the last assignment that is sure to have run.
	latest int
	// varies says that further assignments may or may not have run.
	varies bool
	// constant says that nothing assigns to it, before or after.
	constant bool
}

func historyOf(all []assignment, declared, line int) (h history) {
	all = slices.DeleteFunc(all, func(a assignment) bool {
		return !a.Within.contain(line) || a.First < declared || a.First == declared && a.Block != lines{}
	})
	for _, a := range all {
		if a.Last < line && a.Block.contain(line) {
			h.latest = a.First
		}
	}
	for _, a := range all {
		// Each turn of a loop around the latest assignment runs that one again.
		inLoop := slices.ContainsFunc(a.Loops, func(loop lines) bool { return loop.contain(line) && loop.First >= max(declared, h.latest) })
		if a.First >= h.latest && (a.Last < line || inLoop) {
			h.assignments, h.varies = append(h.assignments, a), h.varies || a.First != h.latest
		}
	}
	h.constant = len(all) == 0
	return h
}

// gave returns the assignment on a line that may have given the value, or nil.
func (h history) gave(line int) *assignment {
	if i := slices.IndexFunc(h.assignments, func(a assignment) bool { return a.contain(line) }); i >= 0 {
		return &h.assignments[i]
	}
	return nil
}
