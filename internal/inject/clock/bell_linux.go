package clock

import (
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/futex"
)

//nolint:unused // the assembly uses them
const (
	futexWake       = futex.OpWake
	futexWaitBitset = futex.OpWaitBitset
)

// Bell returns how often the doorbell has rung. Read it, look for work, then
// pass it to WaitBell.
func (p *Page) Bell() uint32 { return atomic.LoadUint32(&p.mem.bell) }

// WaitBell returns the bell's count once it differs from seen, or after the
// timeout. It may return early. Several goroutines may wait at once.
func (p *Page) WaitBell(seen uint32, timeout time.Duration) uint32 {
	atomic.AddUint32(&p.mem.listeners, 1)
	defer atomic.AddUint32(&p.mem.listeners, ^uint32(0))
	futex.Wait(&p.mem.bell, seen, timeout)
	return p.Bell()
}

// Ring rings the doorbell, as a stub does. Use it to end a WaitBell.
func (p *Page) Ring() {
	atomic.AddUint32(&p.mem.bell, 1)
	if atomic.LoadUint32(&p.mem.listeners) != 0 {
		futex.Wake(&p.mem.bell, futex.Everyone)
	}
}
