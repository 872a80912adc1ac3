package counts

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/pass"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
)

// A simHost has one service. Its agent is a real Table and a real outbox; only the ring and the network are made up.
type simHost struct {
	*simFleet
	name string
	disk *store.DB

	// The fleet's lock guards the rest.
	boot      int
	counters  *trap.Counters
	counter   *trap.Counter   // nil until the boot's first agent has started the service
	ring      map[int]simPass // by rank
	agent     *simAgent       // nil while it is away
	session   *simSession     // nil between sessions
	memory    hitcount.Memory // as the coordinator knows it
	changedAt time.Time       // when the last session began or ended
	isCut     bool
}

type simPass struct {
	rank    int // its true place in the fleet
	place   uint64
	time    time.Time
	copying time.Duration // how long an agent takes to make its record
}

// pass does what the trap stub does. It needs the fleet's lock.
func (h *simHost) pass(copying time.Duration) {
	c := h.counter
	if c == nil {
		return
	}
	h.passes = append(h.passes, passOrigin{h.name, h.boot})
	p := simPass{len(h.passes), c.Passes.Add(1), time.Now(), copying}
	version, from := c.Version.Load(), c.From.Load()
	isMet := from <= p.place && p.place <= c.To.Load() && (p.place-from)%c.Period.Load() == 0
	if version%2 == 0 && c.First.Load() <= p.place && p.place <= c.Last.Load() && !isMet && version == c.Version.Load() {
		return
	}
	if h.ring[p.rank] = p; h.agent != nil {
		h.agent.bell.Broadcast()
	}
}

// reboot needs the agent to be away.
func (h *simHost) reboot() {
	counters := must.Get(trap.OpenCounters(filepath.Join(h.t.TempDir(), "counters")))
	h.locked(func() { h.boot, h.counters, h.counter, h.ring = h.boot+1, counters, nil, map[int]simPass{} })
}

type simAgent struct {
	*simHost
	table   *Table
	outbox  *outbox.Outbox
	bell    notify.Signal
	life    context.Context
	kill    context.CancelFunc
	tasks   sync.WaitGroup
	lastNow atomic.Int64

	scanning sync.Mutex
	taken    int // the rank of the last pass that it has taken from the ring
}

func (h *simHost) startAgent() {
	a, lost := &simAgent{simHost: h}, new(losses.Table)
	a.life, a.kill = context.WithCancel(h.t.Context())
	a.outbox = must.Get(outbox.Open(h.disk, lost))
	a.outbox.Watcher = hitWatcher{h.simFleet}
	a.table = New(Config{
		Dir: members.RunDir(h.t.TempDir()), Counters: h.counters, Orders: h.simFleet, Outbox: a.outbox, Losses: lost,
		Unread: func(int) bool { return false }, Untested: func(int) (none hitcount.Watermark) { return none },
		FleetTime: func(real int64) int64 { return real }, Now: a.now, MayPass: func(int) bool { return true },
		Parked: func(int) bool { return false }, Reporting: func(hostapi.CountRequest) {}, Busy: func() {},
	})
	a.table.Follow()
	counter := must.Get(a.table.CounterFor(1, h.intent, new(hostapi.Plan)))
	h.locked(func() { h.agent, h.counter = a, counter })
	a.tasks.Go(func() { _ = a.table.Run(a.life) })
	a.tasks.Go(func() {
		_ = a.outbox.Write(a.life, a.table.JudgeStored, func([]hostapi.HitRecord) error { return errors.ErrUnsupported })
	})
	a.tasks.Go(a.watchRing)
	a.tasks.Go(a.keepSessions)
}

func (h *simHost) killAgent() {
	var a *simAgent
	h.locked(func() { a, h.agent = h.agent, nil })
	a.kill()
	a.tasks.Wait()
}

// now never gives one time twice, as simulated time would.
func (a *simAgent) now() int64 {
	for {
		last := a.lastNow.Load()
		if now := max(last+1, time.Now().UnixNano()); a.lastNow.CompareAndSwap(last, now) {
			return now
		}
	}
}

func (a *simAgent) watchRing() {
	for a.life.Err() == nil {
		rung := a.bell.Next()
		a.scan()
		select {
		case <-rung:
		case <-a.life.Done():
		case <-time.After(time.Second):
		}
	}
}

