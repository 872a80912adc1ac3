// Package readerapi defines the calls between the coordinator and its readers.
// A reader stores nothing, so any call can be repeated with another.
package readerapi

import (
	"net/http"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// Calls from a reader to the coordinator, with an administrator's ticket.
var (
	// Join offers the reader's services for as long as the call lasts.
	Join = rpc.NewMethod[JoinRequest, api.None]("readers/join")
	// GetAgenda waits for an agenda other than the one that the reader has.
	GetAgenda = rpc.NewMethod[AgendaRequest, Agenda]("readers/agenda")
	// FindBuild waits until the coordinator has a binary, and returns its path there. That is
	// empty if it could not be stored.
	FindBuild = rpc.NewMethod[target.BuildID, string]("readers/find-build")
	// GetBuild reads a part of a binary.
	GetBuild = rpc.NewMethod[hostapi.BuildRequest, hostapi.BuildPart]("readers/build")
)

// Calls from the coordinator to a reader.
var (
	Ping       = rpc.NewMethod[api.None, api.None]("reader/ping")
	Prepare    = rpc.NewMethod[target.BuildID, api.None]("reader/prepare")
	Plans      = rpc.NewMethod[About[[]hostapi.Goal], []hostapi.Plan]("reader/plans")
	Segment    = rpc.NewMethod[About[hostapi.SegmentRequest], api.Segment]("reader/segment")
	Locals     = rpc.NewMethod[About[api.Place], api.VariableList]("reader/locals")
	Eval       = rpc.NewMethod[About[EvalRequest], api.Variable]("reader/eval")
	PlanSet    = rpc.NewMethod[About[SetRequest], hostapi.SetRequest]("reader/plan-set")
	Goroutines = rpc.NewMethod[About[api.None], api.GoroutineList]("reader/goroutines")
	Source     = rpc.NewMethod[About[api.SourceRequest], api.Source]("reader/source")
	Symbols    = rpc.NewMethod[About[api.SymbolsRequest], api.SymbolList]("reader/symbols")
	Serves     = rpc.NewMethod[About[token.RequestID], bool]("reader/serves")
	InFlight   = rpc.NewMethod[About[api.None], []hostapi.Flight]("reader/in-flight")
	Workers    = rpc.NewMethod[About[WorkersRequest], []stitch.Worker]("reader/workers")
	PlanLeg    = rpc.NewMethod[About[hostapi.LegRequest], hostapi.LegPlan]("reader/leg")
)

// HostSilent is the code of a call that failed because an agent did not answer the reader.
const HostSilent rpc.Code = http.StatusBadGateway

// A Contact is the way to a daemon.
type Contact struct {
	Address     string          `json:"address"`
	Fingerprint rpc.Fingerprint `json:"fingerprint"`
	Secret      string          `json:"secret"`
}

// Dial returns a client, which connects when it is first used.
func (c Contact) Dial() *rpc.Client { return rpc.NewClient(c.Address, c.Fingerprint, c.Secret) }

// JoinRequest says where a reader listens. If the address has no host, the coordinator
// uses the one that the call came from.
type JoinRequest struct {
	Protocol int `json:"protocol"`
	PID      int `json:"pid"`
	Contact
}

// AgendaRequest names a reader by its secret, and the agenda that it has.
type AgendaRequest struct {
	Secret string `json:"secret"`
	Serial uint64 `json:"serial"`
}

// An Agenda is the builds and agents that a reader may soon be asked about.
type Agenda struct {
	Serial uint64           `json:"serial"`
	Builds []target.BuildID `json:"builds"`
	Agents []Contact        `json:"agents"`
}

// A Subject is a process, and the way to its agent.
type Subject struct {
	api.Process
	Agent Contact `json:"agent"`
	Kept  *Kept   `json:"kept,omitempty"` // set if it is to be read from a snapshot
	// Position is set, beside Kept, if it is to be read as a private step has left it.
	Position *Position `json:"position,omitempty"`
}

// About is a request about one process.
type About[Request any] struct {
	Subject Subject `json:"subject"`
	Request Request `json:"request"`
}

// SetRequest asks what an assignment would change.
type SetRequest struct {
	Place  api.Place `json:"place"`
	Target string    `json:"target"`
	Value  string    `json:"value"`
}

// EvalRequest evaluates an expression. A Place with no goroutine has only globals.
type EvalRequest struct {
	Place api.Place `json:"place"`
	Expr  string    `json:"expr"`
	Page  api.Page  `json:"page"`
}

// WorkersRequest names goroutines that take part in a request.
type WorkersRequest struct {
	Activities []token.Activity `json:"activities"`
	api.Detail
}
