package api

import "time"

// A State says whether the fleet's processes run.
type State string

// The fleet is Paused only once every host has confirmed its stop.
const (
	Running State = "running"
	Paused  State = "paused"
)

// FleetState is the small part of the status that changes at every stop.
type FleetState struct {
	Version uint64 `json:"version"`
	State   State  `json:"state"`
	// Stop changes at each new thing to show: a pause, the next queued hit, the end of a step.
	Stop uint64 `json:"stop"`
	// Sets grows whenever a variable may have been set, so that whoever shows one can read it again.
	Sets uint64 `json:"sets,omitempty"`
	// Hit is the hit being shown. It is nil while running and after a manual pause.
	Hit    *Hit   `json:"hit"`
	Queued int    `json:"queued"` // further hits waiting in this pause
	Holds  []Hold `json:"holds,omitempty"`
	// SteppedFrom, if Hit is the end of a step, is the id of the stop at which the first of those steps began.
	SteppedFrom string `json:"stepped_from,omitempty"`
	// Stopping says that the fleet is still running, but hits wait for it to stop.
	Stopping bool `json:"stopping,omitempty"`
	// Notice says why the last pause or step ended, if nobody asked for that.
	Notice string `json:"notice,omitempty"`
	// NoticeIsOfStep says that Notice is why a step failed, which may name a place in any group's code.
	NoticeIsOfStep bool `json:"-"`
	// LagWarning, while the fleet is paused, says what its lag behind real time is about to cause.
	LagWarning string `json:"lag_warning,omitempty"`
	// KeptStop is the id of the stop that Notice says is kept as a snapshot, if any.
	KeptStop string `json:"kept_stop,omitempty"`
	// Yielded is the id of the last stop that was kept as a snapshot because its user was idle while others waited.
	Yielded string `json:"yielded,omitempty"`
	// Kept, in the reply to a Continue that keeps its stop, is the hit of the snapshot.
	Kept *Hit `json:"kept,omitempty"`
}

// StepFailed begins the notice of a step that has failed.
const StepFailed = "a step did not finish"

// NoticeFor returns the notice as the holder of some groups sees it.
func (s FleetState) NoticeFor(groups Groups) string {
	if groups != "" && s.NoticeIsOfStep {
		return StepFailed
	}
	return s.Notice
}

// PausedBy is why a step or a record has ended, if a user's pause ended it.
func PausedBy(user string) string { return user + " paused the fleet" }

// A Hold keeps the fleet paused until its owner continues or it expires.
type Hold struct {
	Owner   string    `json:"owner"`
	Reason  string    `json:"reason"`
	Expires time.Time `json:"expires"`
}

// WatchRequest waits until the state's version differs from After, or for
// WatchPeriod. A session stays alive only while its client keeps watching.
type WatchRequest struct {
	After uint64 `json:"after"`
}

// WatchPeriod is the longest that Watch, or GetHits with Wait, takes to answer.
const WatchPeriod = 3 * time.Second

// Status describes the whole fleet.
type Status struct {
	FleetState
	Address      string        `json:"address"` // the coordinator's; its web page is at https://ADDRESS/
	Coordinators []Coordinator `json:"coordinators"`
	Clock        Clock         `json:"clock"`
	Readiness    Readiness     `json:"readiness"`
	Hosts        []Host        `json:"hosts"`
	Processes    []Process     `json:"processes"`
	Disk         string        `json:"disk,omitempty"` // what is wrong with the coordinator's disk
	// Storage says which stored snapshots and hits lack a copy, if any do.
	Storage string   `json:"storage,omitempty"`
	Gap     string   `json:"gap,omitempty"` // what may be missing from the fleet's history, after a restore or a recovery
	Readers []Reader `json:"readers"`
	Jobs    []Job    `json:"jobs,omitempty"`
	// Groups are those of the user's ticket, if it names any. Processes and Crashed have no others.
	Groups Groups `json:"groups,omitempty"`
	// Costs say whose work has lately taken the fleet's time, the largest first.
	Costs []Cost `json:"costs,omitempty"`
	// Users have a breakpoint, a prompt or an editor, or have read or changed something in the last hour.
	Users []string `json:"users,omitempty"`
	// Outside is what the platform last said should be in the fleet, and is not.
	Outside []Outsider `json:"outside,omitempty"`
	// Fences are around the hosts that were lost, the oldest first.
	Fences []Fence `json:"fences,omitempty"`
	// Crashed has the services that have recently ended badly, the latest first.
	Crashed []Crash `json:"crashed,omitempty"`
}

