package api

import (
	"strings"
	"time"

	"lull.example/lull/internal/token"
)

// A Gap says why a part of a stack is missing.
type Gap string

// Gaps.
const (
	GapCrashed     Gap = "crashed"     // the caller's process is gone
	GapReturned    Gap = "returned"    // the caller no longer waits for this call
	GapUnreachable Gap = "unreachable" // the caller's host did not answer
	GapUntraced    Gap = "untraced"    // the call came with no caller context
	GapUnserved    Gap = "unserved"    // in a tree: no process with caller context is serving the call
	GapUnknown     Gap = "unknown"     // no host reports the caller's process, or has seen it end
	GapNotRead     Gap = "not-read"    // reading the caller failed
	GapTooLate     Gap = "too-late"    // the caller was running, and was not reached before it went on
	GapNotKept     Gap = "not-kept"    // the process is not in the snapshot
	GapNotAllowed  Gap = "not-allowed" // the user's ticket leaves out the process's group
	GapForeign     Gap = "foreign"     // one or more services without hooks passed the request's trace on
	GapOutside     Gap = "outside"     // in a tree: the call's server is a database, which takes no caller context
)

// A Loop is a kind of goroutine in a known library, which works for many requests.
type Loop string

// Loops.
const (
	LoopApply Loop = "apply" // it applies the entries of a replicated log
	LoopBatch Loop = "batch" // each of its turns is for any number of requests
)

// A Tie says how a frame's goroutine is related to the frames before it.
type Tie string

// Ties.
const (
	// CalledBy is the heading of a goroutine that waits on the call. Its frames have no Tie.
	CalledBy Tie = "called by"
	// ForRequestOf leads to the handler of the request that the work is proven to be for.
	// Its frames show where it is now, which may be far from where it handed that work over.
	ForRequestOf Tie = "for the request of"
	// StartedBy leads to the goroutine that ran a go statement or opened a stream.
	// What it started may since have taken another request's work.
	StartedBy Tie = "started by"
	// SentBy leads to a goroutine that sent the message to a queue, and still waits for the queue's answer.
	SentBy Tie = "sent by"
	// SentEarlier leads to the frames that a goroutine had as it sent the message. They have variables only if the request was tagged.
	SentEarlier Tie = "sent earlier by"
	// ProposedBy leads to the goroutine that proposed an entry of a replicated log, and waits until it is applied.
	ProposedBy Tie = "proposed by"
	// HandedOver leads to the goroutine that sent a worker its job on a channel, and is still on the same request. Its frames show where it is now.
	HandedOver Tie = "handed over by"
	// TracedFrom leads across a foreign gap, to a call of the same trace. That may be a sibling of the true caller.
	TracedFrom Tie = "traced from"
)

// A Place is one frame of one goroutine. It is valid until the fleet next runs.
type Place struct {
	Incarnation uint64 `json:"incarnation,string"`
	Goroutine   int64  `json:"goroutine"`
	G           uint64 `json:"g,string"` // the goroutine's address, or 0 if it must be looked up
	Depth       int    `json:"depth"`
	// Line, if not zero, is the one that the frame is on. It has no code, so its breakpoint is at the branch that leads there.
	Line int `json:"line,omitempty"`
	// Message, if not zero, is the one that the frame was sending. The frame is gone, and only a copy can have its variables.
	Message uint64 `json:"message,omitempty,string"`
}

