// Package checkpoint copies a request at each point that a private step cannot pass, while its process runs on.
//
// Only the goroutine waits. The interpreter runs it ahead over the live process, just to learn which blocks of memory its next stretch
// will read, and those are then copied at one moment. So a checkpoint is as quick and as small in a large process as in a small one.
// A wrong guess leaves a block "not captured", and never wrong. See journal/checkpoints.md.
//
//	checkpoint   what the agent does for a series of checkpoints, which the coordinator orders
//	copier       the image of one goroutine
//	memory       the blocks that a run asks for, and their copy
package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/token"
)

var (
	errUnprepared = errors.New("its host had yet to load the build's code")
	errNoHooks    = errors.New("its program was not built by `lull build` of this version")
	errTooLate    = errors.New("its host was too busy to copy it in the time that a request may wait")
)

// callLimit is for a call to the coordinator that no goroutine waits for.
const callLimit = 5 * time.Second

// A Taker is safe for concurrent use.
type Taker struct {
	Copier
	Segments *segment.Stream
	// Real reads the clock of a trap.Hit, and Fleet the fleet's time at such a reading.
	Real  func() int64
	Fleet func(real int64) int64
	// Charge tells the host's other breakpoints that some work has waited, between two readings of the fleet's time.
	Charge func(work hostapi.Work, from, to time.Duration)

	lastTaken atomic.Int64 // when a goroutine last came for a checkpoint, or went on from one
}

// Prepare readies members for the checkpoints of a breakpoint, until ctx ends. Any of them may get a call of its request.
func (t *Taker) Prepare(ctx context.Context, intent hostapi.Intent, all ...*members.Member) {
	var loads sync.WaitGroup
	for _, m := range all {
		if m.Local == nil || m.Traps == nil {
			continue
		}
		loads.Go(func() {
			if _, err := t.program(ctx, m); err == nil && intent.Checkpoints && m.Traps.StepEntry() != 0 {
				_ = m.ArmCheckpoints(intent.SnapshotWait()) // it stays armed as it was
			}
		})
	}
	loads.Wait()
}

// followersOf may wait for the member's code.
func (t *Taker) followersOf(ctx context.Context, m *members.Member) (token.Followers, error) {
	records, err := m.Local.CallRecords(m.Local)
	if err != nil {
		return token.Followers{}, errNoHooks
	}
	program, err := t.program(ctx, m)
	if err != nil {
		return token.Followers{}, err
	}
	followers, has := program.Followers(records, m.Local.Identity().Entry)
	if !has {
		return followers, errNoHooks
	}
	return followers, nil
}

// mark has the goroutines of a chain count their passes. The first is the one whose end is that of the work.
func (t *Taker) mark(ctx context.Context, m *members.Member, chain token.Chain, isOnce bool) (marked []token.Follower, _ error) {
	records, err := t.followersOf(ctx, m)
	if err != nil {
		return nil, err
	}
	goroutines := chain.Goroutines
	if chain.Unproven || chain.Request.ID == 0 { // the others may be on other work
		goroutines = goroutines[:min(len(goroutines), 1)]
	}
	for _, g := range slices.Backward(goroutines) {
		if f, err := records.Follow(m.Local, g, isOnce); err == nil { // or else it has just ended
			marked = append(marked, f)
		}
	}
	if marked == nil {
		return nil, token.ErrNoCheckpoints
	}
	return marked, nil
}

func workOf(m *members.Member, chain token.Chain, marked []token.Follower) hostapi.MarkedWork {
	work := hostapi.MarkedWork{Incarnation: m.Incarnation, Goroutine: marked[0].Goroutine, Series: marked[0].Series}
	if !chain.Unproven && chain.Request.ID != 0 {
		work.Caller, work.IsRequest = chain.Token.Caller, true
	}
	return work
}

// A Beginning is the start of a series, at a pass that may become a snapshot. A nil one does nothing.
type Beginning struct {
	taker  *Taker
	thread *parked.Thread
	begun  chan struct{} // closed once the grant is final
	grant  hostapi.CheckpointGrant
	ending sync.Once
}

// Begin must come before a pass's process is copied, since the copy counts its passes as the real goroutine does.
// It returns nil for a goroutine that can have no checkpoints.
func (t *Taker) Begin(p *parked.Thread, intent hostapi.Intent, chain token.Chain) *Beginning {
	ctx, cancel := context.WithTimeout(t.Ctx, intent.ParkLimit()/2)
	defer cancel()
	m := p.Member
	marked, err := t.mark(ctx, m, chain, false)
	if err != nil {
		return nil
	}
	b := &Beginning{taker: t, thread: p, begun: make(chan struct{})}
	request := hostapi.SeriesRequest{At: b.start(), Work: workOf(m, chain, marked), Waited: t.waited(p), Wait: intent.SnapshotWait()}
	go func() {
		defer close(b.begun)
		ctx, cancel := context.WithTimeout(t.Ctx, callLimit)
		defer cancel()
		b.grant, _ = uplink.Call(ctx, t.Uplink, hostapi.BeginSeries, request) // the snapshot needs the coordinator too
		for _, f := range marked {
			if b.grant.Limit == 0 {
				_ = f.End(m.Local) // it fails only if that has ended, as does the next
			} else {
				_ = f.SetSeries(m.Local, b.grant.Series)
			}
		}
	}()
	return b
}

