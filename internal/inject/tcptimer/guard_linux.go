package tcptimer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/inject/clock"
)

const (
	// tick is how soon a slow clock is noticed. The kernel takes at least 200 ms to
	// begin counting against a closed window.
	tick = 100 * time.Millisecond
	// A window may have closed long before the clock began to lose time, and its reader may have been just in time.
	// So the guard looks every lossTick, and makes room as soon as the clock has lost mostLost within two ticks.
	lossTick = 8 * time.Millisecond
	mostLost = 10 * time.Millisecond
	// Scans are at least scanGap apart, and take at most one part in scanShare of a core.
	scanGap   = 300 * time.Millisecond
	scanShare = 10
	// A clock with over one part in stillRate of its rate is only slowed. Its services need their cores, so scans take less.
	stillRate       = 8
	slowedScanShare = 50
)

// A Clock is a host's clock. A *clock.Page is one.
type Clock interface {
	Real() int64
	Now() (fleet int64, held bool)
	Curve() clock.Curve
	Written() <-chan struct{}
}

// A Guard looks after the sockets of one host's services. Set its fields, then call Run once.
type Guard struct {
	Clock Clock
	// Members lists the processes. Run calls it from its own goroutine.
	Members func() []proc.ID
	// IsGo, if it is not nil, tells the members that cannot notice a borrowed socket from those that can.
	IsGo func(proc.ID) bool
	// Path names a file that tells the next agent what to put back. It should not outlive a boot.
	Path  string
	Peers Peers
	Log   *slog.Logger
	// Scanned, if it is not nil, is told how long each scan took.
	Scanned func(time.Duration)

	open      recent          // full connections whose peers are members' open sockets
	warned    recent          // those that Peers.Cramped has been told of
	debts     map[string]debt // by key
	grown     map[string]debt // the old clamps of buffers that have drained, but stay grown
	stood     time.Duration   // for how long the clock has not moved
	lagBefore *time.Duration  // of the clock as the last tick began, if that was watched to its end
	reported  string
}

// A debt is a limit that has to be put back.
type debt struct {
	Process proc.ID `json:"process"`
	Value   int     `json:"value"`
	Inode   uint64  `json:"inode,omitempty"` // the socket's, if it is known
}

func key(cookie uint64, limit string) string { return fmt.Sprint(cookie, " ", limit) }

// Run relaxes limits whenever the clock runs at less than half its rate, and
// restores them afterwards. It returns when ctx ends.
func (g *Guard) Run(ctx context.Context) {
	g.report(g.load())
	real := g.Clock.Real()
	fleet, _ := g.Clock.Now()
	wasSlow, wasStill, resumed, nextScan := false, false, fleet, real
	nextRefill := real
	owesRoom := false // the clock has lost time in or since the tick of the last scan
	for {
		if len(g.debts)+len(g.grown) == 0 && g.sleepWhileFree(ctx) {
			real = g.Clock.Real()
			fleet, _ = g.Clock.Now()
		}
		hasLost := g.sleep(ctx, !wasStill)
		if ctx.Err() != nil {
			return
		}
		realBefore, fleetBefore := real, fleet
		real = g.Clock.Real()
		var held bool
		fleet, held = g.Clock.Now()
		if g.stood += time.Duration(real - realBefore); fleet != fleetBefore {
			g.stood = 0
		}
		slow := hasLost && held || 2*(fleet-fleetBefore) < real-realBefore
		if slow {
			resumed = fleet
		}
		still := slow && (held || stillRate*(fleet-fleetBefore) < real-realBefore)
		slowed, stopped := slow && !wasSlow, still && !wasStill
		wasSlow, wasStill = slow, still
		if slowed || stopped {
			clear(g.open) // peers may have closed while the fleet ran
		}
		if len(g.grown) > 0 && !slow && !hasLost && real >= nextRefill {
			g.findRefilled()
			nextRefill = real + max(int64(refillGap), slowedScanShare*(g.Clock.Real()-real))
		}
		owesRoom = owesRoom || slow || hasLost
		if hasWork := owesRoom || len(g.debts) > 0; !hasWork || real < nextScan && !stopped {
			continue
		}
		if slow && g.isSlowNow() {
			g.report(g.relax(anyLimit))
		} else if owesRoom && g.hasFullBuffer() {
			g.report(g.relax(func(l limit) bool { return l.grows }))
		}
		if !slow && len(g.debts) > 0 {
			g.report(g.restore(time.Duration(fleet - resumed)))
		}
		owesRoom = slow || hasLost
		took := g.Clock.Real() - real
		nextScan = real + max(int64(scanGap), scanShare*took)
		if slow && !still {
			nextScan = max(nextScan, real+slowedScanShare*took)
		}
		if g.Scanned != nil {
			g.Scanned(time.Duration(took))
		}
	}
}

