package step

import (
	"slices"
	"strings"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/token"
)

// A step goes on in the remote caller once the request's handler has returned. Here is how it knows that one has.

// answering is a goroutine that runs a request's handler.
type answering struct {
	goroutine token.Goroutine
	token.Chain
}

// answeringOf is zero unless a goroutine is the server's, or one to which a library's middleware has handed the request. Such a one
// is proven to work for it, or was started for that alone, and neither it nor the server's goroutine was brought there by the program's own code.
func (p *Process) answeringOf(g *Goroutine) answering {
	first := firstFrame(g)
	if p.Records == nil || first < 0 || p.isOwn(g.Frames[first].Call) {
		return answering{}
	}
	chain, err := p.Request(g, false)
	if err == nil && chain.Request.Handler == g.name() {
		return answering{g.name(), chain}
	}
	if chain, err = p.Request(g, true); err != nil || chain.Request == (token.Request{}) || chain.Disputed || chain.Hijacked {
		return answering{}
	}
	server, err := p.find(chain.Request.Handler)
	if err != nil || p.hasOwnFrame(server.Frames) || chain.Unproven && !p.Build.isErrandOf(g.Frames[first].Compiled, server) {
		return answering{}
	}
	return answering{g.name(), chain}
}

// firstFrame returns the depth of the function that a goroutine began in, or -1.
func firstFrame(g *Goroutine) int {
	return lastIndex(g.Frames, func(f stack.Frame) bool { return isOpen(f) && !f.Func.Wrapper })
}

// isErrandOf reports whether a goroutine's function is written in one that another is still running, and takes no jobs from a channel.
func (b *Build) isErrandOf(fn *symbols.Func, starter *Goroutine) bool {
	return !slices.ContainsFunc(b.Machine.Outline(fn).Calls, b.receives) &&
		slices.ContainsFunc(starter.Frames, func(f stack.Frame) bool { return canTrap(f) && slices.Contains(b.closuresOf(f.Compiled), fn) })
}

// serversAbove returns the libraries' functions from the one that has taken in the goroutine's request upward, but for those
// that are under way at a depth. It has none if the frame there is above that one.
func (p *Process) serversAbove(g *Goroutine, depth int) map[*symbols.Func]bool {
	if p.Records == nil {
		return nil
	}
	taker, servers := lastIndex(g.Frames, p.Build.takesRequests), map[*symbols.Func]bool{}
	if taker < 0 && p.answeringOf(g).Origin == token.Remote { // a middleware's goroutine lets the reply go once its handler has returned
		taker = firstFrame(g)
	}
	if taker >= depth {
		for _, f := range g.Frames[taker:] {
			servers[f.Func] = !p.isOwn(f.Call) && baseOf(f) < baseOf(g.Frames[depth])
		}
	}
	return servers
}

// takesRequests reports whether a frame's function has the hook that makes its goroutine a request's handler.
func (b *Build) takesRequests(f stack.Frame) bool {
	return canTrap(f) && (isServer(f) || f.Compiled.Unit.Path == "golang.org/x/net/http2") &&
		slices.ContainsFunc(b.Machine.Outline(f.Compiled).Calls, func(call machine.Call) bool {
			callee := b.Machine.Callee(call)
			return callee != nil && strings.HasSuffix(strings.ToLower(callee.Name), ".lullserve")
		})
}
