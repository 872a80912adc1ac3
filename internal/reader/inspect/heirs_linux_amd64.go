package inspect

import (
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// A goroutine inherits its request on go, and the hooks take that away when a channel
// or a sync.Cond hands it another's work. They cannot see it take a job from a queue
// under a lock. But a goroutine that does so is in a loop, which its frames show.

// Polls reports whether a goroutine with these frames may have gone on from the work
// that it was started for to others'.
func (p *Process) Polls(frames []api.Frame) bool {
	s, err := p.symbols()
	if err != nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// The libraries that the program's own code has called are only doing that call.
	own := max(0, slices.IndexFunc(frames, func(f api.Frame) bool { return !f.Library }))
	return slices.ContainsFunc(frames[own:], func(f api.Frame) bool {
		return f.File != "" && !strings.HasPrefix(f.Function, "runtime.") &&
			slices.ContainsFunc(p.digest(s, f.File).Polls, func(loop lines) bool { return loop.contain(f.Line) })
	})
}

// isJoined reports whether a goroutine belongs to a group whose end its parent waits for.
func isJoined(child, parent []api.Frame) bool {
	in := func(frames []api.Frame, functions ...string) bool {
		return slices.ContainsFunc(frames, func(f api.Frame) bool { return slices.Contains(functions, f.Function) })
	}
	const errgroup = "golang.org/x/sync/errgroup.(*Group)."
	return in(child, errgroup+"Go.func1") && in(parent, errgroup+"Wait") || in(child, "sync.(*WaitGroup).Go.func1") && in(parent, "sync.(*WaitGroup).Wait")
}
