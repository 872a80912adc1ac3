package readerapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/token"
)

// StepCopy, from the coordinator to a reader, takes a private step.
var StepCopy = rpc.NewMethod[CopyStepRequest, CopyStep]("reader/step-copy")

// A Position is a place that private steps have come to. Any reader can find it, by taking those steps again.
type Position struct {
	// Snapshot names one moment of one snapshot, and Path the steps from there.
	Snapshot string `json:"snapshot"`
	Path     string `json:"path"`
	// Members are the snapshot's processes. First is the incarnation of the one that hit, and In of the one that the steps have come to.
	Members []Subject `json:"members"`
	First   uint64    `json:"first"`
	In      uint64    `json:"in,omitempty"`
	// LeftOut are the snapshot's other processes, whose groups the user's ticket leaves out.
	LeftOut []api.Process `json:"left_out,omitempty"`
	// Doubt, if it is not empty, says why no step is certain, as an edge does.
	Doubt string `json:"doubt,omitempty"`
	// Checkpoints are those that the user may read. Kept is where each of them is, but for its Image.
	Checkpoints snapshot.Checkpoints `json:"checkpoints"`
	Kept        Kept                 `json:"kept"`
	// User is whose turn the work takes.
	User string `json:"user"`
}

// A CopyStepRequest with no Kind asks where its position is.
type CopyStepRequest struct {
	From Position            `json:"from"`
	Step api.CopyStepRequest `json:"step"`
	// Place is the frame of the step's Scope.
	Place api.Place `json:"place"`
}

// A CopyStep has a Hit with only what the copy decides: its place in the code, its basis, its note and its results.
type CopyStep struct {
	api.CopyStep
	Path string `json:"path"`
	In   uint64 `json:"in"`
	// Caller is the call that the request answers there, or zero.
	Caller token.Link `json:"caller"`
}
