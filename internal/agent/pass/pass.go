// Package pass decides what becomes of one thread at one breakpoint. It does no I/O: Next says what
// to do, and the method that each Action names takes the result.
//
// A pass is a hit if it meets its condition, its request is one that the breakpoint is for, and its
// number meets the hit count. Each of the three is true, false, or not known yet. Only an answer
// makes one false. After an error the pass waits, or is listed as undecided.
package pass

import "cmp"

// An Answer is a truth value that may be lacking.
type Answer uint8

// The zero Answer is Unknown.
const (
	Unknown Answer = iota
	Yes
	No
)

// Known turns a bool into an Answer.
func Known(truth bool) Answer {
	if truth {
		return Yes
	}
	return No
}

// An Action is what a pass needs next.
type Action uint8

// The actions. Any that copies the thread or asks a reader may also end in Unreadable.
const (
	// Trace copies the stacks of a thread that holds the clock, to see whose request it serves. See Traced.
	Trace Action = iota
	// Count numbers the pass. If Holds, it waits a little for the verdict. See Counted and Defer.
	Count
	// Test asks a reader while the thread holds the clock. See Read and Refused.
	Test
	// Stop stops the fleet, and lists the hit. See Handed and Refused.
	Stop
	// Capture copies the request, and lets its thread go on. See Captured.
	Capture
	// Ask has a reader read the copy, however long that takes, or waits behind the passes that need one. See Read, ReaderFailed, Undefer and Handed.
	Ask

	// List ends a hit. If its count is not known yet, the outbox keeps it apart until it is.
	List
	// Drop ends a pass that is known to be no hit.
	Drop
	// ListUndecided ends a pass that can never be judged. It is listed with its Problem, and takes no number.
	ListUndecided
	// Done is for a pass that has been handed on.
	Done
)

func (a Action) String() string {
	return [...]string{"trace", "count", "test", "stop", "capture", "ask", "list", "drop", "list-undecided", "done"}[a]
}

// An Arrival is what is known of a pass as it leaves its ring.
type Arrival struct {
	Holds    bool // its thread holds the host's clock
	Untested bool // the process could not test all of its condition
	Selects  bool // the breakpoint is only for some requests; the process has tested just the one that started the goroutine
	Handles  bool // its goroutine runs that request's handler with no other's context, so the process's test can stand in for a copy
	Vouched  bool // its process found a wanted request in a context, so a copy that shows none proves nothing
	Counts   bool // the breakpoint has a hit count
}

// readerAttempts is how often a reader may fail on one copy. It may lack the binary for a moment, or for good.
const readerAttempts = 5

// A Pass is for one goroutine at a time.
type Pass struct {
	condition, request, count Answer

	holds                 bool
	handles               bool
	vouched               bool
	traced                bool // a copy has been searched for its request
	numbered              bool
	deferred, wasDeferred bool
	captured              bool
	wantsReading          bool // for its message or its trace id
	handed                bool
	failures              int

	refusal, unreadable, noValue string
}

// Arrive begins a pass.
func Arrive(a Arrival) Pass {
	unless := func(open bool) Answer {
		if open {
			return Unknown
		}
		return Yes
	}
	return Pass{condition: unless(a.Untested), request: unless(a.Selects), count: unless(a.Counts), holds: a.Holds, handles: a.Handles, vouched: a.Vouched, numbered: !a.Counts}
}

// Resume takes up a copy that has waited on a disk for its reader. One that is untested has no number yet.
func Resume(untested, counts bool) Pass {
	p := Arrive(Arrival{Untested: untested, Counts: counts && untested})
	p.Captured(Yes, true)
	return p
}

// Outcome says whether the pass is a hit.
func (p *Pass) Outcome() Answer {
	switch {
	case p.condition == No || p.request == No || p.count == No:
		return No
	case p.condition == Yes && p.request == Yes && p.count == Yes:
		return Yes
	}
	return Unknown
}

// Next returns what the pass needs now.
func (p *Pass) Next() Action {
	switch {
	case p.Outcome() == No:
		return Drop
	case p.handed:
		return Done
	case p.noValue != "", p.unreadable != "" && !p.Qualifies():
		return ListUndecided
	case p.Qualifies() && !p.numbered && !p.deferred:
		return Count // only now, so that no number goes to a pass that does not count
	case p.unreadable != "" && p.deferred:
		return Ask
	case p.unreadable != "":
		return List
	case p.holds && p.request == Unknown && !p.traced:
		return Trace
	case p.holds && p.NeedsVerdict():
		return Test
	case p.holds:
		return Stop
	case !p.captured:
		return Capture
	case p.NeedsReader() || p.deferred:
		return Ask
	}
	return List
}

