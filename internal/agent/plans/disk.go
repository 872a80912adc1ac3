package plans

import (
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
)

// diskPatience is far longer than a sound disk takes for a write that is not synced.
const diskPatience = 2 * time.Second

// A disk changes files in order. Arming does not wait for one that has stalled.
type disk struct {
	stall notify.Stall

	mu   sync.Mutex
	last chan struct{} // closed once the latest change is made
}

func (d *disk) change(do func()) {
	done := make(chan struct{})
	d.mu.Lock()
	before := d.last
	d.last = done
	d.mu.Unlock()
	go func() {
		defer close(done)
		if before != nil {
			<-before
		}
		do()
	}()
	d.stall.Await(done, diskPatience)
}
