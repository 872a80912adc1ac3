package hitcount

import (
	"container/heap"
	"sync"
)

// Pending has the passes that a host has found in its rings, and that have no places in their counters yet, or whose places its agent
// has yet to see. They hold back the host's Watermark. And the rule for hosts holds among a host's own passes too: one takes
// its place only when the rings have been read past its time, and every earlier pass has had its turn.
//
// Its times are the host's real ones. Its zero value is ready, and it is safe for concurrent use.
type Pending struct {
	mu      sync.Mutex
	scanned int64
	found   uint64
	lines   map[int]*line // by breakpoint
}

// A line has one breakpoint's passes, apart by whether their processes gave them places.
type line struct {
	placed, unplaced turns
	isMoving         bool // some goroutine is in advance
}

// A Turn is one pending pass. It must be ended. A nil one waits for nothing.
type Turn struct {
	pending    *Pending
	breakpoint int
	time       int64
	found      uint64 // orders those of one time

	come  chan struct{} // nil if the pass has its place
	ended bool
	then  func()
}

// Add takes a pass from a ring.
func (p *Pending) Add(breakpoint int, time int64, hasPlace bool) *Turn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.lines == nil {
		p.lines = map[int]*line{}
	}
	l := p.lines[breakpoint]
	if l == nil {
		l = new(line)
		p.lines[breakpoint] = l
	}
	p.found++
	t := &Turn{pending: p, breakpoint: breakpoint, time: time, found: p.found}
	if hasPlace {
		heap.Push(&l.placed, t)
	} else {
		t.come = make(chan struct{})
		heap.Push(&l.unplaced, t)
	}
	return t
}

// Scanned says that all passes up to some time have been added. It reports whether some later pass waits for another scan.
func (p *Pending) Scanned(time int64) (needsAnother bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.scanned = max(p.scanned, time)
	var breakpoints []int
	for breakpoint, l := range p.lines {
		breakpoints = append(breakpoints, breakpoint)
		for _, t := range l.unplaced {
			needsAnother = needsAnother || t.time > p.scanned
		}
	}
	for _, breakpoint := range breakpoints {
		p.advance(breakpoint)
	}
	return needsAnother
}

// Progress returns the time up to which the rings have been read, that of a breakpoint's first pending pass or 0, and how many lack places.
func (p *Pending) Progress(breakpoint int) (scanned, first int64, unplaced uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.lines[breakpoint]
	if l == nil {
		return p.scanned, 0, 0
	}
	for _, all := range []turns{l.placed, l.unplaced} {
		if len(all) > 0 && (first == 0 || all[0].time < first) {
			first = all[0].time
		}
	}
	return p.scanned, first, uint64(len(l.unplaced))
}

// Come returns a channel that is closed once the pass may take its place.
func (t *Turn) Come() <-chan struct{} {
	if t == nil || t.come == nil {
		return always
	}
	return t.come
}

var always = func() chan struct{} {
	closed := make(chan struct{})
	close(closed)
	return closed
}()

// HasCome reports whether Come is closed.
func (t *Turn) HasCome() bool {
	select {
	case <-t.Come():
		return true
	default:
		return false
	}
}

// End calls then, unless that is nil, once the turn has come. Later turns wait for it to return, so it must be quick.
func (t *Turn) End(then func()) {
	if t == nil || t.come == nil {
		if then != nil {
			then()
		}
		then = nil
	}
	if t != nil {
		t.pending.mu.Lock()
		defer t.pending.mu.Unlock()
		t.ended, t.then = true, then
		t.pending.advance(t.breakpoint)
	}
}

// advance drops the turns that are over, and lets the next one come. It needs the lock, which it gives up while it calls out.
func (p *Pending) advance(breakpoint int) {
	l := p.lines[breakpoint]
	if l == nil || l.isMoving {
		return
	}
	l.isMoving = true
	for len(l.unplaced) > 0 && l.unplaced[0].time <= p.scanned {
		t := l.unplaced[0]
		if !t.ended {
			if !t.HasCome() {
				close(t.come)
			}
			break
		}
		if then := t.then; then != nil { // it holds back the Watermark until that has handed it on
			t.then = nil
			p.mu.Unlock()
			then()
			p.mu.Lock()
			continue
		}
		heap.Pop(&l.unplaced)
	}
	for len(l.placed) > 0 && l.placed[0].ended {
		heap.Pop(&l.placed)
	}
	if l.isMoving = false; len(l.placed)+len(l.unplaced) == 0 {
		delete(p.lines, breakpoint)
	}
}

// turns is a heap, with the earliest first.
type turns []*Turn

func (h turns) Len() int      { return len(h) }
func (h turns) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *turns) Push(t any)   { *h = append(*h, t.(*Turn)) }

func (h turns) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].found < h[j].found
}

func (h *turns) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}
