package abi

const (
	// LullMagic marks the LullCore in a binary's data section.
	LullMagic = "lull call record"
	// LullAlarmMagic marks there the two words in which the agent leaves an inherited alarm: its deadline and its interval.
	LullAlarmMagic = "lull alarm words"
	// LullUnhooked marks there each line that names a transport which the hooks did not fit.
	LullUnhooked = "lull has no hooks in "
	// LullVersion changes whenever a layout in this file does.
	LullVersion = 11
	// LullOldestVersion is that of the oldest snapshots. Since then fields have only been added, where there were zeros or at the end of LullCore.
	LullOldestVersion = 7
)

// LullCore is the one root from which a process's call records are found.
type LullCore struct {
	Magic   [16]byte
	Version uint64
	// Incarnation is written by the agent before the first instruction.
	// Zero means that the process is not under lull.
	Incarnation uint64
	// Traces is set once a request has come with a trace id.
	Traces uint64
	// Serves is set once the process has accepted a connection or a call, or has read from a
	// peer outside any call. From then on, a goroutine with no known request may still be working for one.
	Serves uint64
	// Step is the mark of a step that is under way here, or zero if there is none.
	Step uint64
	// Awaiting counts the entries of Awaited.
	Awaiting uint64

	// Offsets in runtime.g.
	StateOffset, GoidOffset, StatusOffset uint64
	// AllGs and AllGCount point at the runtime's table of goroutines, which only grows.
	AllGs     any
	AllGCount *uintptr

	// Awaited has calls of that step's request that were made before it began. They count as marked when they come in.
	Awaited *[LullMaxAwaited]LullLink

	// TagKey is written by the agent. While it is zero, calls carry no tag.
	TagKey LullTagKey

	// Marked has the last calls that carried a step's mark, and Marks counts all of them.
	Marked *[LullMaxMarked]LullMarkedCall
	Marks  uint64

	// Wanted is written by the agent. It says which messages a breakpoint could use, besides tagged ones.
	Wanted uint64
	// Outbox is nil until a message has been given a token.
	Outbox *LullOutbox
	// Fetches is set once a call of the process's own has ended, or it has called C. Either may have brought it work.
	Fetches uint64
	// CallLog is the address of the LullCallLog, or zero.
	CallLog uintptr

	// Tags is set once a request has come with a tag, or has been picked.
	Tags uint64
	// Forbidden is written by the agent. It is the address of a bit for each system call that seccomp forbids, or zero.
	Forbidden uintptr
	_         [5]uint64 // keeps the next fields where stored snapshots have them
	// HoldUntil is written by the agent. A reply that is held may wait until this time of the monotonic clock, if that is longer than usual.
	HoldUntil uint64
	// Steps has the marks of all those steps, by their low bytes. No other mark means anything.
	Steps *LullSteps

	Clock LullClock
}

// A LullClock says how to read the fleet's clock while that runs at the real rate. The agent fills it in.
type LullClock struct {
	// Control is the address of a word in the host's clock page. A reading counts only if
	// that word has none of the bits of Closed, and is the same before and after.
	Control, Closed uint64
	// Real is the address of the kernel's clock_gettime.
	Real uint64
	// Seconds and Nanoseconds are the addresses of two arrays of int64, by clock id. They have what to add
	// to the kernel's monotonic clock. The control word's bits under Slot are added to both addresses.
	Seconds, Nanoseconds, Slot uint64
}

// LullSteps is a table of marks.
type LullSteps [256]uint64

// A LullMarkedCall lets a step name the servers that it could not enter.
type LullMarkedCall struct {
	ID, Step uint64
	To       LullAddress
}

// A LullAddress is the text of a network address, cut short or padded with zeros.
type LullAddress [60]byte

const (
	// LullMaxAwaited bounds LullCore.Awaited.
	LullMaxAwaited = 256
	// LullMaxMarked bounds LullCore.Marked.
	LullMaxMarked = 32
	// LullHeirs, added to a goroutine's mark, passes that on to the goroutines that it starts.
	LullHeirs = 1 << 63
)

// LullG is the part of a goroutine's state that lies in its g: what the trap stub
// needs. A g of over 512 bytes is much slower to collect.
type LullG struct {
	// Serving is the request that this goroutine handles, or else the one that started it.
	Serving *LullInbound
	// Hold is set by the agent to Serving.ID, to delay that request's reply. The complement of that lets the delay last until LullCore.HoldUntil.
	Hold uint64
	// Tag is the owner tag of Serving. Only where a handler runs does it prove whose work this is.
	Tag uint32
	// Sheltered is non-zero inside library code, whose goroutines belong to no request.
	Sheltered uint16
	// Acting is set while it runs a handler for Serving, whose server called that on another goroutine.
	Acting bool
	// Jobs has LullGotJob and LullHasJob, so that most uses of a channel need not touch the record. It also has LullInTurn.
	Jobs uint8
	// Record is nil for a system stack.
	Record *LullRecord
}

