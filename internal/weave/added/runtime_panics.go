//go:build ignore

package runtime

// A request's panic is known to be recovered only when it is, and its frames are then still there.

import (
	"internal/abi"
	"internal/bytealg"
	"internal/runtime/sys"
	"internal/stringslite"
	"unsafe"
)

// LullAbort is the value with which a handler panics only to drop its connection.
var LullAbort any

// lullPanic is what the hooks have seen of a panic.
type lullPanic struct {
	reported    bool
	leftHandler bool // so what recovers it is a server, or middleware that stands for one
	acted       bool // that handler ran under LullAct
	// leftMessage says that it has ended the work on a message. The goroutine had been serving before.
	leftMessage bool
	before      *LullInbound
}

// lullRecovered is called as recover returns a value. A panic is reported once, however often it is
// raised again, by the first recover that is not a library's own affair.
//
//go:noinline
func lullRecovered(value any) {
	gp := getg()
	p := gp._panic
	if gp.lull.Serving == nil {
		return
	}
	r := gp.lull.Record
	p.lull.reported = r.Passed == lullSign(gp, value)
	for earlier := p.link; earlier != nil; earlier = earlier.link { // which this one has passed on, or replaced
		p.lull.reported = p.lull.reported || earlier.recovered && earlier.lull.reported
		p.lull.acted, earlier.lull.acted = p.lull.acted || earlier.lull.acted, false
		if earlier.lull.leftMessage && !p.lull.leftMessage {
			p.lull.leftMessage, p.lull.before = true, earlier.lull.before
		}
		earlier.lull.leftMessage = false
	}
	if r.Passed = 0; !p.lull.reported && value != nil && value != LullAbort {
		pc, sp, contained := sys.GetCallerPC(), sys.GetCallerSP(), false
		if !p.lull.leftHandler {
			systemstack(func() { contained = lullIsContained(gp, pc, sp) })
		}
		if p.lull.reported = !contained; p.lull.reported {
			lullHandlerPanic(value)
		}
	}
	if p.lull.leftMessage {
		p.lull.leftMessage = false
		lullReturnTo(gp, p.lull.before)
	}
	if p.lull.acted {
		if lullIsServed(gp.lull.Serving) { // its goroutine may raise it again
			(*g)(unsafe.Pointer(gp.lull.Serving.Handler)).lull.Record.Passed = lullSign(gp, value)
		}
		lullStopActing(gp, nil)
	}
}

// lullSign stands for one value in gp's request. It is never zero.
func lullSign(gp *g, value any) uintptr {
	return uintptr(efaceOf(&value).data)<<1 ^ uintptr(gp.lull.Serving.ID)<<1 | 1
}

// lullIsContained reports whether a panic that gp has recovered inside a handler is a library's own
// affair: the standard library stops it, or it began and ended in one package of a dependency.
func lullIsContained(gp *g, pc, sp uintptr) bool {
	var u unwinder
	u.initAt(pc, sp, 0, gp, unwindSilentErrors)
	runtimeFolder := lullFolderOf(&u)
	root := runtimeFolder[:max(0, len(runtimeFolder)-len("runtime/"))]
	unwound, crossed, folder := false, false, ""
	for ; u.valid(); u.next() {
		here := lullFolderOf(&u)
		if unwound && here != runtimeFolder && here != root+"reflect/" {
			crossed, folder = crossed || folder != "" && here != folder, here
		}
		if unwound && u.frame.sp >= lullDeferrer(gp) {
			return lullIsStandard(here, root) || !crossed && lullIsDependency(folder)
		}
		unwound = unwound || u.frame.fn.funcID == abi.FuncID_gopanic
	}
	return false
}

func lullFolderOf(u *unwinder) string {
	file, _ := funcline(u.frame.fn, u.symPC())
	return file[:bytealg.LastIndexByteString(file, '/')+1]
}

// lullIsStandard takes the folder of the standard library's source. With -trimpath that is
// empty, and any other folder starts with the path of one of the build's modules.
func lullIsStandard(folder, root string) bool {
	if root != "" {
		return stringslite.HasPrefix(folder, root)
	}
	first, _, _ := stringslite.Cut(folder, "/")
	if first == "" || bytealg.IndexByteString(first, '.') >= 0 {
		return false
	}
	return !lullIsInModule(folder, "mod") && !lullIsInModule(folder, "dep")
}

// lullIsInModule reports whether a folder starts with the path of the main module, of kind "mod", or of a "dep".
func lullIsInModule(folder, wantedKind string) bool {
	for rest := modinfo; rest != ""; { // its lines are a kind, a tab, a path and more
		var line string
		line, rest, _ = stringslite.Cut(rest, "\n")
		kind, line, _ := stringslite.Cut(line, "\t")
		path, _, _ := stringslite.Cut(line, "\t")
		if inside, ok := stringslite.CutPrefix(folder, path); kind == wantedKind && ok && inside != "" && (inside[0] == '/' || inside[0] == '@') {
			return true
		}
	}
	return false
}

// lullDeferrer returns the stack pointer of the frame whose deferred calls gp's panic is running.
func lullDeferrer(gp *g) uintptr {
	sp := gp._panic.sp
	if _, ok := any(sp).(unsafe.Pointer); ok {
		return uintptr(sp)
	}
	return gp.stack.hi - uintptr(sp) // from Go 1.28
}

// lullIsDependency knows a module's folder by its version, or by its path after "vendor".
func lullIsDependency(folder string) bool {
	for folder != "" {
		var name string
		name, folder, _ = stringslite.Cut(folder, "/")
		_, version, _ := stringslite.Cut(name, "@v")
		major, _, hasMinor := stringslite.Cut(version, ".")
		if hasMinor && major != "" && major[0] >= '0' && major[0] <= '9' || name == "vendor" && lullIsInModule(folder, "dep") {
			return true
		}
	}
	return false
}

// lullHandlerPanic is a place for a breakpoint.
//
//go:noinline
func lullHandlerPanic(value any) { KeepAlive(value) }
