package inspect

import (
	"lull.example/lull/internal/inject/trap"
)

// scopeAt returns the scope that a goroutine would have at a site.
func (p *Process) scopeAt(s *symbols, at site) *scope {
	own := p.newScope(s, at.frame.Regs.CFA, at.frame)
	if at.inLoopBody() {
		own.loopParent = rangeParent(at.frame.Call.Fn.Name)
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
	pc := p.toProcess(st.at.PC())
	rest, depth := location.Tests[pc], location.Depths[pc]
	if rest == "" {
		return true, nil
	}
	err = st.readFrames(depth, func() (err error) {
		s := st.scope(depth)
		s.lifetimes = nil // as in the stub, pointers are taken as they are: checking them would double the time
		met, err = s.typed().Test(rest)
		return err
	})
	return met, err
}
