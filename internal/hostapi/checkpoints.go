package hostapi

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// The checkpoints of one request are a series. Its goroutines and its calls carry the series' mark, and the coordinator sums their delay.

// Calls from an agent to the coordinator.
var (
	// GetOutline has a reader make that of a process's build.
	GetOutline = rpc.NewMethod[api.Process, target.Outline]("host/outline")
	// BeginSeries returns once the callers of a hit's request have the mark too.
	BeginSeries = rpc.NewMethod[SeriesRequest, CheckpointGrant]("host/begin-series")
	// LeaveSeries says that a pass has no snapshot after all.
	LeaveSeries = rpc.NewMethod[Start, api.None]("host/leave-series")
	// AskCheckpoint is made while a goroutine waits for one. Unless the grant has no Limit, PutCheckpoint must follow.
	AskCheckpoint = rpc.NewMethod[CheckpointRequest, CheckpointGrant]("host/ask-checkpoint")
	PutCheckpoint = rpc.NewMethod[CheckpointCopy, api.None]("host/put-checkpoint")
)

// Calls from the coordinator to an agent.
var (
	// MarkCaller gives a series' mark to the goroutines that wait on a call.
	MarkCaller = rpc.NewMethod[CallerMark, MarkedWork]("agent/mark-caller")
	// KeepCaller stores an image of those goroutines, for the stacks of steps in their callee.
	KeepCaller = rpc.NewMethod[token.Link, snapshot.Stored]("agent/keep-caller")
	// AwaitWork returns once that work has ended, or takes no more checkpoints.
	AwaitWork = rpc.NewMethod[MarkedWork, api.None]("agent/await-work")
	// EndSeries takes that work's mark from all goroutines of its process.
	EndSeries = rpc.NewMethod[MarkedWork, api.None]("agent/end-series")
)

// MarkedWork is a request's part in one process.
type MarkedWork struct {
	Incarnation uint64 `json:"incarnation"`
	// Goroutine is its handler, or with none the only one that is known.
	Goroutine token.Goroutine `json:"goroutine"`
	Series    token.Series    `json:"series"`
	// Caller is the call that it answers, or zero.
	Caller token.Link `json:"caller"`
	// IsRequest says that it serves one. A caller that does not, as a client does not, needs no checkpoint.
	IsRequest bool `json:"is_request,omitempty"`
}

// A SeriesRequest is from the agent of a pass that may become a snapshot. If its Work has a Series already, it shares that.
type SeriesRequest struct {
	At   Start      `json:"at"`
	Work MarkedWork `json:"work"`
	// Waited is how long the pass has so far, and Wait how long its request may in all.
	Waited time.Duration `json:"waited"`
	Wait   time.Duration `json:"wait"`
}

// A CallerMark names a call that is in flight.
type CallerMark struct {
	Link   token.Link   `json:"link"`
	Series token.Series `json:"series"`
}

// A CheckpointRequest says which goroutine waits, and for how long it has.
type CheckpointRequest struct {
	Series token.Series `json:"series"`
	token.Progress
	// Answers is the call that has just come in, if the goroutine is its handler and has yet to begin.
	Answers token.Link    `json:"answers"`
	Waited  time.Duration `json:"waited"`
}

// A CheckpointGrant lets a goroutine wait for a time in all. With no Limit, it is to take no more checkpoints.
type CheckpointGrant struct {
	Series token.Series `json:"series"`
	// Wait names this wait, for PutCheckpoint.
	Wait  string        `json:"wait"`
	Limit time.Duration `json:"limit"`
	// Declined, if it is not empty, says why this goroutine is to have no checkpoints, though others still may. It reports its wait as usual.
	Declined string `json:"declined,omitempty"`
}

// A CheckpointCopy ends a wait. It comes twice for a checkpoint: at once with neither Image nor Lacks, and then with one of those.
type CheckpointCopy struct {
	Wait   string        `json:"wait"`
	Waited time.Duration `json:"waited"` // in fleet time
	// If a checkpoint has no Image, Lacks says why.
	Image snapshot.Stored `json:"image"`
	Lacks string          `json:"lacks,omitempty"`
}
