// Package trap puts breakpoints in a Go process with no tracer attached.
//
// A stub in front of Go's signal handler catches each trap, tests its
// conditions, records the hit in a file that the process shares with the agent,
// parks the thread if asked to, and runs the displaced instruction out of line.
// Every wait in the stub ends by itself, so a dead agent leaves harmless traps.
//
// Install puts the stub in at a process's exec stop. The Process that it returns
// is the agent's side: Arm and Disarm, then Hits, Registers, Release and Ack.
package trap

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/token"
)

// Errors from Install. After any of them, the process is untouched and runs as usual.
var (
	ErrNotGo    = errors.New("breakpoints need a Go program, and this is not one")
	ErrEmbedded = errors.New("its Go code is linked into a C program, where a trap would be fatal; it still pauses with the fleet")
	ErrStripped = errors.New("the binary has no symbols: rebuild it without -ldflags=-s and -w, and do not strip it")
)

// Errors from a Process.
var (
	ErrExited    = errors.New("the process has exited")
	ErrSandboxed = errors.New("its seccomp filter forbids a system call that a breakpoint needs; allow rt_sigprocmask, sigaltstack, getpid, gettid and futex")
	ErrNotParked = errors.New("the thread is no longer parked at the breakpoint")
)

// A RefusedError says that a trap at some address would not be safe.
type RefusedError struct {
	PC       uint64
	Function string
	Reason   string
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("cannot break at %#x in %s: %s; choose another line", e.PC, e.Function, e.Reason)
}

// A Mode says what a thread does at a hit, besides recording it.
type Mode uint8

const (
	// Stop parks the thread and holds the host's clock, until Release or the
	// clock's HoldUntil. When holds are not allowed it acts as Capture does.
	Stop Mode = iota
	// Capture parks the thread with no hold, until Release or the park limit.
	Capture
	// Record lets the thread go on at once.
	Record
)

// A Breakpoint is one logical breakpoint in one process. Any number of them, up
// to MaxSharers, may share an address.
type Breakpoint struct {
	ID uint32
	// Edition comes back in each hit, so that it is known which arming let that through. It is
	// under Editions, and must be 0 unless the ID is under EditedIDs.
	Edition uint8
	Places  []Place
	Mode    Mode
	// Owner, if not zero, limits hits to requests that carry this owner tag.
	// The program must have been built by lull build.
	Owner token.Tag
	// Trace, if not zero, likewise limits them to requests with this trace id.
	Trace token.TraceID
	// Pick, if not zero, likewise limits them to requests that have it.
	Pick token.Pick
	// G, if not zero, limits hits to the goroutine whose runtime.g is there.
	G uint64
	// Transient says that its hits are of use only to the present agent, as a
	// step's are. It then needs no room for those that come while that is away.
	Transient bool
	// Counter, if not nil, counts the passes that meet the condition, and says
	// which of them to drop. It must be of the Counters that the process shares.
	Counter *Counter
	// HoldsReply makes a thread that is copied also delay the reply to its request,
	// as token.Process.HoldReply does, so that a late agent still finds the callers.
	HoldsReply bool
	// Waits, if it is over 1, is how many park limits a thread with no hold waits, for a hit that must not be missed.
	Waits uint8
	// Whole says that the places' conditions leave nothing to be tested afterwards. Its hits are Met.
	Whole bool
	// ListedFaults is how many passes each place lists, as Faulted, for each cond.Fault under cond.FirstUnlisted.
	ListedFaults uint8
}

// Marks are what is known of a hit. The ring keeps them, so they outlive the agent and the process.
type Marks uint8

const (
	// Met says that the pass meets all of its condition.
	Met Marks = 1 << iota
	// InHandler says that its goroutine runs the handler of a request with the Owner and the Trace, and has
	// no context of another that is being served. Any other goroutine may be doing another's job.
	InHandler
	// Own says that an agent has proven its request to be one that the breakpoint is for.
	Own
	// Settled says that an agent has finished with it.
	Settled
	// Doubted is in place of InHandler, for a handler that may have such a context.
	Doubted
	// Faulted says that its condition had no value, so that it may be no hit. It is Recorded, and takes no number.
	Faulted
	// InContext says that its goroutine came from no such request, but that its Place's Context is of one.
	InContext
	// Unsure says that its Place's MayBeFreed was true.
	Unsure
)

// InOthersJob is for a breakpoint on every request. It says that a handler has another request's JobContext.
const InOthersJob = InHandler | Doubted

// The stub knows a breakpoint by one word. A low ID leaves room in it for the edition.
const (
	Editions  = 16
	EditedIDs = 1 << 26
)

func joinEdition(id uint32, edition uint8) uint32 { return id + uint32(edition)*EditedIDs }

func splitEdition(word uint32) (id uint32, edition uint8) {
	if word >= Editions*EditedIDs {
		return word, 0
	}
	return word % EditedIDs, uint8(word / EditedIDs)
}

// A Counter is one of a host's Counters.
type Counter struct {
	*hitcount.Counter
	at uint64
}

