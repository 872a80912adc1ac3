// Package notify lets goroutines wait for state to change, and give up when a
// context ends, which sync.Cond cannot.
package notify

import (
	"context"
	"sync"
	"time"
)

// A Signal wakes everyone who waits for the next change. Its zero value is ready.
type Signal struct {
	mu   sync.Mutex
	next chan struct{}
}

// Next returns a channel that the next Broadcast closes. Take it before
// looking at the state.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = make(chan struct{})
	}
	return s.next
}

// Broadcast announces a change.
func (s *Signal) Broadcast() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next != nil {
		close(s.next)
		s.next = nil
	}
}

// Until calls done now and after each change, until it returns true or ctx ends.
func (s *Signal) Until(ctx context.Context, done func() bool) error {
	for {
		next := s.Next()
		if done() {
			return nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Await waits until done is closed or ctx ends.
func Await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Sleep waits for a while, or until ctx ends.
func Sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

var firstBeat = time.Now()

// UntilBeat returns the time to the next multiple of a period, counted from the process's start.
func UntilBeat(period time.Duration) time.Duration { return period - time.Since(firstBeat)%period }

// SleepToBeat waits that long, or until ctx ends. It is for loops that run all day.
// Those then wake their process together, and waking it costs more than most of them do.
func SleepToBeat(ctx context.Context, period time.Duration) { Sleep(ctx, UntilBeat(period)) }
