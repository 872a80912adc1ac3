package inspect

import "slices"

// A trail follows one part of one variable.
type trail struct {
	tracker
	code    code
	claimed []cell // at each instruction
	fresh   []bool // where a claim begins
	history
	lines    []int // of each instruction, unless the variable is constant
	declared int

	seen   map[int]bool // assignments, by line, whose value has appeared
	joined bool         // a value has appeared where paths join, as that of x in: if c { x = 1 }
}

func newTrail(c code, part span, claims []claim) *trail {
	t := &trail{tracker: tracker{size: int64(part.end - part.start)}, code: c, claimed: make([]cell, len(c)), fresh: make([]bool, len(c)), seen: map[int]bool{}}
	for _, claim := range claims {
		if i := slices.IndexFunc(claim.pieces, func(p piece) bool { return p.span == part }); i >= 0 {
			where, first := claim.pieces[i].cells[0], c.find(claim.start)
			t.list(where)
			t.fresh[first] = true
			for j := first; j < len(c) && c[j].pc < claim.end; j++ {
				t.claimed[j] = where
			}
		}
	}
	return t
}

// follow returns the cells that hold the part before instruction goal.
func (t *trail) follow(goal int) []cell {
	end := t.code.solve(tracking{held: t.bit(t.claimed[0]), outdated: t.latest != 0}, goal, t.step)
	cells := t.cells(end.held)
	if end.outdated {
		return nil
	}
	if t.varies {
		// The optimiser drops an assignment whose value nothing uses. So if one may
		// have run, the code must still use the value, and must have kept them all.
		if !slices.ContainsFunc(cells, func(c cell) bool { return t.code.willRead(c, goal) }) ||
			!t.joined && slices.ContainsFunc(t.assignments, func(a assignment) bool { return !t.seen[a.First] }) {
			return nil
		}
	}
	return cells
}

// step returns what holds before instruction j, if control comes there from i.
func (t *trail) step(i, j int, before tracking) tracking {
	in, now := &t.code[i], t.claimed[j]
	s := t.execute(in, before)
	var from *assignment
	if !t.constant {
		from = t.gave(t.lines[i])
	}
	appears := false
	switch bit := t.bit(now); {
	case s.held&bit != 0:
	case now.kind == register:
		appears = now != t.claimed[i] || in.writes(now, t.size) && (!in.isCall || t.fresh[j])
	case now.kind == slot:
		appears = now != t.claimed[i] && s.lost&bit == 0 || in.to == now && from != nil && from.Alone
	}
	if !appears {
		return s
	}
	s.held, s.lost = t.bit(now), (s.lost|s.held&^registerBits)&^t.bit(now)
	if in.to == now && in.from.kind == register {
		s.held |= t.bit(in.from)
	}
	t.joined = t.joined || t.code[j].joins
	switch {
	case t.constant:
	case from != nil:
		s.outdated, t.seen[from.First] = false, true
	case t.lines[i] == t.declared:
		s.outdated = t.latest != 0
	case !t.code[j].joins && (before.held != 0 || !in.isCall && in.from == cell{} && in.to == now):
		s.outdated = true // or else early: it will be assigned, but has not been yet
	}
	return s
}
