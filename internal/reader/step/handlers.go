package step

import (
	"debug/dwarf"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token"
)

// toHandler plans the rest of a step that has come in by a remote call, from the goroutine that has taken the call to its handler.
// The plan is empty if the goroutine is past that.
func (p *Process) toHandler(name token.Goroutine) (*Leg, error) {
	g, err := p.find(name)
	if err != nil {
		return nil, err
	}
	chain, err := p.Request(g, false)
	if err != nil {
		return nil, err
	}
	l := p.newLeg(name)
	if l.plan.Link = chain.Token.Caller; chain.Inbound == 0 || l.plan.Link.IsZero() {
		return l, nil
	}
	l.serving = chain.Inbound
	if chain.Request.IsMessage() {
		l.searchConsumer(g)
	} else if method := p.methodOf(chain); method.Code != 0 {
		l.watchMethod(method)
	} else {
		l.searchHandler(g, method.IsGRPC)
	}
	return l, nil
}

// methodOf is zero unless a request is a gRPC call.
func (p *Process) methodOf(chain token.Chain) token.Method {
	if p.Records == nil {
		return token.Method{}
	}
	method := p.Records.MethodOf(chain.Request)
	method.Code = p.Stacks.Memory.ToSymbols(method.Code)
	method.Service = p.Stacks.Memory.ToSymbols(method.Service)
	return method
}

// dispatchers returns the function that a gRPC server has for a method, and the closures that it hands to interceptors.
func (b *Build) dispatchers(method token.Method) []*symbols.Func {
	fn := b.Table.FuncAt(method.Code)
	if fn == nil {
		return nil
	}
	return append([]*symbols.Func{fn}, b.closuresOf(fn)...)
}

// watchMethod plans for the server's function to call a method of the service that was registered, on whichever goroutine an interceptor
// has chosen. That method is the handler, in whoever's code it is. So is the function itself, if the program has written it by hand.
func (l *Leg) watchMethod(method token.Method) {
	isRequests := func() *cond.Expr {
		return cond.Equal(goroutineField(l.Records.Offsets().Serving), cond.Const(l.serving))
	}
	enter := func(g *Goroutine, fn *symbols.Func) (hostapi.Progress, error) {
		chain, err := l.Request(g, false)
		if err == nil && chain.Token.Caller == l.plan.Link { // and not a later request at the same address
			l.reset(l.goroutine)
			l.goroutines, l.search = []token.Goroutine{g.name()}, l.newSearch(true)
			l.search.follow(fn, true)
		}
		return hostapi.Going, err
	}
	dispatchers := l.Build.dispatchers(method)
	if len(dispatchers) > 0 && l.newSearch(false).mayBeginWanted(dispatchers[0]) {
		l.search = l.newSearch(false)
		l.search.follow(dispatchers[0], true)
		return
	}
	isOfService := func() *cond.Expr {
		return cond.And(isRequests(), cond.Equal(cond.Reg(machine.FirstArgument), cond.Const(l.ToProcess(method.Service))))
	}
	for _, fn := range dispatchers {
		for _, call := range l.Build.Machine.Outline(fn).Calls {
			if call.Target == 0 {
				l.add(watch{pc: call.PC, ofAnyone: true, filter: isOfService, hit: func(g *Goroutine) (hostapi.Progress, error) {
					return enter(g, l.Build.Table.FuncAt(g.Position.Regs.General[call.Through]))
				}})
			}
		}
	}
}

// interceptors returns the depths of the frames that a gRPC server has between itself and a method that is under way.
func (l *Leg) interceptors(g *Goroutine) map[int]bool {
	if l.Records == nil || !slices.ContainsFunc(g.Frames, isServer) {
		return nil
	}
	chain, _ := l.Request(g, false) // with no request, there is no method
	dispatchers, between := l.Build.dispatchers(l.methodOf(chain)), map[int]bool{}
	isDispatcher := func(f stack.Frame) bool { return slices.Contains(dispatchers, f.Compiled) }
	if first := slices.IndexFunc(g.Frames, isDispatcher); first >= 0 {
		for depth := first; depth < len(g.Frames); depth++ {
			between[depth] = !isDispatcher(g.Frames[depth])
		}
	}
	return between
}

// searchHandler follows the calls of an HTTP server, through any routers and middleware of libraries, to the first of the program's
// own functions that is given the means to reply. Its own router passes a gRPC call on, and so is no handler of one.
func (l *Leg) searchHandler(g *Goroutine, isGRPC bool) {
	l.search = l.newSearch(false)
	l.search.wants = func(call symbols.Call) bool {
		if !l.isOwn(call) {
			return false
		}
		shape := l.Build.shapeOf(call.Func)
		return shape == takesMessage || shape != noHandler && !isGRPC
	}
	l.search.skips = l.Build.cannotRoute
	if slices.ContainsFunc(g.Frames, l.counts) {
		l.reset(l.goroutine)
		return
	}
	l.planFrames(g, false)
	if !isGRPC {
		l.onEntry(l.Build.Table.Func(token.ReplyFunction), watch{hit: l.endInReplier})
	}
}

// searchConsumer plans for a message to reach the program's own code. If that has taken the message itself, the step ends at its next line.
func (l *Leg) searchConsumer(g *Goroutine) {
	if depth := slices.IndexFunc(g.Frames, func(f stack.Frame) bool { return canTrap(f) && l.isOwn(f.Call) }); depth >= 0 {
		l.scope = l.scopeOf(g, depth, false)
	} else {
		l.search = l.newSearch(false)
	}
	l.planFrames(g, false)
}

