package values

import (
	"go/types"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/reader/expr"
)

// Limits on an unfolded value.
const (
	maxNest      = 2 * api.MaxDepth
	maxReadable  = 16 << 10 // bytes of one string, message or context
	maxUnfolded  = 2000     // children, besides the first level's
	unfoldedPage = 100
)

// An unfolding lists the children of each part that one line cannot hold. It goes a level at a
// time, so that a large part cannot use up what its neighbours need.
type unfolding struct {
	// sparing leaves servers, connections and locks as they are.
	sparing bool
	queue   []folded
	opened  map[object]bool
}

type object struct {
	typ  types.Type
	addr uint64
}

// A folded value has children that are yet to be read.
type folded struct {
	children []api.Variable // which its api.Variable shares
	parts    []part
	limits   Limits
}

// Unfold is Describe for all of a value, as far as the depth of its page.
func (r *Renderer) Unfold(v expr.Value, source string, limits Limits) api.Variable {
	r.unfolding, r.Budget = &unfolding{sparing: limits.Page.Depth == api.Whole, opened: map[object]bool{}}, maxUnfolded
	if limits.Nest, limits.pointers = maxNest, limits.Page.Depth; r.unfolding.sparing {
		limits.pointers = api.MaxDepth
	}
	var out api.Variable
	r.now(func() { out = r.describe(v, source, limits, true) })
	return out
}

// now runs describe, and reads all the children that it postpones.
func (r *Renderer) now(describe func()) {
	u := r.unfolding
	if u == nil {
		describe()
		return
	}
	outer := u.queue
	u.queue = nil
	for describe(); len(u.queue) > 0; {
		next := u.queue[0]
		u.queue = u.queue[1:]
		copy(next.children, r.children(next.parts, next.limits))
	}
	u.queue = outer
}

// postpone gives a value room for its children.
func (r *Renderer) postpone(out *api.Variable, parts []part, limits Limits) {
	if len(parts) > 0 {
		out.Children = make([]api.Variable, len(parts))
		r.unfolding.queue, r.Budget = append(r.unfolding.queue, folded{out.Children, parts, limits}), r.Budget-len(parts)
	}
}

// opens reports whether a value's children are to be listed, given its line. It takes any pointer on the way from the limits.
func (u *unfolding) opens(v expr.Value, l *line, limits *Limits, top bool) bool {
	if types.IsInterface(v.Type) {
		if v, _ = v.Dynamic(); v.Type == nil {
			return false
		}
	}
	if is[*types.Pointer](v.Type) {
		if limits.pointers--; limits.pointers < 0 {
			return false
		}
		v, _ = v.Deref()
	}
	at := object{v.Type, v.Addr}
	if !top && (!l.cut || l.readable || u.opened[at] || u.sparing && l.facts(v).machinery) {
		return false
	}
	u.opened[at] = !expr.IsTemporary(v.Addr)
	return true
}

// follows reports whether a line shows what a pointer points to. An unfolded one does not go round a cycle.
func (l *line) follows(pointer expr.Value, addr uint64) bool {
	if l.unfolding == nil {
		return true
	}
	target := pointer.Type.Underlying().(*types.Pointer).Elem()
	return len(l.path) < l.pointers && !slices.Contains(l.path, addr) && !l.unfolding.opened[object{target, addr}]
}
