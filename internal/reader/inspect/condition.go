package inspect

import (
	"errors"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/variables"
)

// scopeAt returns the scope that a goroutine would have at a site.
func (p *Process) scopeAt(s *tables, at places.Site) *scope {
	frame := stack.FramesAt(s.table, at.PC)[at.Depth]
	frame.Line = at.Line
	own := p.newScope(s, frame)
	if places.IsLoopBody(at.Func) {
		own.loopParent = variables.LoopOwner(at.Func.Name)
	}
	return own
}

// conditionAt compiles a condition for a site. The variables around a range-over-func body are left to a
// reader, but if the body is inlined in their function, it is known by now which of them it would not find.
func (p *Process) conditionAt(s *tables, at places.Site, source string) (expr.Condition, error) {
	if frames := inlinedLoop(s, at); frames != nil {
		if _, err := p.newScope(s, frames...).typed().Condition(source); errors.Is(err, errOptimised) {
			return expr.Condition{}, err
		}
	}
	return p.scopeAt(s, at).typed().Condition(source)
}

// inlinedLoop returns the frames of a range-over-func body and of those around it, or nil unless they are all one compiled function's.
func inlinedLoop(s *tables, at places.Site) (frames []stack.Frame) {
	if !places.IsLoopBody(at.Func) {
		return nil
	}
	parent := variables.LoopOwner(at.Func.Name)
	for _, f := range stack.FramesAt(s.table, at.PC)[at.Depth:] {
		if variables.LoopOwner(f.Func.Name) == parent {
			frames = append(frames, f)
		}
		if f.Func.Name == parent {
			frames[0].Line = at.Line
			return frames
		}
	}
	return nil
}

// Test reports whether a parked hit meets the part of its condition that the stub could not
// decide. It fails with an *expr.Panic where Go would panic.
func (p *Process) Test(location *Location, hit trap.Hit) (met bool, err error) {
	st, err := p.stillAtHit(hit)
	if err != nil {
		return false, err
	}
	pc := p.ToProcess(st.at.PC())
	rest, depth := location.Tests[pc], location.Depths[pc]
	if rest == "" {
		return true, nil
	}
	err = st.read(depth, func() (err error) {
		s := st.scope(depth)
		s.lifetimes = nil // as in the stub, pointers are taken as they are: checking them would double the time
		met, err = s.typed().Test(rest)
		return err
	})
	p.noteLack(err)
	return met, err
}

// Lacked returns the memory for want of which Test failed, or Log left a value out.
func (p *Process) Lacked() []image.Range { return p.lacked }

func (p *Process) noteLack(err error) {
	if missing, ok := errors.AsType[*expr.Missing](err); ok {
		p.lacked = append(p.lacked, image.Range{Addr: missing.Addr, Size: missing.Size})
	}
}
