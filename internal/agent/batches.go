package agent

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lull.example/lull/internal/agent/batch"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/logformat"
	"lull.example/lull/internal/segment"
)

// A hit whose thread did not park needs no copy and no reader: the stub has read its message, or it stays unread. While such
// hits are few, each is stored alone, as any other hit is. Past that, a process's hits are gathered into batches.
// The ring keeps which way each hit went, so that an agent which restarts makes the same batches, and the log knows them by their ids.

// Each record is some keys for the coordinators' one writer, so a host's pace depends on how many hosts there are.
const (
	// All hosts together store fleetAloneBurst such hits one by one, and then fleetAlonePerSecond. None stores more than a tenth of that.
	fleetAloneBurst, fleetAlonePerSecond, fewHosts = 5000, 100, 10
	// A host closes its batches together. That is after batchTimeEach for each of them, or for each host, within limits.
	batchTimeEach, shortestBatchTime, longestBatchTime = 50 * time.Millisecond, 200 * time.Millisecond, time.Second
	// After a batch of busyBatch hits, the next begins at once if its first hit comes within longestBatchTime.
	busyBatch = 16
)

type batches struct {
	overdue atomic.Int32 // see appendUnlessStalled
	storing atomic.Int32 // how many have closed, and are on no disk yet

	// The hitService's scanning guards the rest.
	alone  *rate.Limiter
	open   int   // how many rings have one
	opened int64 // when the first of those began, in real time
	hosts  int   // as alone was last set for
	// intents has what the present scan has looked up.
	intents map[edition]*hostapi.Intent
}

type edition struct {
	breakpoint uint32
	number     uint8
}

// intentOf returns nil if a hit's breakpoint is not known.
func (a *hitService) intentOf(hit trap.Hit) *hostapi.Intent {
	key := edition{hit.Breakpoint, hit.Edition}
	intent, isKnown := a.batches.intents[key]
	if !isKnown {
		if found, stands := a.orders.IntentAt(int(hit.Breakpoint), hit.Edition); stands {
			intent = &found
		}
		a.batches.intents[key] = intent
	}
	return intent
}

// mayBatch reports whether a pass that did not park is a hit, with nothing left to decide.
func (a *hitService) mayBatch(m *members.Member, hit trap.Hit, intent *hostapi.Intent) bool {
	switch {
	case intent == nil, hit.Batch != 0, hit.Marks&(trap.Faulted|trap.Settled|trap.Met) != trap.Met:
		return false
	case intent.Stops(), intent.Keeps(), intent.Counts():
		return false
	case hit.Real < a.began && !m.Traps.TakesNotes(): // an agent of the last release may have stored it, and left no marks
		return false
	case hit.Note != 0:
		return true
	}
	waitsBehindMessages := intent.Log != "" && a.unread.HasStoredMessagesOf(m.Incarnation)
	return !waitsBehindMessages && (!intent.Selects() || hit.Marks&trap.InHandler != 0)
}

// take adds a ring's next hit to its batch, or else to those that are dispatched one by one. A batch joins those as it closes.
func (a *hitService) take(m *members.Member, hit trap.Hit, taken []members.TakenHit) []members.TakenHit {
	r, intent := &m.Ring, a.intentOf(hit)
	switch {
	case hit.Batch&trap.InBatch != 0: // an earlier agent has decided
		if hit.Batch&trap.BeginsBatch != 0 && hit.Marks&trap.Settled == 0 {
			a.openBatch(m, hit)
		} else if r.Batch == nil { // its batch is stored
			return taken
		}
	case hit.Outcome.Parks(), !a.mayBatch(m, hit, intent), r.Batch == nil && hit.Real > r.BusyUntil && a.batches.alone.Allow():
		if r.Batch != nil && r.Batch.HasLogs && hit.Batch == 0 && intent != nil && intent.Log != "" && !intent.Counts() && hit.Marks&(trap.Faulted|trap.Settled) == 0 {
			taken = a.closeBatch(m, taken) // so that the process's messages stay in order
		}
		return append(taken, a.takeAlone(m, hit))
	case r.Batch == nil:
		m.Traps.MarkBatch(hit.Seq, trap.InBatch|trap.BeginsBatch)
		a.openBatch(m, hit)
	default:
		m.Traps.MarkBatch(hit.Seq, trap.InBatch)
	}
	if r.Batch.Add(hit, m.Traps) {
		a.outbox.Expect(int(hit.Breakpoint))
		r.Batch.HasLogs = r.Batch.HasLogs || intent == nil || intent.Log != ""
	}
	if hit.Note == 0 && intent != nil {
		if a.notePassed(m, hit, intent); !intent.Selects() {
			a.governor.Demand(accountOf(hit, intent))
		}
	}
	if hit.Batch&trap.EndsBatch != 0 || hit.Batch == 0 && r.Batch.IsFull() {
		return a.closeBatch(m, taken)
	}
	return taken
}

