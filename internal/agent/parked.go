package agent

import (
	"maps"
	"slices"
	"sync"

	"lull.example/lull/internal/inject/trap"
)

// A parkedHit is a hit whose thread the agent has yet to let go.
type parkedHit struct {
	trap.Hit
	member *member
	set    *parkedHits
	bell   func()

	// These are guarded by the set.
	stopping  bool   // it stops the fleet, so its thread stays until a pause has shown it
	pause     uint32 // the pause that shows it, or 0 until the coordinator has said
	orphaned  bool   // the session in which that was said is over
	onRelease func()
}

// parkedHits is the set of hits that are not released. Its zero value is ready.
type parkedHits struct {
	mu   sync.Mutex
	hits map[*parkedHit]bool
}

// add takes charge of a hit. The bell is rung when one that may hold the clock is released.
func (s *parkedHits) add(m *member, hit trap.Hit, bell func()) *parkedHit {
	p := &parkedHit{Hit: hit, member: m, set: s, bell: bell}
	if hit.Outcome.Parks() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.hits == nil {
			s.hits = map[*parkedHit]bool{}
		}
		s.hits[p] = true
	}
	return p
}

// release lets the hit's thread go on. A second call does nothing.
func (p *parkedHit) release() {
	p.set.mu.Lock()
	parked, then := p.set.hits[p], p.onRelease
	delete(p.set.hits, p)
	p.set.mu.Unlock()
	if !parked {
		return
	}
	p.member.traps.Release(p.Hit)
	if p.Outcome == trap.Held {
		p.bell()
	}
	if then != nil {
		then()
	}
}

// afterRelease calls then once the hit is released, which may be now.
func (p *parkedHit) afterRelease(then func()) {
	p.set.mu.Lock()
	parked := p.set.hits[p]
	p.onRelease = then
	p.set.mu.Unlock()
	if !parked {
		then()
	}
}

// setStopping says whether the hit stops the fleet, and which pause shows it if that is known.
func (p *parkedHit) setStopping(stopping bool, pause uint32) {
	p.set.mu.Lock()
	defer p.set.mu.Unlock()
	p.stopping, p.pause = stopping, pause
}

// matching calls match with the set locked.
func (s *parkedHits) matching(match func(*parkedHit) bool) []*parkedHit {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.hits)), func(p *parkedHit) bool { return !match(p) })
}

// holdClock reports whether some hit has a claim on the host's clock.
func (s *parkedHits) holdClock() bool {
	return len(s.matching(func(p *parkedHit) bool { return p.Outcome == trap.Held })) > 0
}

// find returns a member's hit with that number, or nil.
func (s *parkedHits) find(m *member, seq uint64) *parkedHit {
	for _, p := range s.matching(func(p *parkedHit) bool { return p.member == m && p.Seq == seq }) {
		return p
	}
	return nil
}

// dismiss releases the hits that pauses up to over have shown, and reports
// whether others still wait to be shown.
func (s *parkedHits) dismiss(over uint32) (unshown bool) {
	for _, p := range s.matching(func(p *parkedHit) bool {
		done := p.pause != 0 && p.pause <= over || p.orphaned || !p.member.traps.IsParked(p.Hit)
		unshown = unshown || p.stopping && !done
		return p.stopping && done
	}) {
		p.release()
	}
	return unshown
}

// dismissAll releases every hit that would have stopped the fleet.
func (s *parkedHits) dismissAll() {
	for _, p := range s.matching(func(p *parkedHit) bool { return p.stopping }) {
		p.release()
	}
}

// orphan makes the next resume release the hits that the coordinator has taken,
// since a restarted one numbers its pauses afresh.
func (s *parkedHits) orphan() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p := range s.hits {
		p.orphaned = p.pause != 0
	}
}
