package private

import (
	"slices"
	"strings"

	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/reader/symbols"
)

// In a program with no data race, a goroutine sees nothing that another does until it synchronises. So up to there, and up to the first
// thing that it asks of the world, the copy does just what the real goroutine did. The first such instruction is the edge.
//
// The rule errs one way. Any call into the runtime is an edge unless it is listed as pure, and so is any load of shared
// memory unless the source shows that it is no atomic one.

// A guide finds the edge of one run.
type guide struct {
	*runner
	code  map[uint64]*instruction
	files map[string]source.Edges
	// recent spares most instructions the map.
	recent [1024]*instruction
	// does says what the edge is, once it is found.
	does string
}

// An instruction is what the guide knows of one. Each text says what the goroutine does, if that makes it an edge.
type instruction struct {
	pc        uint64
	calls     []symbols.Call
	inRuntime bool
	always    string
	// ifCalled is for the first instruction of one of the runtime's functions, if other code has called that.
	ifCalled string
	// ifShared is for a load of memory that other goroutines can reach. It is worked out at the first such.
	ifShared    string
	knowsShared bool
}

func (r *runner) guiding() *guide {
	if r.guide == nil {
		r.guide = &guide{runner: r, code: map[uint64]*instruction{}, files: map[string]source.Edges{}}
	}
	return r.guide
}

// isEdge is interp.Course.IsEdge.
func (g *guide) isEdge(pc uint64, locks bool, shared uint64) bool {
	in := g.at(pc)
	switch g.does = in.always; {
	case g.does != "":
	case in.ifCalled != "":
		if caller := g.at(g.copy.ReturnAddress() - 1); !caller.inRuntime && !g.seedsMap(in, caller) {
			g.does = in.ifCalled
		}
	case in.inRuntime:
	case locks:
		g.does = usesAtomic
	case shared != 0 && (!in.knowsShared || in.ifShared != "") && !g.parts.Memory.File.IsConstant(g.parts.Memory.ToSymbols(shared)):
		if !in.knowsShared {
			in.ifShared, in.knowsShared = g.doubtOfLoad(in.calls[0]), true
		}
		g.does = in.ifShared
	}
	return g.does != ""
}

func (g *guide) at(pc uint64) *instruction {
	slot := &g.recent[pc%uint64(len(g.recent))]
	if *slot == nil || (*slot).pc != pc {
		if g.code[pc] == nil {
			g.code[pc] = g.classify(pc)
		}
		*slot = g.code[pc]
	}
	return *slot
}

const (
	usesAtomic  = "uses an atomic"
	takesRandom = "takes a random number"
	usesAddress = "may use an address as a number"
)

func (g *guide) classify(pc uint64) *instruction {
	at := g.parts.Memory.ToSymbols(pc)
	in := &instruction{pc: pc, calls: g.parts.Table.CallsAt(at)}
	if len(in.calls) == 0 {
		in.always = "runs code that has no symbols"
		return in
	}
	compiled := in.calls[len(in.calls)-1].Func
	if in.inRuntime = isRuntime(compiled.Unit.Path); in.inRuntime {
		switch {
		case compiled.Name == "runtime.goexit1" || compiled.Name == "runtime.schedule":
			in.always = "ends, and other goroutines run"
		case at == compiled.Entry && !isPure(compiled.Name):
			in.ifCalled = describeRuntimeCall(compiled.Name)
		}
		return in
	}
	for _, call := range slices.Backward(in.calls) {
		if in.always = describeLibraryCall(call.Func); in.always != "" {
			return in
		}
	}
	if call := in.calls[0]; !g.parts.Libraries.IsStandard(call.File) && slices.Contains(g.edgesOf(call.File).Addresses, call.Line) {
		in.always = usesAddress
	}
	return in
}

func isRuntime(path string) bool {
	return path == "runtime" || strings.HasPrefix(path, "internal/runtime/") || path == "internal/bytealg" || path == "internal/abi"
}

