package losses

import (
	"fmt"
	"slices"
	"time"
)

const (
	// runGap ends a run that has had no pass for so long.
	runGap = time.Minute
	// A run that grows is listed again after a quarter of its age, within these bounds.
	leastRelistDelay, mostRelistDelay = 200 * time.Millisecond, 10 * time.Second
	// mostListings ends a run, since the log of hits keeps a few bytes for each listing.
	mostListings = 64
)

// A Source is the process in which passes ran. It is zero if that is not known.
type Source struct {
	Incarnation uint64 `json:"incarnation,omitempty"`
	Process     string `json:"process,omitempty"`
	Group       string `json:"group,omitempty"`
}

// A Run is some passes of one breakpoint in one process that have no records of their own, for one reason.
// It is listed as one undecided entry, and listed again under the same ID as it grows.
type Run struct {
	runKey
	ID     string `json:"id"`
	Passes int    `json:"passes"`
	// First and Last are the fleet times at which the first and the last pass were counted.
	First time.Time `json:"first"`
	Last  time.Time `json:"last"`

	Listings int `json:"listings"`
	// Withdrawn says that its next listing takes it off the list.
	Withdrawn bool `json:"withdrawn,omitempty"`

	// A new agent has none of these, and so lists each run again. Its disk may be an empty one.
	listed int       // how many of the passes
	due    time.Time // when it may be listed again
	grew   time.Time
}

type runKey struct {
	Source
	Breakpoint int    `json:"breakpoint"`
	Reason     string `json:"reason"`
	// GivenUp and FaultedOn are the Skipped and FaultedOn of its hitlog.Record.
	GivenUp   bool   `json:"given_up,omitempty"`
	FaultedOn string `json:"faulted_on,omitempty"`
}

func givenUp(from Source, breakpoint int, reason string) runKey {
	return runKey{Source: from, Breakpoint: breakpoint, Reason: reason, GivenUp: true}
}

func (r *Run) hasEnded(now time.Time) bool {
	return r.Listings >= mostListings || now.Sub(r.grew) > runGap
}

// addToRun adds passes to the run that is open for them, or begins one. The caller has the lock.
func (l *Table) addToRun(key runKey, passes int) {
	now, fleetNow, run := time.Now(), l.fleetTime(), l.openRuns[key]
	if run == nil || run.hasEnded(now) {
		run = &Run{runKey: key, ID: l.nextRunID(), First: fleetNow}
		l.counts.Runs, l.openRuns[key] = append(l.counts.Runs, run), run
	}
	run.Passes, run.Last, run.grew = run.Passes+passes, fleetNow, now
	l.saveSoon()
	l.RunsChanged.Broadcast()
}

func (l *Table) nextRunID() string {
	l.counts.LastRun++
	return fmt.Sprintf("%012x-%d", l.counts.Stamp.Epoch>>16, l.counts.LastRun)
}

// NewRun returns a run that the caller lists.
func (l *Table) NewRun(breakpoint, passes int, reason string) Run {
	defer l.Flush() // so that the next agent gives its ID to no other
	l.mu.Lock()
	defer l.mu.Unlock()
	l.saveSoon()
	return l.newRun(runKey{Breakpoint: breakpoint, Reason: reason}, passes)
}

func (l *Table) newRun(key runKey, passes int) Run {
	now := l.fleetTime()
	return Run{runKey: key, ID: l.nextRunID(), Passes: passes, First: now, Last: now}
}

// withdraw takes a run off the list, even if it has been forgotten since some copy of it was made. It returns the run as it is now.
func (l *Table) withdraw(copied Run) *Run {
	run := &copied
	if i := slices.IndexFunc(l.counts.Runs, func(r *Run) bool { return r.ID == run.ID }); i >= 0 {
		run = l.counts.Runs[i]
	} else {
		l.counts.Runs = append(l.counts.Runs, run)
	}
	if l.openRuns[run.runKey] == run {
		delete(l.openRuns, run.runKey)
	}
	run.Withdrawn, run.listed, run.due = true, 0, time.Time{}
	l.RunsChanged.Broadcast()
	return run
}

// RunsToList returns the runs that have grown, and whose turn has come unless all are wanted. The caller must list them.
func (l *Table) RunsToList(all bool) (runs []Run) {
	l.mu.Lock()
	now := time.Now()
	for _, run := range l.counts.Runs {
		if run.Passes > run.listed && (all || !now.Before(run.due)) {
			delay := min(max(run.Last.Sub(run.First)/4, leastRelistDelay), mostRelistDelay)
			run.listed, run.Listings, run.due = run.Passes, run.Listings+1, now.Add(delay)
			runs = append(runs, *run)
		}
	}
	l.mu.Unlock()
	if len(runs) > 0 {
		l.Flush() // or else the next agent would count the same passes again, in another run
	}
	return runs
}

// ForgetListedRuns drops the runs that have ended. Call it when the coordinator has all that RunsToList has returned.
func (l *Table) ForgetListedRuns() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.counts.Runs = slices.DeleteFunc(l.counts.Runs, func(run *Run) bool {
		if run.Passes > run.listed || !run.hasEnded(now) {
			return false
		}
		if l.openRuns[run.runKey] == run {
			delete(l.openRuns, run.runKey)
		}
		l.noteEndOf(run)
		l.saveSoon()
		return true
	})
}

// HasRuns reports whether some run has yet to be forgotten.
func (l *Table) HasRuns() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.counts.Runs) > 0
}

// GiveUp lists passes that will have no records of their own as a run.
func (l *Table) GiveUp(breakpoint int, from Source, passes int, reason string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.chargeLost(breakpoint, from, passes, reason)
}

func (l *Table) chargeLost(breakpoint int, from Source, lost int, reason string) {
	l.addToRun(givenUp(from, breakpoint, reason), lost)
}
