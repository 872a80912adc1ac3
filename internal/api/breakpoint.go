package api

import (
	"strings"
	"time"
)

// AnyGroup as a breakpoint's group means every group whose build has the location.
const AnyGroup = "*"

// AtError is the location at which a handler answers with a 5xx, or with a gRPC status other than OK.
const AtError = "error"

// BreakpointSpec is what an engineer asks for.
type BreakpointSpec struct {
	Group string `json:"group"`
	// Within narrows AnyGroup, and the steps of a record. The coordinator sets it to the groups of its owner's ticket.
	Within Groups `json:"within,omitempty"`
	// Location is "file.go:LINE", a function, AtError, "panic", "handler-panic" or "fatal".
	Location  string `json:"location"`
	Condition string `json:"condition,omitempty"`
	// If the location has the full path of a file that the client has, InModule is that
	// file's import path and OwnCopy identifies the statement on that line of it.
	// A path from the client's folder has only the first, and a line of a frame's file only the second.
	InModule string `json:"in_module,omitempty"`
	OwnCopy  string `json:"own_copy,omitempty"`
	// HitCondition tests the fleet-wide count: "5", "== 5", ">= 5", "< 5", "% 5" and so on.
	HitCondition string `json:"hit_condition,omitempty"`
	// Times, if not zero, clears the breakpoint after so many hits in the whole fleet.
	Times   int  `json:"times,omitempty"`
	Capture bool `json:"capture,omitempty"`
	// Numbered counts its passes even with no HitCondition, and gives every hit its Number. A change of HitCondition sets it.
	Numbered bool `json:"numbered,omitempty"`
	// Stays makes a breakpoint that takes snapshots whenever it has no Log, and is kept once it has had its Times.
	// The coordinator then makes it Idle: it counts passes and takes nothing, until a ChangeRequest asks for Another.
	Stays bool `json:"stays,omitempty"`
	Idle  bool `json:"idle,omitempty"`
	// CaptureSize is how many bytes to copy of what each process's frames reach. Zero means the default.
	CaptureSize int `json:"capture_size,omitempty"`
	// Snapshot copies the request's processes. Times is then 1 unless it is set.
	Snapshot bool `json:"snapshot,omitempty"`
	// Pause stops the fleet for that, so that all copies are of one moment. It is off because a crowd's pauses take most of the fleet's time.
	// Turn it on to compare processes' states. The coordinator sets it for a group whose members cannot be copied as they run.
	// See journal/snapshot-forks.md.
	Pause bool `json:"pause,omitempty"`
	// Checkpoints also copies what the rest of the request reads, after each of its calls and in each callee, so that private steps pass those calls.
	// It delays the request by a few milliseconds for each. See journal/checkpoints.md.
	Checkpoints bool `json:"checkpoints,omitempty"`
	// Rationed gives those pauses only a share of the fleet's time, and a burst of its traps none.
	// The coordinator sets it for a user who may not hold the fleet.
	Rationed bool `json:"rationed,omitempty"`
	// AlwaysReady keeps the fleet ready for its stops even where that slows the clock. It is off because everyone then pays for as long
	// as the breakpoint waits. Turn it on for a hit that nobody can repeat or announce. See journal/windows.md.
	AlwaysReady bool `json:"always_ready,omitempty"`
	// Record adds so many steps to the snapshot, which go into calls with Into.
	Record int  `json:"record,omitempty"`
	Into   bool `json:"into,omitempty"`
	// Log makes a logpoint: a message with {expressions}, and no stack.
	Log  string `json:"log,omitempty"`
	Mine bool   `json:"mine,omitempty"` // only requests with the header "Lull-Tag: OWNER"
	// Trace, if set, limits it to the request with that W3C trace id.
	Trace string `json:"trace,omitempty"`
	// Header, Query and Baggage limit it to requests that had all of these where they entered the fleet.
	Header  Pairs `json:"header,omitempty"`
	Query   Pairs `json:"query,omitempty"`
	Baggage Pairs `json:"baggage,omitempty"`
	// Disabled keeps it out of every process, until it is enabled.
	Disabled bool `json:"disabled,omitempty"`
	// Force arms even a member that may block SIGTRAP unseen. It is off because a breakpoint would then kill that member.
	// Turn it on if you know that the call which lull names never blocks SIGTRAP. See journal/bugs/own-syscall-blocks-trap.md.
	Force bool `json:"force,omitempty"`
	// NewGroup accepts a group that has never had a member even if its name looks like a typing error. It is off because a breakpoint
	// on a misspelt group never fires. Turn it on for a new group whose name is close to another's. See journal/sharing.md.
	NewGroup bool `json:"new_group,omitempty"`
	// For is how long the breakpoint lasts. Zero means the default.
	For time.Duration `json:"for,omitempty"`
}

