//go:build ignore

package runtime

// A request's panic is known to be recovered only when it is, and its frames are then still there.

import (
	"internal/bytealg"
	"internal/runtime/sys"
	"internal/stringslite"
	"unsafe"
)

// LullAbort is the value with which a handler panics only to drop its connection.
var LullAbort any

// lullGuards are the prefixes of the standard library's functions that turn a panic into an error or a text.
var lullGuards = [...]string{
	"fmt.", "encoding/", "text/template", "html/template.", "log/slog.", "math/big.", "regexp/", "go/", "debug/",
	"bytes.", "reflect.", "internal/", "net/http.lull",
}

// lullRecovered is called as recover returns a value.
//
//go:noinline
func lullRecovered(value any) {
	gp := getg()
	p := gp._panic
	again := p.link != nil && p.link.recovered // whoever recovered it has passed it on
	if gp.lull.Serving == nil || again || value == LullAbort {
		return
	}
	pc, sp, contained := sys.GetCallerPC(), sys.GetCallerSP(), false
	systemstack(func() { contained = lullIsContained(gp, pc, sp) })
	if !contained {
		lullHandlerPanic(value)
	}
}

// lullIsContained reports whether the panic that gp has recovered is a library's own affair:
// one of lullGuards stops it, or it began and ended in one package of a dependency.
func lullIsContained(gp *g, pc, sp uintptr) bool {
	var u unwinder
	unwound, crossed, folder := false, false, ""
	for u.initAt(pc, sp, 0, gp, unwindSilentErrors); u.valid(); u.next() {
		name := funcname(u.frame.fn)
		if unwound && !stringslite.HasPrefix(name, "runtime.") && !stringslite.HasPrefix(name, "reflect.") {
			file, _ := funcline(u.frame.fn, u.symPC())
			here := file[:bytealg.LastIndexByteString(file, '/')+1]
			crossed, folder = crossed || folder != "" && here != folder, here
		}
		if unwound && u.frame.sp >= uintptr(unsafe.Pointer(gp._panic.sp)) {
			for _, prefix := range &lullGuards {
				if stringslite.HasPrefix(name, prefix) {
					return true
				}
			}
			return !crossed && lullIsDependency(folder)
		}
		unwound = unwound || name == "runtime.gopanic"
	}
	return false
}

// lullIsDependency knows a module's folder by its version. A toolchain that go has fetched has one too.
func lullIsDependency(folder string) bool {
	has := func(part string) bool { return stringslite.Index(folder, part) >= 0 }
	return (has("@v") || has("/vendor/")) && !has("/src/net/http/")
}

// lullHandlerPanic is a place for a breakpoint.
//
//go:noinline
func lullHandlerPanic(value any) { KeepAlive(value) }