// A Fence keeps the traffic of a lost host's services out of the fleet, until that host's clock has met the fleet's.
type Fence struct {
	Host    string    `json:"host"`
	Address string    `json:"address"`
	Since   time.Time `json:"since"`
	IsBack  bool      `json:"back,omitempty"` // the host answers again, and its clock is on its way
}

// A Crash is the end of a process.
type Crash struct {
	Process string    `json:"process"`
	Group   string    `json:"group"`
	Host    string    `json:"host"`
	PID     int       `json:"pid"`
	Time    time.Time `json:"time"` // on its host's real clock
	How     string    `json:"how"`  // such as "exited with status 2"
}

// A Coordinator is one of the fleet's one or three.
type Coordinator struct {
	Address string `json:"address"`
	Leader  bool   `json:"leader"`
	Ready   bool   `json:"ready"`          // it has caught up, and votes
	Disk    string `json:"disk,omitempty"` // why it has no room for snapshots
}

// An Outsider is a pod, a container or a node that runs on real time, and will notice a pause.
type Outsider struct {
	Name   string `json:"name"` // such as "pod shop/api-0" or "node n1"
	Reason string `json:"reason"`
}

// OutsideReport replaces the list of outsiders. The platform repeats it every few seconds.
type OutsideReport struct {
	Outside []Outsider `json:"outside"`
	// Issuers are the known makers of certificates and tokens that run outside the fleet. Each Reason says what to do.
	Issuers []Outsider `json:"issuers,omitempty"`
}

// A Job is work that lull does for a user, and that may hold the fleet or slow it. It ends with its user, or when it expires.
type Job struct {
	Kind    JobKind   `json:"kind"`
	Owner   string    `json:"owner"`
	Hit     string    `json:"hit"` // from which it began
	Stage   JobStage  `json:"stage"`
	Steps   int       `json:"steps,omitempty"` // recorded so far
	Place   int       `json:"place,omitempty"` // in the queue of snapshots, from 1, while it waits for a host
	Expires time.Time `json:"expires"`
}

// A JobKind says what a job is for.
type JobKind string

// The kinds of job.
const (
	JobStep     JobKind = "step"
	JobSnapshot JobKind = "snapshot"
	JobRecord   JobKind = "record"
	JobKeep     JobKind = "keep"   // of a stop, as its user asked
	JobRescue   JobKind = "rescue" // of a stop whose hold ended unasked
)

// A JobStage says how far a job is. Storing holds nobody.
type JobStage string

// The stages of a job.
const (
	Copying  JobStage = "copying"
	Stepping JobStage = "stepping"
	Storing  JobStage = "storing"
)

// A Reader is a process that has symbols, and reads stacks and values for the coordinator.
type Reader struct {
	Address string `json:"address"`
	PID     int    `json:"pid"`
}

// Clock describes fleet time.
type Clock struct {
	Rate       float64 `json:"rate"`
	LagSeconds float64 `json:"lag_seconds"`         // behind real time
	Brake      string  `json:"brake,omitempty"`     // the host that keeps the rate below 1
	Engaged    bool    `json:"engaged"`             // hits may stop the fleet
	StopsOff   string  `json:"stops_off,omitempty"` // why they may not, and what to do
	Learning   bool    `json:"learning,omitempty"`  // the coordinator has just started, and Rate and LagSeconds mean nothing yet
	CatchingUp bool    `json:"catching_up,omitempty"`
	Repaying   bool    `json:"repaying,omitempty"` // the wall clock gains on the others
	// LagWarning is set while the lag may make certificates and tokens from outside look too new.
	LagWarning string `json:"lag_warning,omitempty"`
}

// A Host is one agent.
type Host struct {
	Name     string `json:"name"`
	AgentPID int    `json:"agent_pid"`
	Address  string `json:"address"`
	Silent   bool   `json:"silent,omitempty"`
	Disk     string `json:"disk,omitempty"` // what is wrong with its disk
}