// sleep waits for a tick. If it watches, it returns as soon as the clock has lost time, and reports that.
func (g *Guard) sleep(ctx context.Context, watches bool) (hasLost bool) {
	before := g.lagBefore
	if g.lagBefore = nil; !watches || !g.maySlow() {
		notify.Sleep(ctx, tick)
		return false
	}
	lag := func() time.Duration {
		fleet, _ := g.Clock.Now()
		return time.Duration(g.Clock.Real() - fleet)
	}
	atStart := new(lag())
	before = cmp.Or(before, atStart)
	for range tick / lossTick {
		if notify.Sleep(ctx, lossTick); lag()-*before > mostLost {
			return true
		}
	}
	g.lagBefore = atStart
	return false
}

// maySlow reports whether the clock has a curve on which it can be slow.
func (g *Guard) maySlow() bool {
	curve := g.Clock.Curve()
	return curve.HoldUntil > g.Clock.Real() || slices.ContainsFunc(curve.Segments, func(s clock.Segment) bool { return s.Rate < 0.5 })
}

// isSlowNow keeps the guard from borrowing the sockets of processes that have just been resumed.
func (g *Guard) isSlowNow() bool {
	_, held := g.Clock.Now()
	return held || g.Clock.Curve().RateAt(g.Clock.Real()) < 1
}

// sleepWhileFree waits until the clock has a curve on which it can be slow, and reports whether it had to.
func (g *Guard) sleepWhileFree(ctx context.Context) (slept bool) {
	for ; ; slept = true {
		written := g.Clock.Written()
		if g.maySlow() || notify.Await(ctx, written) != nil {
			return slept
		}
	}
}

// A pressure is a limit that applies to a socket now.
type pressure struct {
	debt
	key   string
	limit limit
	ends  proc.Ends
}

func endsOf(s socket) proc.Ends { return proc.Ends{Local: s.Local(), Remote: s.Remote()} }

// survey finds the limits that press, and the listeners with connections waiting.
func (g *Guard) survey() (pressures []pressure, queues map[uint64]queue, err error) {
	queues = map[uint64]queue{}
	full := map[proc.Ends]bool{}
	members := g.Members()
	borrowable := g.borrowable(members)
	for _, id := range members {
		err = errors.Join(err, eachLimit(id, borrowable(id), func(s socket, l limit, key string, value int) {
			if _, known := queues[s.Cookie]; !known && s.State == unix.BPF_TCP_LISTEN && s.Unacked > 0 {
				queues[s.Cookie] = queueOf(id, s)
			}
			if value == l.relaxed || !l.pressing(s, value) {
				return
			}
			pressures = append(pressures, pressure{debt{id, value, s.Inode}, key, l, endsOf(s)})
			if l.grows {
				full[endsOf(s)] = true
			}
		}))
	}
	g.findOpenPeers(slices.Collect(maps.Keys(full)))
	return slices.DeleteFunc(pressures, func(p pressure) bool { return p.limit.grows && g.open.has(p.ends) }), queues, err
}

// relax changes a limit only once its value is in the file, so it needs two
// passes over a process that has any to change.
func (g *Guard) relax(wanted func(limit) bool) error {
	pressures, queues, err := g.survey()
	pressures = slices.DeleteFunc(pressures, func(p pressure) bool { return !wanted(p.limit) })
	changed, pressed, inodes := false, map[proc.ID]bool{}, map[uint64]bool{}
	for _, p := range pressures {
		pressed[p.Process], inodes[p.Inode] = true, true
		if d, owed := g.debts[p.key]; !owed || !p.limit.isRelaxed(p.Value, d.Value) {
			g.debts[p.key], changed = p.debt, true
		}
	}
	if changed {
		err = errors.Join(err, g.save()) // a lost limit is better than a lost connection
	}
	cramped := map[proc.ID][]Full{}
	for id := range pressed {
		mayNotice := g.mayNotice(id)
		err = errors.Join(err, eachLimit(id, func(inode uint64) bool { return inodes[inode] || !mayNotice }, g.relaxOwed))
		cramped[id] = g.stillFull(id)
	}
	for _, q := range queues {
		err = errors.Join(err, g.growQueued(q))
		full, _ := q.fullConnections() // growQueued has reported the same failure
		for _, s := range full {
			if isShut(&s.info) {
				cramped[q.process] = append(cramped[q.process], Full{proc.Ends{Local: s.local, Remote: s.remote}, s.info.Bytes_received})
			}
		}
	}
	g.warnOfCramped(cramped)
	return err
}

