package inspect

import "slices"

// With no source, only the code can show that a line is a loop's, and so is hit when that begins
// and not in each turn. Such a line has the loop's test, but so has an if that leaves a bare for.

// ledLoop returns the lines of a loop whose test is on the line. It is surely
// the line's own loop if the line also has the step to the next turn.
func (c lineCopy) ledLoop() (loop lines, sure, found bool) {
	for _, top := range slices.Backward(c.flow.order) { // so inner loops come first
		blocks := c.flow.loopOf(top)
		loop = lines{c.line, c.line}
		var tests, borders bool
		for block := range blocks {
			last, turns := c.flow.last(block), slices.Contains(c.flow.previous[top], block)
			tests = tests || c.owns(last) && c.forks(last) &&
				(block == top || slices.ContainsFunc(c.code[last].next, func(to int) bool { return !blocks[c.flow.blocks[to]] }))
			for i := c.flow.firsts[block]; i <= last; i++ {
				works := c.owns(i) && !c.code[i].onlyMoves
				borders = borders || works && (block == top || turns)
				sure = sure || works && turns && len(c.code[last].next) == 1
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
	return lines{}, false, false
}

// assignsBefore reports whether the line gives a variable a number on the way to a block.
func (c lineCopy) assignsBefore(block int) bool {
	for i, in := range c.code {
		if in.isFixed && in.to.kind == slot && c.flow.rank[c.flow.blocks[i]] < c.flow.rank[block] && c.owns(i) {
			return true
		}
	}
	return false
}

// loopOf returns the blocks of the loop that a block starts, if it starts one.
func (f flow) loopOf(top int) map[int]bool {
	if !f.startsLoop(top) {
		return nil
	}
	blocks := map[int]bool{top: true}
	work := slices.DeleteFunc(slices.Clone(f.previous[top]), func(from int) bool { return !f.loopsBack(from, top) })
	for ; len(work) > 0; work = work[1:] {
		if !blocks[work[0]] {
			blocks[work[0]], work = true, append(work, f.previous[work[0]]...)
		}
	}
	return blocks
}
