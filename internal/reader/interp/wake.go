package interp

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/target"
)

// Here a Copy is given goroutines to run that none of its own has woken.

// ErrNoReader says that no goroutine was waiting to read from a connection.
var ErrNoReader = errors.New("no goroutine was waiting to read from that connection")

// Deliver brings bytes, and perhaps their end, to the connection that has a local port, and wakes the goroutine that waits to read from it.
func (c *Copy) Deliver(port uint16, data []byte, thenCloses bool) error {
	const ready, deepest = 1, 6 // runtime.pdReady; frames
	parked, err := c.inStatus(goruntime.StatusWaiting, goruntime.StatusRunnable)
	if err != nil {
		return err
	}
	for _, g := range parked {
		for function, frame := range c.callersOf(g, deepest) {
			if function != "internal/poll.(*FD).Read" && function != "internal/poll.(*FD).RawRead" {
				continue
			}
			socket := c.peek(frame + 2*wordSize) // its receiver, which it needs again after the wait
			if poll := c.peekField(socket, pollFD, "pd"); c.isSocket(socket) && c.addressOf(socket, "laddr").Port() == port {
				return c.try(func() {
					fd := c.descriptorOf(socket)
					if c.files[fd], c.inbox[fd] = socket, data; thenCloses {
						c.ended = &fd
					}
					c.setWord(c.field(poll, "pollDesc", "rg"), ready)
					c.wake(g)
				})
			}
		}
	}
	return ErrNoReader
}

// WakeRunnable lets some of the goroutines run that were only waiting for a thread as the process was copied: those that
// the Request has started, those that are named, and those that are in a function. It reports whether there were any.
func (c *Copy) WakeRunnable(named []uint64, function string) (woke bool, _ error) {
	const deepest = 12
	runnable, err := c.inStatus(goruntime.StatusRunnable)
	for _, g := range runnable {
		isWanted := slices.Contains(named, g) || c.Request != 0 && c.servedBy(g) == c.Request
		for caller := range c.callersOf(g, deepest) {
			isWanted = isWanted || caller == function && function != ""
		}
		if isWanted && err == nil {
			woke, err = true, c.try(func() { c.wake(g) })
		}
	}
	return woke, err
}

func (c *Copy) wake(g uint64) {
	c.setStatus(g, goruntime.StatusRunnable)
	c.runnable = append(c.runnable, g)
}

// inStatus lists the goroutines that have any of some statuses. It leaves out those that a partial copy lacks.
func (c *Copy) inStatus(statuses ...uint32) (list []uint64, _ error) {
	const most = 1 << 20
	all := c.symbol("runtime.allgs")
	table := make([]byte, min(c.peek(all+wordSize), most)*wordSize)
	if err := c.ReadOver(c.source, table, c.peek(all)); err != nil && !errors.Is(err, target.ErrNotCaptured) {
		return nil, err
	}
	var records []target.Range
	for pointer := range slices.Chunk(table, wordSize) {
		if g := binary.LittleEndian.Uint64(pointer); g != 0 && !c.isOwn(g) {
			records = append(records, target.Range{Addr: g, Size: pageSize})
		}
	}
	c.source.Prefetch(slices.Clone(records))
	for _, record := range records {
		if slices.Contains(statuses, uint32(c.peekField(record.Addr, "runtime.g", "atomicstatus"))&^goruntime.StatusScanBit) {
			list = append(list, record.Addr)
		}
	}
	return list, nil
}

// callersOf yields the names of a parked goroutine's innermost functions, each with its frame pointer.
func (c *Copy) callersOf(g uint64, deepest int) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		saved, _ := c.program.layout("runtime.g", "sched") // with none, the copy could not have been made
		at, frame := c.peekField(g+saved, "runtime.gobuf", "pc"), c.peekField(g+saved, "runtime.gobuf", "bp")
		for i := 0; i < deepest && frame != 0 && yield(c.process.Function(at), frame); i++ {
			at, frame = c.peek(frame+wordSize), c.peek(frame)
		}
	}
}
