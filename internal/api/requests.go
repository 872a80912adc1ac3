package api

import "lull.example/lull/internal/base/rpc"

// RequestsRequest picks among the requests in flight. The zero value picks all.
type RequestsRequest struct {
	OlderMS int64 `json:"older_ms,omitempty"`
	// Group picks those that some process of that group is serving.
	Group string `json:"group,omitempty"`
	// Mine picks those that have the caller's tag.
	Mine bool `json:"mine,omitempty"`
}

// A RequestList has requests in flight, the oldest first.
type RequestList struct {
	Requests []Request `json:"requests"`
	// Cycles is for proven deadlocks. It is always empty, since Go's locks do not record their holders.
	Cycles [][]string `json:"cycles"`
	// PossibleCycles has the ids of each set of requests that may wait for each other's locks. Each may wait for the next.
	PossibleCycles [][]string `json:"possible_cycles,omitempty"`
	// Unlisted names the hosts and processes whose requests are missing, and says why.
	Unlisted []Unlisted `json:"unlisted"`
}

// A Request is one that has entered the fleet and has not been answered.
type Request struct {
	ID string `json:"id"`
	// AgeMS is in the fleet's time, so a pause adds nothing.
	AgeMS int64 `json:"age_ms"`
	// Operation is the method and path that Entry, its first process, was asked for.
	Operation string `json:"operation"`
	Entry     string `json:"entry"`
	// Tag is its owner's name, or a number if lull knows no such user.
	Tag   string `json:"tag,omitempty"`
	Trace string `json:"trace,omitempty"`
	// Stream marks a gRPC stream, or a connection such as a WebSocket. Those are meant to last.
	Stream bool `json:"stream,omitempty"`
	// Through has the groups from Entry down to Process.
	Through []string `json:"through"`

	// The rest is of its innermost goroutine, in its deepest service.
	Process   string `json:"process"`
	Group     string `json:"group"`
	Host      string `json:"host"`
	Goroutine int64  `json:"goroutine"`
	// State is as in a Go traceback, such as "sync.Mutex.Lock" or "running".
	State string `json:"state"`
	// Function, File and Line are the innermost frame of the program's own code, or else a library's.
	// They are empty if the goroutine moved too fast to be read.
	Function string `json:"function"`
	File     string `json:"file"`
	Line     int    `json:"line"`
	// Unproven says that the request only started this goroutine, or one on the way to it.
	Unproven bool `json:"unproven,omitempty"`
	// WaitsFor is the id of the request that is proven to hold the lock which it waits for: a writer that waits for that lock's readers.
	WaitsFor string `json:"waits_for,omitempty"`
	// MayWaitFor is set in its place for a request that has deferred the unlock, and so holds the lock unless it has let go for a while.
	MayWaitFor string `json:"may_wait_for,omitempty"`
}

// Unlisted is a process, or with no Process a whole host.
type Unlisted struct {
	Host    string `json:"host"`
	Process string `json:"process,omitempty"`
	Why     string `json:"why"`
}

// TakeSnapshot takes one now, with no breakpoint, and returns once it can be read. It needs RoleSnapshot.
var TakeSnapshot = rpc.NewMethod[TakeRequest, Taken]("take-snapshot")

// TakeRequest names a request by its id, or else a group, which may be AnyGroup.
type TakeRequest struct {
	Request string `json:"request,omitempty"`
	Group   string `json:"group,omitempty"`
}

// Taken has the hit of a new snapshot, which has no breakpoint.
type Taken struct {
	Hit Hit `json:"hit"`
}
