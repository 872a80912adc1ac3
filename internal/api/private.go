package api

import (
	"strings"

	"lull.example/lull/internal/base/rpc"
)

// StepCopy takes a private step: one in a copy of a snapshot, which holds nobody. It needs RoleSnapshot.
var StepCopy = rpc.NewMethod[CopyStepRequest, CopyStep]("step-copy")

// Kinds of step that only a private copy can take.
const (
	StepBack    StepKind = "back"
	StepChanges StepKind = "changes" // to a statement that writes an expression
	StepSet     StepKind = "set"     // stays where it is, and assigns a variable
)

// CopyStepRequest steps on from a snapshot's hit, or from the hit of an earlier private step.
type CopyStepRequest struct {
	// Scope has that hit, and the frame in which Expr and Value are meant.
	Scope
	Kind StepKind `json:"kind"`
	// These are for StepUntil, as in a BreakpointSpec.
	Group    string `json:"group,omitempty"`
	Location string `json:"location,omitempty"`
	InModule string `json:"in_module,omitempty"`
	OwnCopy  string `json:"own_copy,omitempty"`
	// Expr is what StepChanges watches, and what StepSet gives the Value.
	Expr  string `json:"expr,omitempty"`
	Value string `json:"value,omitempty"`
	// Back makes StepChanges go to the last writer, and not to the next.
	Back bool `json:"back,omitempty"`
}

// InCopy returns the same step as one in a private copy.
func (r StepRequest) InCopy(hit string) CopyStepRequest {
	return CopyStepRequest{Scope: Scope{Hit: hit}, Kind: r.Kind, Group: r.Group, Location: r.Location, InModule: r.InModule, OwnCopy: r.OwnCopy}
}

// InCopy returns the same assignment as a what-if.
func (r SetRequest) InCopy() CopyStepRequest {
	return CopyStepRequest{Scope: r.Scope, Kind: StepSet, Expr: r.Target, Value: r.Value}
}

// A CopyStep is the end of a private step.
type CopyStep struct {
	// Hit has an id that every reading and every private step takes, for as long as the snapshot is kept.
	Hit Hit `json:"hit"`
	// Output is what the services would have written on the way. Nothing was written.
	Output []Output `json:"output,omitempty"`
	// Was and Now are the value of Expr before and after a StepSet, or the statement that a StepChanges has found. Either may be missing.
	Was *Variable `json:"was,omitempty"`
	Now *Variable `json:"now,omitempty"`
}

// An OutputKind says where some Output would go.
type OutputKind string

// Kinds of output.
const (
	OutputLog  OutputKind = "log"  // standard output or standard error
	OutputSend OutputKind = "send" // a socket
	OutputFile OutputKind = "file"
)

// Output is some bytes that a process would write to one place.
type Output struct {
	Kind    OutputKind `json:"kind"`
	Process string     `json:"process"`
	To      string     `json:"to"`
	// Text has Go's escapes for bytes that are not text. Omitted counts the bytes that follow it, and are left out.
	Text    string `json:"text"`
	Omitted int    `json:"omitted,omitempty"`
}

// A Basis says how a line or a value of a private copy is known.
type Basis string

// Bases.
const (
	// Happened is what the real request did, provided that its program has no data race.
	Happened Basis = "happened"
	// Earlier is a value as the snapshot has it. Other goroutines may have changed it since.
	Earlier Basis = "earlier"
	// Predicted is what the request would do if nothing else ran.
	Predicted Basis = "predicted"
	// WhatIf follows from a user's assignment.
	WhatIf Basis = "what-if"
)

// asOfMark begins the Basis of a value that a snapshot lacks, and that was read in another snapshot of its process.
const asOfMark = "as of "

// AsOf returns such a Basis, given the other snapshot's hit.
func AsOf(other Hit) Basis {
	return Basis(asOfMark + other.Time.UTC().Format("15:04:05.000 MST") + ", in hit " + other.ID)
}

// IsAsOf reports whether AsOf has made it.
func (b Basis) IsAsOf() bool { return strings.HasPrefix(string(b), asOfMark) }

// pathMark lies between the id of a snapshot's hit and the path of private steps from there.
const pathMark = "~"

// CutPath splits the id of a private step's hit. The path is empty for any other hit.
func CutPath(id string) (snapshot, path string) {
	snapshot, path, _ = strings.Cut(id, pathMark)
	return snapshot, path
}

// WithPath is the inverse of CutPath.
func WithPath(snapshot, path string) string {
	if path == "" {
		return snapshot
	}
	return snapshot + pathMark + path
}
