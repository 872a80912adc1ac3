// Package floor decides who has the stopped fleet. A hold keeps the fleet paused,
// hits that coincide wait in a queue and are shown in turn, and the fleet resumes
// when the last hold ends. The stop belongs to the first hold: the owner of the
// hit being shown, or else whoever paused first. Only they may step or set.
//
// Steps, snapshots, records and keeps are its jobs. Each has a user and a deadline, and ends with either.
//
// Machine has the rules, and does no I/O. Floor runs it against a clock, and has a Crew do the work.
package floor

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
)

// A Holder owns holds and breakpoints: a user, perhaps through a prompt or editor.
type Holder struct {
	User    string
	Session string // empty for one-shot commands
}

// A Hit is one whose thread is parked until its pause ends.
type Hit struct {
	api.Hit
	Holder Holder
	At     hostapi.Start
	// Copy says that its processes are to be copied, and that it is shown to nobody.
	Copy bool
	// Record is how many steps are then recorded, into calls if Into.
	Record int
	Into   bool
	// Within has the groups in which those steps may end.
	Within api.Groups
	// Reading is for whoever reads its stack. The floor only carries it.
	Reading any
	// RanAlone says that it is the end of a step, and that no other process has run or changed since the hit before.
	RanAlone bool
	// steppedFrom is as in api.FleetState.
	steppedFrom string
	isKept      bool // see keepQueued

	moves uint64 // the machine's, when it came
}

// An Event is one of the types below.
type Event any

// What users ask for.
type (
	// Hold takes or extends a user's hold. Zero is the usual length.
	Hold struct {
		Holder
		Reason string
		For    time.Duration
	}
	// Continue ends a user's hold, unless it began after Stop. An administrator with none ends everyone's.
	Continue struct {
		api.User
		api.ContinueRequest
		NamesStop bool // its Stop is the client's word, so it may be a repetition
	}
	// QuitStep is Continue for a user who has seen the fleet running. It ends only their step, with the hold that it began in.
	QuitStep struct {
		User string
		Stop uint64
	}
	// Change asks whether a user may change variables, perhaps in a named hit.
	Change struct {
		api.User
		Hit  string
		Stop uint64 // the one that is meant, or zero
	}
	// Changed says that a variable may have been.
	Changed struct{}
	// BeginStep starts a user's step, from the hit being shown.
	BeginStep struct {
		Holder
		Admin  bool
		Stop   uint64 // the one that is meant, or zero
		Course hostapi.Course
	}
	// Keep begins a job that keeps a stop. The user's hold stays.
	Keep struct {
		api.User
		Session string
		Stop    uint64
	}
	// KeepPause is Keep for a pause by hand. Its hit is only where the snapshot opens.
	KeepPause struct {
		*Hit
		Stop uint64
	}
)

// What hosts and the crew report.
type (
	// Announce queues a hit. One that was announced before gets the same answer.
	Announce struct{ *Hit }
	// Adopt begins the job of a snapshot that needed no pause. It has only to be stored.
	Adopt struct{ *Hit }
	// Withdraw says that some threads have gone on, since their host had no answer in time.
	Withdraw struct{ Threads []hostapi.Start }
	// RunForStep ends the pause, slowly, for a step that cannot finish inside it.
	RunForStep struct{ Step uint64 }
	// StepAdvanced says that the fleet's clock has moved on for a recorded step, so that step is not stalled.
	StepAdvanced struct{ Step uint64 }
	// Arrive shows the end of a step.
	Arrive struct {
		Step uint64
		*Hit
	}
	// FailStep gives up a step whose goroutine has left its hit.
	FailStep struct {
		Step uint64
		Why  string
		// Stop has the fleet stopped for the step's user, if it runs and can be.
		Stop bool
		// IsAgentLost says that the cause is a fault, and nothing in the program.
		IsAgentLost bool
		// IsCrowdedOut says that the cause is another step of the same goroutine.
		IsCrowdedOut bool
	}
	// CancelStep gives up a step that could not begin.
	CancelStep struct {
		Step uint64
		Why  error
	}
	// Copied answers Copy. Lacks says which host's part is missing, if any is.
	Copied struct {
		Job   uint64
		Lacks string
		Err   error
	}
	// Waiting says that a host is still at work on a job's Copy. It then gets its time anew.
	Waiting struct{ Job uint64 }
	// Stored answers Store.
	Stored struct {
		Job uint64
		Err error
		// HasOneCopy says that no other coordinator has the snapshot yet.
		HasOneCopy bool
	}
)

