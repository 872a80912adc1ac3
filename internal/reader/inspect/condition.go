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