func (b *Beginning) start() hostapi.Start {
	return hostapi.Start{Incarnation: b.thread.Member.Incarnation, Hit: b.thread.Seq}
}

// waited is the fleet time since a thread trapped.
func (t *Taker) waited(p *parked.Thread) time.Duration {
	return time.Duration(t.Fleet(t.Real()) - t.Fleet(p.Real))
}

// Await returns once the request has its marks, and so may go on. It charges the series with the pass's wait until then.
func (b *Beginning) Await() {
	if b == nil {
		return
	}
	<-b.begun
	b.ending.Do(func() {
		go b.taker.put(hostapi.CheckpointCopy{Wait: b.grant.Wait, Waited: b.taker.waited(b.thread)})
	})
}

// Abandon says that the pass has no snapshot, so that its request is delayed no further.
func (b *Beginning) Abandon() {
	if b == nil {
		return
	}
	go func() {
		b.Await()
		ctx, cancel := context.WithTimeout(b.taker.Ctx, callLimit)
		defer cancel()
		_, _ = uplink.Call(ctx, b.taker.Uplink, hostapi.LeaveSeries, b.start()) // or else it expires
	}()
}

func (t *Taker) put(copied hostapi.CheckpointCopy) {
	ctx, cancel := context.WithTimeout(t.Ctx, callLimit)
	defer cancel()
	_, _ = uplink.Call(ctx, t.Uplink, hostapi.PutCheckpoint, copied) // the coordinator lists one that does not come
}

// MarkCaller answers the call of that name. A caller that serves no request has only the checkpoint that ends this call.
func (t *Taker) MarkCaller(ctx context.Context, request hostapi.CallerMark) (hostapi.MarkedWork, error) {
	return members.Read(t.Members, uint64(request.Link.Incarnation), func(m *members.Member) (work hostapi.MarkedWork, _ error) {
		records, err := m.Local.CallRecords(m.Local)
		if err != nil {
			return work, err
		}
		chain, err := records.Resolve(request.Link)
		if err != nil {
			return work, err
		}
		marked, err := t.mark(ctx, m, chain, chain.Unproven || chain.Request.ID == 0)
		if err != nil {
			return work, err
		}
		for i, f := range marked {
			if !f.Series.IsValid() { // or else another hit's series has it
				marked[i].Series, err = request.Series, errors.Join(err, f.SetSeries(m.Local, request.Series))
			}
		}
		if marked[0].Series != request.Series {
			return work, errors.New("it has the checkpoints of another hit")
		}
		return workOf(m, chain, marked), err
	})
}

// AwaitWork answers the call of that name.
func (t *Taker) AwaitWork(ctx context.Context, work hostapi.MarkedWork) (api.None, error) {
	const shortest, longest = 2 * time.Millisecond, 100 * time.Millisecond
	return members.Read(t.Members, work.Incarnation, func(m *members.Member) (none api.None, _ error) {
		records, err := t.followersOf(ctx, m)
		for period := shortest; err == nil; period = min(period+period/2, longest) {
			var f token.Follower
			f, err = records.Follower(work.Goroutine.Addr)
			if errors.Is(err, token.ErrNoCheckpoints) || err == nil && (f.Goroutine != work.Goroutine || f.Series.IsValid() && f.Series != work.Series) {
				return none, nil
			}
			notify.Sleep(ctx, period)
			err = errors.Join(err, ctx.Err())
		}
		return none, err
	})
}

// EndSeries answers the call of that name.
func (t *Taker) EndSeries(ctx context.Context, work hostapi.MarkedWork) (api.None, error) {
	return members.Read(t.Members, work.Incarnation, func(m *members.Member) (none api.None, _ error) {
		records, err := t.followersOf(ctx, m)
		if err == nil && work.Series.IsValid() {
			return none, records.EndSeries(m.Local, work.Series)
		}
		if errors.Is(err, errNoHooks) {
			return none, nil
		}
		return none, err
	})
}

