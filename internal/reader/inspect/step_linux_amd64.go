package inspect

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// A Step takes one goroutine from one stop to the next, within its process. It
// only plans: the caller arms Places, lets the goroutine run, and gives each hit
// to Advance. No symbols are locked meanwhile. A Step is for one goroutine at a time.
type Step struct {
	process   *Process
	symbols   *symbols
	places    []trap.Place
	advance   func(*still) (Progress, error)
	goroutine token.Goroutine
	marked    token.Goroutine // the step follows its calls
	heirs     bool            // and those of the goroutines that it starts
	inbound   uint64          // the request that it follows
	link      token.Link
	note      string
	callers   []activation
	depth     int // of the frame that it has ended in

	waiter  *Step // of the goroutine that waits for this one to end
	ended   bool  // its own goroutine has no further line
	early   *earlyWaiter
	replans int // of the waiter

	watches []watch
	watched int64 // the goroutine
	leaves  int64 // the offset of the frame whose end they watch for

	// What Delve needs to go on with a step of its own.
	breakpoints proc.BreakpointMap
	start       stepStart
	settle      func(*still) (Progress, error) // when that has ended
}

// Progress is what a hit means for a step.
type Progress = hostapi.Progress

// See hostapi.Progress.
const Going, Arrived, Leaving = hostapi.Going, hostapi.Arrived, hostapi.Leaving

// ErrNoOwnCaller says that a caller has only library frames, as a proxy has.
var ErrNoOwnCaller = errors.New("the caller is in library code")

// Step plans a step from a parked hit.
func (p *Process) Step(hit trap.Hit, kind api.StepKind) (*Step, error) {
	st, err := p.stillAtHit(hit)
	if err != nil {
		return nil, err
	}
	s := &Step{process: p, symbols: st.symbols}
	var waiters []token.Goroutine
	err = st.read(MaxFrames, func() error {
		if st.g == nil || st.g.ID == 0 || st.frames[0].Current.Fn == nil {
			return errors.New("the thread is in the runtime's own code, which cannot be stepped; use continue")
		}
		if why := st.deadEnd(); why != "" {
			return fmt.Errorf("%s; use continue", why)
		}
		if s.goroutine = st.goroutine(); kind == api.StepRemote || kind == api.StepUntil {
			return s.beginFollowing(st)
		}
		waiters = st.waiters()
		if kind == api.StepInto {
			s.noteCallers(st, st.callerOf(0))
		} else {
			s.noteCallers(st, st.top)
		}
		if st.top > 0 && st.top < len(st.frames) {
			return s.beginAbove(st, kind)
		}
		return s.begin(st, kind)
	})
	if err != nil {
		return nil, err
	}
	if p.build.callRecords != 0 && kind == api.StepInto {
		s.marked, s.heirs = s.goroutine, true
	}
	s.planWaiter(waiters...)
	return s, nil
}

func (st *still) goroutine() token.Goroutine {
	return token.Goroutine{Addr: st.at.g, ID: uint64(st.g.ID)}
}

// Plan says what the step now needs.
func (s *Step) Plan() hostapi.LegPlan {
	plan := hostapi.LegPlan{Places: s.Places(), Link: s.link, Mark: s.marked, Heirs: s.heirs, Inbound: s.inbound, Goroutine: s.goroutine, Note: s.note, Depth: s.depth}
	if s.ended && s.waiter != nil {
		plan.Goroutine, plan.Link = s.waiter.goroutine, s.waiter.link
	}
	return plan
}

// Advance takes in a hit of one of the step's traps, with the process as it is then.
func (s *Step) Advance(p *Process, hit trap.Hit) (progress Progress, err error) {
	s.process = p
	if s.waiter != nil {
		s.waiter.process = p
	}
	if s.early != nil && s.early.hit == hit.Seq {
		return s.judgeWaiter(), nil
	}
	st, err := p.stillAtHit(hit)
	if err != nil {
		return Going, err
	}
	st.symbols = s.symbols // Delve's plan refers to them, even if the cache has let them go
	mover := s
	err = st.read(MaxFrames, func() error {
		if st.g == nil {
			return nil
		}
		if s.waiter != nil && st.goroutine() == s.waiter.goroutine {
			mover = s.waiter
		}
		advance := mover.advance
		if w := mover.watchAt(st); w != nil {
			advance = w.hit
		}
		if progress, err = advance(st); progress != Going {
			s.note, s.depth = st.deadEnd(), mover.depthOfCaller(st)
		}
		return err
	})
	if mover != s && progress != Going && err == nil {
		s.early = &earlyWaiter{hit: hit.Seq, progress: progress, note: s.note, depth: s.depth}
		return s.judgeWaiter(), nil
	}
	return progress, err
}

// arrive says what it means that Delve's step has ended. One that returns from
// the program's own code to an RPC library goes on to the next of its own.
func (s *Step) arrive(st *still) (Progress, error) {
	switch why := st.deadEnd(); {
	case why == unrecovered:
		return Arrived, nil
	case why == "" && isClosedAt(st.frames[0]):
		s.awaitExits(st)
		return Going, nil
	case why == goroutineEnds:
		return s.leave(st)
	}
	if own := st.firstOwnFrame(); !s.start.inOwnCode || own == 0 || own > 0 && st.frames[own].FrameOffset() <= s.start.returnsAbove {
		return Arrived, nil
	}
	above := slices.IndexFunc(st.frames, func(f proc.Stackframe) bool {
		return f.Call.Fn != nil && st.isOwn(f.Call.File) && !isInterceptor(st.parameters(f.Call.Fn))
	})
	if above >= 0 {
		if !isRPC(st.frames[0].Call.File) && !isPlumbing(st.frames[0]) || st.frames[above].Regs.CFA == st.frames[0].Regs.CFA {
			return Arrived, nil
		}
		s.awaitReturn(st, above)
		return Going, nil
	}
	return s.leave(st)
}

// awaitExits plans for a goroutine to come out of code in which a step does not stop.
func (s *Step) awaitExits(st *still) {
	s.places, s.advance = nil, func(*still) (Progress, error) { return Going, nil }
	s.watchExits(st, 0)
}

// leave ends a step that has none of the program's own frames left: in whoever waits for its goroutine, here or in a remote caller.
func (s *Step) leave(st *still) (Progress, error) {
	if s.handOver(st) {
		return Going, nil
	}
	chain, err := st.trace(nil)
	if err != nil || chain.Origin != token.Remote || chain.Request.Handler.Addr != st.at.g {
		return Arrived, err
	}
	s.link = chain.Token.Caller
	return Leaving, nil
}

// firstOwnFrame returns the depth of the innermost frame of the program's own
// code, or -1.
func (st *still) firstOwnFrame() int {
	return slices.IndexFunc(st.frames, func(f proc.Stackframe) bool { return f.Call.Fn != nil && st.isOwn(f.Call.File) })
}

// isOwn reports whether a file is neither a library's nor generated for RPCs.
func (s *symbols) isOwn(file string) bool { return !s.libraries.contains(file) && !isGenerated(file) }

func isGenerated(file string) bool {
	return slices.ContainsFunc([]string{".pb.go", ".pb.gw.go", ".connect.go", ".twirp.go"}, func(end string) bool { return strings.HasSuffix(file, end) })
}