// Qualifies reports whether the pass is known to meet its condition, and to be for the right request.
func (p *Pass) Qualifies() bool { return p.condition == Yes && p.request == Yes }

// FailsCondition reports whether a reader found the condition false.
func (p *Pass) FailsCondition() bool { return p.condition == No }

// Holds reports whether the pass may yet stop the fleet.
func (p *Pass) Holds() bool { return p.holds }

// NeedsVerdict reports whether only a reader can say if the pass counts.
func (p *Pass) NeedsVerdict() bool { return p.condition == Unknown || p.request == Unknown && p.traced }

// NeedsReader reports whether there is a copy, and a question about it for a reader.
func (p *Pass) NeedsReader() bool { return p.unreadable == "" && (p.NeedsVerdict() || p.wantsReading) }

// Refusal says why a pass that held the clock does not stop the fleet, or is empty.
func (p *Pass) Refusal() string { return p.refusal }

// Unread says why the pass could not be read, or is empty.
func (p *Pass) Unread() string { return p.unreadable }

// Problem says why a pass is undecided: it could not be read, or its condition has no value.
func (p *Pass) Problem() string { return cmp.Or(p.noValue, p.unreadable) }

// Traced says whether the request is one that the breakpoint is for. It is Unknown if that rests on a guess at a context.
func (p *Pass) Traced(own Answer) {
	p.traced = true
	switch {
	case p.request != Unknown:
	case own == No && p.vouched:
		p.Unreadable("its context is of a request that the breakpoint is for, but its copy does not show that")
	default:
		p.request = own
	}
}

// Captured is Traced for a whole copy.
func (p *Pass) Captured(own Answer, wantsReading bool) {
	p.Traced(own)
	p.captured, p.wantsReading = true, wantsReading
}

// Counted gives the verdict on the pass's number. Nobody is stopped for a pass that may be no hit.
func (p *Pass) Counted(met Answer) {
	p.numbered, p.count = true, met
	if met == Unknown && p.holds {
		p.Refused(notCountedInTime)
	}
}

const notCountedInTime = "it could not be counted in time"

// Defer says that earlier passes of its host have yet to be tested. It is copied meanwhile, and takes its number after Undefer.
func (p *Pass) Defer() {
	if p.deferred, p.wasDeferred = true, true; p.holds {
		p.Refused(notCountedInTime)
	}
}

// Undefer says that those passes have had their turns.
func (p *Pass) Undefer() { p.deferred = false }

// IsDeferred reports whether the pass is between Defer and Undefer.
func (p *Pass) IsDeferred() bool { return p.deferred }

// WasDeferred reports whether it has ever been.
func (p *Pass) WasDeferred() bool { return p.wasDeferred }

// Read gives a reader's answer. A problem says why the condition has no value or, if it is met, why there is no message.
func (p *Pass) Read(met bool, problem string) {
	p.wantsReading = false
	switch {
	case !p.NeedsVerdict():
		p.unreadable = problem
	case met:
		p.condition, p.request, p.unreadable = Yes, Yes, problem
	case problem != "":
		p.noValue = problem
	default:
		p.condition = No
	}
}

// ReaderFailed says that a reader could not open the copy.
func (p *Pass) ReaderFailed(why string) {
	if p.failures++; p.failures >= readerAttempts {
		p.Unreadable(why)
	}
}

// Refused says why the pass cannot stop the fleet. It goes on as a capture.
func (p *Pass) Refused(why string) { p.holds, p.refusal = false, why }

// Unreadable says that there will be no copy of the thread, or no reading of it. Whom it works for
// is then known only if the process has proven that.
func (p *Pass) Unreadable(why string) {
	p.holds, p.unreadable = false, why
	if p.request == Unknown && !p.traced && p.handles {
		p.request = Yes
	}
}

// Handed says that another now answers for the pass: the stop that lists it, or the disk on which it waits for a reader.
func (p *Pass) Handed() { p.handed = true }
