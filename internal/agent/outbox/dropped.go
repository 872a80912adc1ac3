package outbox

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// The log's limit may take hits that no coordinator has had. Each leaves a trace, in the same write.
// Once the coordinator says which writes it has, the traces of the others become undecided runs.

// A trace stands for dropped hits of one breakpoint and process. The coordinator has all of them if it has Write, and else none.
type trace struct {
	Write hitlog.Stamp `json:"write"`
	Run   api.Hit      `json:"run"`
}

var traces = store.Table[trace]("dropped-hits")

func (t trace) key() string {
	return fmt.Sprintf("%016x %016x %s", t.Write.Run, t.Write.Number, runKey(t.Run))
}

func runKey(run api.Hit) string { return fmt.Sprint(run.Breakpoint, " ", run.Process, " ", run.Note) }

// joinRuns returns one run for the passes of two. The first may be zero.
func joinRuns(first, second api.Hit) api.Hit {
	if first.Passes == 0 {
		return second
	}
	first.Passes += second.Passes
	first.Time = slices.MinFunc([]time.Time{first.Time, second.Time}, time.Time.Compare)
	first.Until = slices.MaxFunc([]time.Time{first.Until, second.Until}, time.Time.Compare)
	return first
}

// dropped is guarded by the Outbox's lock.
type dropped struct {
	there   hitlog.Versions // what the coordinator had at the last exchange
	offered uint64          // no later write of this run can have left the host
	hasNew  bool            // some write has made a trace since the last offer began
	unsaved map[string]trace
}

// noteDropped is the log's Dropped.
func (o *Outbox) noteDropped(record *hostapi.HitRecord, writes []hitlog.Stamp) {
	o.mu.Lock()
	defer o.mu.Unlock()
	d, first := &o.dropped, writes[0]
	isThere := func(write hitlog.Stamp) bool { return write.Number <= d.there[write.Run] }
	if slices.ContainsFunc(writes, isThere) || !record.IsFirstStoredByHost() {
		return
	}
	t := trace{first, api.Hit{
		ID: fmt.Sprintf("%012x-%d", uint64(first.Run)%(1<<48), first.Number), Breakpoint: record.Breakpoint, Owner: record.Owner, Kind: api.HitUndecided,
		Process: record.Process, Group: record.Group, Host: record.Host, File: record.File, Line: record.Line, Function: record.Function,
		Time: record.Time, Until: cmp.Or(record.Until, record.Time), Passes: max(1, record.Passes), Note: api.LogWasFull,
	}}
	if record.Passes > 0 && record.Kind != api.HitUndecided { // the lines of a batch share its write
		t.Run.ID = fmt.Sprintf("%012x-%d", (uint64(first.Run)+uint64(record.Breakpoint))%(1<<48), first.Number)
	}
	if record.Kind == api.HitUndecided {
		t.Run.Note = record.Note
	}
	if first.Run == o.log.Run && first.Number > d.offered {
		t.Write.Number = math.MaxUint64 // no coordinator can have these, so they share one trace
	}
	key := t.key()
	d.hasNew = true
	d.unsaved[key] = trace{t.Write, joinRuns(d.unsaved[key].Run, t.Run)}
}

// saveTraces ends each write.
func (o *Outbox) saveTraces(tx *store.Tx) {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer clear(o.dropped.unsaved)
	for key, t := range o.dropped.unsaved {
		traces.Put(tx, key, trace{t.Write, joinRuns(traces.At(tx, key).Run, t.Run)})
	}
}

func hasTraces(tx *store.Tx) bool {
	for range traces.From(tx, "") {
		return true
	}
	return false
}

// listDropped turns the traces of hits that the coordinator lacks into runs, and forgets the others.
func (o *Outbox) listDropped(tx *store.Tx, there hitlog.Versions) {
	runs := map[string]api.Hit{}
	for _, t := range traces.From(tx, "") {
		if key := runKey(t.Run); t.Write.Number > there[t.Write.Run] {
			runs[key] = joinRuns(runs[key], t.Run)
		}
	}
	traces.Drop(tx)
	roomy := hitlog.Log{Limits: hitlog.Limits{Hits: math.MaxInt, StackBytes: math.MaxInt}, Run: o.log.Run} // or each run would push out another hit
	for _, key := range slices.Sorted(maps.Keys(runs)) {
		roomy.Add(tx, "", hostapi.HitRecord{Hit: runs[key]})
	}
}

// offerWithDropped returns what offer does. That passes over dropped hits, so it first lists those in the same transaction.
func (o *Outbox) offerWithDropped(there hitlog.Versions, offer func(*store.Tx) *hitlog.Message) (message *hitlog.Message, err error) {
	d := &o.dropped
	var mustList bool
	var before uint64
	o.locked(func() { before, mustList, d.offered, d.hasNew = d.offered, d.hasNew, math.MaxUint64, false })
	read := func(tx *store.Tx) {
		message = offer(tx)
		o.locked(func() { before = max(before, message.Have[o.log.Run]) })
	}
	defer o.locked(func() { d.offered = before })

	err = o.db.View(func(tx *store.Tx) {
		if mustList = mustList || hasTraces(tx); !mustList {
			read(tx)
		}
	})
	if err != nil || !mustList {
		return message, err
	}
	if o.unlistedSince == nil {
		o.unlistedSince = &there
	}
	if o.update(func(tx *store.Tx) { o.listDropped(tx, *o.unlistedSince); read(tx) }) != nil {
		err = o.db.View(read) // a full disk must not hold up the hits that it has
		return message, err
	}
	o.unlistedSince = nil
	return message, nil
}

// explainLostStacks has each capture in a message say so, if the log's limit has taken its stack.
func explainLostStacks(message *hitlog.Message) {
	for _, part := range message.Parts {
		for i := range part.Items {
			if r := &part.Items[i].Record; r.Kind == api.HitCapture && r.Stack == nil && len(r.Builds) > 0 {
				*r = r.WithUnread("its host had no room for its stack until the coordinator could have it")
			}
		}
	}
}
