//go:build ignore

package runtime

// fasthttp sends nothing until its handler returns, so a status may yet be replaced. See package keep.

import (
	"internal/stringslite"
	_ "unsafe"
)

// lullLaterAnswers says who may set a status after the call that a goroutine is in.
type lullLaterAnswers struct {
	outer bool // some caller of the innermost function that has said so
	own   bool // that function
}

//go:linkname lullEnterAnswerer
func lullEnterAnswerer() (outer, own bool) {
	later := &lullPrivateOf(getg()).laterAnswers
	outer, own = later.outer, later.own
	*later = lullLaterAnswers{outer: outer || own}
	return outer, own
}

//go:linkname lullLeaveAnswerer
func lullLeaveAnswerer(outer, own bool) {
	lullPrivateOf(getg()).laterAnswers = lullLaterAnswers{outer, own}
}

//go:linkname lullMayAnswerLater
func lullMayAnswerLater(may bool) { lullPrivateOf(getg()).laterAnswers.own = may }

// LullIsLastAnswer reports whether the status that this goroutine sets now is the one that fasthttp will send.
// That is not known below a dependency's middleware, which the build does not read.
func LullIsLastAnswer() bool {
	if lullPrivateOf(getg()).laterAnswers != (lullLaterAnswers{}) {
		return false
	}
	var returns [128]uintptr
	depth := callers(0, returns[:])
	for _, pc := range returns[:depth] {
		function := findfunc(pc)
		if !function.valid() {
			return false
		}
		inlined, call := newInlineUnwinder(function, pc-1)
		name := inlined.srcFunc(call).name()
		isKnown := stringslite.HasPrefix(name, "github.com/valyala/fasthttp.") || stringslite.HasPrefix(name, "github.com/fasthttp/router") ||
			stringslite.HasPrefix(name, "runtime.") // a downloaded Go lies among the modules
		if file, _ := inlined.fileLine(call); !isKnown && lullIsDependency(file) {
			return false
		}
	}
	return depth < len(returns)
}
