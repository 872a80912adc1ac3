// Package history works out from one file of Go, with no types, which assignment to each local variable a
// line sees. It serves code that lull build has not edited, and programs that it did not build.
package history

import (
	"go/ast"
	"go/token"
	"slices"

	"golang.org/x/tools/go/cfg"

	"lull.example/lull/internal/reader/machine"
)

// Lines is a range of source lines, with both its ends.
type Lines struct {
	First int `json:"f"`
	Last  int `json:"l"`
}

// Contain reports whether a line is one of them.
func (l Lines) Contain(line int) bool { return l.First <= line && line <= l.Last }

// A File has a file's variables, by name.
type File map[string][]Variable

// A Variable is what the source says about the values of one variable.
type Variable struct {
	Declared int `json:"d"`
	// Ends is the last line of its declaration, and Literal says that this gives it a literal.
	Ends    int  `json:"e,omitempty"`
	Literal bool `json:"l,omitempty"`
	// Subtracts is that of its declaration, and Calculated says that this gives it the result of an operator.
	Subtracts  bool `json:"u,omitempty"`
	Calculated bool `json:"k,omitempty"`
	// Until is the last line of its scope, and Owner the first of its function.
	Until int `json:"n,omitempty"`
	Owner int `json:"w,omitempty"`
	// Tested says that a call follows its declaration, in the same if, for or switch line.
	Tested bool `json:"c,omitempty"`
	// Reads are its uses, for which set must answer.
	Reads []Read `json:"r,omitempty"`
	// Paths are its uses that may take its address.
	Paths []Path `json:"p,omitempty"`
	// Timelines has one for each part of the variable that is assigned again.
	Timelines map[Part]*Timeline `json:"t,omitempty"`
	// Opaque says that its assignments cannot be put in order, as when a closure makes some.
	Opaque bool `json:"o,omitempty"`
}

// IsInScope reports whether a line is after its declaration, and within its scope.
func (h *Variable) IsInScope(line int) bool { return h.Ends < line && line <= h.Until }

// Find returns the variable that a line declares, or nil.
func (h File) Find(name string, declared int) *Variable {
	if i := slices.IndexFunc(h[name], func(v Variable) bool { return v.Declared == declared }); i >= 0 {
		return &h[name][i]
	}
	return nil
}

// FirstFrom returns the first variable of a name that is declared on a line or after it.
func (h File) FirstFrom(name string, line int) (first *Variable) {
	for i, v := range h[name] {
		if v.Declared >= line && line > 0 && (first == nil || v.Declared < first.Declared) {
			first = &h[name][i]
		}
	}
	return first
}

// A Timeline says which version of a variable each line sees.
type Timeline struct {
	Versions []Version `json:"v"`
	Spells   []spell   `json:"s"`
}

// A Version is a variable's value from one assignment, or from the end of a statement
// through which several can reach it.
type Version struct {
	Lines
	Kind Kind `json:"k,omitempty"`
	// Merges lists the assignments, by index, from which a joined or looped one may come.
	Merges []int `json:"m,omitempty"`
	// Several says that the statement also assigns to something else.
	Several bool `json:"s,omitempty"`
	// Crowded says that more follows the statement on its line.
	Crowded bool `json:"c,omitempty"`
	// Subtracts says that the value is a difference, or comes round its loop as one.
	Subtracts bool `json:"u,omitempty"`
}

// A Kind says how a version came about.
type Kind int

// The kinds.
const (
	Copied     Kind = iota // assigned a value that another variable may have had first
	Called                 // assigned the result of a call, which may be inlined, or of a conversion
	Calculated             // assigned the result of an operator
	Literal                // assigned a literal, or its type's zero
	Passed                 // an argument
	Joined                 // where the paths through a statement meet
	Looped                 // at the top of a loop
)

// IsAssignment reports false for a version that merges others.
func (v Version) IsAssignment() bool { return v.Kind < Joined }

// A spell is some lines that see the same versions: the first line and the last, the
// version at a line's start, and that in its calls.
type spell [4]int

const (
	// NoVersion is for a line where it is not known which version a variable has.
	NoVersion = -1
	unseen    = -2 // a line with no statement
)

