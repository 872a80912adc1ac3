package hotline

import (
	"sync"
	"time"
)

// brakeTime keeps the horizon engaged for the next burst, which is then erased from its start.
const brakeTime = 3 * time.Second

// A Brake engages the horizon for a host's bursts, if no stopping breakpoint does. Its zero value is off.
type Brake struct {
	Budget Budget // for the brake and the holds alike

	mu        sync.Mutex
	end       *time.Timer
	prolonged time.Time
}

// Prolong keeps the brake on if it is, and otherwise puts it on if that is needed.
func (b *Brake) Prolong(isNeeded bool, putOn func() (release func())) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.end != nil && b.end.Stop() {
		b.end.Reset(brakeTime)
		if idle := time.Since(b.prolonged); idle > burstTime { // a burst pays for its own time
			b.payFor(idle)
		}
	} else if isNeeded {
		over := make(chan struct{})
		b.end = time.AfterFunc(brakeTime, func() { close(over) })
		go func() {
			defer putOn()()
			<-over
			b.payFor(brakeTime)
		}()
	}
	b.prolonged = time.Now()
}

// payFor spends what a braked clock, at a quarter of its rate, loses in some time.
func (b *Brake) payFor(braked time.Duration) { b.Budget.spend(braked * 3 / 4) }
