package rpc

import (
	"sync/atomic"
	"time"
)

// recentCalls has the lengths of the last few calls that a server answered.
type recentCalls struct {
	count   atomic.Uint32
	lengths [16]atomic.Int64
}

func (r *recentCalls) add(length time.Duration) {
	r.lengths[r.count.Add(1)%uint32(len(r.lengths))].Store(int64(length))
}

// RoundTrip estimates the time to the server and back, by the shortest of its recent calls. It is zero before the first, and for a group.
func (c *Client) RoundTrip() (shortest time.Duration) {
	for i := range c.line.recent.lengths {
		length := time.Duration(c.line.recent.lengths[i].Load())
		if shortest == 0 || length != 0 && length < shortest {
			shortest = length
		}
	}
	return shortest
}
