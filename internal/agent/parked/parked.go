// Package parked follows the threads that wait at breakpoints, so that each is let go once.
// Package pause decides how long those that hold the clock may stay.
package parked

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/inject/trap"
)

// A Thread is a hit whose thread the agent has yet to let go.
type Thread struct {
	trap.Hit
	Member *members.Member
	set    *Set
	ctx    context.Context

	onRelease  func() // guarded by the set
	isRecorded bool   // likewise

	copiedAs atomic.Value // the id of the last of a record's hits for which its process was copied
	copied   notify.Signal
}

// Set is the set of hits that are not released.
type Set struct {
	Pauses *pause.Owner

	mu   sync.Mutex // no other lock is taken under it
	hits map[pause.Thread]*Thread
}

// Add takes charge of a hit.
func (s *Set) Add(m *members.Member, hit trap.Hit) *Thread {
	p := &Thread{Hit: hit, Member: m, set: s, ctx: context.Background()}
	if !hit.Outcome.Parks() {
		return p
	}
	s.mu.Lock()
	if s.hits == nil {
		s.hits = map[pause.Thread]*Thread{}
	}
	s.hits[p.At()] = p
	s.mu.Unlock()
	if hit.Outcome == trap.Held {
		p.ctx = s.Pauses.Parked(p.At(), p.Release)
	}
	return p
}

// At names the thread.
func (p *Thread) At() pause.Thread {
	return pause.Thread{Incarnation: p.Member.Incarnation, Hit: p.Seq}
}

// Context ends when a thread that holds the clock may wait for nothing more. For any other it never ends.
func (p *Thread) Context() context.Context { return p.ctx }

// Release lets the hit's thread go on. A second call does nothing.
func (p *Thread) Release() {
	p.set.mu.Lock()
	parked, then := p.set.hits[p.At()] == p, p.onRelease
	delete(p.set.hits, p.At())
	p.set.mu.Unlock()
	if !parked {
		return
	}
	p.Member.Traps.Release(p.Hit)
	if p.Outcome == trap.Held {
		p.set.Pauses.Released(p.At())
	}
	if then != nil {
		then()
	}
}

// AfterRelease calls then once the hit is released, which may be now.
func (p *Thread) AfterRelease(then func()) {
	p.set.mu.Lock()
	parked := p.set.hits[p.At()] == p
	p.onRelease = then
	p.set.mu.Unlock()
	if !parked {
		then()
	}
}

// At returns a thread that has not been released, or nil.
func (s *Set) At(at pause.Thread) *Thread {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hits[at]
}

// HasAt reports whether a thread that has not been released is at a breakpoint.
func (s *Set) HasAt(breakpoint int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.hits {
		if int(p.Breakpoint) == breakpoint {
			return true
		}
	}
	return false
}

// MarkAsRecorded says that the hit is a record's.
func (p *Thread) MarkAsRecorded() {
	p.set.mu.Lock()
	defer p.set.mu.Unlock()
	p.isRecorded = true
}

// IsAlsoRecorded reports whether a hit's thread is parked for a hit that was marked so.
func (s *Set) IsAlsoRecorded(p *Thread) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, other := range s.hits {
		if other.Member == p.Member && other.Park == p.Park && other.isRecorded {
			return true
		}
	}
	return false
}

// NoteCopied says that the thread's process has been copied for a record's hit. One thread may stand for several, in calls that are inlined.
func (p *Thread) NoteCopied(hit string) {
	p.copiedAs.Store(hit)
	p.copied.Broadcast()
}

// AwaitCopied waits for that.
func (p *Thread) AwaitCopied(ctx context.Context, hit string) error {
	return p.copied.Until(ctx, func() bool { return p.copiedAs.Load() == hit })
}

// Find returns a member's hit with that number, or nil.
func (s *Set) Find(m *members.Member, seq uint64) *Thread {
	return s.At(pause.Thread{Incarnation: m.Incarnation, Hit: seq})
}

// Departed answers hostapi.Departed.
func (s *Set) Departed(_ context.Context, threads []pause.Thread) ([]pause.Thread, error) {
	return slices.DeleteFunc(threads, func(at pause.Thread) bool { return s.At(at) != nil }), nil
}
