package hostapi

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// StepLimit is the longest that a step may take, besides others' pauses. A host ends one of which it has not heard for so long.
const StepLimit = time.Minute

// ReaderLimit is the longest that a host holds its clock for a reader's answer.
const ReaderLimit = 8 * time.Second

// TestLimit is the longest that the fleet stands still while a reader tests the conditions of stops.
const TestLimit = 5 * time.Second

// StepPatience is how much fleet time a step waits for something that may never come. It outlasts a timeout of 5 s.
const StepPatience = 5500 * time.Millisecond

// StepNote says why a hit that came during a step did not stop the fleet.
const StepNote = "the fleet was running for a step"

// Calls about a step. Steps are numbered in rising order. One user steps at a time, beside any number of records.
var (
	// BeginStep arms a step and lets its process run for a moment, with the clock held.
	BeginStep = rpc.NewMethod[BeginStepRequest, StepBegun]("agent/step/begin")
	// AwaitReturn makes a step end where a remote call returns.
	AwaitReturn = rpc.NewMethod[ReturnRequest, ReturnPlan]("agent/step/return")
	// FollowCalls makes a step follow its request to the other ends of some calls, in a pause.
	FollowCalls = rpc.NewMethod[FollowRequest, Followed]("agent/step/follow")
	// CheckStep asks whether a step can still arrive.
	CheckStep = rpc.NewMethod[Course, StepOutlook]("agent/step/check")
	// RunForStep says that the fleet is about to run for a user's step, so that other stops are captured.
	RunForStep = rpc.NewMethod[StepID, api.None]("agent/step/run")
	// EndStep removes what is left of a step and of the earlier ones that were not beside it.
	EndStep = rpc.NewMethod[StepID, api.None]("agent/step/end")
	// ReportStep, from an agent, asks how a step goes on.
	ReportStep = rpc.NewMethod[StepReport, StepRuling]("host/step")
	// PlanLeg, from an agent, asks a reader where a step needs traps next. The process is frozen meanwhile.
	PlanLeg = rpc.NewMethod[LegRequest, LegPlan]("host/leg")
)

// StepID names a step.
type StepID struct {
	Step uint64 `json:"step"`
	// Beside has the steps that were under way when it began. All other earlier ones have ended.
	Beside []uint64 `json:"beside,omitempty"`
	// Record is the id of the first hit of its record, if it has one.
	Record string `json:"record,omitempty"`
}

// IsRecorded reports whether the step is a record's, which nobody watches.
func (id StepID) IsRecorded() bool { return id.Record != "" }

// A Course is a step, and where it should end.
type Course struct {
	StepID
	Kind     api.StepKind  `json:"kind,omitempty"`
	Group    string        `json:"group,omitempty"`
	Until    Goal          `json:"until,omitzero"`
	Patience time.Duration `json:"patience,omitempty"`
	// Within has the groups of its user's ticket. The step passes through any other.
	Within api.Groups `json:"within,omitempty"`
}

// Follows reports whether the step is of a whole request, not of one goroutine.
func (c Course) Follows() bool { return c.Kind == api.StepRemote || c.Kind == api.StepUntil }

// MayEndIn reports whether the step can end in a group that its request comes to.
func (c Course) MayEndIn(group string) bool {
	return (c.Group == "" || c.Group == api.AnyGroup || c.Group == group) && c.Within.Allow(group)
}

// BeginStepRequest steps the thread of a parked hit.
type BeginStepRequest struct {
	Course
	At Start `json:"at"`
	// AfterCopy, if it is set, is the Step of a DumpRequest that must be answered first.
	AfterCopy string `json:"after_copy,omitempty"`
	// Ready, if it is set, spares the agent a question, unless the process has changed since it was planned.
	Ready *ReadyLeg `json:"ready,omitempty"`
}

// A ReadyLeg is the first of a step, planned before the step began. It is good for ReadyLife.
type ReadyLeg struct {
	Leg  string  `json:"leg"`
	Plan LegPlan `json:"plan"`
}

// ReadyLife is how long before its step a leg may be planned.
const ReadyLife = 2 * time.Minute

// A FollowRequest has one of its three fields.
type FollowRequest struct {
	Course
	Up     token.Link   `json:"up,omitzero"`     // the call whose caller is here
	Down   []token.Link `json:"down,omitempty"`  // calls whose callees may be here, now or later
	Shared token.Link   `json:"shared,omitzero"` // a stream to here whose next message may be another request's
}

// Followed is where a request leads from a host.
type Followed struct {
	Processes []uint64     `json:"processes,omitempty"` // those that now mark its calls
	Above     token.Link   `json:"above,omitzero"`
	Calls     []token.Link `json:"calls,omitempty"` // in flight
	// Shared says that the call which was followed Up is a stream that other requests may send on.
	Shared bool `json:"shared,omitempty"`
}

// A StepOutlook is one host's view of a step that has not arrived.
type StepOutlook struct {
	// Busy says that something here still works for the request.
	Busy bool `json:"busy,omitempty"`
	// Stuck is what that waits for, once the step's patience has run out.
	Stuck string `json:"stuck,omitempty"`
	// Due says that it runs, or waits for a timer that will fire in time.
	Due bool `json:"due,omitempty"`
}

