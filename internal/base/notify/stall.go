package notify

import (
	"sync"
	"time"
)

// A Stall lets callers wait for work that is done in order, such as writes, until one piece is overdue.
// Nobody then waits before that piece is done. Its zero value is ready for use.
type Stall struct {
	mu      sync.Mutex
	overdue <-chan struct{}
}

// Await waits until done is closed, for at most some time.
func (s *Stall) Await(done <-chan struct{}, limit time.Duration) {
	if s.lasts() {
		return
	}
	select {
	case <-done:
	case <-time.After(limit):
		s.mu.Lock()
		defer s.mu.Unlock()
		s.overdue = done
	}
}

func (s *Stall) lasts() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.overdue:
		return false
	default:
		return s.overdue != nil
	}
}