// Stops reports whether a hit stops the fleet.
func (s BreakpointSpec) Stops() bool {
	return !s.Capture && s.Log == "" && !s.Idle && (!s.Snapshot || s.Pause || s.Record > 0)
}

// NeedsStop reports whether only a stop of the fleet serves it. A snapshot that asks for a pause may do without.
func (s BreakpointSpec) NeedsStop() bool { return s.Record > 0 || s.Stops() && !s.Snapshot }

// Keeps reports whether a hit is kept as a snapshot, so that its stop waits for nobody.
func (s BreakpointSpec) Keeps() bool { return s.Snapshot || s.Record > 0 }

// Role returns the least that may set it. A record holds the fleet for all its steps, so it needs what a stop does.
func (s BreakpointSpec) Role() Role {
	if s.NeedsStop() || s.AlwaysReady {
		return RoleDebug
	}
	return RoleSnapshot
}

// CanStop reports whether it may stop the fleet as it is now.
func (s BreakpointSpec) CanStop() bool { return s.Stops() && !s.Disabled }

// Selects reports whether it is only for some requests.
func (s BreakpointSpec) Selects() bool {
	return s.Mine || s.Trace != "" || s.Header != "" || s.Query != "" || s.Baggage != ""
}

// Counts reports whether its passes are numbered across the fleet.
func (s BreakpointSpec) Counts() bool { return s.HitCondition != "" || s.Times > 0 || s.Numbered }

// A Breakpoint is a spec and what came of it.
type Breakpoint struct {
	ID int `json:"id"`
	BreakpointSpec
	Owner     string    `json:"owner"`
	Expires   time.Time `json:"expires"`
	File      string    `json:"file,omitempty"` // where it resolved
	Line      int       `json:"line,omitempty"`
	Function  string    `json:"function,omitempty"`
	Armed     int       `json:"armed"`
	Pending   bool      `json:"pending,omitempty"` // the group has no members yet
	Unarmed   []Unarmed `json:"unarmed,omitempty"`
	Unreached []string  `json:"unreached,omitempty"` // hosts that are not known to have it
	Hits      int       `json:"hits"`
	Skipped   int       `json:"skipped,omitempty"`   // hits that a limit left without a stack or a record
	Undecided int       `json:"undecided,omitempty"` // passes that are listed as HitUndecided, alone or in runs
	Faults    []Fault   `json:"faults,omitempty"`
	Warning   string    `json:"warning,omitempty"`
	// OnlyInWindows says that its hits stop the fleet only while a window is open. See Readiness.
	OnlyInWindows bool `json:"only_in_windows,omitempty"`
	// Window, in the reply to a command that has opened one, says for how long a hit is sure to stop the fleet.
	Window time.Duration `json:"window,omitempty"`
	// WhySlow says why a logpoint's message takes the slow path in some member: each hit then delays its thread, and a busy line is sampled.
	WhySlow string `json:"why_slow,omitempty"`
	// InSession, in a list, says that the session which asks has set it.
	InSession bool `json:"in_session,omitempty"`
	// Passes is the count that HitCondition tests, as it was up to a second ago.
	Passes int `json:"passes,omitempty"`
	// RuledOut, in the reply to a change, has the hits that will not be shown after all. Their notes say why.
	RuledOut []Hit `json:"ruled_out,omitempty"`
}

// Unarmed names a member in which a breakpoint could not be set.
type Unarmed struct {
	Process string `json:"process"`
	Reason  string `json:"reason"`
}

// BreakpointList is a list of breakpoints by rising ID.
type BreakpointList struct {
	Breakpoints []Breakpoint `json:"breakpoints"`
}

// ClearRequest removes one breakpoint, or all of the caller's. The reply lists those removed.
type ClearRequest struct {
	ID  int  `json:"id,omitempty"`
	All bool `json:"all,omitempty"`
}