func (a *simAgent) scan() {
	a.scanning.Lock()
	defer a.scanning.Unlock()
	began := a.now()
	var ring map[int]simPass
	a.locked(func() { ring = maps.Clone(a.ring) })
	turns := map[int]*hitcount.Turn{}
	for rank, p := range ring {
		if rank > a.taken {
			turns[rank] = a.table.Pending.Add(1, p.time.UnixNano(), true)
		}
	}
	a.table.Pending.Scanned(began)
	for _, a.taken = range slices.Sorted(maps.Keys(turns)) {
		a.judge(ring[a.taken], turns[a.taken])
	}
}

// judge takes a pass from the ring to the outbox, unless it is a miss.
func (a *simAgent) judge(p simPass, turn *hitcount.Turn) {
	record := hostapi.HitRecord{Hit: api.Hit{ID: strconv.Itoa(p.rank), Breakpoint: 1, Time: p.time}}
	leaveRing := func() { a.locked(func() { delete(a.ring, p.rank) }) }
	noWait, cancel := context.WithCancel(a.life)
	cancel()
	placed := func() {
		turn.End(nil)
		a.table.Recheck(1)
	}
	a.outbox.Expect(1)
	if a.table.Judge(noWait, a.intent, &record, func(*trap.Counter) uint64 { return p.place }, placed) == pass.No {
		a.outbox.Cancel(1)
		leaveRing()
		return
	}
	time.AfterFunc(p.copying, func() { a.outbox.Add(record, leaveRing) })
}

// hitWatcher tells the referee of the hits that a host has stored.
type hitWatcher struct{ *simFleet }

func (w hitWatcher) Written(_ losses.Span, hits []hostapi.HitRecord) {
	for _, hit := range hits {
		w.noteHit(hit.ID, hit.Pass, hit.Doubt)
	}
}

func (hitWatcher) Ending([]string)           {}
func (hitWatcher) Left([]string)             {}
func (hitWatcher) Delivered(hitlog.Versions) {}

// A simSession ends with its agent, its network or its coordinator.
type simSession struct {
	*simAgent
	coordinator *simCoordinator
	end         context.CancelFunc
}

func (a *simAgent) keepSessions() {
	for ; a.life.Err() == nil; notify.Sleep(a.life, 150*time.Millisecond) {
		ctx, end := context.WithCancel(a.life)
		s := &simSession{simAgent: a, end: end}
		a.locked(func() {
			if !a.isCut && a.coordinator != nil {
				s.coordinator, a.session, a.changedAt = a.coordinator, s, time.Now()
				a.memory = hitcount.Memory{Boot: strconv.Itoa(a.boot), Inode: 1}
			}
		})
		if s.coordinator != nil {
			a.joined.Broadcast()
			_ = a.table.serve(ctx, s)
			a.locked(func() { a.session, a.changedAt = nil, time.Now() })
		}
		end()
	}
}

// across delays a call and its reply. Either is lost if the session ends meanwhile.
func across[Reply any](ctx context.Context, f *simFleet, call func() (Reply, error)) (reply Reply, err error) {
	if notify.Sleep(ctx, f.upTo(5*time.Millisecond)); ctx.Err() == nil {
		reply, err = call()
	}
	notify.Sleep(ctx, f.upTo(5*time.Millisecond))
	return reply, errors.Join(err, ctx.Err())
}

func (s *simSession) count(ctx context.Context, request hostapi.CountRequest) (hostapi.CountReply, error) {
	request.Passes = slices.Clone(request.Passes)
	return across(ctx, s.simFleet, func() (hostapi.CountReply, error) { return s.coordinator.Report(ctx, s.name, request, time.Now()) })
}

func (s *simSession) pastCount(ctx context.Context, request hostapi.CountRequest) (hitcount.Past, error) {
	return across(ctx, s.simFleet, func() (hitcount.Past, error) { return s.coordinator.Past(s.name, request) })
}

func (s *simSession) awaitRecall(ctx context.Context, request hostapi.CountRequest) error {
	_, err := across(ctx, s.simFleet, func() (bool, error) { return true, s.coordinator.AwaitRecall(ctx, request) })
	return err
}
