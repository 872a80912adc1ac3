package token

import (
	"io"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

func (p *Process) holdAddr(r Request) uint64 {
	return r.Handler.Addr + p.core.stateOffset + uint64(unsafe.Offsetof(abi.LullG{}.Hold))
}

// HoldReply makes the server delay its reply to a request, which keeps the
// callers where they are, until ReleaseReply or for 20 ms. Only the goroutines
// that write the reply wait. Both are harmless once the request has ended.
func (p *Process) HoldReply(mem io.WriterAt, r Request) error { return p.setHold(mem, r, r.ID) }

// HoldRepliesUntil lets the waits that begin from now on last until a time of the process's monotonic clock.
func (p *Process) HoldRepliesUntil(mem io.WriterAt, until int64) error {
	return writeWord(mem, p.coreAddr+uint64(unsafe.Offsetof(abi.LullCore{}.HoldUntil)), uint64(until))
}

// IsReplyHeld reports whether a HoldReply has neither been ended nor run out.
func (p *Process) IsReplyHeld(r Request) bool {
	if r == (Request{}) {
		return false
	}
	held, err := readWord(p.mem, p.holdAddr(r))
	return err == nil && held == r.ID
}

// ReleaseReply ends a HoldReply.
func (p *Process) ReleaseReply(mem io.WriterAt, r Request) error {
	if !p.IsReplyHeld(r) {
		return nil // the g may serve, and be held for, a later request by now
	}
	return p.setHold(mem, r, 0)
}

func (p *Process) setHold(mem io.WriterAt, r Request, value uint64) error {
	if r == (Request{}) {
		return nil
	}
	return writeWord(mem, p.holdAddr(r), value)
}
