package outbox

import (
	"errors"
	"time"

	"lull.example/lull/internal/hostapi"
)

// stallTime is how long a write may take before the disk counts as failed.
const stallTime = 2 * time.Second

var errStalled = errors.New(hostapi.DiskStalled)

// unlessStalled stops waiting for a write that takes too long, and begins no other until that has ended. So the write must be one that may be repeated.
func (o *Outbox) unlessStalled(write func() error) error {
	if o.overdue.Load() > 0 {
		return errStalled
	}
	var err error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		err = write()
	}()
	select {
	case <-ended:
		return err
	case <-time.After(stallTime):
	}
	o.overdue.Add(1)
	o.Changed.Broadcast()
	go func() {
		<-ended
		o.overdue.Add(-1)
		o.Touch()
	}()
	return errStalled
}