// ChangeRequest edits a breakpoint. A field that is nil stays as it is.
// The coordinator then tests the breakpoint's queued stops again, and lets go those that it no longer wants.
type ChangeRequest struct {
	ID        int     `json:"id"`
	Disabled  *bool   `json:"disabled,omitempty"`
	Condition *string `json:"condition,omitempty"`
	// HitCondition tests the count as it goes on. A breakpoint that had no count begins one.
	HitCondition *string `json:"hit_condition,omitempty"`
	Log          *string `json:"log,omitempty"`
	// Another makes a breakpoint that Stays take one more snapshot, unless it waits for one already.
	Another bool `json:"another,omitempty"`
	// Seen, if it is set, has the later hits tested again too.
	Seen *Seen `json:"seen,omitempty"`
}

// Seen is what a client has shown its user last.
type Seen struct {
	Stop     uint64 `json:"stop,omitempty"`     // of the fleet
	Snapshot string `json:"snapshot,omitempty"` // of the breakpoint, if that Stays
}

// Edits reports whether the request asks for more than a test of the hits.
func (r ChangeRequest) Edits() bool { return r != ChangeRequest{ID: r.ID, Seen: r.Seen} }

// Apply makes the change, but for the Times of another snapshot.
func (r ChangeRequest) Apply(spec *BreakpointSpec) {
	if r.Disabled != nil {
		spec.Disabled = *r.Disabled
	}
	if r.Condition != nil {
		spec.Condition = *r.Condition
	}
	if r.HitCondition != nil && *r.HitCondition != spec.HitCondition {
		spec.HitCondition, spec.Numbered = *r.HitCondition, true
	}
	if r.Log != nil {
		spec.Log = *r.Log
	}
	if spec.Stays && spec.Snapshot != (spec.Log == "") {
		spec.Snapshot, spec.Idle, spec.Pause, spec.Times = spec.Log == "", false, false, 0
	}
}

// A HitKind says what a hit did to the fleet.
type HitKind string

// Hit kinds.
const (
	HitStop     HitKind = "stop"
	HitCapture  HitKind = "capture"
	HitLog      HitKind = "log"
	HitSnapshot HitKind = "snapshot"
	HitStep     HitKind = "step" // the end of a step; not listed among the hits
	// HitUndecided is a pass that could not be judged, so it may or may not have been a hit. Its Note says why.
	// It takes no number in a hit count, and is listed only for a request that asks for it.
	HitUndecided HitKind = "undecided"
)

// A Hit is one execution of a breakpoint's location.
type Hit struct {
	ID         string    `json:"id"`
	Breakpoint int       `json:"breakpoint"`
	Process    string    `json:"process"`
	Group      string    `json:"group"`
	File       string    `json:"file"`
	Line       int       `json:"line"`
	Function   string    `json:"function"`
	Host       string    `json:"host"`
	Goroutine  int64     `json:"goroutine,omitempty"`
	Trace      string    `json:"trace,omitempty"` // the W3C trace id of its request
	Owner      string    `json:"owner"`
	Kind       HitKind   `json:"kind"`
	Time       time.Time `json:"time"`              // fleet time
	Message    string    `json:"message,omitempty"` // a logpoint's
	// Fills say which expression each text in the Message came from, so that it can be masked.
	Fills []Fill `json:"fills,omitempty"`
	// Number is its place in its breakpoint's count of passes, if that is known.
	Number int `json:"number,omitempty"`
	// Condition is the one that a stop or a snapshot has met. Its breakpoint may have another by now.
	Condition string `json:"condition,omitempty"`
	// Passes, if not zero, makes this undecided entry a run: it stands for so many passes, counted from Time to Until. It may yet grow.
	Passes int       `json:"passes,omitempty"`
	Until  time.Time `json:"until,omitzero"`
	// Error, at AtError, has the operation, the status and its text.
	Error string `json:"error,omitempty"`
	// Inferred says that some value in the message is: see Variable.
	Inferred bool `json:"inferred,omitempty"`
	// LineInferred says that the line on which a step has ended is: see Frame.
	LineInferred bool `json:"line_inferred,omitempty"`
	// Kept, in a list of hits, says that a snapshot of the hit can be read now.
	Kept bool `json:"kept,omitempty"`
	// Storing, likewise, says that its snapshot is not yet safe on a disk. Unless it is Kept too, a reading waits until it is.
	// Of a recorded stack, it says that of some binary or source that reading it needs.
	// Of a stop or its live stack, it says that the coordinator's disk does not have that yet.
	Storing bool `json:"storing,omitempty"`
	// Place, likewise, is its snapshot's in the queue of those that wait to be stored. The first is 1.
	Place int `json:"place,omitempty"`
	// Note says why the hit did not stop the fleet, or has no stack, or what its snapshot lacks.
	Note string `json:"note,omitempty"`
	// LetGo says that a stop, snapshot or record gave way to other work on the fleet, or was lost to a fault, as its Note says. It does not use up its breakpoint's Times.
	LetGo bool `json:"let_go,omitempty"`
	// Missed says that it should have stopped the fleet and could not, as its Note says. It is a snapshot if one could be taken, and else a capture.
	Missed bool `json:"missed,omitempty"`
	// Warning says why the hit may not have met its condition after all, or that its trace id is unknown.
	Warning string `json:"warning,omitempty"`
	// NotAllowed says that the user's ticket leaves out its group, so its place in the code and its texts are missing.
	NotAllowed bool `json:"not_allowed,omitempty"`
	// Basis is set at a private step. Edge says where certainty ended, if it is Predicted.
	Basis Basis  `json:"basis,omitempty"`
	Edge  string `json:"edge,omitempty"`
	// Returned has the results of the function that a step has just left.
	Returned []Variable `json:"returned,omitempty"`
	// Doubt says why its number in a count is not certain, and names the hosts that were missing. Note repeats it.
	Doubt string `json:"doubt,omitempty"`
}

