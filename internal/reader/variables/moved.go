package variables

import (
	"debug/dwarf"
	"slices"
	"strings"

	"lull.example/lull/internal/reader/history"
)

// An argument that escapes is copied to the heap on entry, and the DWARF has a second entry for its address. But Go 1.28
// puts several variables in one object, and may leave that entry out. The first then describes a copy that nothing uses.

// mayHaveMoved reports whether an argument with no such entry may live on the heap all the same.
func (x *lister) mayHaveMoved(v *Variable, q query) bool {
	if v.Escaped || v.Source == nil || v.entry.Tag != dwarf.TagFormalParameter || !x.fn.isOptimised() || x.fn.isEntering(q) {
		return false
	}
	return x.allocatesBy(v.Source.Ends) && (x.mayBeCapturedByReference(v) || x.fn.mayBeAddressed(q))
}

// allocatesBy reports whether the frame's own code makes an object on a line, or on one before it.
func (x *lister) allocatesBy(last int) bool {
	for i := range x.fn.code {
		if callee := x.fn.code[i].Callee; callee == "runtime.newobject" || strings.HasPrefix(callee, "runtime.mallocgc") {
			if line := x.fn.lineAt(x.instance, i); line != 0 && line <= last {
				return true
			}
		}
	}
	return false
}

// mayBeCapturedByReference reports false for a small variable that is assigned only once, since a literal has a copy of that.
func (x *lister) mayBeCapturedByReference(v *Variable) bool {
	if !v.Source.Opaque && v.Source.Timelines == nil && v.Type.Size() <= largestCopied {
		return false
	}
	return v.Source.Opaque || len(x.fn.allLoopBodies) > 0 || slices.ContainsFunc(v.Source.Reads, func(r history.Read) bool { return r.Use() == history.Captured })
}