// StepBegun says whether the step needs the fleet to run. If not, a report is on its way.
type StepBegun struct {
	NeedsFleet bool `json:"needs_fleet"`
	Followed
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

// A StepReport says one thing. Step is zero if the agent
// does not know it.
type StepReport struct {
	StepID
	Entered token.Token   `json:"entered,omitzero"` // a marked call has reached a process
	In      uint64        `json:"in,omitempty"`     // the incarnation of that process
	Leaving token.Link    `json:"leaving,omitzero"` // the handler of this call has returned
	Arrived *Announcement `json:"arrived,omitempty"`
	Failed  string        `json:"failed,omitempty"`
	// View may come with a record's arrival, so that its next step can be planned at once.
	View *View `json:"view,omitempty"`
}

// A StepRuling answers a StepReport.
type StepRuling struct {
	// Course is the step that goes on: into the handler, or in the caller. Its Step is zero if none does.
	Course
	// Pause shows an arrival. Zero means that nobody waits for it.
	Pause uint32 `json:"pause,omitempty"`
}

// A LegMove is what a LegRequest asks.
type LegMove uint8

// A leg is the part of a step that one goroutine makes. The first four moves begin one.
const (
	FromHit    LegMove = iota // a step of some Kind, from a parked Hit
	ToHandler                 // from the one of Goroutines, which has taken a marked call, to its handler
	ToCaller                  // to where the call that is Link returns
	ToPlaces                  // to where the followed request, or the one of Goroutines, reaches one of the Places
	Foresee                   // what the Goroutines wait for; this is of no leg
	Advance                   // past a Hit of the leg's traps
	Review                    // a leg whose plan asks for that, and that has had no hit for a while; the answer is Going
	Renew                     // a leg that has waited long, so that its reader keeps it; the process need not be frozen
	ToOwnFrame                // to where the first of the Goroutines that has a frame of the program's own goes on in that
)

// A LegRequest is one move of a leg. The reader keeps the leg until ReadyLife and StepLimit have passed since its last.
type LegRequest struct {
	Leg  string  `json:"leg"`
	Move LegMove `json:"move"`
	Start
	Kind       api.StepKind      `json:"kind,omitempty"`
	Mark       token.Mark        `json:"mark,omitempty"`
	Places     []trap.Place      `json:"places,omitempty"`
	Goroutines []token.Goroutine `json:"goroutines,omitempty"`
	// Deadline is the process's monotonic time at which the step must end.
	Deadline int64 `json:"deadline,omitempty"`
	// View, if it is set, is what the reader would get by calling Look.
	View *View `json:"view,omitempty"`
}

// Progress is what a hit means for a step.
type Progress uint8

const (
	// Going means that the thread must go on, once the new places are armed.
	Going Progress = iota
	// Arrived means that the step ends at the hit. That may be the one that it is from.
	Arrived
	// Leaving means that a handler has returned, so the step should end in the
	// remote caller. Failing that, it can end at the hit. If the plan has
	// Places, the leg goes on to those too, and the first to arrive ends the step.
	Leaving
	// NoOwnCaller means that a caller has only library frames, as a proxy has.
	NoOwnCaller
	// Early means that the thread must wait a moment while the rest of its process runs, and then be shown again.
	Early
)

// A LegPlan answers a LegRequest. Its addresses are the process's.
type LegPlan struct {
	Progress Progress     `json:"progress,omitempty"`
	Places   []trap.Place `json:"places,omitempty"`
	// Ends are those of the Places at which the leg is sure to arrive, so that no reader need be asked there.
	Ends []LegEnd `json:"ends,omitempty"`
	// Moment is that of the process as it was read.
	Moment uint64 `json:"moment,omitempty"`
	// Link is the remote call that the leg has come in by, or is leaving by, or the one above a caller with no code of its own.
	Link token.Link `json:"link,omitzero"`
	// Mark, if it is not zero, is the goroutine whose remote calls the step follows. With Heirs, so it does those of any that this starts.
	Mark  token.Goroutine `json:"mark,omitzero"`
	Heirs bool            `json:"heirs,omitempty"`
	// Inbound is the address of the request that the step follows, if one is proven.
	Inbound uint64 `json:"inbound,omitempty"`
	// Goroutine is the one that the leg waits for.
	Goroutine token.Goroutine `json:"goroutine,omitzero"`
	// Outlook answers Foresee.
	Outlook StepOutlook `json:"outlook,omitzero"`
	// At is where the hit is, unless the leg is Going.
	At api.Frame `json:"at,omitzero"`
	// Depth, if it is not zero, is the hit's target.Thread.Depth.
	Depth int `json:"depth,omitempty"`
	// Line, if it is not zero, is the hit's target.Thread.Line.
	Line int `json:"line,omitempty"`
	// Review says that some Places are in code that other requests run, so a leg that waits should be planned again.
	Review bool `json:"review,omitempty"`
	// Returned has the results of the call at whose end it has arrived.
	Returned []api.Variable `json:"returned,omitempty"`
	// Note says why a step has arrived somewhere odd.
	Note string `json:"note,omitempty"`
}

// A LegEnd is a place whose hit ends a leg, if the place's condition holds. At, Depth and Line are then those of the LegPlan.
type LegEnd struct {
	PC uint64 `json:"pc"`
	// Serving, if it is not zero, is the address of a request that the goroutine must still be serving.
	Serving uint64    `json:"serving,omitempty"`
	At      api.Frame `json:"at"`
	Depth   int       `json:"depth,omitempty"`
	Line    int       `json:"line,omitempty"`
}

// With joins the views of two parts of a step.
func (o StepOutlook) With(other StepOutlook) StepOutlook {
	return StepOutlook{Busy: o.Busy || other.Busy, Stuck: max(o.Stuck, other.Stuck), Due: o.Due || other.Due}
}
