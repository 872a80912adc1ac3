package abi

const (
	// LullMagic marks the LullCore in a binary's data section.
	LullMagic = "lull call record"
	// LullVersion changes whenever a layout in this file does.
	LullVersion = 3
)

// LullCore is the one root from which a process's call records are found.
type LullCore struct {
	Magic   [16]byte
	Version uint64
	// Incarnation is written by the agent before the first instruction.
	// Zero means that the process is not under lull.
	Incarnation uint64
	// Serves is set once the process has accepted a connection or a call. From
	// then on, a goroutine with no known request may still be working for one.
	Serves uint64

	// Offsets in runtime.g.
	StateOffset, GoidOffset, ParentGoidOffset, StatusOffset uint64
	// AllGs and AllGCount point at the runtime's table of goroutines, which only grows.
	AllGs     any
	AllGCount *uintptr
}

// LullG is the part of a goroutine's state that lies in its g: what the trap stub
// and channel operations need. A g of over 512 bytes is much slower to collect.
type LullG struct {
	// Serving is the request that this goroutine handles, or inherited on go.
	Serving *LullInbound
	// Hold is set by the agent to Serving.ID, to delay that request's reply.
	Hold uint64
	// Tag is the owner tag of Serving, and Sender is a hash of its ID.
	Tag    uint32
	Sender uint16
	// Sheltered is non-zero inside library code, whose channels hand over no work.
	Sheltered uint16
	// Record is nil for a system stack.
	Record *LullRecord
}

// LullRecord is the rest, and the call record: a goroutine waits on one call at a
// time, and the runtime never frees a g.
type LullRecord struct {
	// Call is the outbound call that this goroutine is inside.
	Call LullCall
	_    uint64
	// Parent is the g that started this one. It may have been reused since.
	Parent uintptr
	// Born is the ID of the request that started it, even if it has lost that since.
	Born uint64

	// Step is set by the agent to this goroutine's id, to mark its next call.
	// Stepped is then that call's ID.
	Step, Stepped uint64

	// Index is this g's place in the table. Sequence counts its calls and
	// Requests the ones it has served; both go on counting when the g is reused.
	Index, Sequence, Requests uint32
	// Handler is 1 if the server called Serving's handler on this goroutine.
	Handler uint32
	// Spawned is 1 if that handler has started a goroutine.
	Spawned uint32
	// Handoffs counts the times it may have been given another request's work.
	Handoffs uint32
	// Joins is odd while it waits on a WaitGroup. ParentJoins is the parent's
	// count when this goroutine started.
	Joins, ParentJoins uint32
	// Messages counts those it has read from a server's stream, each of which may
	// be a different request. ParentMessages is like ParentJoins.
	Messages, ParentMessages uint32
}

// LullCall is an outbound call.
type LullCall struct {
	// ID is record<<LullSequenceBits | sequence, and zero for no call.
	ID uint64
	// Serving is the request for which the call is made, if that is known.
	Serving *LullInbound
	// Stream is set if the caller can send more than one message.
	Stream *LullStream
	// Step is set if the call took the goroutine's step mark.
	Step bool
	// Sure is set if a handler or a context named Serving, and not only a go statement.
	Sure bool
}

// LullStream tells whether all of a stream's messages belong to one request.
type LullStream struct {
	Opener, Sender uint64
	Shared         uint32
}

// LullInbound is a request that the process received. It follows the parent
// context in the context that the handler is given.
type LullInbound struct {
	// Seal is the address of this value xor LullSeal.
	Seal uintptr
	// ID is unique within the process, and never zero.
	ID uint64
	// Handler is the handler's g. The handler has returned once that serves something else.
	Handler uintptr
	// Token has a zero Caller if the peer sent none.
	Token LullToken
}

// LullSeal lets a reader tell a LullInbound from other memory.
const LullSeal = 0x6c756c6c