// A Process is one member of a group, or a child of one.
type Process struct {
	Name        string `json:"name"`
	Group       string `json:"group"`
	Host        string `json:"host"`
	PID         int    `json:"pid"`
	Incarnation uint64 `json:"incarnation,string"`
	Executable  string `json:"executable"`
	// Container is the id of its container, on a node of a cluster. Pods of two namespaces may share every name.
	Container string `json:"container,omitempty"`
	// Build names its binary by content. It is empty if that cannot be read.
	Build string `json:"build,omitempty"`
	// NotGo marks a program that was never meant to be debugged, such as a wrapper script.
	NotGo bool `json:"not_go,omitempty"`
	// MayExec marks a stripped Go program that can replace itself with another, as a launcher does.
	MayExec bool `json:"may_exec,omitempty"`
	// Note says what lull cannot do in this process, such as "stripped".
	Note string `json:"note,omitempty"`
	// Warning says how the process may notice a pause, or miss one.
	Warning string `json:"warning,omitempty"`
	// Unstopped means that the latest pause could not stop it.
	Unstopped bool `json:"unstopped,omitempty"`
	// Severed means that its agent cannot reach its clock. Stops are off while it lives.
	Severed bool `json:"severed,omitempty"`
}

// Timeline shows how each host stopped in the latest pause.
type Timeline struct {
	Hosts []HostStop `json:"hosts"`
}

// A HostStop is one host's part in a pause.
type HostStop struct {
	Host     string  `json:"host"`
	StopMS   float64 `json:"stop_ms"`   // real time from the start of the pause to its confirmation
	OffsetMS float64 `json:"offset_ms"` // its held clock, past the earliest one
}

// PauseRequest takes a hold on the fleet, or extends the caller's.
type PauseRequest struct {
	Reason string        `json:"reason,omitempty"`
	For    time.Duration `json:"for,omitempty"` // zero means the default limit
}

// ContinueRequest ends the caller's hold. The reply's state is still Paused if
// another hit was queued or someone else holds the fleet.
type ContinueRequest struct {
	// Stop is the FleetState.Stop to end. A hold that began after it stays. Zero is the present one.
	Stop  uint64 `json:"stop,omitempty"`
	Force bool   `json:"force,omitempty"` // administrators only: end every hold and skip queued hits
	Keep  bool   `json:"keep,omitempty"`  // first keep the stop as a snapshot
}

// A StepKind is a way to step: one that moves a goroutine by a statement, or one that follows the request on all of its goroutines.
type StepKind string

// Step kinds.
const (
	StepOver      StepKind = "next"
	StepInto      StepKind = "step"
	StepOut       StepKind = "stepout"
	StepLibraries StepKind = "libraries" // as StepInto, but into libraries too
	StepRemote    StepKind = "remote"    // to a handler in another service
	StepUntil     StepKind = "until"     // to a location
)

// LeftOwnCode is the note of a step that has had to end in a library.
const LeftOwnCode = "none of the program's own code is left on this goroutine's stack"

// StepRequest steps the current hit's request.
type StepRequest struct {
	Kind StepKind `json:"kind"`
	// Stop is the FleetState.Stop to step from. The step is refused at any other. Zero is the present one.
	Stop uint64 `json:"stop,omitempty"`
	// Group is where StepUntil ends, and StepRemote if it is not empty.
	Group string `json:"group,omitempty"`
	// These are for StepUntil, as in a BreakpointSpec.
	Location string `json:"location,omitempty"`
	InModule string `json:"in_module,omitempty"`
	OwnCopy  string `json:"own_copy,omitempty"`
	// Wait, if not zero, is how much fleet time the step may spend blocked.
	Wait time.Duration `json:"wait,omitempty"`
}

// Until makes the step end where a breakpoint would be.
func (r *StepRequest) Until(spec BreakpointSpec) {
	r.Kind, r.Group, r.Location, r.InModule, r.OwnCopy = StepUntil, spec.Group, spec.Location, spec.InModule, spec.OwnCopy
}

// CatchUpRequest starts or stops running the fleet's clock slightly fast, until it meets real time.
type CatchUpRequest struct {
	On bool `json:"on"`
}

// EarlierKey is the name by which Forget gives up the backups that were sealed with a lost key.
const EarlierKey = "earlier-key"