// NoteDoubt adds the hit's Doubt to its Note, unless that has it already.
func (h *Hit) NoteDoubt() {
	if !strings.Contains(h.Note, h.Doubt) {
		h.Note = strings.TrimSuffix(h.Doubt+"; "+h.Note, "; ")
	}
}

// A Cursor is a place in the list of hits. The zero Cursor is its start.
type Cursor struct {
	Index uint64 `json:"index"`
	// Hit is the id at Index. A coordinator that rebuilt its list from the agents
	// may have another there, and then reads from the start; see HitList.Restarted.
	Hit string `json:"hit"`
}

// HitsRequest reads one page of hits, in order.
type HitsRequest struct {
	After  Cursor `json:"after"`
	Latest int    `json:"latest,omitempty"` // if set, begin with the last so many, in place of After
	Mine   bool   `json:"mine,omitempty"`   // only hits of the caller's breakpoints
	Wait   bool   `json:"wait,omitempty"`   // if there are none, wait for WatchPeriod at most
	// Breakpoint, if set, selects that breakpoint's hits.
	Breakpoint int `json:"breakpoint,omitempty"`
	// Trace, if set, selects the hits of the request with that trace id.
	Trace string `json:"trace,omitempty"`
	// Owner, Group, Process and Kind, if set, select hits by those fields.
	Owner   string  `json:"owner,omitempty"`
	Group   string  `json:"group,omitempty"`
	Process string  `json:"process,omitempty"`
	Kind    HitKind `json:"kind,omitempty"`
	// Back reads the list backward: up to Latest hits, the newest first, from below the index Before down to After.
	// A Before of zero is the end of the list.
	Back   bool   `json:"back,omitempty"`
	Before uint64 `json:"before,omitempty"`
	// Undecided asks for the passes that could not be judged too.
	Undecided bool `json:"undecided,omitempty"`
	// Marks and Writes ask for those fields of the HitList.
	Marks  bool `json:"marks,omitempty"`
	Writes bool `json:"writes,omitempty"`
}

// Marks are places in the hosts' own logs of hits. Unlike a Cursor, they mean the same to a coordinator that has lost its disk.
type Marks map[string]uint64

// HitList is one page of hits.
type HitList struct {
	Hits []Hit  `json:"hits"`
	Next Cursor `json:"next"`
	More bool   `json:"more,omitempty"`
	// A page that was read backward has the index of each hit. Older, unless the page reached After, is the next page's Before.
	Indexes []uint64 `json:"indexes,omitempty"`
	Older   uint64   `json:"older,omitempty"`
	// Restarted says that the cursor was not found, so hits may come again.
	Restarted bool `json:"restarted,omitempty"`
	// Incomplete says why later hits are known to be missing.
	Incomplete string `json:"incomplete,omitempty"`
	// Notes name the hosts that may have hits which no coordinator has had: silent ones, and those that were lost.
	Notes []string `json:"notes,omitempty"`
	// Marks, on a last page, says how far each log has come. Writes, which a page that has Restarted always
	// has, says where in them each of Hits is. A hit with any write up to some Marks came before those.
	Marks  Marks   `json:"marks,omitempty"`
	Writes []Marks `json:"writes,omitempty"`
}
