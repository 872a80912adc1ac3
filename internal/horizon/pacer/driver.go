package pacer

import (
	"math"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/horizon"
)

// A machine is either side of the protocol.
type machine interface {
	Receive(*horizon.Message)
	Tick()
	Due() int64
}

// A driver feeds a machine with messages and time, one call at a time.
type driver struct {
	link    *link
	machine machine
	real    func() int64
	settled func() // runs under the lock after each change

	mu      sync.Mutex
	closed  bool
	alarm   *alarm
	armed   int64
	workers sync.WaitGroup
}

func (d *driver) start() (err error) {
	if d.alarm, err = newAlarm(); err != nil {
		return err
	}
	ring := func() { d.do(func() { d.armed = math.MaxInt64 }) }
	ring()
	d.workers.Go(func() { d.alarm.each(ring) })
	d.workers.Go(func() {
		var m horizon.Message
		d.link.receive(func(datagrams [][]byte) {
			d.do(func() {
				for _, datagram := range slices.Backward(datagrams) { // after a stall, the newest makes the others needless
					if d.link.open(datagram, &m) {
						d.machine.Receive(&m)
					}
				}
			})
		})
	})
	return nil
}

// do runs f on the machine, then whatever is due. It does nothing after close.
func (d *driver) do(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return
	}
	f()
	d.machine.Tick()
	// A timer that fires early is cheaper than one that is moved with each grant.
	if due := d.machine.Due(); due < d.armed {
		d.armed = due
		d.alarm.set(time.Duration(due - d.real()))
	}
	d.settled()
}

// SetKey changes the fleet's key. Until the others have changed theirs, datagrams count as lost.
func (d *driver) SetKey(key Key) { d.link.setKey(key) }

func (d *driver) close() error {
	d.mu.Lock()
	wasClosed := d.closed
	d.closed = true
	d.mu.Unlock()
	if wasClosed {
		return nil
	}
	d.alarm.close()
	err := d.link.conn.Close()
	d.workers.Wait()
	return err
}