// VersionAt returns the index of the one that a line sees at its start, or in its calls.
func (t *Timeline) VersionAt(line int, inCall bool) int {
	switch i := slices.IndexFunc(t.Spells, func(s spell) bool { return s[0] <= line && line <= s[1] }); {
	case i < 0:
		return NoVersion
	case inCall:
		return t.Spells[i][3]
	default:
		return t.Spells[i][2]
	}
}

// Of takes a tree whose names the parser has resolved, and changes it.
func Of(files *token.FileSet, file *ast.File) File {
	found := File{}
	for _, fn := range findFunctionSources(files, file) {
		fn.trace()
		for _, v := range fn.variables {
			first := v.assignments[0]
			for _, line := range v.declaredOn {
				if namesake := found.Find(v.name, line); namesake != nil {
					namesake.Ends, namesake.Literal = max(namesake.Ends, first.Last), false
					namesake.Paths = slices.Concat(namesake.Paths, v.Paths)
					namesake.Opaque = namesake.Opaque || v.Opaque || namesake.Timelines != nil || v.Timelines != nil
				} else {
					h := v.Variable
					h.Declared, h.Ends, h.Literal, h.Subtracts = line, max(line, first.Last), first.Kind == Literal, first.Subtracts
					h.Calculated = first.Kind == Calculated
					if h.Owner = fn.lineOf(fn.signature.Pos()); v.clauseEnds != nil {
						h.Until = v.clauseEnds[line]
					} else if h.Until == 0 {
						h.Until = fn.linesOf(fn.body).Last
					}
					found[v.name] = append(found[v.name], h)
				}
			}
		}
	}
	return found
}

// A track is one part of one variable, while its timeline is worked out.
type track struct {
	*sourceVariable
	part Part
}

// A cause is the assignment that gave a track its value, or else the block where several meet.
type cause struct {
	assignment *assignment
	block      int
}

// trace gives the function's variables their timelines.
func (fn *functionSource) trace() {
	var tracks []track
	for _, v := range fn.variables {
		for _, p := range v.changingParts() {
			tracks = append(tracks, track{v, p})
		}
	}
	if len(tracks) == 0 {
		return
	}
	blocks := cfg.New(fn.body, func(call *ast.CallExpr) bool { return !isBuiltin(call.Fun, "panic") }).Blocks
	blocks[0].Nodes = slices.Insert(blocks[0].Nodes, 0, ast.Node(fn.signature))
	paths := machine.NewFlow(len(blocks), func(block int) (next []int) {
		for _, after := range blocks[block].Succs {
			next = append(next, int(after.Index))
		}
		return next
	})
	starts, ends := machine.Propagate(paths, make([]cause, len(tracks)), func(block int, state []cause) {
		for _, node := range blocks[block].Nodes {
			for i, t := range tracks {
				if a := t.assignedBy(node); a != nil {
					state[i] = cause{assignment: a}
				}
			}
		}
	}, func(block, _ int) cause { return cause{block: block} })
	c := chronicle{fn: fn, blocks: blocks, paths: paths, nodeLines: make([][]Lines, len(blocks))}
	c.extent = Lines{fn.linesOf(fn.signature).First, fn.linesOf(fn.body).Last}
	for i, block := range blocks {
		for _, node := range block.Nodes {
			on := fn.linesOf(node)
			c.nodeLines[i] = append(c.nodeLines[i], Lines{on.First, min(on.Last, c.extent.Last)})
		}
	}
	for i, t := range tracks {
		if starts == nil {
			t.Opaque = true
			continue
		}
		if t.Timelines == nil {
			t.Timelines = map[Part]*Timeline{}
		}
		c.Timeline, c.track, c.indexes = Timeline{}, t, map[cause]int{}
		c.start, c.end = func(block int) cause { return starts[block][i] }, func(block int) cause { return ends[block][i] }
		t.Timelines[t.part] = c.write()
	}
}

func (t track) assignedBy(node ast.Node) *assignment {
	for _, a := range t.assignments {
		if a.node == node && a.changes(t.part) {
			return a
		}
	}
	return nil
}

