// Package image is the one format for a copy of a process: some of its memory and threads at one moment, which can be
// read later and elsewhere. Captures, stops' stacks, snapshots and records are all made of images.
// Package copier makes those of a request, and package dump those of a whole process. Neither knows the program's
// variables: a reader gives an image meaning.
//
// An image may be partial, and never lies about that: a read of anything that was not
// copied, or that cannot be trusted, fails and says why.
//
// An image is stored as a CBOR map with numbers for keys. A number is never used again, and a field that is absent
// means what it did before that field was added. See journal/one-copy.md.
package image

import "lull.example/lull/internal/token"

// AMD64 is the only architecture so far. It decides what a Thread's registers are.
const AMD64 = "amd64"

// A Scope says how much of its process an image was meant to have.
type Scope uint8

// Scopes. The numbers are stored.
const (
	// OfRequest is one request's goroutines, and what they reach.
	OfRequest Scope = 0
	// OfProcess is everything, but for what Lacks says.
	OfProcess Scope = 1
)

// A Manner says how a process stood still for its image. It is zero if an earlier release did not say.
type Manner uint8

// Manners. The numbers are stored.
const (
	// WhileParked means that only the request waited. Other goroutines ran, so shared objects may be of different moments.
	WhileParked Manner = 1
	// InFork means that the process alone stood still for a moment, while it forked or a few pages were read.
	InFork Manner = 2
	// InPause means that it was frozen, with its clock held.
	InPause Manner = 3
)

// An Image is a copy of one process.
type Image struct {
	Arch   string `cbor:"40,keyasint,omitempty"`
	Scope  Scope  `cbor:"41,keyasint,omitempty"`
	Manner Manner `cbor:"42,keyasint,omitempty"`
	// Clock is its moment. It is zero in the images of older releases.
	Clock Clock `cbor:"30,keyasint,omitzero"`

	// Build names the executable, which has the code and the constants.
	Build string `cbor:"1,keyasint"`
	// Entry is where the process had the executable's entry point, which gives its load address.
	Entry uint64 `cbor:"2,keyasint"`
	// Plugins has the bias of each plugin in the build.
	Plugins []uint64 `cbor:"20,keyasint,omitempty"`

	Memory Memory `cbor:"8,keyasint"`
	// Lacks says why it does not have all that the process has written, and NeedsPause that an image made in a pause would have more.
	Lacks      string `cbor:"43,keyasint,omitempty"`
	NeedsPause bool   `cbor:"44,keyasint,omitempty"`
	// CutShort says that the request went on before a larger size than usual could be copied.
	CutShort bool `cbor:"21,keyasint,omitempty"`

	// Parked has the threads that were at breakpoints, and Frozen has threads as the kernel stopped them. Detours is for the latter.
	// An image of a request has only the threads that were running that request.
	Parked  []Thread `cbor:"45,keyasint,omitempty"`
	Frozen  []Thread `cbor:"31,keyasint,omitempty"`
	Detours Detours  `cbor:"32,keyasint,omitempty"`

	// The other fields are for an image of a request, which lacks the call records that would give them.

	// Thread is the request's thread at a breakpoint. It is nil for a caller.
	Thread *Thread `cbor:"3,keyasint,omitempty"`
	// Start is the address of the first goroutine, if that is neither at a breakpoint nor a caller.
	Start uint64 `cbor:"33,keyasint,omitempty"`
	// Goroutine is the id of the first of the request's goroutines, which Chain lists.
	Goroutine int64 `cbor:"9,keyasint,omitempty"`
	// Stacks has the addresses of those that stayed where they were while they were copied.
	Stacks []uint64    `cbor:"10,keyasint,omitempty"`
	Chain  token.Chain `cbor:"4,keyasint,omitzero"`
	// Proofs, if there are any, are the words on the stack that looked like contexts of
	// Chain's request. Unless one is a variable's, the chain is Unproven instead. If that
	// is disputed, they are another request's, and it is the chain only if one is a variable's.
	Proofs   []uint64     `cbor:"5,keyasint,omitempty"`
	Unproven *token.Chain `cbor:"6,keyasint,omitempty"`

	// EarlierRunning is how releases before the seventh said WhileParked. Decode clears it.
	EarlierRunning bool `cbor:"7,keyasint,omitempty"`
}

// A Clock is what a process would have read from its own at some moment, in nanoseconds.
type Clock struct {
	Wall      int64 `json:"wall"`
	Monotonic int64 `json:"monotonic"`
}

// GuessesTrace reports whether only a reader can say that Chain's trace id is the goroutine's.
func (m *Image) GuessesTrace() bool { return m.Unproven != nil && !m.Chain.Trace.IsZero() }

// SureTrace returns the trace id that the goroutine is known to work for without a reader, or "".
func (m *Image) SureTrace() string {
	if m.Unproven != nil {
		return ""
	}
	return m.Chain.ProvenTrace()
}

// A Thread is the state of a thread just before a breakpoint's instruction, or where a pause found it.
type Thread struct {
	G       uint64     `cbor:"1,keyasint"` // the address of its goroutine
	PC      uint64     `cbor:"2,keyasint"`
	General [16]uint64 `cbor:"3,keyasint"` // in DWARF's order
	Float   []byte     `cbor:"4,keyasint"` // 16 bytes for each register
	Flags   uint64     `cbor:"22,keyasint,omitempty"`
	// FloatControl is the part of the FXSAVE area that comes before those registers, or is empty if that was not kept.
	FloatControl []byte `cbor:"23,keyasint,omitempty"`
	// Hit is the number of its hit in the process, if it is at a breakpoint.
	Hit uint64 `cbor:"24,keyasint,omitempty"`
	// Depth counts the frames above the one that the breakpoint asked for.
	Depth int `cbor:"5,keyasint,omitempty"`
	// Line, if not zero, is the one that the thread's branch leads into.
	Line int `cbor:"20,keyasint,omitempty"`
	// InKernel means that only the PC and the stack pointer are known.
	InKernel bool `cbor:"21,keyasint,omitempty"`
	// Unseen stands for any number of threads that were not stopped, and has no registers.
	Unseen bool `cbor:"25,keyasint,omitempty"`
}

// Detours say, by PC, where a thread that is in a trap's code would be without it.
type Detours map[uint64]Detour

// A Detour is such a place, and what has to be added to the stack pointer.
type Detour struct{ PC, Pushed uint64 }

// Original is trap.Process.Original.
func (d Detours) Original(pc, sp uint64) (uint64, uint64) {
	if detour, found := d[pc]; found {
		return detour.PC, sp + detour.Pushed
	}
	return pc, sp
}