// A Frame is one function call, or a gap.
type Frame struct {
	Gap       Gap        `json:"gap,omitempty"`
	Process   string     `json:"process"`
	Group     string     `json:"group,omitempty"`
	Host      string     `json:"host,omitempty"`
	Function  string     `json:"function,omitempty"`
	Name      string     `json:"name,omitempty"` // Function as source has it, if its package is not named as its path ends
	File      string     `json:"file,omitempty"`
	Line      int        `json:"line,omitempty"`
	SourceSum string     `json:"source_sum,omitempty"` // of File as it was built, if that is the program's own
	Library   bool       `json:"library,omitempty"`
	Hop       int        `json:"hop"` // network calls between this frame and the innermost one
	Place     Place      `json:"place,omitzero"`
	Locals    []Variable `json:"locals,omitzero"` // arguments first
	// LineInferred says that Line was worked out from optimised code that lull build did not keep. It is then rarely wrong.
	LineInferred bool `json:"line_inferred,omitempty"`
	// Plumbing marks a stub that was generated for RPCs, or an interceptor that has passed its call on.
	Plumbing bool `json:"plumbing,omitempty"`
	// Tie is empty in a hop's first goroutine, if that waits on the call.
	Tie Tie `json:"tie,omitempty"`
	// Unproven says that the frame is reached only through a tie that is no proof, and so may be another request's.
	Unproven bool `json:"unproven,omitempty"`
	// Forwarded, in a hop's first frame, says that its call went through something without hooks, such as a proxy.
	Forwarded bool `json:"forwarded,omitempty"`
	// MayBeFetched, in the last frame of a stack that ends with no gap, says that its process may have fetched the work, as one that polls a queue does.
	MayBeFetched bool `json:"may_be_fetched,omitempty"`
	// Address, in a foreign gap, is where the call below it came from.
	Address string `json:"address,omitempty"`
	// Loop, in an untraced gap, is the kind of the goroutine below it, if that explains the gap.
	Loop Loop `json:"loop,omitempty"`
	// Awaits is set in a frame that reads from a database, and in the gap that stands for that.
	Awaits *Outside `json:"awaits,omitempty"`
	// Logged, in the first frame of a segment, leads to the calls of the request that it is proven to work for.
	Logged token.Part `json:"-" cbor:"logged,omitzero"`
	// Hit is for a client to note whose stack the frame is from, since a snapshot has its own source.
	Hit string `json:"-"`
}

// IsOwn reports whether the frame is in the program's own code, and is no plumbing. Front ends fold the others.
func (f Frame) IsOwn() bool { return f.Gap == "" && !f.Library && !f.Plumbing }

// IsInRuntime reports whether the frame is in Go's runtime, or in one of the standard library's internal packages.
func (f Frame) IsInRuntime() bool {
	return strings.HasPrefix(f.Function, "runtime.") || strings.HasPrefix(f.Function, "internal/")
}

// An Outside is a database that a goroutine waits for. What could not be read is empty.
type Outside struct {
	Kind    string `json:"kind"` // such as PostgreSQL
	Address string `json:"address,omitempty"`
	Query   string `json:"query,omitempty"`
}

// A Segment is the part of a request's stack that lies in one process,
// innermost frame first. It ends with a gap frame if its origin is unknown.
type Segment struct {
	Frames []Frame    `json:"frames"`
	Caller token.Link `json:"caller,omitzero"` // the call that it serves; zero at the root
	Above  token.Link `json:"above,omitzero"`  // the call that the caller serves
	// IsProven says that its goroutine is proven to work for the call that it serves.
	IsProven bool `json:"is_proven,omitempty"`
	// Forwarded says that something without hooks lies between it and its caller.
	Forwarded bool `json:"forwarded,omitempty"`
	// Via and Relay say how the call that it serves came.
	Via   token.Via   `json:"via,omitempty"`
	Relay token.Relay `json:"relay,omitzero"`
	// Span stands for the traceparent of the call that it waits on.
	Span uint32 `json:"span,omitempty"`
}

// Detail says which frames get their variables.
type Detail struct {
	Locals bool `json:"locals,omitempty"` // the innermost frame, and all that are not library frames
	// Library adds the library frames.
	Library bool `json:"library,omitempty"`
}

// StackRequest names a stack: a hit's, a goroutine's, or by default the current hit's.
type StackRequest struct {
	Hit string `json:"hit,omitempty"`
	// Stop, with no Hit, is the FleetState.Stop that the user was shown. The call is refused at any other. Zero is the present one.
	Stop uint64 `json:"stop,omitempty"`
	// Wait waits for a hit to be shown. Its stack may come before hosts that are not in it have stopped.
	Wait bool `json:"wait,omitempty"`
	// Process and Goroutine start the stack at any goroutine of the paused fleet, or of the hit's snapshot.
	Process   string `json:"process,omitempty"`
	Goroutine int64  `json:"goroutine,omitempty"`
	Detail
}