// Take copies a goroutine that has come to members.CheckpointTrap, and lets it go on.
func (t *Taker) Take(p *parked.Thread) {
	defer p.Release()
	m := p.Member
	if t.lastTaken.Store(t.Real()); m.Local == nil {
		return
	}
	thread, errThread := m.Local.ThreadAtHit(p.Hit)
	loading, cancel := context.WithTimeout(t.Ctx, callLimit)
	defer cancel()
	records, errRecords := t.followersOf(loading, m)
	if errThread != nil || errRecords != nil {
		return // with no answer, it takes no more
	}
	f, errFollower := records.Follower(thread.Registers.G())
	chain, errChain := records.Trace(thread.Registers.G())
	if errFollower != nil || errChain != nil {
		return
	}
	request := hostapi.CheckpointRequest{Series: f.Series, Progress: f.Progress, Waited: time.Duration(t.Real() - p.Real)}
	if f.IsEntry {
		request.Answers = chain.Token.Caller
	}
	isInTime, w := m.Traps.IsParked(p.Hit), t.ask(p, request) // in this order, since one that has left may be at a later pass

	var copied *image.Image
	passes, err := uint32(0), errTooLate
	if isInTime {
		copied, passes, err = t.copyUntil(loading, m, thread, w.runsUntil)
	}
	if !m.Traps.IsParked(p.Hit) {
		passes, err = 0, errTooLate
	}
	if <-w.answered; w.grant.Limit == 0 {
		_ = f.End(m.Local) // it fails only if that has ended, as does the next
		return
	}
	if w.grant.Declined != "" {
		_, err = f.End(m.Local), errors.New(w.grant.Declined)
	} else {
		_ = f.Answer(m.Local, f.Passes+passes+1)
	}
	waited := min(t.waited(p), max(w.grant.Limit, m.CheckpointPark()))
	p.Release()
	t.lastTaken.Store(t.Real())
	from := time.Duration(t.Fleet(p.Real))
	t.Charge(hostapi.WorkOf(m.Incarnation, chain), from, from+waited)
	result := hostapi.CheckpointCopy{Wait: w.grant.Wait, Waited: waited}
	go t.put(result) // since the next checkpoint must not be charged for this one's disk
	if err == nil {
		result.Image, err = t.store(copied)
	}
	if err != nil {
		result.Lacks = err.Error()
	}
	t.put(result)
}

// store puts an image on the host's disk.
func (t *Taker) store(copied *image.Image) (snapshot.Stored, error) {
	t.awaitQuiet()
	var to *segment.Writer
	var extents []segment.Extent
	var receipt segment.Receipt
	block := snapshot.Pack(copied)
	err := t.Segments.Write(func(w *segment.Writer) (err error) {
		to = w
		extents, err = w.Append(block)
		return err
	})
	if err == nil { // apart from the append, so that a request's checkpoints share the syncs of a slow disk
		receipt, err = to.Sync()
	}
	if err != nil {
		return snapshot.Stored{}, fmt.Errorf("its host could not store it: %w", err)
	}
	return snapshot.Stored{Image: snapshot.ChunkAt(extents[0], image.Zstd), Segments: []segment.Receipt{receipt}, Bytes: extents[0].Size}, nil
}

// awaitQuiet leaves the cores to the request's next checkpoints, for a while.
func (t *Taker) awaitQuiet() {
	const quiet, longest = 15 * time.Millisecond, 150 * time.Millisecond
	for began := time.Now(); time.Since(began) < longest; {
		left := quiet - time.Duration(t.Real()-t.lastTaken.Load())
		if left <= 0 {
			return
		}
		time.Sleep(left)
	}
}

// KeepCaller answers the call of that name.
func (t *Taker) KeepCaller(_ context.Context, link token.Link) (snapshot.Stored, error) {
	return members.Read(t.Members, uint64(link.Incarnation), func(m *members.Member) (snapshot.Stored, error) {
		copied, err := m.CopyCaller(link, copier.Options{})
		if err != nil {
			return snapshot.Stored{}, err
		}
		return t.store(copied)
	})
}

// An asking is a goroutine's wait, whose limit the coordinator gives while its copy is already being made.
type asking struct {
	deadline atomic.Pointer[time.Time]
	answered chan struct{} // closed once the grant is final
	grant    hostapi.CheckpointGrant
}

const (
	// finishing is the least part of a wait that is kept for the copy itself, after the runs.
	finishing = 5
	// longestRuns, in members.CheckpointPark, keeps one long stretch of computing from taking all of a request's time.
	longestRuns = 2
)

func (t *Taker) ask(p *parked.Thread, request hostapi.CheckpointRequest) *asking {
	w, trapped := &asking{answered: make(chan struct{})}, time.Now().Add(-request.Waited)
	park := p.Member.CheckpointPark()
	w.deadline.Store(new(trapped.Add(park)))
	go func() {
		defer close(w.answered)
		ctx, cancel := context.WithTimeout(t.Ctx, callLimit)
		defer cancel()
		w.grant, _ = uplink.Call(ctx, t.Uplink, hostapi.AskCheckpoint, request) // with no grant, the checkpoints end
		limit := w.grant.Limit
		if more := limit - park; more > 0 {
			p.Member.Traps.ExtendBy(p.Hit, more)
		}
		if w.grant.Declined != "" {
			limit = 0
		}
		w.deadline.Store(new(trapped.Add(min(limit-limit/finishing, longestRuns*park))))
	}()
	return w
}

func (w *asking) runsUntil() time.Time { return *w.deadline.Load() }
