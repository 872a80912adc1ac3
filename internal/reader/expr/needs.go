package expr

import (
	"slices"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap/cond"
)

// Needs says what a copy of a process must have, besides the frame, for some expressions to be
// evaluated on it. The scope has no Image. An expression that is wrong needs nothing.
func (s *Scope) Needs(sources ...string) image.Needs {
	var needs image.Needs
	seen := map[*node]bool{}
	var visit func(n *node)
	visit = func(n *node) {
		if n == nil || seen[n] || len(needs.Values) == image.MaxNeeds {
			return
		}
		seen[n] = true
		if need, ok := s.Program.need(n); ok {
			needs.Values = append(needs.Values, need)
			return
		}
		for _, in := range n.in {
			visit(in)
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

// need says how to find a node that is in memory outside the frame.
func (p *Program) need(n *node) (image.Need, bool) {
	if !slices.Contains([]kind{global, field, deref, index, assertion}, n.kind) || p.Size(n.typ) == 0 {
		return image.Need{}, false
	}
	c := newCompiler(p)
	c.forCopy = true
	need := image.Need{Addr: c.with(n, c.address), Size: p.Size(n.typ)}
	if at, described := p.descriptor(n.typ); described && at.Module == 0 {
		need.Type = uint32(at.Offset)
	}
	_, err := cond.Compile(need.Addr, 0)
	return need, c.err == nil && err == nil
}
