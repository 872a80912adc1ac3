package hostapi

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/token"
)

// Calls from an agent to the coordinator.
var (
	// Callers has the callers of a request copied by their own hosts.
	Callers = rpc.NewMethod[CallersRequest, CallerList]("host/callers")
	// ReadPasses has a reader evaluate conditions and messages on images.
	ReadPasses = rpc.NewMethod[PassList, ReadingList]("host/read-passes")
	// GetRoots has a reader list the roots of a process's build.
	GetRoots = rpc.NewMethod[api.Process, image.Roots]("host/roots")
)

// CopyCaller, from the coordinator, makes an image of the goroutines that wait on a call.
var CopyCaller = rpc.NewMethod[CopyRequest, Copied]("agent/copy-caller")

// SenderCopy, from the coordinator, returns the image that was made as a frame sent a message, if its host still has that.
var SenderCopy = rpc.NewMethod[api.Place, image.Part]("agent/sender-copy")

// A Purpose says which hit some images are for.
type Purpose struct {
	Breakpoint int `json:"breakpoint"`
	Size       int `json:"size,omitempty"` // of each image
	// Stop is the hit's id if the fleet is stopping for it. Each process is then frozen first.
	Stop string `json:"stop,omitempty"`
}

// CallersRequest names the calls above a request.
type CallersRequest struct {
	Purpose
	Origin Origin `json:"origin"`
	// First is a stop's own part, so that its stack can be read before its agent has reported it.
	First *image.Part `json:"first,omitempty"`
}

// A CallerList answers a CallersRequest.
type CallerList struct {
	Callers []image.Part `json:"callers,omitempty"`
	Waiting []Work       `json:"waiting,omitempty"` // in those callers
	// Wait is the longest that any of their hosts asks the breakpoint to stay away.
	Wait time.Duration `json:"wait,omitempty"`
}

// CopyRequest names a call.
type CopyRequest struct {
	Purpose
	Link token.Link `json:"link"`
	// HasBuild says that the coordinator has the process's binary, so the host need not keep it.
	HasBuild bool `json:"has_build,omitempty"`
}

// Copied answers a CopyRequest.
type Copied struct {
	Part    image.Part    `json:"part"`
	Waiting Work          `json:"waiting,omitzero"` // for the call
	Wait    time.Duration `json:"wait,omitempty"`
	// View, which has no memory, is set if the process was frozen while it was copied.
	View *View `json:"view,omitempty"`
}

// A Pass is the image of a thread at a breakpoint, and what to evaluate there.
type Pass struct {
	Part image.Part `json:"part"`
	Test string     `json:"test,omitempty"` // what the process could not test of the condition
	Log  string     `json:"log,omitempty"`
	// For is part of the test: the work must be proven to be for such a request.
	For token.Selector `json:"for,omitzero"`
	// Holds says that the fleet waits for the answer.
	Holds bool `json:"holds,omitempty"`
	// Breakpoint is charged with that wait.
	Breakpoint int `json:"charged,omitempty"`
}

// IsOptional reports whether the reader is asked only for a trace id, without which a capture is still whole.
func (p Pass) IsOptional() bool { return p.Test == "" && p.Log == "" }

// A PassList is some passes of one host.
type PassList struct {
	Passes []Pass `json:"passes"`
}

// A Reading is what came of a Pass.
type Reading struct {
	Met     bool       `json:"met,omitempty"`
	Message string     `json:"message,omitempty"`
	Fills   []api.Fill `json:"fills,omitempty"`
	// Inferred says that some value in the message is: see api.Variable.
	Inferred bool `json:"inferred,omitempty"`
	// Trace is the request's trace id, if the image has only a guess at that and the guess is right.
	Trace string `json:"trace,omitempty"`
	// Problem says why the condition has no value or, if Met, why there is no message.
	Problem string `json:"problem,omitempty"`
	// Lacked has memory that the image would have needed, for the test or the message.
	Lacked []image.Range `json:"lacked,omitempty"`
	// Failed says that the problem is the reader's, so another attempt may do better.
	Failed bool `json:"failed,omitempty"`
}

// A ReadingList has a Reading for each pass.
type ReadingList struct {
	Readings []Reading `json:"readings"`
}
