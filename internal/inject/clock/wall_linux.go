package clock

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// wallClocks are those that tell the time of day.
var wallClocks = []int{unix.CLOCK_REALTIME, unix.CLOCK_REALTIME_COARSE, unix.CLOCK_REALTIME_ALARM, unix.CLOCK_TAI}

// Repaid returns how far the wall clock is ahead of fleet time.
func (p *Page) Repaid() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.slot(atomic.LoadUint64(&p.mem.control)).offsets[unix.CLOCK_REALTIME]
}

// SetRepaid steps the wall clock to that far ahead of fleet time. The curve, any hold and the monotonic clocks stay as they are.
// It must not overlap an Update or a Release.
func (p *Page) SetRepaid(repaid int64) error {
	_, err := p.publish(p.Curve().Through, nil, repaid-p.Repaid())
	return err
}
