// Package hitlog is the log of hits, which the coordinator and every agent keep
// alike, and the one exchange that makes their copies agree. It does no I/O: each
// step is a function of a transaction, so a simulator can run it in memory.
//
// A run is one start of a daemon. What a run writes for a host is numbered from 1,
// so a disk is described by the last number that it has of each run: its Versions.
// A run's name is never used again, and so an old or empty disk needs no special
// case. It just has lower numbers.
package hitlog

import (
	"slices"

	"lull.example/lull/internal/api"
)

// A Record is one reading of a hit. Only its host's agent makes readings, and a better one is a later write.
type Record struct {
	api.Hit
	Judgement
	HitCondition string `json:"hit_condition,omitempty"`
	Uncounted    bool   `json:"uncounted,omitempty"` // its hit count was never tested
	Skipped      bool   `json:"skipped,omitempty"`   // a limit left it without its stack or message, or undecided
	// FaultedOn is ConditionKey of the condition under which a pass is undecided. It is empty for passes that were given up.
	FaultedOn string `json:"faulted_on,omitempty"`
	// MissedTurn says that a stop was never shown, or a snapshot never begun. Its Note and LetGo then hold for every reading.
	MissedTurn bool `json:"missed_turn,omitempty"`
	// Stack is stored and passed on unread, for as long as its owner's quota allows.
	Stack []byte `json:"stack,omitempty"`
	// Builds names the symbols that are needed to read Stack.
	Builds []string `json:"builds,omitempty"`
	// Revision is higher in a reading that has more of the stack.
	Revision int `json:"revision,omitempty"`
	// Batch, if not nil, makes it the record of many hits.
	Batch *Batch `json:"batch,omitempty"`
}

// WithUnread returns the record of a hit that lacks its stack or message, unless why is empty.
func (r Record) WithUnread(why string) Record {
	if why != "" {
		r.Skipped, r.Note = true, "not read: "+why
	}
	return r
}

// isUnread reports whether the record says no more than that a capture or a logpoint was passed.
func (r *Record) isUnread() bool {
	return r.Skipped && (r.Kind == api.HitCapture || r.Kind == api.HitLog) && r.Judgement == Judgement{} && r.Batch == nil
}

// IsFirstStoredByHost is false for stops, snapshots and the hits that the coordinator numbers, which it stores as it hears of them.
func (r *Record) IsFirstStoredByHost() bool {
	return OnlyHostStores(r.Kind) && !r.WasStoredAsNumbered() && r.Verdict != Unmet
}

// OnlyHostStores is the part of IsFirstStoredByHost that a hit's kind decides.
func OnlyHostStores(kind api.HitKind) bool {
	return kind == api.HitCapture || kind == api.HitLog || kind == api.HitUndecided
}

// AsUndecided returns the record of a pass that could not be judged, for a reason.
func (r Record) AsUndecided(why string) Record {
	undecided := Record{Hit: r.Hit, Stack: r.Stack, Builds: r.Builds, Revision: r.Revision}
	undecided.Kind, undecided.Note, undecided.Message = api.HitUndecided, why, ""
	return undecided
}

// An entry is the best reading of a hit, whose stack is stored apart. Or it is a Bundle, with the write of its last hit.
type entry struct {
	Record
	StackBytes int     `json:"stack_bytes,omitempty"`
	Evicted    bool    `json:"evicted,omitempty"` // its stack has been
	Writes     []write `json:"writes"`            // that lead to it
	Origin     Stamp   `json:"origin,omitzero"`   // of this reading, unless that is its only write
	Bundle     *Bundle `json:"bundle,omitempty"`
}

// A Stamp names a write among those for one host.
type Stamp struct {
	Run    Run    `json:"run"`
	Number uint64 `json:"n"`
}

type write struct {
	Host string `json:"host,omitempty"`
	Stamp
}

func (e *entry) hasStack() bool { return e.StackBytes > 0 && !e.Evicted }

// beats orders the readings of a hit, so that all copies keep the same one in whatever order they come.
// A batch has only one reading.
func (e *entry) beats(other *entry) bool {
	return e.Batch == nil && other.Batch == nil && slices.Compare(e.rank(), other.rank()) > 0
}

func (e *entry) rank() []int {
	return []int{
		count(e.Verdict == Unmet), count(e.Kind != api.HitUndecided), count(!e.Uncounted), count(!e.Storing),
		count(e.StackBytes > 0 && !e.Skipped), count(!e.Skipped), e.Revision, count(e.Kind == api.HitStop || e.Kind == api.HitSnapshot), e.Passes,
	}
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
