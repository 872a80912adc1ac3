package places

import (
	"slices"

	"lull.example/lull/internal/reader/machine"
)

// With no source, only the code can show that a line is a loop's, and so is hit when that begins
// and not in each turn. Such a line has the loop's test, but so has an if that leaves a bare for.

// ledLoop returns the lines of a loop whose test is on the line. It is surely
// the line's own loop if the line also has the step to the next turn.
func (c lineCopy) ledLoop() (loop Lines, sure, found bool) {
	for _, top := range slices.Backward(c.flow.Order) { // so inner loops come first
		blocks := c.flow.LoopOf(top)
		loop = Lines{c.line, c.line}
		var tests, borders bool
		for block := range blocks {
			last, turns := c.flow.Last(block), slices.Contains(c.flow.Previous[top], block)
			tests = tests || c.owns(last) && c.forks(last) &&
				(block == top || slices.ContainsFunc(c.Code[last].Next, func(to int) bool { return !blocks[c.flow.Of[to]] }))
			for i := c.flow.Firsts[block]; i <= last; i++ {
				works := c.owns(i) && !c.Code[i].OnlyMoves
				borders = borders || works && (block == top || turns)
				sure = sure || works && turns && len(c.Code[last].Next) == 1
				loop.Last = max(loop.Last, c.lineAt(i))
			}
		}
		if tests && borders {
			return loop, sure, true
		}
		if sure && c.assignsBefore(top) {
			return loop, false, true // it may be one with no condition
		}
		sure = false
	}
	return Lines{}, false, false
}

// assignsBefore reports whether the line gives a variable a number on the way to a block.
func (c lineCopy) assignsBefore(block int) bool {
	for i, in := range c.Code {
		if in.IsFixed && in.To.Kind == machine.Slot && c.flow.Rank[c.flow.Of[i]] < c.flow.Rank[block] && c.owns(i) {
			return true
		}
	}
	return false
}
