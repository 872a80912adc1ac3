package hostapi

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// StepLimit is the longest that a step may take. Each side ends it by then.
const StepLimit = time.Minute

// StepNote says why a hit that came during a step was captured.
const StepNote = "the fleet was running for a step"

// Calls about a step. Steps are numbered in rising order, and one runs at a time.
var (
	// BeginStep arms a step and lets its process run for a moment, with the clock held.
	BeginStep = rpc.NewMethod[BeginStepRequest, StepBegun]("agent/step/begin")
	// AwaitReturn makes a step end where a remote call returns.
	AwaitReturn = rpc.NewMethod[ReturnRequest, ReturnPlan]("agent/step/return")
	// RunForStep says that the fleet is about to run for a step, so that other hits are captured.
	RunForStep = rpc.NewMethod[StepID, api.None]("agent/step/run")
	// EndStep removes what is left of a step and of all earlier ones.
	EndStep = rpc.NewMethod[StepID, api.None]("agent/step/end")
	// ReportStep, from an agent, asks how a step goes on.
	ReportStep = rpc.NewMethod[StepReport, StepRuling]("host/step")
	// PlanLeg, from an agent, asks a reader where a step needs traps next. The process is frozen meanwhile.
	PlanLeg = rpc.NewMethod[LegRequest, LegPlan]("host/leg")
)

// StepID names a step.
type StepID struct {
	Step uint64 `json:"step"`
}

// BeginStepRequest steps the thread of a parked hit.
type BeginStepRequest struct {
	StepID
	At   Start        `json:"at"`
	Kind api.StepKind `json:"kind"`
}

// StepBegun says whether the step needs the fleet to run. If not, a report is on its way.
type StepBegun struct {
	NeedsFleet bool `json:"needs_fleet"`
}

// ReturnRequest names the call whose return ends a step.
type ReturnRequest struct {
	StepID
	Link token.Link `json:"link"`
}

// ReturnPlan answers a ReturnRequest. If the caller has none of its own code on
// the stack, as a proxy has not, nothing is armed and Above is its own caller.
type ReturnPlan struct {
	Armed bool       `json:"armed"`
	Above token.Link `json:"above,omitzero"`
}

// A StepReport has exactly one of its optional fields. Step is zero if the agent
// does not know it.
type StepReport struct {
	StepID
	Entered token.Link    `json:"entered,omitzero"` // a marked call has reached a process
	Leaving token.Link    `json:"leaving,omitzero"` // the handler of this call has returned
	Arrived *Announcement `json:"arrived,omitempty"`
	Failed  string        `json:"failed,omitempty"`
}

// A StepRuling answers a StepReport.
type StepRuling struct {
	// Step is the step that goes on: into the handler, or in the caller. Zero is none.
	StepID
	// Pause shows an arrival. Zero means that nobody waits for it.
	Pause uint32 `json:"pause,omitempty"`
}

// A LegMove is what a LegRequest asks.
type LegMove uint8

// A leg is the part of a step that one goroutine makes. The first three moves begin one.
const (
	FromHit   LegMove = iota // a step of some Kind, from a parked Hit
	ToHandler                // from the Hit at which a marked call came in, to its handler
	ToCaller                 // to where the call that is Link returns
	Advance                  // past a Hit of the leg's traps
)

// A LegRequest is one move of a leg. The reader keeps the leg until StepLimit has passed.
type LegRequest struct {
	Leg  string  `json:"leg"`
	Move LegMove `json:"move"`
	Start
	Kind api.StepKind `json:"kind,omitempty"`
}

// Progress is what a hit means for a step.
type Progress uint8

const (
	// Going means that the thread must go on, once the new places are armed.
	Going Progress = iota
	// Arrived means that the step ends at the hit.
	Arrived
	// Leaving means that a handler has returned, so the step should end in the
	// remote caller. Failing that, it can end at the hit.
	Leaving
	// NoOwnCaller means that a caller has only library frames, as a proxy has.
	NoOwnCaller
)

// A LegPlan answers a LegRequest. Its addresses are the process's.
type LegPlan struct {
	Progress Progress     `json:"progress,omitempty"`
	Places   []trap.Place `json:"places,omitempty"`
	// Link is the remote call that the leg has come in by, or is leaving by, or the one above a caller with no code of its own.
	Link token.Link `json:"link,omitzero"`
	// Mark, if it is not zero, is the goroutine whose next remote call should stop in the callee.
	Mark token.Goroutine `json:"mark,omitzero"`
	// At is where the hit is, unless the leg is Going.
	At api.Frame `json:"at,omitzero"`
	// Note says why a step has arrived somewhere odd.
	Note string `json:"note,omitempty"`
}
