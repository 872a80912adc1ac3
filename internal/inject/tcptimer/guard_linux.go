package tcptimer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/inject/clock"
)

const (
	// tick is how soon a stop is noticed. The kernel takes at least 200 ms to
	// begin counting against a closed window.
	tick = 100 * time.Millisecond
	// Scans are at least scanGap apart, and take at most one part in scanShare of a core.
	scanGap   = 300 * time.Millisecond
	scanShare = 10
	// longPause is how long the clock must stand before buffers are grown, which cannot be undone.
	longPause = 5 * time.Second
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
	// Path names a file that tells the next agent what to put back. It should not outlive a boot.
	Path string
	Log  *slog.Logger

	debts    map[string]debt // by key
	stood    time.Duration   // for how long the clock has not moved
	reported string
}

// A debt is a limit that has to be put back.
type debt struct {
	Process proc.ID `json:"process"`
	Value   int     `json:"value"`
}

func key(s socket, limit string) string { return fmt.Sprint(s.Cookie, " ", limit) }

// Run relaxes limits whenever the clock runs at less than half its rate, and
// restores them afterwards. It returns when ctx ends.
func (g *Guard) Run(ctx context.Context) {
	g.report(g.load())
	real := g.Clock.Real()
	fleet, _ := g.Clock.Now()
	wasSlow, resumed, nextScan := false, fleet, real
	for {
		if len(g.debts) == 0 && g.sleepWhileFree(ctx) {
			real = g.Clock.Real()
			fleet, _ = g.Clock.Now()
		}
		if notify.Sleep(ctx, tick); ctx.Err() != nil {
			return
		}
		realBefore, fleetBefore := real, fleet
		real = g.Clock.Real()
		fleet, _ = g.Clock.Now()
		if g.stood += time.Duration(real - realBefore); fleet != fleetBefore {
			g.stood = 0
		}
		slow := 2*(fleet-fleetBefore) < real-realBefore
		if slow {
			resumed = fleet
		}
		stopped := slow && !wasSlow
		if wasSlow = slow; real < nextScan && !stopped {
			continue
		}
		if slow {
			g.report(g.relax())
		} else if len(g.debts) > 0 {
			g.report(g.restore(time.Duration(fleet - resumed)))
		}
		nextScan = real + max(int64(scanGap), scanShare*(g.Clock.Real()-real))
	}
}

// sleepWhileFree waits until the clock has a curve on which it can be slow, and reports whether it had to.
func (g *Guard) sleepWhileFree(ctx context.Context) (slept bool) {
	for ; ; slept = true {
		written, curve := g.Clock.Written(), g.Clock.Curve()
		maySlow := curve.HoldUntil > g.Clock.Real() || slices.ContainsFunc(curve.Segments, func(s clock.Segment) bool { return s.Rate < 0.5 })
		if maySlow || notify.Await(ctx, written) != nil {
			return slept
		}
	}
}

// relax changes a limit only once its value is in the file, so it needs two
// passes over a process that has any to change.
func (g *Guard) relax() (err error) {
	changed, pressed := false, map[proc.ID]bool{}
	for _, id := range g.Members() {
		err = errors.Join(err, eachLimit(id, func(s socket, l limit, key string, value int) {
			if value == l.relaxed || l.brief && g.stood < longPause || !l.pressing(s, value) {
				return
			}
			pressed[id] = true
			if d, owed := g.debts[key]; !owed || !l.isRelaxed(value, d.Value) {
				g.debts[key], changed = debt{id, value}, true
			}
		}))
	}
	if changed {
		err = errors.Join(err, g.save()) // a lost limit is better than a lost connection
	}
	for id := range pressed {
		err = errors.Join(err, eachLimit(id, func(s socket, l limit, key string, value int) {
			d, owed := g.debts[key]
			if !owed || l.brief && g.stood < longPause {
				return
			}
			_ = l.set(s, l.relaxed) // fails only for a socket that has just closed
			if l.brief {
				_ = l.set(s, min(value, d.Value)) // the service may have lowered it since the last pause
			}
		}))
	}
	return err
}

// restore puts back each limit that no longer presses, or has had its grace in
// the fleet time since the pause. Closed sockets are forgotten.
func (g *Guard) restore(since time.Duration) (err error) {
	owners := map[proc.ID]bool{}
	for _, d := range g.debts {
		owners[d.Process] = true
	}
	waiting := map[string]debt{}
	for id := range owners {
		err = errors.Join(err, eachLimit(id, func(s socket, l limit, key string, value int) {
			switch d, owed := g.debts[key]; {
			case !owed, !l.isRelaxed(value, d.Value): // the service has set it since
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

func eachLimit(id proc.ID, visit func(s socket, l limit, key string, value int)) error {
	return proc.EachSocket(id, func(s socket) {
		for name, l := range limits {
			if value, ok := l.get(s); ok {
				visit(s, l, key(s, name), value)
			}
		}
	})
}

func (g *Guard) load() error {
	g.debts = map[string]debt{}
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