// What the coordinator notices.
type (
	// Dequeue takes the hits of cleared breakpoints out of the queue.
	Dequeue struct{ Breakpoints []int }
	// Evict ends the holds, queued hits and jobs of holders who have gone.
	Evict struct {
		Match func(Holder) bool
		Why   string
		// Vanished says that they did not ask to go, so their stop is kept for them.
		Vanished bool
	}
	// Tick ends the step and the jobs whose deadlines have passed. It must come by Due.
	Tick struct{}
	// Expire ends the holds whose time had run out at some moment, and keeps their stop.
	Expire struct {
		Before time.Time
		Why    string
	}
	// Active says that a user has read or changed something, and so has not left their stop.
	Active struct{ User string }
	// Yield ends the hold of a user who is Idle, and keeps their stop.
	Yield struct{ User, Why string }
	// Clock is a new state of the clock. StopsOff says why a pause may have lapsed.
	Clock struct {
		pacer.Status
		StopsOff string
	}
	// Lagging has what those who hold the fleet should know of its lag, or is empty.
	Lagging struct{ Warning string }
	// Endangered ends a pause that would harm a service if it went on, and keeps its stop.
	Endangered struct {
		Pause uint32
		Why   string
	}
	// Unclaimed ends a pause that a host began, if no hit has come of it.
	Unclaimed struct{ Pause uint32 }
	// Stopped must follow the effect Stop, before any other event. Pause is 0 if stops are off.
	Stopped struct {
		For       Event
		Pause     uint32
		Confirmed bool
	}
)

// An Effect is one of the types below.
type Effect any

// Effects.
type (
	// Stop asks the clock to stop the fleet, or for the pause that is under way.
	Stop struct{ For Event }
	// Resume ends a pause.
	Resume struct {
		Pause uint32
		Pace  pacer.Pace
	}
	// Remind asks for an event after a while.
	Remind struct {
		After time.Duration
		Event Event
	}
	// Audit is an entry for the audit log.
	Audit struct{ User, Action, Detail string }
	// StepBegun accepts a BeginStep, or begins a record's step.
	StepBegun struct {
		hostapi.Course
		From *Hit
	}
	// StepEnded has the pause that shows a step's arrival, or why there is none.
	StepEnded struct {
		Step    uint64
		Pause   uint32
		Failure string
		Refusal error // if it could not begin
	}
	// JobBegun accepts a Keep, or begins the job of a hit or of a hold that has run out.
	JobBegun struct {
		Job  uint64
		Kind api.JobKind
		User string
		Hit  *Hit
	}
	// Copy asks for a job's next moment, or as much of it as can be had within a limit.
	Copy struct {
		Job   uint64
		Hit   *Hit
		Limit time.Duration
		// IsAhead says that earlier ones are under way. They get the new limit too.
		IsAhead bool
	}
	// Prolong gives a job's Copy a new limit, from now.
	Prolong struct {
		Job   uint64
		Limit time.Duration
	}
	// Store ends any Copy of a job, and asks for its first moments to be stored and the rest dropped.
	Store struct {
		Job     uint64
		Moments int
		Whole   bool   // it must fail if any process is lost on the way
		After   uint32 // the pause whose resume needs the cores first
		Note    string
		// MetFault says that a record has too few steps because its pause or an agent was lost.
		MetFault bool
	}
	// JobEnded has why the job kept nothing, if so.
	JobEnded struct {
		Job uint64
		Err error
	}
	// LetGo says that a queued hit's thread goes on without its turn.
	LetGo struct {
		Hit           *Hit
		Why           string
		SpendsNothing bool // it does not use up its breakpoint
	}
	// Granted names the pause that a hold, hit or arrival is in.
	Granted struct {
		Pause    uint32
		Repeated bool
	}
	// Refused says why an event has changed nothing.
	Refused struct{ Err error }
)