// A Stack runs across services, innermost frame first.
type Stack struct {
	Hit    *Hit    `json:"hit,omitempty"`
	Frames []Frame `json:"frames"`
	// Opening is the frame to select first. For a goroutine that is at no breakpoint, that is its innermost own one.
	Opening int `json:"opening,omitempty"`
	// Live is false for a recording, in which only what was copied can be read.
	Live bool `json:"live"`
	// Snapshot says that it is from one, and Lacks which of its processes are not whole.
	Snapshot bool     `json:"snapshot,omitempty"`
	Lacks    []string `json:"lacks,omitempty"`
	// Processes are all that its snapshot has.
	Processes []string `json:"processes,omitempty"`
	// Running says that other goroutines ran while it was copied, so shared objects may be of different moments.
	Running bool `json:"running,omitempty"`
	// Address is where anyone reaches the coordinator's web page, which may not be where this client does.
	Address string `json:"address,omitempty"`
}

// A Call is one node in the tree of a request: the frames that serve one call,
// and the calls that they have in flight.
type Call struct {
	Frames []Frame `json:"frames"`
	Title  int     `json:"title"`             // the index of the frame that best says what the call does
	OnPath bool    `json:"on_path,omitempty"` // the stack that was asked about passes through it
	// Tie is StartedBy if nothing proves that this call, and those below it, work for the one above.
	// Any other says how the call came, if that was not directly.
	Tie   Tie    `json:"tie,omitempty"`
	Calls []Call `json:"calls,omitempty"`
}

// A Scope picks a frame by its index in a stack, gaps included.
type Scope struct {
	// Stop is as in a StackRequest.
	Stop      uint64 `json:"stop,omitempty"`
	Hit       string `json:"hit,omitempty"`
	Process   string `json:"process,omitempty"` // with no Goroutine: only that process's globals
	Goroutine int64  `json:"goroutine,omitempty"`
	Frame     int    `json:"frame,omitempty"`
	// Opening picks the stack's opening frame, in place of Frame.
	Opening bool `json:"opening,omitempty"`
}

// GoroutinesRequest lists the goroutines of one process, or of all members of a group, which may be AnyGroup.
type GoroutinesRequest struct {
	Hit     string `json:"hit,omitempty"`
	Process string `json:"process,omitempty"`
	Group   string `json:"group,omitempty"`
}

// GoroutineList holds goroutines merged by equal stacks, the rarest first.
type GoroutineList struct {
	Stacks []GoroutineStack `json:"stacks"`
	Errors []string         `json:"errors,omitempty"` // members that could not be read
	// Snapshot says that it is from one, and Running that each goroutine was read at a moment of its own.
	Snapshot bool `json:"-"`
	Running  bool `json:"running,omitempty"`
}

// A GoroutineStack is one stack and the goroutines that have it.
type GoroutineStack struct {
	State   string         `json:"state"`
	Frames  []Frame        `json:"frames"` // functions, files and lines only
	Count   int            `json:"count"`
	Members []GoroutineIDs `json:"members"`
}

// GoroutineIDs lists goroutines of one process.
type GoroutineIDs struct {
	Process string  `json:"process"`
	IDs     []int64 `json:"ids"`
	// Goroutines says more of them, or of MaxDetailedGoroutines of them.
	Goroutines []Goroutine `json:"goroutines,omitempty"`
}

// MaxDetailedGoroutines keeps the list of a leak short.
const MaxDetailedGoroutines = 1000

// Add takes a goroutine that began to wait at a time, and the time now. Either is zero if it is not known.
func (m *GoroutineIDs) Add(id, since, now int64) {
	g := Goroutine{ID: id}
	if since != 0 && now > since {
		g.WaitedMS = time.Duration(now - since).Milliseconds()
	}
	m.IDs, m.Goroutines = append(m.IDs, id), append(m.Goroutines, g)
}

// A Goroutine is one of a process's.
type Goroutine struct {
	ID int64 `json:"id"`
	// WaitedMS may be about 20 ms too long. In a plain build, and in a system call, it counts only from the first collection in the wait.
	WaitedMS int64 `json:"waited_ms,omitempty"`
	// Request and Operation name the request that it works for or was started by. In a snapshot, that is its first call which was copied.
	Request   string `json:"request,omitempty"`
	Operation string `json:"operation,omitempty"`
}