// LullRecord is the rest, and the call record: a goroutine waits on one call at a
// time, and the runtime never frees a g. It holds only what the hooks saw happen.
type LullRecord struct {
	// Serving a request or making a call touches only this first line of the cache.

	// Call is the outbound call that this goroutine is inside.
	Call LullCall
	// Heard is the request that this goroutine is about to serve, if its peer sent a token.
	Heard *LullInbound
	// Step is set by the agent to a step's mark, which this goroutine's calls then carry.
	Step uint64
	// Index is this g's place in the table. Sequence counts its calls, and goes on when the g is reused.
	Index, Sequence uint32
	// Turn changes when the g is known to go on to other work: it ends, begins or ends
	// a request, reads a server stream's next message, or calls with another request's context.
	Turn uint32
	// Handler is set if the server called Serving's handler on this goroutine.
	Handler bool
	// Spawned is set if that handler has started a goroutine.
	Spawned bool
	// Messages counts, up to 2, those that the handler has read from a server's stream.
	Messages uint8
	// Started is set if Starter is this goroutine's.
	Started bool

	// Starter is the goroutine that started this one, as it was then.
	Starter LullMoment
	// Named is the ID of the last request that a call's context named.
	Named uint64
	// Open is a ring of the calls that this g has left open, and of entries that are free.
	Open *LullOpen
	// Joins is odd while it waits on a WaitGroup.
	Joins uint32
	// Method is that of the last gRPC call that it served, and MethodFor the low half of that call's ID.
	MethodFor uint32
	Method    *LullMethod
	// Passed stands for a panic that has been reported, and that has left a handler on a goroutine which this one started.
	Passed uintptr

	// Got is the goroutine that sent the value which it last received from a channel, and GotFrom that channel.
	Got     LullMoment
	GotFrom uintptr
	// Job is the goroutine that sent the value which this turn of a worker's loop is for, and JobFrom the channel.
	Job     LullMoment
	JobFrom uintptr
	// Stores is set inside a publish that a stream will acknowledge or refuse.
	Stores bool
	// Logging is the number in the LullCallLog of the call that it is making, or zero.
	Logging uint64
	// Answer is nil until it has worked for a request while some breakpoint waited for errors.
	Answer *LullAnswer

	// Asked is zero unless a server has called a handler on this goroutine.
	Asked LullAsked
	// Sample is the address of this g's LullSample, or zero.
	Sample uintptr
}

// LullAsked says what a request asks for, and since when.
type LullAsked struct {
	// Since is on the process's monotonic clock. It is written last.
	Since int64
	// Verb is HTTP's method, and empty for gRPC.
	Verb, Path string
}

// A LullSample is where a goroutine was when it was last preempted.
type LullSample struct {
	// Writes is odd while the rest is being written. Turn is the record's.
	Writes, Turn uint32
	At           int64
	// Returns has return addresses, innermost first, and then zeros.
	Returns [LullStackDepth]uintptr
}

// A LullAnswer has what is shown if a request fails.
type LullAnswer struct {
	// For is that request's ID.
	For uint64
	// Complaint is the text of the error with which its handler is about to answer.
	Complaint string
	Failed    bool
	// Made has the last errors that the goroutine has made, oldest first.
	Made [8]LullMadeError
}

// A LullMadeError is the text of an error, and the return addresses of the calls that made it.
type LullMadeError struct {
	Text    string
	Returns [8]uintptr
}

// Bits of LullG.Jobs. Each of the first two says that two fields of the record count.
const (
	LullGotJob = 1 << iota
	LullHasJob
	// LullInTurn says that the goroutine handles a message, with a token or without, or was started while one was handled.
	LullInTurn
)

// LullMethod is what a gRPC server has registered for a method.
type LullMethod struct {
	// Code is the entry of the function that the server calls. Service is the data word of the value whose method that calls in turn.
	Code, Service uintptr
	// Streams is 1 if the method is registered as a stream.
	Streams uintptr
	// ServiceType is the type word of the value that Service is from.
	ServiceType uintptr
}

// LullMoment is a goroutine at one point of its work. It is still on that work
// while its record has the same Turn.
type LullMoment struct {
	G           uintptr
	Turn, Joins uint32
}

// LullCall is an outbound call.
type LullCall struct {
	// ID is record<<LullSequenceBits | sequence, and zero for no call.
	ID uint64
	// Serving is the request for which the call is made, or else the one that started its goroutine.
	Serving *LullInbound
	// Open is set if the call can go on while no goroutine is inside it.
	Open *LullOpen
	LullCallTraits
}

