// Package floor decides who has the stopped fleet. A hold keeps the fleet paused,
// hits that coincide wait in a queue and are shown in turn, and the fleet resumes
// when the last hold ends. The stop belongs to the first hold: the owner of the
// hit being shown, or else whoever paused first. Only they may step or set.
//
// Machine has the rules, and does no I/O. Floor runs it against a clock.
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
	// Copy says that its processes are to be copied. It is then shown only to a Recorder, if that is its holder.
	Copy bool
	// Reading is for whoever reads its stack. The floor only carries it.
	Reading any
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
	}
	// Change asks whether a user may change variables, perhaps in a named hit.
	Change struct {
		api.User
		Hit string
	}
	// BeginStep starts the one step, from the hit being shown.
	BeginStep struct {
		Holder
		Admin bool
	}
)

// What hosts report.
type (
	// Announce queues a hit. One that was announced before gets the same answer.
	Announce struct{ *Hit }
	// RunForStep ends the pause, slowly, for a step that cannot finish inside it.
	RunForStep struct{ Step uint64 }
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
	}
	// CancelStep gives up a step that could not begin.
	CancelStep struct{ Step uint64 }
)

// What the coordinator notices.
type (
	// Dequeue takes the hits of cleared breakpoints out of the queue.
	Dequeue struct{ Breakpoints []int }
	// Evict ends the holds, queued hits and step of holders who have gone.
	Evict struct {
		Match func(Holder) bool
		Why   string
	}
	// Expire ends the holds whose time had run out at some moment.
	Expire struct {
		Before time.Time
		Why    string
	}
	// Clock is a new state of the clock. StopsOff says why a pause may have lapsed.
	Clock struct {
		pacer.Status
		StopsOff string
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
	// StepBegun accepts a BeginStep.
	StepBegun struct {
		Step uint64
		From *Hit
	}
	// StepEnded has the pause that shows a step's arrival, or why there is none.
	StepEnded struct {
		Step    uint64
		Pause   uint32
		Failure string
	}
	// Granted names the pause that a hold, hit or arrival is in.
	Granted struct {
		Pause    uint32
		Repeated bool
	}
	// Refused says why an event has changed nothing.
	Refused struct{ Err error }
)
