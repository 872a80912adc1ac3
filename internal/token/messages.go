package token

// A message's token names a note in its sender's outbox. See package abi.

import (
	"io"
	"unsafe"

	"lull.example/lull/internal/token/abi"
)

// Wanted says which messages get a token, besides those of tagged requests and of a step's.
type Wanted uint64

// Bits of Wanted.
const (
	WantsAll    Wanted = abi.LullWantsAll
	WantsTraced Wanted = abi.LullWantsTraced
	// WantsErrors makes a handler that fails pass ErrorFunction.
	WantsErrors Wanted = abi.LullWantsErrors
	// WantsClearStacks keeps the contexts of earlier goroutines out of a handler's stack.
	WantsClearStacks Wanted = abi.LullWantsClearStacks
)

// WantsOwner makes the sender of a message with a tag pass StepFunction, with the message's ID, so that it can be copied.
func WantsOwner(tag Tag) Wanted { return Wanted(abi.LullWantsOwner(uint32(tag))) }

// SetWanted takes effect with the next message.
func (p *Process) SetWanted(mem io.WriterAt, wanted Wanted) error {
	if p.core.outdated {
		return ErrOtherVersion
	}
	return writeWord(mem, p.coreAddr+uint64(unsafe.Offsetof(abi.LullCore{}.Wanted)), uint64(wanted))
}

// A Sent is where a goroutine was as it sent a message. It has moved on since.
type Sent struct {
	Message uint64 // its ID
	// Returns has return addresses, innermost first. It is empty if the stack could not be kept.
	Returns []uint64
}

// IsCutShort reports whether outer frames may be missing.
func (s *Sent) IsCutShort() bool { return len(s.Returns) == abi.LullStackDepth }

// IsMessage reports whether the link names a message, and not a call.
func (l Link) IsMessage() bool { return l.wire().Call&abi.LullMessageBit != 0 }

// note is an abi.LullNote.
type note struct {
	id, sender uint64
	work       claim
	handles    bool
}

// resolveMessage returns the chain of the goroutine that waits for a message's answer, or else the stack that sent it.
func (p *Process) resolveMessage(link Link) (Chain, error) {
	if link.Incarnation != p.core.incarnation || p.core.outdated {
		return Chain{}, ErrReturned
	}
	outbox, err := readWord(p.mem, p.coreAddr+uint64(unsafe.Offsetof(abi.LullCore{}.Outbox)))
	if err != nil {
		return Chain{}, err
	}
	if outbox == 0 {
		return Chain{}, ErrReturned
	}
	id := link.wire().Call
	n, err := p.readNote(outbox, id)
	if err != nil {
		return Chain{}, err
	}
	if n.id == id {
		sender, err := p.readRecord(n.sender)
		if err != nil {
			return Chain{}, err
		}
		if sender.waitsOn(id) {
			return p.chainFrom(sender, n.work)
		}
	}
	sent, err := p.readSent(outbox, id)
	if err != nil || n.id != id { // so its request is forgotten
		return Chain{Sent: sent}, err
	}
	c, err := p.chain(nil, n.work)
	if c.Sent, c.Orphaned, c.Between = sent, false, nil; n.handles { // the frames that were kept are the handler's
		c.Goroutines, c.Returned, c.Disputed = nil, false, c.Unproven
	}
	return c, err
}

func (p *Process) readNote(outbox, id uint64) (note, error) {
	var n abi.LullNote
	at := outbox + uint64(unsafe.Offsetof(abi.LullOutbox{}.Notes)) + id%abi.LullMaxNotes*uint64(unsafe.Sizeof(n))
	b, err := readBlock(p.mem, at, unsafe.Sizeof(n))
	if err != nil {
		return note{}, err
	}
	return note{
		id:      b.u64(unsafe.Offsetof(n.ID)),
		sender:  b.u64(unsafe.Offsetof(n.Sender)),
		work:    claim{request: b.u64(unsafe.Offsetof(n.Serving)), proven: b[unsafe.Offsetof(n.Proven)] != 0},
		handles: b[unsafe.Offsetof(n.Handles)] != 0,
	}, nil
}

func (p *Process) readSent(outbox, id uint64) (*Sent, error) {
	var s abi.LullStack
	at := outbox + uint64(unsafe.Offsetof(abi.LullOutbox{}.Stacks)) + abi.LullStackOf(id)*uint64(unsafe.Sizeof(s))
	b, err := readBlock(p.mem, at+uint64(unsafe.Offsetof(s.Returns)), unsafe.Sizeof(s.Returns))
	if err != nil {
		return nil, err
	}
	sent := &Sent{Message: id}
	for ; len(b) > 0 && b.u64(0) != 0; b = b[wordSize:] {
		sent.Returns = append(sent.Returns, b.u64(0))
	}
	return sent, nil
}