// A chronicle turns the causes of one track into its timeline.
type chronicle struct {
	Timeline
	fn         *functionSource
	track      track
	blocks     []*cfg.Block
	paths      machine.Flow
	start, end func(block int) cause
	indexes    map[cause]int
	extent     Lines     // of the function
	nodeLines  [][]Lines // by block
	seen       []spell   // one for each line
}

func (c *chronicle) write() *Timeline {
	for _, a := range c.track.assignments {
		if a.changes(c.track.part) {
			c.indexes[cause{assignment: a}] = len(c.Versions)
			c.Versions = append(c.Versions, a.Version)
		}
	}
	c.seen = c.seen[:0]
	for line := c.extent.First; line <= c.extent.Last; line++ {
		c.seen = append(c.seen, spell{line, line, unseen, unseen})
	}
	for _, block := range c.paths.Order {
		index := c.indexOf(c.start(block))
		for i, node := range c.blocks[block].Nodes {
			on := c.nodeLines[block][i]
			for line := on.First; line <= on.Last; line++ {
				s := &c.seen[line-c.extent.First]
				if s[3] = index; s[2] == unseen {
					s[2] = index
				}
			}
			if a := c.track.assignedBy(node); a != nil {
				index = c.indexOf(cause{assignment: a})
			}
		}
	}
	for _, block := range c.paths.Order {
		c.mendLoopHead(block)
	}
	for _, s := range c.seen {
		switch last := len(c.Spells) - 1; {
		case s[2] == unseen:
		case last >= 0 && [2]int(c.Spells[last][2:]) == [2]int(s[2:]):
			c.Spells[last][1] = s[1]
		default:
			c.Spells = append(c.Spells, s)
		}
	}
	c.Spells = slices.DeleteFunc(c.Spells, func(s spell) bool { return s[2] == NoVersion && s[3] == NoVersion })
	return new(c.Timeline)
}

// mendLoopHead deals with the first line of a loop, whose code runs both before and
// after each turn. Only a counter that the body leaves alone has one version there.
func (c *chronicle) mendLoopHead(block int) {
	top, index := cause{block: block}, NoVersion
	if c.start(block) != top || !c.paths.StartsLoop(block) {
		return
	}
	var body *ast.BlockStmt
	switch loop := c.blocks[block].Stmt.(type) {
	case *ast.RangeStmt:
		body = loop.Body
	case *ast.ForStmt:
		body = loop.Body
		if from := c.paths.Previous[block][len(c.paths.Previous[block])-1]; c.blocks[from].Kind == cfg.KindForPost && c.start(from) == top {
			index = c.indexOf(top)
		}
	default:
		return
	}
	for line := c.fn.lineOf(c.blocks[block].Stmt.Pos()); line <= c.fn.lineOf(body.Lbrace); line++ {
		c.seen[line-c.extent.First] = spell{line, line, index, index}
	}
}

func (c *chronicle) indexOf(from cause) int {
	if from == (cause{}) {
		return NoVersion
	}
	index, known := c.indexes[from]
	if known {
		return index
	}
	index = NoVersion
	if statement := c.blocks[from.block].Stmt; statement != nil {
		v := Version{Lines: c.fn.linesOf(statement), Kind: Joined}
		if c.paths.StartsLoop(from.block) {
			v.Kind = Looped
		}
		if v.Merges = c.assignmentsBehind(from, map[cause]bool{}); !slices.Contains(v.Merges, NoVersion) {
			v.Subtracts = slices.ContainsFunc(v.Merges, func(i int) bool { return c.Versions[i].Subtracts && v.Contain(c.Versions[i].First) })
			index, c.Versions = len(c.Versions), append(c.Versions, v)
		}
	}
	c.indexes[from] = index
	return index
}

// assignmentsBehind includes noVersion if the variable is not declared on every path.
func (c *chronicle) assignmentsBehind(from cause, seen map[cause]bool) (indexes []int) {
	if seen[from] {
		return nil
	}
	if seen[from] = true; from.block == 0 {
		return []int{c.indexOf(from)}
	}
	for _, block := range c.paths.Previous[from.block] {
		indexes = append(indexes, c.assignmentsBehind(c.end(block), seen)...)
	}
	return indexes
}