// A Place is the address of an instruction in the running process.
type Place struct {
	PC uint64
	// Condition, if not nil, must be true for a hit. See Process.Faults.
	Condition *cond.Expr
	// Context, if not nil, is the data word of a context.Context here. It may fail. By it, an Owner's work is found in a pool's worker.
	Context *cond.Expr `json:",omitempty"`
	// ContextMethods, if not nil, is that context's first word. Its type says where a context of the program's own has its parents.
	ContextMethods *cond.Expr `json:",omitempty"`
	// JobContext, if not nil, is like Context, for a context that an argument holds. If that is another request's, a handler's pass is Doubted.
	JobContext *cond.Expr `json:",omitempty"`
	// MayBeFreed, if not nil, is true when the Condition may have read freed memory. A hit is then Unsure, and a miss is counted as cond.MayBeFreed.
	MayBeFreed *cond.Expr `json:",omitempty"`
	// Message, if not nil, spares a hit its park. It is used only in Capture mode, and if the breakpoint is Whole.
	Message *Message `json:",omitempty"`
	// Optional places are left out if they are refused.
	Optional bool
}

// A Message is a logpoint's, compiled for one place.
type Message struct {
	// Code notes its values: see cond.NoteWord. If that fails, the thread parks.
	// It also parks, if it may, when the code's value is not zero. That says that the note leaves out some value.
	Code *cond.Expr
	// Format says how to write those values. The process only keeps it.
	Format string
}

const (
	// MaxSharers is the most breakpoints at one address.
	MaxSharers = 512
	// DefaultParkLimit is the longest park without a hold, until SetParkLimit.
	DefaultParkLimit = 4 * time.Millisecond
)

// An Outcome says what the thread did about a hit.
type Outcome uint8

const (
	// Recorded hits did not ask to park.
	Recorded Outcome = iota
	// Held hits parked and hold the host's clock.
	Held
	// Parked hits parked with no hold, for at most the park limit.
	// If that runs out, the thread is copied: see ReadCopy.
	Parked
	// Copied hits are Parked ones that did not wait, because the process has
	// lately spent much of its time waiting for an agent that did not come.
	Copied
	// RateLimited hits did not park, because of Postpone.
	RateLimited
	// Overloaded hits were not even copied, because it has spent far too much.
	Overloaded
	// Forked hits were in a child that the process made by fork, which cannot be read.
	Forked
)

// Parks reports whether the hit parked its thread, and so needs a Release.
func (o Outcome) Parks() bool { return o == Held || o == Parked || o == Copied }

// A Hit is one pass of one thread through one breakpoint. It is plain data, and
// stays good for a Process that a later agent adopts.
type Hit struct {
	Seq        uint64 // counts from 1 in each process, with no gaps while it lives
	Breakpoint uint32
	Edition    uint8
	PC         uint64
	Real       int64 // the host's CLOCK_MONOTONIC, in nanoseconds
	Outcome    Outcome
	// Park names the wait of the thread. Breakpoints that share an address hit
	// together and have the same Park. It is zero unless Outcome.Parks.
	Park uint32
	// Pass is the number that the breakpoint's Counter gave it, or 0.
	Pass  uint64
	Marks Marks
	Fault cond.Fault // if it is Faulted
	// Note, unless it is zero, says that the stub has read its message: see Process.AppendNote. It is then Recorded.
	Note  uint32     `json:",omitempty"`
	Batch BatchMarks `json:",omitempty"`
}

// BatchMarks say how an agent has chosen to store a hit that did not park: alone, or in a batch with others of its process.
// The ring keeps them, so the next agent stores the hit in the same way and under the same name, and it is listed once.
type BatchMarks uint8

// A batch has the hits that are InBatch, from one that BeginsBatch to the next that EndsBatch.
const (
	Alone BatchMarks = 1 << iota
	InBatch
	BeginsBatch
	EndsBatch
)

// Registers is the state of a thread just before a breakpoint's instruction.
type Registers struct {
	// General is in DWARF order: AX, DX, CX, BX, SI, DI, BP, SP, R8 to R15.
	General [cond.Registers]uint64
	PC      uint64
	Flags   uint64
	// Float is the FXSAVE area; X0 to X15 are the 16-byte words from offset 160.
	Float [512]byte
	// Goroutine is the address of the thread's runtime.g, which assembly need not
	// keep in R14. If it is zero, R14 stands for it.
	Goroutine uint64
}

// Operands returns the registers as a cond.Machine has them.
func (r *Registers) Operands() (words [cond.G + 1]uint64) {
	const floatsAt, floatBytes = 160, 16
	copy(words[:], r.General[:])
	for i := range cond.G - cond.X0 {
		words[cond.X0+i] = binary.LittleEndian.Uint64(r.Float[floatsAt+int(i)*floatBytes:])
	}
	words[cond.G] = r.G()
	return words
}

// SP returns the stack pointer.
func (r *Registers) SP() uint64 { return r.General[cond.SP] }

// NextPush returns an address that is in the thread's stack, as SP may not be:
// a new thread's is the end of its empty stack, where another stack may start.
func (r *Registers) NextPush() uint64 { return r.SP() - 1 }

// G returns the address of the goroutine's runtime.g.
func (r *Registers) G() uint64 { return cmp.Or(r.Goroutine, r.General[14]) }

// A Thread is a thread that is parked at a breakpoint.
type Thread struct {
	ID int // in the agent's PID namespace; may be 0 if the thread has ended
	Registers
}
