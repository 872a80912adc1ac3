package token

import (
	"io"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// What the agent writes into call records: the hold on a reply, and the mark of a step.

func (p *Process) holdAddr(r Request) uint64 {
	return r.Handler.Addr + p.core.stateOffset + uint64(unsafe.Offsetof(abi.LullG{}.Hold))
}

// HoldReply makes the server delay its reply to a request, which keeps the
// callers where they are, until ReleaseReply or for 20 ms. Only the goroutines
// that write the reply wait. Both are harmless once the request has ended.
func (p *Process) HoldReply(mem io.WriterAt, r Request) error { return p.setHold(mem, r, r.ID) }

// ReleaseReply ends a HoldReply.
func (p *Process) ReleaseReply(mem io.WriterAt, r Request) error {
	if r == (Request{}) {
		return nil
	}
	held, err := readWord(p.mem, p.holdAddr(r))
	if err != nil || held != r.ID {
		return err // the g may serve, and be held for, a later request by now
	}
	return p.setHold(mem, r, 0)
}

func (p *Process) setHold(mem io.WriterAt, r Request, value uint64) error {
	if r == (Request{}) {
		return nil
	}
	return writeWord(mem, p.holdAddr(r), value)
}

// MarkStep marks the next call that g makes, so that whichever process gets it
// calls StepFunction before the handler.
func (p *Process) MarkStep(mem io.WriterAt, g Goroutine) error {
	if err := p.writeRecord(mem, g, unsafe.Offsetof(abi.LullRecord{}.Stepped), 0); err != nil {
		return err
	}
	return p.writeRecord(mem, g, unsafe.Offsetof(abi.LullRecord{}.Step), g.ID)
}

// UnmarkStep takes back a mark that no call has used.
func (p *Process) UnmarkStep(mem io.WriterAt, g Goroutine) error {
	return p.writeRecord(mem, g, unsafe.Offsetof(abi.LullRecord{}.Step), 0)
}

// Stepped returns the call that took g's mark, or the zero Link if none has.
func (p *Process) Stepped(g Goroutine) (Link, error) {
	r, err := p.readRecord(g.Addr)
	return p.link(r.stepped), err
}

func (p *Process) writeRecord(mem io.WriterAt, g Goroutine, offset uintptr, value uint64) error {
	r, err := p.readRecord(g.Addr)
	if err != nil || r.addr == 0 {
		return err
	}
	return writeWord(mem, r.addr+uint64(offset), value)
}