// cannotRoute reports whether a function is in a part of the standard library that has no way to a handler.
func (b *Build) cannotRoute(fn *symbols.Func) bool {
	file, _ := b.Table.LineAt(fn.Entry)
	path := fn.Unit.Path
	if fn.Wrapper || !b.Libraries.IsStandard(file) || isBelow(path, "net/http") || b.Libraries.OwnsPackage(path) {
		return false
	}
	return !slices.Contains([]string{"net/rpc", "reflect", "runtime/pprof", "runtime/trace", "sync"}, path)
}

// endInReplier is for a request whose reply begins before any handler of the program's own. The innermost HTTP handler has then answered it.
func (l *Leg) endInReplier(g *Goroutine) (hostapi.Progress, error) {
	depth := slices.IndexFunc(g.Frames, func(f stack.Frame) bool { return isOpen(f) && l.Build.shapeOf(f.Func) == servesHTTP })
	if depth > 0 {
		l.reset(l.goroutine)
		l.goroutines, l.scope = []token.Goroutine{g.name()}, l.scopeOf(g, depth, false)
		l.planFrames(g, false)
	}
	return hostapi.Going, nil
}

// A shape is what a function's parameters and results say that it can do for a request.
type shape uint8

const (
	noHandler    shape = iota
	servesHTTP         // it has the very parameters of an http.Handler
	takesWriter        // it is given an http.ResponseWriter, or a framework's context
	takesMessage       // it is given a context and a decoded message or a stream, and can fail
)

func (b *Build) shapeOf(fn *symbols.Func) shape {
	return b.handlers.Get(fn, func() shape {
		const writer = "net/http.ResponseWriter"
		params, results := signatureOf(fn)
		names := make([]string, len(params))
		for i, param := range params {
			names[i] = param.Common().Name
		}
		last, canFail := len(params)-1, len(results) > 0 && results[len(results)-1].Common().Name == "error"
		switch context := slices.Index(names, "context.Context"); {
		case last >= 1 && last <= 2 && slices.Equal(names[last-1:], []string{writer, "*net/http.Request"}):
			return servesHTTP
		case slices.Contains(names, writer), last >= 0 && last <= 1 && b.isFrameworks(params[last]):
			return takesWriter
		case context >= 0 && context <= 1 && context < last && canFail && b.isMessage(params[context+1]):
			return takesMessage
		}
		return noHandler
	})
}

// isFrameworks reports whether a type is what a library gives its handlers: a record that holds the writer, or an interface that it calls a context.
func (b *Build) isFrameworks(typ godwarf.Type) bool {
	name := typ.Common().Name
	if name == "*github.com/valyala/fasthttp.RequestCtx" || strings.Contains(name, "github.com/gofiber/fiber/") && strings.HasSuffix(name, ".Ctx") {
		return true
	}
	if _, isInterface := godwarf.ResolveTypedef(typ).(*godwarf.InterfaceType); isInterface {
		return strings.Contains(name, "/") && strings.HasSuffix(name, ".Context")
	}
	const depth = 2
	return holdsWriter(typ, depth)
}

func holdsWriter(typ godwarf.Type, depth int) bool {
	switch t := godwarf.ResolveTypedef(typ).(type) {
	case *godwarf.InterfaceType:
		return typ.Common().Name == "net/http.ResponseWriter"
	case *godwarf.PtrType:
		_, toRecord := godwarf.ResolveTypedef(t.Type).(*godwarf.StructType)
		return toRecord && holdsWriter(t.Type, depth)
	case *godwarf.StructType:
		return depth > 0 && slices.ContainsFunc(t.Field, func(f *godwarf.StructField) bool { return holdsWriter(f.Type, depth-1) })
	}
	return false
}

// isMessage reports whether a type is a record that a framework may have decoded a request into, and so not the request itself.
func (b *Build) isMessage(typ godwarf.Type) bool {
	if pointer, ok := godwarf.ResolveTypedef(typ).(*godwarf.PtrType); ok {
		typ = pointer.Type
	}
	_, isRecord := godwarf.ResolveTypedef(typ).(*godwarf.StructType)
	owner := symbols.PackageOf(typ.Common().Name)
	return isRecord && (strings.Contains(owner, ".") || b.Libraries.OwnsPackage(owner))
}

// signatureOf returns the types of a function's receiver and parameters, and of its results, as far as they can be read.
func signatureOf(fn *symbols.Func) (params, results []godwarf.Type) {
	module := fn.Unit.Module
	entries := module.DWARF().Reader()
	entries.Seek(fn.Offset)
	if fn.Inlined != nil { // a copy lists only those that it uses
		entries.Seek(fn.Origin)
	}
	entry, _ := entries.Next()
	for more := entry != nil && entry.Children; more; entries.SkipChildren() {
		entry, _ = entries.Next()
		if more = entry != nil && entry.Tag != 0; !more || entry.Tag != dwarf.TagFormalParameter {
			continue
		}
		if origin, ok := entry.Val(dwarf.AttrAbstractOrigin).(dwarf.Offset); ok {
			entry = module.Entry(origin)
		}
		offset, _ := entry.Val(dwarf.AttrType).(dwarf.Offset)
		switch typ, err := module.TypeAt(offset); {
		case err != nil:
		case entry.Val(dwarf.AttrVarParam) == true:
			results = append(results, typ)
		default:
			params = append(params, typ)
		}
	}
	return params, results
}
