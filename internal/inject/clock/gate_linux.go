package clock

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// CloseGate makes the requests that a breakpoint waits for stay at their services' entries until a fleet time. Zero opens the gate.
func (p *Page) CloseGate(until int64) {
	if until != 0 {
		p.mu.Lock()
		until += p.slot(atomic.LoadUint64(&p.mem.control)).offsets[unix.CLOCK_MONOTONIC]
		p.mu.Unlock()
	}
	atomic.StoreInt64(&p.mem.gateOpens, until)
}

// TakeKnock returns the key of the last such request to have come since the last call, or zero. It rings the bell as it comes.
func (p *Page) TakeKnock() uint64 { return atomic.SwapUint64(&p.mem.knock, 0) }
