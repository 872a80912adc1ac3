package copier

import (
	"bytes"
	"strings"
	"sync"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/image"
)

// A sighting reads only the innermost part of a stack.
const sightedFrames, sightedBytes = 128, 64 << 10

// A Spotter finds where goroutines are while their process runs. It is for one goroutine, and must be closed.
type Spotter struct {
	*Process
	c        *copying
	states   map[[2]uint64]string // by status and reason
	g, stack [2][]byte            // each is read twice
}

// Spotter returns a new one.
func (p *Process) Spotter() (*Spotter, error) {
	c, err := p.begin(p.readLive, Options{}, 1)
	if err != nil {
		return nil, err
	}
	return &Spotter{Process: p, c: c, states: map[[2]uint64]string{}}, nil
}

// Close frees its buffers.
func (s *Spotter) Close() { s.c.end() }

func (s *Spotter) read(into *[]byte, addr, size uint64) bool {
	if uint64(cap(*into)) < size {
		*into = make([]byte, size)
	}
	*into = (*into)[:size]
	_, err := s.c.mem.ReadAt(*into, int64(addr))
	return err == nil
}

// Sight looks at the goroutine whose g is at addr. It gives calls only if neither the g nor the stack changed meanwhile.
func (s *Spotter) Sight(addr uint64) image.Sighting {
	layout, moving := s.c.g, image.Sighting{State: "running"}
	if !s.read(&s.g[0], addr, layout.Size) {
		return moving
	}
	g := s.c.decodeGoroutine(s.g[0], addr)
	start := wordOf(s.g[0], layout.StartPC)
	if goruntime.IsAlive(g.status) && !s.startsInRuntime(start) {
		moving.ID = int64(g.id)
	}
	atCall := g.pc != start
	if !g.waits() && g.status != goruntime.StatusLeaked {
		g.pc, g.sp, atCall = 0, 0, false
		for _, thread := range s.c.mem.Parked() {
			if thread.Registers.G() == addr {
				g.pc, g.sp = thread.Registers.PC, thread.Registers.SP()
			}
		}
	}
	size := min(g.stack.End()-g.sp, sightedBytes)
	if !g.stack.Contains(g.sp) || !s.read(&s.stack[0], g.sp, size) {
		return moving
	}
	seen := image.Sighting{ID: moving.ID, State: s.state(g.status, s.g[0][layout.WaitReason]), Since: int64(wordOf(s.g[0], layout.WaitSince))}
	var deferred []uint64
	seen.Calls, deferred = s.unwind(g.pc, atCall)
	s.addLocks(&seen, addr, deferred)
	isRead := s.read(&s.stack[1], g.sp, size) && s.read(&s.g[1], addr, layout.Size)
	if !isRead || !bytes.Equal(s.stack[0], s.stack[1]) || !bytes.Equal(s.g[0], s.g[1]) {
		return moving
	}
	return seen
}

// ofFunction returns what find says of the function at an address. All processes of a build share the answer.
func ofFunction[T any](s *Spotter, answers *sync.Map, entry uint64, find func(entry uint64) T) T {
	const answerBytes = 64
	known, isKnown := answers.Load(entry - s.bias)
	if isKnown {
		return known.(T)
	}
	answer := find(entry)
	if s.isConstant(entry) && s.c.mayLearn(answerBytes) {
		answers.Store(entry-s.bias, answer)
	}
	return answer
}

func (s *Spotter) startsInRuntime(start uint64) bool {
	name := ofFunction(s, &s.learnt.starts, start, func(entry uint64) string { return nameAt(new(s.c.functionTable()), entry) })
	return strings.HasPrefix(name, "runtime.") && name != "runtime.main"
}

func (s *Spotter) state(status uint64, reason uint8) string {
	key := [2]uint64{status, uint64(reason)}
	if s.states[key] == "" {
		names := goruntime.StateNames{Statuses: s.c.stateNames.Statuses + s.c.bias, Reasons: s.c.stateNames.Reasons + s.c.bias}
		s.states[key] = names.Read(s.c.mem, status, reason)
	}
	return s.states[key]
}

// unwind returns the calls in the stack that has been read, and the closures that their frames have deferred.
func (s *Spotter) unwind(pc uint64, atCall bool) (calls, deferred []uint64) {
	for stack := s.stack[0]; len(calls) < sightedFrames; {
		frame := s.c.frameAt(pc, atCall)
		if frame == nil || frame.last {
			break
		}
		if atCall {
			pc--
		}
		calls = append(calls, pc-s.c.bias)
		size := (frame.words + 1) * wordSize
		if size > len(stack) {
			break
		}
		if atCall {
			deferred = append(deferred, frame.defers.Pending(stack[:size])...)
		}
		pc, stack, atCall = wordOf(stack, uint64(size-wordSize)), stack[size:], !frame.injected
	}
	return calls, deferred
}