// LullCallTraits is the rest of a LullCall. The compiler keeps a struct in registers only if it has at most four fields.
type LullCallTraits struct {
	// Step is the low byte of the mark that the call carries, or zero.
	Step uint8
	// Proven is set if a context or the handler's own goroutine named Serving.
	Proven bool
	// Sends is set if the caller can send more than one message.
	Sends bool
	// Span stands for the traceparent that the call carries, and is zero if it has none.
	Span uint32
}

// LullOpen is a stream or a response body that has not ended.
type LullOpen struct {
	// ID is the call's. It is zero once that has ended, and the entry is then used again.
	ID      uint64
	Next    *LullOpen
	Serving *LullInbound
	// Opener and Sender name the work that opened the stream and first sent on it.
	Opener, Sender uint64
	// Goroutine and Turn are the opener's.
	Goroutine uint64
	Turn      uint32
	// Shared is 1 if other work has used the stream.
	Shared uint32
	// Relayed is 1 if nothing proves that each message was sent for Serving.
	Relayed uint32
	Proven  bool
	Span    uint32
}

// LullInbound is a request that the process received. It holds no pointer, so a
// goroutine that outlives the request keeps nothing else alive.
type LullInbound struct {
	// Seal is the address of this value xor LullSeal.
	Seal uintptr
	// ID is unique within the process, and never zero. It may have flags.
	ID uint64
	// Handler is the handler's g. The handler has returned once that serves something else.
	Handler uintptr
	// Token has a zero Caller if the peer sent none.
	Token LullToken
}

// LullTraceID is a W3C trace id, high half first.
type LullTraceID [2]uint64

// LullTracedInbound is a request that has a trace id or picks. Only those take the room.
type LullTracedInbound struct {
	Request LullInbound
	Trace   LullTraceID
	Picks   LullPicks
}

// LullRelayedInbound is a request whose token came in a tracestate that its peer's hooks did not write.
type LullRelayedInbound struct {
	Traced LullTracedInbound
	// Span is the caller's own if only proxies lie between. A service that traces begins another.
	Span uint32
	Peer LullAddress
}

// A LullVia says how a request came.
type LullVia uint8

// Ways for a request to come.
const (
	LullViaCall     LullVia = iota
	LullViaState            // so it is part of a LullRelayedInbound
	LullViaQueue            // in a message that nobody need wait for
	LullViaProposal         // as an entry of this process's replicated log
)

// LullViaOf takes a request's ID.
func LullViaOf(id uint64) LullVia { return LullVia(id >> lullViaShift & 7) }

// Flags returns the part of an ID that LullViaOf reads.
func (via LullVia) Flags() uint64 { return uint64(via) << lullViaShift }

// Flags in a request's ID.
const (
	lullViaShift = 57
	// LullFlags covers them all.
	LullFlags = 1<<63 - LullPicked
	// LullPicked says that it is part of a LullTracedInbound that has picks.
	LullPicked = 1 << 56
	// LullTaken says that it stands for a message, which its goroutine works on for a while.
	LullTaken = 1 << 60
	// LullTraced says that it is part of a LullTracedInbound that has a trace id.
	LullTraced = 1 << 62
	// LullHijacked says that its handler has taken over the connection. Nothing says whose messages come on that.
	LullHijacked = 1 << 61
)

// LullCarrier follows the parent context in the context that a handler is given.
type LullCarrier struct {
	// Seal is Request's.
	Seal    uintptr
	Request *LullInbound
}

// LullMaxContextDepth bounds a walk from a context up to its carrier.
const LullMaxContextDepth = 256

// LullSeal lets a reader tell a request from other memory.
const LullSeal = 0x6c756c6c

// A goroutine marks the last stack that it left of each of these sizes: 2 KiB, 4 KiB and so on.
const (
	LullSmallestStack = 2 << 10
	LullStackSizes    = 6
)

// LullStackMark is never zero. Addresses that are 64 MiB apart have the same mark.
func LullStackMark(start uint64) uint16 { return uint16(start/LullSmallestStack)<<1 | 1 }

// LullMayBeInStack reports whether an address may lie in a stack with that mark and size.
func LullMayBeInStack(addr uint64, mark uint16, size uint64) bool {
	return mark != 0 && uint64(LullStackMark(addr)-mark)>>1 < size/LullSmallestStack
}

// LullFrameMark names a frame by its goroutine, and by how far its stack pointer is below the stack's top. Neither
// changes when the stack moves. Functions keep it as a pointer, so it is far above any address that the runtime would look into.
func LullFrameMark(goroutine, depth uint64) uint64 { return 1<<62 | goroutine%(1<<30)<<32 | depth }

// A LullKeptSite is a place at which a breakpoint's condition follows a pointer that its function is done with.
type LullKeptSite struct{ PC, Breakpoint uint64 }

// LullKeptSites is how many of those the runtime has room for.
const LullKeptSites = 64
