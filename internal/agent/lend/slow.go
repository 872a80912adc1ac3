package lend

import (
	"cmp"
	"fmt"
	"maps"
	"sync"
	"time"

	"lull.example/lull/internal/hostapi"
)

// A process is not forked for shortestRest after a slow fork, since its host may only have been busy. Each further one makes that four times as long.
const shortestRest, longestRest = time.Minute, time.Hour

// slowForks remembers the members whose forks took longer than a thread may wait. Its zero value is ready.
type slowForks struct {
	mu   sync.Mutex
	last map[uint64]slowFork // by incarnation
}

type slowFork struct {
	at         time.Time
	took, rest time.Duration
}

func (s *slowForks) note(incarnation uint64, took time.Duration, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = map[uint64]slowFork{}
	}
	maps.DeleteFunc(s.last, func(_ uint64, old slowFork) bool { return now.Sub(old.at) > 4*old.rest })
	s.last[incarnation] = slowFork{now, took, min(max(shortestRest, 4*s.last[incarnation].rest), longestRest)}
}

func (s *slowForks) check(incarnation uint64, now time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.last[incarnation]; now.Before(last.at.Add(last.rest)) {
		return fmt.Errorf("its last fork took %d ms", last.took.Milliseconds())
	}
	return nil
}

// parkLimit is how long the fleet lets a thread wait for a snapshot. Only its breakpoints tell.
func (a *Copies) parkLimit() (limit time.Duration) {
	for _, intent := range a.orders.Get().Intents.ByID {
		limit = max(limit, intent.ParkLimit())
	}
	return cmp.Or(limit, hostapi.Intent{}.ParkLimit())
}
