package inspect

import (
	"debug/dwarf"
	"slices"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/inject/trap/cond"
)

// The body of `if done { break }` is often no more than the jump of its test. But it runs
// just when the if does and the statement after that does not. So its sites are the
// branches that turn away from that statement, each with a test of the flags.

// branchSites returns the sites of a line in the body of such an if, or nil.
func (f finder) branchSites(file string, line int) []site {
	source := f.source(file)
	body := append(source.companions(line), line)
	i := slices.IndexFunc(source.Exits, func(exit [3]int) bool { return slices.Contains(body, exit[1]) })
	if i < 0 {
		return nil
	}
	test, after := source.Exits[i][0], source.Exits[i][2]
	sites, _ := f.inEachModule(func(in finder) ([]site, error) {
		tests, err := in.lineSites(file, test)
		if err != nil {
			return nil, err
		}
		others := append([]int{after}, source.companions(after)...)
		for _, other := range others[:min(len(others), maxTried)] {
			if goals, err := in.lineSites(file, other); err == nil && other >= after {
				return in.turnsAway(tests, goals, line)
			}
		}
		return nil, errNoBranch
	})
	return sites
}

var errNoBranch = &inexactError{"has no branch of its own"}

// turnsAway returns the branches at which the way from each test to its copy's goal is left.
func (f finder) turnsAway(tests, goals []site, line int) (sites []site, err error) {
	for _, test := range tests {
		instance := instanceOf(test.frame.Call.Fn)
		i := slices.IndexFunc(goals, func(goal site) bool { return instanceOf(goal.frame.Call.Fn) == instance })
		fn, err := f.analyse(test.frame.Current.Fn)
		if i < 0 || err != nil || fn.code == nil {
			return nil, errNoBranch
		}
		c, from, goal := fn.code, fn.code.find(test.pc), fn.code.find(goals[i].pc)
		if from == goal || c.avoiding(0, from)[goal] {
			return nil, errNoBranch
		}
		onTheWay, found := c.between(from, goal), len(sites)
		for branch, in := range c {
			for way, to := range in.next {
				if !onTheWay[branch] || branch == goal || onTheWay[to] && to != from || c.panicsFrom(to) {
					continue
				}
				at, ok := f.branchSite(c[branch], instance, way == 1)
				if !ok {
					return nil, errNoBranch
				}
				at.frame.Call.Line = line
				sites = append(sites, at)
			}
		}
		if len(sites) == found {
			return nil, errNoBranch
		}
	}
	return sites, nil
}

// between says which instructions are on a way from one to another that passes neither twice.
func (c code) between(from, goal int) []bool {
	ahead, leads := c.avoiding(from, goal), make([]bool, len(c))
	leads[goal] = true
	for changed := true; changed; {
		changed = false
		for i := range slices.Backward(c) {
			if ahead[i] && !leads[i] && slices.ContainsFunc(c[i].next, func(to int) bool { return leads[to] && to != from }) {
				leads[i], changed = true, true
			}
		}
	}
	return leads
}

// panicsFrom reports whether an instruction runs straight into a call that does not return.
func (c code) panicsFrom(i int) bool {
	for steps := len(c); steps > 0 && len(c[i].next) == 1; steps-- {
		i = c[i].next[0]
	}
	return c[i].isCall && len(c[i].next) == 0
}

// branchSite returns a site that is hit when a conditional jump is taken, or when it is not.
func (f finder) branchSite(jump instruction, instance dwarf.Offset, taken bool) (site, bool) {
	var opcode [2]byte
	if _, err := f.exe.ReadMemory(opcode[:], jump.pc); err != nil || len(jump.next) != 2 {
		return site{}, false
	}
	code := opcode[0] - 0x70
	if opcode[0] == 0x0F {
		code = opcode[1] - 0x80
	}
	at, ok := f.siteAt(jump.pc, func(l proc.Location) bool { return instanceOf(l.Fn) == instance })
	if !ok || code > 15 {
		return site{}, false
	}
	flag := func(bit uint64) *cond.Expr {
		return cond.BitAnd(cond.Shr(cond.Reg(cond.Flags), cond.Const(bit)), cond.Const(1))
	}
	carry, parity, zero, sign, overflow := flag(0), flag(2), flag(6), flag(7), flag(11)
	less := cond.BitXor(sign, overflow)
	at.when = [...]*cond.Expr{overflow, carry, zero, cond.BitOr(carry, zero), sign, parity, less, cond.BitOr(less, zero)}[code/2]
	if negated := code%2 == 1; negated == taken {
		at.when = cond.Not(at.when)
	}
	return at, true
}