func (g *Guard) relaxOwed(s socket, l limit, key string, value int) {
	d, owed := g.debts[key]
	if !owed || l.grows && g.open.has(endsOf(s)) {
		return
	}
	_ = l.set(s, l.relaxed) // fails only for a socket that has just closed
	if l.brief {
		_ = l.set(s, min(value, d.Value)) // the service may have lowered it since the last pause
		announceRoom(s)
	}
}

// stillFull returns a process's connections that growing has not helped.
func (g *Guard) stillFull(id proc.ID) (full []Full) {
	if g.stood <= scanGap { // the first scan's room may still be filling
		return nil
	}
	_ = proc.EachSocket(id, func(s socket) { // relax has reported the same failure
		if isFull(s, math.MaxInt32) && isShut(s.TCPInfo) && !g.open.has(endsOf(s)) {
			full = append(full, Full{endsOf(s), s.Bytes_received})
		}
	})
	return full
}

// growQueued makes room in the full connections that a listener has yet to accept.
func (g *Guard) growQueued(q queue) error {
	peers, err := q.fullConnections()
	full := slices.DeleteFunc(slices.Collect(maps.Keys(peers)), func(cookie uint64) bool {
		_, grown := g.debts[key(cookie, queuedBuffer)]
		return grown
	})
	if len(full) == 0 {
		return err
	}
	for _, cookie := range full {
		g.debts[key(cookie, queuedBuffer)] = debt{Process: q.process, Value: q.lockedSize}
	}
	return errors.Join(err, g.save(), q.grow(full))
}

// restore puts back each limit that no longer presses, or has had its grace in
// the fleet time since the pause. Closed sockets are forgotten.
func (g *Guard) restore(since time.Duration) (err error) {
	owners := map[proc.ID]map[uint64]bool{} // with the inodes to borrow; 0 stands for all
	for _, d := range g.debts {
		if owners[d.Process] == nil {
			owners[d.Process] = map[uint64]bool{}
		}
		owners[d.Process][d.Inode] = true
	}
	waiting := maps.Clone(g.debts) // a connection that is still queued has no descriptor, like a closed one
	maps.DeleteFunc(waiting, func(key string, _ debt) bool { return !strings.HasSuffix(key, queuedBuffer) || since >= drainTime })
	for id, inodes := range owners {
		err = errors.Join(err, eachLimit(id, func(inode uint64) bool { return inodes[inode] || inodes[0] }, func(s socket, l limit, key string, value int) {
			delete(waiting, key)
			switch d, owed := g.debts[key]; {
			case !owed:
			case l.reversed && l.pressing(s, d.Value):
				_ = l.set(s, d.Value) // at each scan, since the kernel changes it too
				waiting[key] = d
			case l.reversed:
				_ = l.set(s, l.relaxed)
				g.noteDrained(s, key, d)
			case !l.isRelaxed(value, d.Value): // the service has set it since
			case l.pressing(s, d.Value) && since < l.grace(d.Value):
				waiting[key] = d
			default:
				_ = l.set(s, d.Value) // as in relax
			}
		}))
	}
	if err != nil || maps.Equal(waiting, g.debts) {
		return err
	}
	g.debts = waiting
	return g.save()
}

// hasFullBuffer looks in the members' networks. It borrows no socket, so running services cannot notice.
func (g *Guard) hasFullBuffer() (found bool) {
	err := eachInNetworks(g.Members(), 1<<unix.BPF_TCP_ESTABLISHED, func(s listed) { found = found || s.used >= s.size/2 && isShut(&s.info) })
	return found || err != nil
}

func anyLimit(limit) bool { return true }

func anySocket(uint64) bool { return true }

func eachLimit(id proc.ID, wanted func(inode uint64) bool, visit func(s socket, l limit, key string, value int)) error {
	return proc.EachWantedSocket(id, wanted, func(s socket) {
		for _, name := range limitOrder {
			l := limits[name]
			if value, ok := l.get(s); ok {
				visit(s, l, key(s.Cookie, name), value)
			}
		}
	})
}

func (g *Guard) load() error {
	g.debts, g.open, g.warned = map[string]debt{}, recent{}, recent{}
	data, err := os.ReadFile(g.Path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(data, &g.debts)
}

func (g *Guard) save() error {
	data, err := json.Marshal(g.debts)
	if err != nil {
		return err
	}
	return statefile.Write(g.Path, data)
}

// report logs an error once, however many scans repeat it.
func (g *Guard) report(err error) {
	if err != nil && err.Error() != g.reported {
		g.reported = err.Error()
		g.Log.Warn("some connections may time out in a long pause", "error", err)
	}
}