func (a *hitService) takeAlone(m *members.Member, hit trap.Hit) members.TakenHit {
	if !hit.Outcome.Parks() || m.Ring.Batch != nil {
		m.Traps.MarkBatch(hit.Seq, trap.Alone)
	}
	m.Ring.Take(hit.Seq)
	taken := members.TakenHit{Hit: hit}
	a.noteTurn(&taken)
	return taken
}

// openBatch keeps the place of a batch's first hit in the ring, which keeps those of the others.
func (a *hitService) openBatch(m *members.Member, first trap.Hit) {
	m.Ring.Take(first.Seq)
	m.Ring.Batch = batch.New(first, m.Ring.LastBatch)
	if a.batches.open++; a.batches.open == 1 {
		a.batches.opened = a.page.Real()
	}
}

func (a *hitService) closeBatch(m *members.Member, taken []members.TakenHit) []members.TakenHit {
	r, b := &m.Ring, m.Ring.Batch
	m.Traps.MarkBatch(b.Last, trap.EndsBatch)
	if r.Batch, r.LastBatch = nil, b.Len(); b.Len() >= busyBatch {
		r.BusyUntil = a.page.Real() + int64(longestBatchTime)
	}
	a.batches.open--
	for _, line := range b.Lines {
		if line.First.Note != 0 && line.Hits < busyBatch { // so that it has room in the rings, if another's flood fills those
			m.Traps.ForgiveBacklog(line.Breakpoint)
		}
	}
	return append(taken, members.TakenHit{Hit: b.First, Closed: b})
}

// begin comes before each scan. It reports whether the batches have been open for long enough.
func (b *batches) begin(hosts int, now int64) (areDue bool) {
	if b.alone == nil {
		b.alone, b.intents = rate.NewLimiter(0, fleetAloneBurst/max(hosts, fewHosts)), map[edition]*hostapi.Intent{}
	}
	if share := max(hosts, fewHosts); share != b.hosts {
		b.hosts = share
		b.alone.SetLimit(fleetAlonePerSecond / rate.Limit(share))
		b.alone.SetBurst(max(1, fleetAloneBurst/share))
	}
	return time.Duration(now-b.opened) >= min(max(shortestBatchTime, time.Duration(max(b.open, hosts))*batchTimeEach), longestBatchTime)
}

// storeBatches puts the hits so far on the disk, for someone who lists them. In a large fleet someone always does, and batches keep their pace.
func (a *hitService) storeBatches(ctx context.Context) {
	if len(a.orders.Get().Roster.ByID) <= fewHosts {
		a.scan(func(int) bool { return true })
		_ = a.outbox.Changed.Until(ctx, func() bool { return a.batches.storing.Load() == 0 })
	}
}

// dispatchBatch starts to store a batch that has closed.
func (a *hitService) dispatchBatch(m *members.Member, b *batch.Batch) {
	first := &parked.Thread{Member: m, Hit: b.First}
	p := &place{Thread: first, id: hitID(m, b.First), batch: b.ByBreakpoint()}
	a.batches.storing.Add(1)
	done := func() {
		a.batches.storing.Add(-1)
		for _, line := range b.Lines {
			a.outbox.Cancel(int(line.Breakpoint))
		}
	}
	if b.First.Real < a.began && a.retainAgain(p) {
		done()
		return
	}
	var turn *members.Turn
	if b.HasLogs {
		turn = m.Listing.Take()
	}
	go func() {
		record := a.packBatch(m, b)
		stored := a.retainPlace(p)
		a.outbox.Expect(record.Breakpoint)
		turn.End(func() { a.outbox.Add(record, func() { stored(); done() }) })
	}()
}

