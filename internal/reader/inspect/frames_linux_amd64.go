package inspect

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/inject/trap"
)

// MaxFrames is the most frames that are shown of one goroutine.
const MaxFrames = 1000

// settledBytes covers runtime.moduledata.
const settledBytes = 640

// A still is one goroutine at one moment. Its memory refuses to read further once
// the goroutine has moved, so all that it gives belongs to that moment.
type still struct {
	*symbols
	process *Process
	mem     *memory
	at      *position
	top     int // the depth of the first frame to show
	topLine int // its line, if that is not its address's

	// Set by unwind, and good only until the symbols are let go.
	id     int64
	g      *proc.G
	frames []proc.Stackframe
}

// stillAtHit takes a still of a thread that is parked at a breakpoint.
func (p *Process) stillAtHit(hit trap.Hit) (*still, error) {
	s, err := p.symbols()
	if err != nil {
		return nil, err
	}
	thread, err := p.target.Thread(hit)
	if err != nil {
		return nil, err
	}
	mem := p.newMemory()
	st := &still{symbols: s, process: p, mem: mem, at: p.hitPosition(thread), top: thread.Depth, topLine: thread.Line}
	if p.local == nil {
		return st, nil
	}
	mem.unchanged = func() bool { return p.local.Traps.IsParked(hit) }
	mem.recall = func(page *[pageSize]byte, addr uint64) bool {
		// These two records of the runtime's are settled before any breakpoint is hit.
		holds := func(record uint64) bool { return p.toProcess(record)+settledBytes-addr < pageSize+settledBytes }
		return holds(s.layout.moduleData) || holds(p.build.callRecords) || p.local.Traps.ReadCopy(hit, page, addr)
	}
	return st, nil
}

// stillOf takes a still of the goroutine whose g is at addr.
func (p *Process) stillOf(s *symbols, addr uint64, id int64) (*still, error) {
	mem := p.newMemory()
	g, err := s.layout.readGoroutine(mem, addr)
	if err != nil {
		return nil, err
	}
	st := &still{symbols: s, process: p, mem: mem}
	if g.id == 0 { // a system stack, which only a breakpoint can lead to
		if st.at = p.parkedAt(addr); st.at != nil {
			return st, nil
		}
	}
	if !g.alive() || g.id != id {
		return nil, noGoroutine(id)
	}
	mem.unchanged = func() bool {
		now, err := s.layout.readGoroutine(p.target, addr)
		now.waitSince, now.isHeld = g.waitSince, g.isHeld // only the collector has been by
		return err == nil && now == g
	}
	st.at, err = p.locate(s.layout, mem, g)
	return st, err
}

// copyAhead copies the stack, and what it points to, while they last.
func (st *still) copyAhead() error {
	g, err := st.layout.readGoroutine(st.mem, st.at.g)
	if err != nil || !g.stack.contains(st.at.SP()) {
		return err
	}
	st.mem.copyAhead(span{st.at.SP(), g.stack.end}, append([]uint64{st.layout.moduleData, st.layout.moduleData + 2*aheadObject}, st.at.regs.General[:]...))
	return nil
}

// read unwinds up to limit frames, then calls f while it has the symbols.
func (st *still) read(limit int, f func() error) error { return st.readBy(st.unwind, limit, f) }

// readFrames is read for an f that needs neither st.g nor the frames' offsets.
func (st *still) readFrames(limit int, f func() error) error {
	return st.readBy(st.unwindEither, limit, f)
}

func (st *still) readBy(unwind func(int) error, limit int, f func() error) error {
	return st.use(st.mem, func() error {
		st.mem.deadline = time.Now().Add(maxReadTime)
		err := unwind(limit)
		if err == nil {
			err = f()
		}
		if st.mem.failure != nil {
			return st.mem.failure
		}
		return err
	})
}

func (st *still) place(depth int) api.Place {
	return api.Place{Incarnation: st.process.target.Identity().Incarnation, Goroutine: st.id, G: st.at.g, Depth: depth}
}

// listFrames describes the unwound frames. It shows children of variables down
// to the given depth.
func (st *still) listFrames(detail api.Detail, children int) []api.Frame {
	frames := make([]api.Frame, 0, len(st.frames))
	for depth, f := range st.frames {
		if f.Err != nil || depth == MaxFrames {
			return append(frames, api.Frame{Function: "(outer frames are not shown)", Library: true})
		}
		if depth < st.top || depth > st.top && isPlumbing(f) {
			continue
		}
		frame := api.Frame{File: f.Call.File, Line: max(f.Call.Line, 0), Library: st.libraries.contains(f.Call.File), Place: st.place(depth)}
		if depth == st.top && st.topLine != 0 {
			frame.Line = st.topLine
		}
		if !frame.Library {
			frame.SourceSum = st.sumOf(f.Call.File)
		}
		if f.Call.Fn == nil {
			frame.Function = fmt.Sprintf("(code at %#x)", st.process.toProcess(f.Call.PC))
		} else {
			frame.Function = displayName(f.Call.Fn)
			if detail.Locals && (detail.Library || !frame.Library || st.at.store != nil && depth == st.top) {
				frame.Locals = st.scope(depth).locals(children)
			}
		}
		frames = append(frames, frame)
	}
	return frames
}