// pure begin the names of the runtime's functions whose effect follows from their arguments and the memory that those lead to.
// They are what compiled code and package reflect call to allocate, copy, compare, convert, use a map, defer and panic,
// and what lull build has it call to keep variables.
var pure = strings.Fields(`newobject newarray mallocgc freegc unsafe_New makeslice growslice moveSlice makemap makechan
	mapaccess mapassign mapdelete mapclear maplen concatstring concatbyte conv assert typeAssert interfaceSwitch getitab ifaceE2I resolve
	sigpanic panic goPanic gopanic gorecover defer morestack duff gcWriteBarrier wbMove wbZero typed memmove memclr memequal memhash
	slicebyte slicerune slicecopy stringtoslice intstring decoderune countrunes cmpstring strequal strhash ifaceeq efaceeq interequal
	nilinterequal interhash nilinterhash f32 f64 c64 c128 complex128div unsafeslice unsafestring checkptr racecall racefunc raceread racewrite Error
	lullMarkFrame`)

func isPure(function string) bool {
	name := symbols.BaseName(function)
	return strings.HasPrefix(function, "internal/bytealg.") || strings.HasPrefix(function, "internal/abi.") || strings.HasPrefix(function, "type:") ||
		slices.ContainsFunc(pure, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// seedsMap reports whether a call is the compiler's, for the seed of a map that is on the stack. Only the order of that map follows from it.
func (g *guide) seedsMap(callee, caller *instruction) bool {
	if callee.calls[len(callee.calls)-1].Func.Name != "runtime.rand" || len(caller.calls) == 0 || g.parts.Libraries.IsStandard(caller.calls[0].File) {
		return false
	}
	return slices.Contains(g.edgesOf(caller.calls[0].File).Maps, caller.calls[0].Line)
}

// runtimeCalls say what the runtime's functions do, by a part of their names.
var runtimeCalls = [][2]string{
	{"chan", "uses a channel"}, {"select", "uses a channel"}, {"iter", "iterates over a map"}, {"rand", takesRandom},
	{"now", "reads the clock"}, {"nano", "reads the clock"}, {"sleep", "sleeps"}, {"timer", "sets a timer"},
	{"syscall", "makes a system call"}, {"newproc", "starts a goroutine"}, {"atomic", usesAtomic},
}

func describeRuntimeCall(function string) string {
	for _, kind := range runtimeCalls {
		if strings.Contains(strings.ToLower(function), kind[0]) {
			return kind[1]
		}
	}
	return "calls " + symbols.DisplayName(function)
}

// describeLibraryCall is empty unless all of a function is an edge, inlined or not.
func describeLibraryCall(fn *symbols.Func) string {
	switch path, name := fn.Package(), symbols.BaseName(fn.Name); {
	case path == "sync/atomic":
		return usesAtomic
	case path == "reflect" && (name == "Pointer" || name == "UnsafeAddr"), path == "hash/maphash" && strings.HasSuffix(name, "Comparable"):
		return usesAddress
	case path != "sync" && path != "internal/sync":
		return ""
	case strings.HasSuffix(name, "Unlock"):
		return "releases a lock"
	case strings.HasSuffix(name, "Lock"):
		return "takes a lock"
	}
	return "uses " + strings.Trim("sync."+strings.Trim(symbols.ReceiverName(symbols.WithoutTypeArguments(fn.Name, "")), "(*)"), ".")
}

// doubtOfLoad is empty if a line's loads are plain ones. The compiler makes the same instruction of an atomic load, with no trace of a call.
func (g *guide) doubtOfLoad(line symbols.Call) string {
	if path := line.Func.Package(); path == "runtime" || strings.HasPrefix(path, "internal/runtime/") { // it is inlined here
		return describeRuntimeCall(line.Func.Name)
	}
	if line.File == "<autogenerated>" { // a wrapper, or the comparison of a type
		return ""
	}
	switch edges := g.edgesOf(line.File); {
	case !edges.IsKnown:
		return "reads shared memory in a way that may be atomic"
	case edges.LoadsAnywhere || slices.Contains(edges.Loads, line.Line):
		return usesAtomic
	}
	return ""
}

// describeEdge is for a copy that has stopped at its edge. It names the line of the program's own, and the call there.
func (r *runner) describeEdge() string {
	does, frames := r.guide.does, r.frames()
	if depth := r.ownDepth(frames); depth > 0 && frames[depth-1].Func != nil {
		switch callee := frames[depth-1].Func; callee.Package() {
		case "math/rand", "math/rand/v2", "crypto/rand":
			does = takesRandom
		case "runtime", "sync", "sync/atomic":
		default:
			return does + r.whereIn(frames) + ", in " + symbols.DisplayName(callee.Name)
		}
	}
	return does + r.whereIn(frames)
}