func (a *hitService) packBatch(m *members.Member, b *batch.Batch) hostapi.HitRecord {
	var whole hostapi.HitRecord
	lines := make([]batch.Description, len(b.Lines))
	for i, line := range b.Lines {
		intent, _ := a.orders.IntentAt(int(line.Breakpoint), line.Edition)
		plan := m.PlanOf(int(line.Breakpoint), intent)
		if plan == nil {
			plan = a.arming.PlanOf(m, intent)
		}
		r := a.describe(&parked.Thread{Member: m, Hit: line.First}, intent, plan)
		if line.First.Note == 0 {
			r = r.WithUnread(whyNotParked(m, line.Outcome))
		}
		lines[i] = batch.Description{
			Head:  hitlog.Head{File: r.File, Line: r.Line, Function: r.Function, Note: r.Note, Warning: r.Warning, Trace: intent.Trace, Format: m.Traps.Format(line.Format)},
			Owner: r.Owner, Logs: r.Kind == api.HitLog || line.First.Note != 0, Unread: r.Skipped,
		}
		if i == 0 {
			whole.Hit = api.Hit{ID: r.ID, Breakpoint: r.Breakpoint, Process: r.Process, Group: r.Group, Host: r.Host, Kind: r.Kind, Time: r.Time}
		}
	}
	packed, until := b.Pack(lines, a.fleetTimeAt)
	a.moveToSegments(packed)
	whole.Batch, whole.Until = packed, time.Unix(0, until).UTC()
	return whole
}

// moveToSegments leaves in a batch only the blocks that would cost the log about as much as their extents, and those that the disk has no room for.
func (a *hitService) moveToSegments(b *hitlog.Batch) {
	const smallBatchBytes, smallShareHits, floodBytes = 2 << 10, 4, 16 << 10
	if b.Bytes() <= smallBatchBytes {
		return
	}
	for _, kind := range []segment.Kind{segment.Hits, segment.Floods} {
		var shares []*hitlog.Share
		var blocks [][]byte
		for i := range b.Shares {
			if share := &b.Shares[i]; share.Data != nil && share.Hits() > smallShareHits && len(share.Data) >= floodBytes == (kind == segment.Floods) {
				shares, blocks = append(shares, share), append(blocks, share.Data)
			}
		}
		if len(blocks) == 0 {
			continue
		}
		extents, receipt, err := a.appendUnlessStalled(kind, blocks)
		if err != nil {
			continue
		}
		for i, share := range shares {
			share.Data, share.Extent = nil, extents[i]
		}
		b.Receipts = append(b.Receipts, receipt)
	}
}

// appendTimeout is well under the time in which a flood fills its ring.
const appendTimeout = 400 * time.Millisecond

var errStalled = errors.New("the disk has stalled")

// appendUnlessStalled gives up on a disk that is slow. No more is asked of that until it has answered.
func (a *hitService) appendUnlessStalled(kind segment.Kind, blocks [][]byte) ([]segment.Extent, segment.Receipt, error) {
	if a.batches.overdue.Load() > 0 {
		return nil, segment.Receipt{}, errStalled
	}
	type result struct {
		extents []segment.Extent
		receipt segment.Receipt
		err     error
	}
	done := make(chan result, 1)
	go func() {
		extents, receipt, err := a.segments.Stream(kind).Append(blocks...)
		done <- result{extents, receipt, err}
	}()
	select {
	case r := <-done:
		return r.extents, r.receipt, r.err
	case <-time.After(appendTimeout):
		a.batches.overdue.Add(1)
		go func() { <-done; a.batches.overdue.Add(-1) }()
		return nil, segment.Receipt{}, errStalled
	}
}

// readNote gives a hit that is stored alone the message that its stub has read.
func (v *visit) readNote() error {
	note, ok := v.Member.Traps.AppendNote(nil, v.Hit)
	if !ok {
		return logformat.ErrDamaged
	}
	format, _ := logformat.Parse(v.Member.Traps.Format(note.Format))
	v.record.Kind, v.record.Trace = api.HitLog, note.Trace.String()
	return hitlog.WriteMessage(&v.record.Hit, format, note.Values)
}
