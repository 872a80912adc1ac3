// Package parked follows the threads that wait at breakpoints, so that each is let go
// once, and no sooner than the pause that shows it is over.
package parked

import (
	"maps"
	"slices"
	"sync"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/inject/trap"
)

// A Thread is a hit whose thread the agent has yet to let go.
type Thread struct {
	trap.Hit
	Member *members.Member
	set    *Set
	bell   func()

	// These are guarded by the set.
	stopping  bool   // it stops the fleet, so its thread stays until a pause has shown it
	pause     uint32 // the pause that shows it, or 0 until the coordinator has said
	orphaned  bool   // the session in which that was said is over
	onRelease func()
}

// Set is the set of hits that are not released. Its zero value is ready.
type Set struct {
	mu   sync.Mutex
	hits map[*Thread]bool
}

// Add takes charge of a hit. The bell is rung when one that may hold the clock is released.
func (s *Set) Add(m *members.Member, hit trap.Hit, bell func()) *Thread {
	p := &Thread{Hit: hit, Member: m, set: s, bell: bell}
	if hit.Outcome.Parks() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.hits == nil {
			s.hits = map[*Thread]bool{}
		}
		s.hits[p] = true
	}
	return p
}

// Release lets the hit's thread go on. A second call does nothing.
func (p *Thread) Release() {
	p.set.mu.Lock()
	parked, then := p.set.hits[p], p.onRelease
	delete(p.set.hits, p)
	p.set.mu.Unlock()
	if !parked {
		return
	}
	p.Member.Traps.Release(p.Hit)
	if p.Outcome == trap.Held {
		p.bell()
	}
	if then != nil {
		then()
	}
}

// AfterRelease calls then once the hit is released, which may be now.
func (p *Thread) AfterRelease(then func()) {
	p.set.mu.Lock()
	parked := p.set.hits[p]
	p.onRelease = then
	p.set.mu.Unlock()
	if !parked {
		then()
	}
}

// SetStopping says whether the hit stops the fleet, and which pause shows it if that is known.
func (p *Thread) SetStopping(stopping bool, pause uint32) {
	p.set.mu.Lock()
	defer p.set.mu.Unlock()
	p.stopping, p.pause = stopping, pause
}

// matching calls match with the set locked.
func (s *Set) matching(match func(*Thread) bool) []*Thread {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.hits)), func(p *Thread) bool { return !match(p) })
}

// HoldClock reports whether some hit has a claim on the host's clock.
func (s *Set) HoldClock() bool {
	return len(s.matching(func(p *Thread) bool { return p.Outcome == trap.Held })) > 0
}

// Find returns a member's hit with that number, or nil.
func (s *Set) Find(m *members.Member, seq uint64) *Thread {
	for _, p := range s.matching(func(p *Thread) bool { return p.Member == m && p.Seq == seq }) {
		return p
	}
	return nil
}

// Dismiss releases the hits that pauses up to over have shown, and reports
// whether others still wait to be shown.
func (s *Set) Dismiss(over uint32) (unshown bool) {
	for _, p := range s.matching(func(p *Thread) bool {
		done := p.pause != 0 && p.pause <= over || p.orphaned || !p.Member.Traps.IsParked(p.Hit)
		unshown = unshown || p.stopping && !done
		return p.stopping && done
	}) {
		p.Release()
	}
	return unshown
}

// DismissAll releases every hit that would have stopped the fleet.
func (s *Set) DismissAll() {
	for _, p := range s.matching(func(p *Thread) bool { return p.stopping }) {
		p.Release()
	}
}

// Orphan makes the next resume release the hits that the coordinator has taken,
// since a restarted one numbers its pauses afresh.
func (s *Set) Orphan() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for p := range s.hits {
		p.orphaned = p.pause != 0
	}
}