// isPlumbing reports whether a frame is one that Go's own tracebacks leave out.
func isPlumbing(f proc.Stackframe) bool {
	return f.Current.PC == 0 && f.Err == nil || f.Call.Fn != nil && (f.Call.Fn.Trampoline || f.Call.Fn.Name == "runtime.goexit" || f.Call.File == "<autogenerated>")
}

// displayName leaves out the shapes that the compiler names generic code after.
func displayName(fn *proc.Function) string {
	if !strings.Contains(fn.Name, "go.shape.") {
		return fn.Name
	}
	var name strings.Builder
	depth := 0
	for _, r := range fn.Name {
		switch {
		case r == '[':
			if depth++; depth == 1 {
				name.WriteString("[...]")
			}
		case r == ']':
			depth--
		case depth == 0:
			name.WriteRune(r)
		}
	}
	return name.String()
}

// scope returns the scope of one of the unwound frames.
func (st *still) scope(depth int) *scope {
	f := st.frames[depth]
	frames := []proc.Stackframe{f}
	if isRangeBody(f.Call.Fn) {
		frames = append(frames, framesAroundLoop(proc.FrameToScope(st.target, st.mem, st.goroutineFrom(depth), 0, f))...)
	}
	innermost := st.frames[0].Regs.CFA
	if st.at.saved {
		innermost = 0
	}
	s := st.process.newScope(st.symbols, innermost, frames...)
	s.mem, s.still = st.mem, st
	if owner, err := st.layout.readGoroutine(st.mem, st.at.g); err == nil && owner.id != 0 {
		s.lifetimes = &lifetimes{heap: heap{&st.layout.heap, st.mem}, still: st, owner: owner}
	}
	return s
}

// newScope returns the scope of a frame, which the frames around a loop may follow.
// Only those whose CFA is innermost have their registers.
func (p *Process) newScope(s *symbols, innermost int64, frames ...proc.Stackframe) *scope {
	own := &scope{process: p, symbols: s}
	for _, f := range frames {
		view := proc.FrameToScope(s.target, s.backend.memory, nil, 0, f)
		own.frames = append(own.frames, &frame{view, p, s, f.Current.Fn, f.Regs.CFA != innermost})
	}
	return own
}

func isRangeBody(fn *proc.Function) bool {
	return fn != nil && rangeParent(fn.Name) != fn.Name
}

// rangeParent returns the function that a range-over-func body was written in.
func rangeParent(name string) string {
	inPackage := strings.LastIndex(name, "/") + 1
	if at := strings.Index(name[inPackage:], "-range"); at >= 0 {
		return name[:inPackage+at]
	}
	return name
}

// goroutineFrom returns the goroutine as if the frame at depth were its innermost.
// Delve finds the variables around a range-over-func body only from there.
func (st *still) goroutineFrom(depth int) *proc.G {
	f, at := st.frames[depth], st.at
	if depth > 0 {
		if st.frames[depth-1].Regs.CFA == f.Regs.CFA {
			return nil // it has an inlined callee, which would be the innermost
		}
		at = savedPosition(st.at.g, f.Current.PC-1, f.Regs.SP(), f.Regs.BP())
	}
	g, _ := proc.GetG(st.newThread(at))
	return g
}

// inScope calls f with the scope of a frame, or of the globals for a place with
// no goroutine.
func (p *Process) inScope(place api.Place, f func(*scope) error) error {
	s, err := p.symbols()
	if err != nil {
		return err
	}
	if place.G == 0 && place.Goroutine == 0 {
		mem := p.newMemory()
		err := s.use(mem, func() error { return f(&scope{process: p, symbols: s, mem: mem}) })
		if mem.failure != nil {
			return mem.failure
		}
		return err
	}
	if place.Depth < 0 || place.Depth >= MaxFrames {
		return errNoFrame
	}
	if place.G == 0 {
		if place.G, err = s.layout.findGoroutine(p.newMemory(), place.Goroutine); err != nil {
			return err
		}
	}
	st, err := p.stillOf(s, place.G, place.Goroutine)
	if err != nil {
		return err
	}
	return st.read(place.Depth+1, func() error {
		if place.Depth >= len(st.frames) || st.frames[place.Depth].Call.Fn == nil {
			return errNoFrame
		}
		return f(st.scope(place.Depth))
	})
}

var errNoFrame = errors.New("the goroutine has no such frame of Go code: read its stack again")
