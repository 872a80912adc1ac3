package places

import (
	"slices"

	"lull.example/lull/internal/reader/symbols"
)

// The body of `if done { break }` is often no more than the jump of its test. But it runs
// just when the if does and the statement after that does not. So its sites are the
// branches that turn away from that statement, each with a test of the flags.

// branchSites returns the sites of a line in the body of such an if, or nil.
func (f Finder) branchSites(file string, line int) []Site {
	source := f.Source(file)
	body := append(source.companions(line), line)
	i := slices.IndexFunc(source.Exits, func(exit [3]int) bool { return slices.Contains(body, exit[1]) })
	if i < 0 {
		return nil
	}
	sites, _ := f.inEachModule(func(module *symbols.Module) (sites []Site, _ error) {
		tests, err := f.lineSites(module, file, source.Exits[i][0])
		if err != nil {
			return nil, err
		}
		for _, test := range tests {
			branches := f.turnsAway(test, source.Exits[i][2], line)
			if branches == nil {
				return nil, &inexactError{"has no branch of its own"}
			}
			sites = append(sites, branches...)
		}
		return sites, nil
	})
	return sites
}

// exactSite returns the site of one copy of a line, if that is not in doubt.
func (f Finder) exactSite(fn *Function, line symbols.Call) (Site, bool) {
	if sites := f.sitesOf(fn, line); len(sites) > 0 && sites[0].doubt == "" {
		return sites[0], true
	}
	return Site{}, false
}

// turnsAway returns the branches at which the way from one copy of a test to the line after it is left, as sites of another line.
func (f Finder) turnsAway(test Site, after, line int) (sites []Site) {
	fn, goal := f.Function(test.Func.Compiled()), -1
	others := append([]int{after}, f.Source(test.File).companions(after)...)
	for _, other := range others[:min(len(others), maxTried)] {
		if at, ok := f.exactSite(fn, symbols.Call{Func: test.Func, File: test.File, Line: other}); ok && other >= after {
			goal = fn.Code.Find(at.PC)
			break
		}
	}
	c, from := fn.Code, fn.Code.Find(test.PC)
	if goal < 0 || from == goal || c.Avoiding(0, from)[goal] {
		return nil
	}
	onTheWay := c.Between(from, goal)
	for branch := range c {
		for way, to := range c[branch].Next {
			if !onTheWay[branch] || branch == goal || onTheWay[to] && to != from || c.PanicsFrom(to) {
				continue
			}
			at, ok := fn.siteIn(test.Func, branch)
			if at.Line, at.Ahead, at.When = line, true, f.Machine.Decides(&c[branch], way == 1); !ok || at.When == nil {
				return nil
			}
			sites = append(sites, at)
		}
	}
	return sites
}
