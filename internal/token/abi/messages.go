package abi

// The sender of a message does not wait, so its call record is soon used again. It leaves
// a note in its process's outbox, and the message's token names that note.

// Bits of LullCore.Wanted.
const (
	LullWantsAll         = 1 << iota // some breakpoint shows the callers of any request
	LullWantsTraced                  // some breakpoint picks a trace id
	LullWantsErrors                  // some breakpoint is at "error"
	LullWantsClearStacks             // some breakpoint is for only some requests
)

// LullWantsOwner is the bit that says that some breakpoint picks a tag, or has a selector of that number. They share the bits.
func LullWantsOwner(tag uint32) uint64 { return 1 << (4 + tag%60) }

const (
	// LullMessageBit is set in the ID of a message, and in no call's. The index of the
	// sender's stack follows, and then the message's number.
	LullMessageBit = 1 << (LullRecordBits + LullSequenceBits - 1)
	LullNumberBits = 35
	LullMaxStacks  = LullMessageBit >> LullNumberBits
	// LullMaxNotes is how many messages a process remembers the request of.
	LullMaxNotes = 1 << 15
	// LullStackDepth bounds a sender's stack.
	LullStackDepth = 63
)

// LullStepped is the highest bit of a message's number. It is set if a step follows the message.
const LullStepped = 1 << (LullNumberBits - 1)

// LullSteppedNumber puts the second and third bytes of a step's mark in a message's number. A
// token has only the first, and a stored message may come again when a later step has the same.
func LullSteppedNumber(number, mark uint64) uint64 {
	const counted = LullStepped >> 16
	return LullStepped | uint64(uint16(mark>>8))*counted | number%counted
}

// A LullOutbox is what a process remembers of its messages.
type LullOutbox struct {
	Count uint64
	// Notes is a ring, by the message's number.
	Notes [LullMaxNotes]LullNote
	// Stacks is a hash table of distinct stacks, so none is ever forgotten. The first stays empty, for those that do not fit.
	Stacks [LullMaxStacks]LullStack
}

// A LullNote says for which request a message was sent.
type LullNote struct {
	// ID is the message's. It is written last.
	ID      uint64
	Serving *LullInbound
	Sender  uintptr // its g
	// Proven is as in a LullCall. Handles says that the sender was Serving's handler.
	Proven, Handles bool
}

// A LullStack has return addresses, innermost first, and then zeros. The first is written last.
type LullStack struct {
	Hash    uint64
	Returns [LullStackDepth]uintptr
}

// LullStackOf takes a message's ID.
func LullStackOf(id uint64) uint64 { return id >> LullNumberBits % LullMaxStacks }
