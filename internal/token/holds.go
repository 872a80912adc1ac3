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
func (p *Process) HoldReply(mem io.WriterAt, r Request) error {
	if p.IsReplyHeld(r) { // perhaps for longer
		return nil
	}
	return p.setHold(mem, r, r.ID)
}

// HoldReplyUntil lets the wait for a reply that is held last until a time of the process's monotonic clock.
func (p *Process) HoldReplyUntil(mem io.WriterAt, r Request, until int64) error {
	if !p.IsReplyHeld(r) {
		return nil
	}
	err := writeWord(mem, p.coreAddr+uint64(unsafe.Offsetof(abi.LullCore{}.HoldUntil)), uint64(until))
	if err != nil || !p.core.hasLongHolds {
		return err
	}
	return p.setHold(mem, r, ^r.ID)
}

// IsReplyHeld reports whether a HoldReply has neither been ended nor run out.
func (p *Process) IsReplyHeld(r Request) bool {
	if r == (Request{}) {
		return false
	}
	held, err := readWord(p.mem, p.holdAddr(r))
	return err == nil && (held == r.ID || held == ^r.ID)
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
