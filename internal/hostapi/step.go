package hostapi

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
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
