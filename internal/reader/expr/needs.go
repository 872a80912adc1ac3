package expr

import (
	"go/types"
	"maps"
	"slices"
	"strings"

	"lull.example/lull/internal/image"
)

// Needs says what a copy of a process must have, besides the frame, for some expressions to be
// evaluated on it. The scope has no Image. An expression that is wrong needs nothing.
func (s *Scope) Needs(sources ...string) image.Needs {
	var needs image.Needs
	seen := map[*node]bool{}
	var code []*node
	var visit func(n *node)
	visit = func(n *node) {
		if n == nil || seen[n] || len(needs.Values) == image.MaxNeeds {
			return
		}
		if seen[n] = true; n.kind == run || n.kind == dispatch || n.kind == let && n.name == "errors.Is" {
			code = append(code, n)
		}
		need, ok, isWhole := s.Program.need(n)
		if ok {
			needs.Values = append(needs.Values, need)
		}
		if ok && isWhole {
			return
		}
		for _, in := range n.in {
			visit(in)
		}
		if n.kind == either {
			if model, err := n.model(); err == nil {
				visit(model)
			}
		}
	}
	for _, source := range sources {
		if e, err := s.Check(source); err == nil {
			visit(e.root)
			for _, n := range slices.Backward(e.operands) {
				visit(n)
			}
		}
	}
	for _, n := range s.Program.globalsOf(code) {
		visit(n)
	}
	if len(needs.Values) > 0 {
		linked := func(addr uint64) uint64 {
			addr, _ = s.Program.build.Linked(addr)
			return addr
		}
		seeds := s.Program.Seeds()
		needs.Seeds.UsesAES, needs.Seeds.Schedule, needs.Seeds.Fallback = linked(seeds.UsesAES), linked(seeds.Schedule), linked(seeds.Fallback)
	}
	return needs
}

// HasComputedKey reports whether an expression looks in one of the process's maps with a key that
// a host cannot work out. A copy then has that entry only if it has the whole map.
func (s *Scope) HasComputedKey(source string) bool {
	e, err := s.Check(source)
	if err != nil {
		return false
	}
	seen := map[*node]bool{}
	var has func(n *node) bool
	has = func(n *node) bool {
		if n == nil || seen[n] {
			return false
		}
		seen[n] = true
		if n.kind == index && is[*types.Map](n.in[0].typ.Underlying()) {
			c := newCompiler(s.Program)
			c.word(n.in[0]) // it fails for a map that a call makes, which the reader has whole
			_, isFound, _ := s.Program.need(n)
			if c.err == nil && !isFound && s.Program.Size(n.typ) > 0 {
				return true
			}
		}
		return slices.ContainsFunc(n.in, has)
	}
	return has(e.root)
}

// callsMethods has functions that call those of whatever they are given.
var callsMethods = map[string][]string{"errors.is": {"Is", "Unwrap"}, "errors.as": {"As", "Unwrap"}, "fmt.Sprint": {"Error"}, "fmt.Sprintf": {"Error"}}

// globalsOf returns those that some calls may read. Which method an interface leads to is known only
// at a hit, so each of that name counts, but its own calls are not followed far.
func (p *Program) globalsOf(calls []*node) (list []*node) {
	const directDepth, methodDepth = 6, 2
	code, err := p.build.Code()
	if len(calls) == 0 || err != nil {
		return nil
	}
	var direct []uint64
	names := map[string]bool{}
	for _, n := range calls {
		switch {
		case n.kind == let:
			names["Is"], names["Unwrap"] = true, true
		case n.kind == dispatch:
			names[n.method.name] = true
		case n.addr != 0:
			direct = append(direct, n.addr)
		}
	}
	bias, seen := p.build.Bias(0), map[uint64]bool{}
	// meet notes a function, and reports whether it is one whose globals a copy has, or makes up.
	meet := func(entry uint64) (isPlumbing bool) {
		name := p.build.FunctionAt(entry + bias)
		for _, method := range callsMethods[name] {
			names[method] = true
		}
		return slices.ContainsFunc([]string{"runtime.", "internal/", "sync.", "fmt.", "reflect."}, func(start string) bool { return strings.HasPrefix(name, start) })
	}
	search := func(entries []uint64, depth int) {
		for i := range entries {
			entries[i] -= bias
			meet(entries[i])
		}
		for _, addr := range code.Globals(entries, depth, meet) {
			if typ, start := p.build.GlobalAt(addr + bias); typ != nil && !seen[start] {
				seen[start], list = true, append(list, &node{kind: global, typ: p.TypeOf(typ), addr: start})
			}
		}
	}
	search(direct, directDepth)
	for _, name := range slices.Sorted(maps.Keys(names)) {
		search(p.build.Methods(name), methodDepth)
	}
	return list
}

// need says how to find a node that is in memory outside the frame. It is whole if finding it reads all that a reader will:
// a reader joins strings even for a map that is empty.
func (p *Program) need(n *node) (_ image.Need, ok, isWhole bool) {
	if !slices.Contains([]kind{global, field, deref, index, assertion}, n.kind) || p.Size(n.typ) == 0 {
		return image.Need{}, false, false
	}
	c := newCompiler(p)
	c.forCopy = true
	need := image.Need{Addr: c.with(n, c.address), Size: p.Size(n.typ)}
	if at, described := p.descriptor(n.typ); described && at.Module == 0 {
		need.Type = uint32(at.Offset)
	}
	return need, c.err == nil && need.Addr.IsEvaluable(), !c.joins
}
