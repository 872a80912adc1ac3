package members

import "sync"

// Turns puts back in order the results of work that is done side by side. Nobody waits for a turn:
// what must follow an earlier one is left for the goroutine that ends that.
type Turns struct {
	mu        sync.Mutex
	open      []*Turn
	abandoned bool
}

// A Turn is one place in the order. A nil one follows nothing.
type Turn struct {
	turns *Turns
	ended bool
	then  func()
}

// Take returns the next turn, which must be ended.
func (all *Turns) Take() *Turn {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.abandoned {
		return nil
	}
	t := &Turn{turns: all}
	all.open = append(all.open, t)
	return t
}

// Reserve returns a turn for work that begins early. It may end at any time, but has no place in the order until Join.
func (all *Turns) Reserve() *Turn { return &Turn{turns: all} }

// Join makes a reserved turn the next one.
func (t *Turn) Join() {
	if t == nil {
		return
	}
	all := t.turns
	all.mu.Lock()
	defer all.mu.Unlock()
	if t.ended || !all.abandoned {
		all.open = append(all.open, t)
		all.advance()
	}
}

// End calls then once every earlier turn has ended, or at once if this one already has. It is called under a lock, so it must be quick.
func (t *Turn) End(then func()) {
	if t == nil {
		then()
		return
	}
	all := t.turns
	all.mu.Lock()
	defer all.mu.Unlock()
	if t.ended || all.abandoned {
		then()
		return
	}
	t.ended, t.then = true, then
	all.advance()
}

// advance needs the lock.
func (all *Turns) advance() {
	for len(all.open) > 0 && all.open[0].ended {
		all.open[0].then()
		all.open[0], all.open = nil, all.open[1:]
	}
}

// Skip ends a turn with nothing done.
func (t *Turn) Skip() { t.End(func() {}) }

// Abandon gives up the order for good, so that no result waits for another.
func (all *Turns) Abandon() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.open {
		if t.ended {
			t.then()
		}
	}
	all.open, all.abandoned = nil, true
}
