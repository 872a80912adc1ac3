package hitlog

import (
	"cmp"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

// Tallies has each breakpoint's Tally, at its id.
var Tallies = store.Log[Tally]("tallies")

// closedCounters has the fleet's count as each counter was closed that numbered its passes by itself.
var closedCounters = store.Logs[*uint64]("counts-at-closing")

// CloseCounter says that a count goes on from a number, without a counter whose host has left.
func CloseCounter(tx *store.Tx, breakpoint int, epoch, count uint64) {
	closedCounters.Put(tx, strconv.Itoa(breakpoint), epoch, &count)
}

// ReopenCounter says that the counter has come back, and has given up its share.
func ReopenCounter(tx *store.Tx, breakpoint int, epoch uint64) {
	closedCounters.Delete(tx, strconv.Itoa(breakpoint), epoch)
}

// CloseHost is CloseCounter for a host that has left unheard. It may have hits that a full disk refused, under a counter that the disk never knew.
func CloseHost(tx *store.Tx, breakpoint int, host string, count uint64) {
	closedCounters.Put(tx, hostOf(breakpoint, host), 0, &count)
}

// ReopenHost says that such a host takes part in the count again.
func ReopenHost(tx *store.Tx, breakpoint int, host string) {
	if closedCounters.At(tx, hostOf(breakpoint, host), 0) != nil {
		closedCounters.Delete(tx, hostOf(breakpoint, host), 0)
	}
}

func hostOf(breakpoint int, host string) string { return strconv.Itoa(breakpoint) + "/" + host }

// markIfLate marks a new hit whose number has gone to another pass, since its counter was closed.
func markIfLate(tx *store.Tx, record *Record) {
	if record.Epoch == 0 {
		return
	}
	count := cmp.Or(closedCounters.At(tx, strconv.Itoa(record.Breakpoint), record.Epoch), closedCounters.At(tx, hostOf(record.Breakpoint, record.Host), 0))
	if count != nil && uint64(record.Pass) > *count {
		record.Uncounted, record.Pass = true, 0
		record.Note = strings.TrimSuffix("not counted, since its host had left the fleet; "+record.Note, "; ")
	}
}

// NumberOf reports whether a pass is listed as a hit, and returns its number if that is known.
func NumberOf(tx *store.Tx, id string) (number uint64, isHit bool) {
	e, found := hitAt(tx, idsIn(tx).indexOf(id))
	return uint64(e.Pass), found && e.Verdict != Unmet && e.Kind != api.HitUndecided
}

// A Tally counts what happened at one breakpoint, hits that have since been dropped included.
type Tally struct {
	Passes   int `json:"passes"`             // that have reached the log
	Numbered int `json:"numbered,omitempty"` // the highest number that a pass was given
	Hits     int `json:"hits"`
	Skipped  int `json:"skipped"`
	// LetGo is how many of the hits were.
	LetGo int `json:"let_go,omitempty"`
	// Storing is how many have snapshots that may yet be lost.
	Storing int `json:"storing,omitempty"`
	// Undecided passes are in none of the other counts.
	Undecided int `json:"undecided,omitempty"`
	// Left and Dropped are how many of those are in runs for api.WaitedOnLeavingHost and api.LogWasFull.
	Left    int `json:"left,omitempty"`
	Dropped int `json:"dropped,omitempty"`
	// Unread is how many of the others were Skipped.
	Unread int `json:"unread,omitempty"`
	// Reasons sums those others up, apart for each FaultedOn. Hosts summed up the records of formats 1 to 4, which have neither field.
	Reasons []Reasons `json:"reasons,omitempty"`
}

// Reasons are the sums of one FaultedOn.
type Reasons struct {
	FaultedOn string      `json:"faulted_on,omitempty"`
	Faults    []api.Fault `json:"faults"`
}

// keptConditions bounds a Tally's Reasons. Only the present condition's are shown.
const keptConditions = 8

// ConditionKey is short for a breakpoint's condition. It is never empty.
func ConditionKey(condition string) string {
	return strconv.FormatUint(uint64(crc32.ChecksumIEEE([]byte(condition))), 36)
}

func (t *Tally) addReason(record *Record, passes int) {
	i := slices.IndexFunc(t.Reasons, func(r Reasons) bool { return r.FaultedOn == record.FaultedOn })
	if i < 0 {
		if len(t.Reasons) >= keptConditions {
			oldest := slices.IndexFunc(t.Reasons, func(r Reasons) bool { return r.FaultedOn != "" })
			t.Reasons = slices.Delete(t.Reasons, oldest, oldest+1)
		}
		i, t.Reasons = len(t.Reasons), append(t.Reasons, Reasons{FaultedOn: record.FaultedOn})
	}
	t.Reasons[i].Faults = api.AddFaults(t.Reasons[i].Faults, api.Fault{Reason: record.Note, Passes: passes})
}

// Faults sums up by reason the passes that were given up, and those that are undecided under some condition.
func (t Tally) Faults(condition string) (all []api.Fault) {
	sums := []api.Fault{{Reason: api.WaitedOnLeavingHost, Passes: t.Left}, {Reason: api.LogWasFull, Passes: t.Dropped}}
	for _, reasons := range t.Reasons {
		if reasons.FaultedOn == "" || reasons.FaultedOn == ConditionKey(condition) {
			sums = append(sums, reasons.Faults...)
		}
	}
	return api.AddFaults(nil, slices.DeleteFunc(sums, func(fault api.Fault) bool { return fault.Passes <= 0 })...)
}

// AllSkipped counts the hits that were not read, and the passes that a limit or a fault left undecided.
func (t Tally) AllSkipped() int { return t.Skipped + t.Left + t.Dropped + t.Unread }

// Kept is how many hits have a place under --times. One that was let go gives its place back.
func (t Tally) Kept() int { return t.Hits - t.LetGo }

// add counts a record once more, or once less.
func (t *Tally) add(record *Record, times int) {
	if record.Kind == api.HitUndecided {
		passes := times * max(1, record.Passes) * count(record.Verdict != Unmet)
		t.Undecided += passes
		t.Left += passes * count(record.Note == api.WaitedOnLeavingHost)
		t.Dropped += passes * count(record.Note == api.LogWasFull)
		if t.Unread += passes * count(record.Skipped); record.Skipped || record.FaultedOn != "" {
			t.addReason(record, passes)
		}
		return
	}
	t.Passes += times
	t.Numbered = max(t.Numbered, record.Pass)
	if record.Verdict != Unmet {
		t.Hits += times
		t.LetGo += times * count(record.LetGo)
		t.Storing = max(0, t.Storing+times*count(record.Storing))
		t.Skipped += times * count(record.Skipped)
	}
}

// A Verdict says whether a pass met its breakpoint's hit count.
type Verdict uint8

// A pass that is Unmet is never listed.
const (
	Undecided Verdict = iota
	Met
	Unmet
)

// A Judgement is a pass's verdict, and the number that it follows from.
type Judgement struct {
	Verdict Verdict `json:"verdict,omitempty"`
	Pass    int     `json:"pass,omitempty"` // in the fleet-wide count; 0 in files of format 1, or if not known
	// Epoch names the counter of a hit that the coordinator did not store as it was numbered.
	Epoch uint64 `json:"epoch,omitempty"`
	// Waits is set while there is no verdict.
	Waits Place `json:"waits,omitzero"`
}

// A Place is where a pass stands in its host's own count.
type Place struct {
	Key   uint64 `json:"key"`
	Times int    `json:"times,omitempty"`
	Epoch uint64 `json:"epoch"`
	Pass  uint64 `json:"pass"`
	// IsKeyed says that another counter may have given the pass a place too, so the coordinator must know it by its id.
	IsKeyed bool `json:"keyed,omitempty"`
}

// WasStoredAsNumbered reports whether the coordinator has this hit, whatever becomes of its host.
func (r *Record) WasStoredAsNumbered() bool { return r.Verdict == Met && r.Epoch == 0 }

// AwaitsVerdict reports whether the record is a pass that is not yet known to be a hit.
func (r *Record) AwaitsVerdict() bool {
	return r.HitCondition != "" && r.Verdict == Undecided && !r.Uncounted
}

// GiveUpVerdict makes a pass that awaits one a hit, which says so. A copy with a verdict still replaces it.
func (r *Record) GiveUpVerdict() {
	if r.AwaitsVerdict() {
		r.Uncounted, r.Note = true, "it is not known whether this pass met the hit count "+r.HitCondition
	}
}
