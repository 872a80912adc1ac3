package cputicks

import (
	"bytes"
	"encoding/binary"
)

// An idle Go program gives epoll the time to its next timer, which the kernel counts as real time. A catch-up
// runs the clock 4% fast, so runtime.netpoll is made to ask for that much less. It waits again if it wakes early.
const fleetPart, realPart = 26, 25

// runtime.netpoll is known by its constants, in this order.
var (
	pollLeast = []byte("\x48\x3d\x40\x42\x0f\x00") // CMPQ AX, $1e6: a shorter wait takes one millisecond
	pollMost  = binary.LittleEndian.AppendUint64(nil, 1e15)
	// It divides by 1e6 by multiplying with one of these. Their top bits stay as they are when they are scaled.
	pollFactors = []uint64{0x8637bd05af6c69b6, 0x431bde82d7b634db}
)

// pollReach is the most that lies between two of them.
const pollReach = 48

type patch struct {
	at   uint64
	code []byte
}

// shortenPoll returns the patches for runtime.netpoll, if it is in some code. The first is harmless without the second.
func shortenPoll(code []byte, address uint64) []patch {
	least := find(code, pollLeast, pollMost, pollReach)
	if least < 0 {
		return nil
	}
	for _, factor := range pollFactors {
		if i := bytes.Index(code[least:min(len(code), least+2*pollReach)], binary.LittleEndian.AppendUint64(nil, factor)); i >= 0 {
			return []patch{
				{address + uint64(least) + 2, binary.LittleEndian.AppendUint32(nil, 1e6*fleetPart/realPart+1)}, // so that no wait becomes a spin
				{address + uint64(least+i), binary.LittleEndian.AppendUint64(nil, factor/fleetPart*realPart)},
			}
		}
	}
	return nil
}
