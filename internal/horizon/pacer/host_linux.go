package pacer

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/inject/clock"
)

// HostConfig is what StartHost needs.
type HostConfig struct {
	Conn        *net.UDPConn // closed by Close
	Key         Key
	ID          HostID
	Page        *clock.Page // only the Host may write it
	Coordinator netip.AddrPort
	Busy        bool // processes already use the page
	Severed     bool // see SetSevered
	Log         *slog.Logger

	// IsArmed reports whether something may hold the clock. It must take no lock. Nil means always.
	IsArmed func() bool

	// Freeze and Thaw act on the host's processes while the clock is held, and
	// confirm by returning. They run one at a time, on a goroutine of their own,
	// and may call the Host. Either may come twice in a row. If Thaw calls Stop,
	// the clock stays held and that is the next pause.
	Freeze, Thaw func()
}

// A Host keeps one host's clock page in step with the fleet. Its methods are
// safe for concurrent use.
type Host struct {
	driver
	core *horizon.Host

	running  bool
	awaiting bool // the brake
	promised bool
	brakes   int
	task     horizon.Task
	changed  notify.Signal
	synced   chan struct{}
	isSynced bool
	cancel   context.CancelFunc
}

// StartHost takes over the page as it stands, in the middle of a pause too.
func StartHost(cfg HostConfig) (*Host, error) {
	if cfg.ID == horizon.CoordinatorID || cfg.Page == nil || cfg.Freeze == nil || cfg.Thaw == nil {
		return nil, errors.New("a host's pacer needs an id, a clock page, Freeze and Thaw")
	}
	l, err := newLink(cfg.Conn, cfg.Key, cfg.Log)
	if err != nil {
		return nil, err
	}
	l.setAddress(horizon.CoordinatorID, cfg.Coordinator)
	ctx, cancel := context.WithCancel(context.Background())
	h := &Host{synced: make(chan struct{}), cancel: cancel, core: horizon.NewHost(horizon.HostConfig{
		ID: cfg.ID, Life: unique(), Page: page{cfg.Page, l.log}, Network: l, Wall: wall, Busy: cfg.Busy, IsArmed: cfg.IsArmed,
	})}
	h.core.SetSevered(cfg.Severed)
	h.driver = driver{link: l, machine: h.core, real: cfg.Page.Real, settled: h.announce}
	if err := h.start(); err != nil {
		cancel()
		return nil, err
	}
	h.workers.Go(func() { h.work(ctx, cfg.Freeze, cfg.Thaw) })
	return h, nil
}

func (h *Host) announce() {
	if !h.isSynced && h.core.Synced() {
		h.isSynced = true
		close(h.synced)
	}
	running, awaiting, promised, task := h.core.Running(), h.core.AwaitsBrake(), h.core.IsPromised(), h.core.Task()
	if running != h.running || awaiting != h.awaiting || promised != h.promised || task != h.task {
		h.running, h.awaiting, h.promised, h.task = running, awaiting, promised, task
		h.changed.Broadcast()
	}
}

func (h *Host) work(ctx context.Context, freeze, thaw func()) {
	var task horizon.Task
	pending := func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		task = h.task
		return task.Serial != 0 && !h.closed
	}
	for h.changed.Until(ctx, pending) == nil {
		if task.Freeze {
			freeze()
		} else {
			thaw()
		}
		h.do(func() { h.core.Done(task) })
	}
}

// Close waits for a Freeze or Thaw that is under way, and leaves the page as it is.
func (h *Host) Close() error {
	h.cancel()
	return h.close()
}

// SetRoster names the fleet's hosts, for relaying and for when the coordinator is lost.
func (h *Host) SetRoster(roster Roster) {
	h.do(func() {
		maps.DeleteFunc(h.link.addresses, func(id HostID, _ netip.AddrPort) bool { return id != horizon.CoordinatorID })
		for id, address := range roster {
			h.link.setAddress(id, address)
		}
		h.core.SetPeers(slices.Collect(maps.Keys(roster)))
	})
}

// SetCoordinator gives the coordinator's address, and looks for it at once.
func (h *Host) SetCoordinator(address netip.AddrPort) {
	h.do(func() {
		h.link.setAddress(horizon.CoordinatorID, address)
		h.core.Reconnect()
	})
}

// Synced is closed once the page follows the fleet's clock.
func (h *Host) Synced() <-chan struct{} { return h.synced }

// SetBusy says whether any process uses the page. It must be set before the
// first one does, because the clock of a host that is not busy may be stepped.
func (h *Host) SetBusy(busy bool) { h.do(func() { h.core.SetBusy(busy) }) }

// SetCrowded says whether the host has next to no CPU time to spare.
func (h *Host) SetCrowded(crowded bool) { h.do(func() { h.core.SetCrowded(crowded) }) }

// SetSevered says whether the host has processes on another clock, which turns stops off.
func (h *Host) SetSevered(severed bool) { h.do(func() { h.core.SetSevered(severed) }) }

// Running reports whether a process may start now.
func (h *Host) Running() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.running
}

// Unanswered returns the age of the last probe that a coordinator has answered.
func (h *Host) Unanswered() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Duration(h.core.Unanswered())
}

// Over returns the highest pause that the host knows to be over. It is up to date when Thaw is called.
func (h *Host) Over() uint32 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.core.Over()
}

// WaitRunning waits until a process may start.
func (h *Host) WaitRunning(ctx context.Context) error { return h.changed.Until(ctx, h.Running) }

// AwaitPromise waits until no promise keeps the clock from being held. That takes at most two tolerances once IsArmed is true.
func (h *Host) AwaitPromise(ctx context.Context) error {
	return h.changed.Until(ctx, func() (over bool) {
		h.do(func() { over = !h.core.IsPromised() }) // which also sets the alarm for its end
		return over
	})
}

// Brake slows the fleet's clock until release is called. It returns once the clock
// is slow, or cannot be slowed, or ctx ends.
func (h *Host) Brake(ctx context.Context) (release func()) {
	add := func(n int) {
		h.do(func() {
			h.brakes += n
			h.core.SetBrake(h.brakes > 0)
		})
	}
	add(+1)
	_ = h.changed.Until(ctx, func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return !h.awaiting
	})
	return func() { add(-1) }
}

// Stop holds the clock for a hit and asks for a pause, or joins the present one.
// It returns false if stops are off; the hit must then be let go.
func (h *Host) Stop() (stopped bool) {
	h.do(func() { stopped = h.core.Stop() })
	return stopped
}

// Keep holds the clock for a process that is to be frozen outside a pause. Thaw is
// called before that hold could run out. It returns false if stops are off, or may soon be.
func (h *Host) Keep() (kept bool) {
	h.do(func() { kept = h.core.Keep() })
	return kept
}

// Dip slows the clock so that a freeze of one process, which begins now, shows as at most seen. It reports whether it could.
func (h *Host) Dip(freeze, seen time.Duration) (isHidden bool) {
	h.do(func() { isHidden = h.core.Dip(int64(freeze), int64(seen)) })
	return isHidden
}

// Release ends a kept hold, or a stub's that is not to become a stop, unless there has been
// another since the mark. It does not end a stop.
func (h *Host) Release(mark clock.Mark) { h.do(func() { h.core.Release(uint32(mark)) }) }

// page logs a refused curve. That is survivable: the last one is safe to be the last.
type page struct {
	*clock.Page
	log *slog.Logger
}

func (p page) Mark() uint32 { return uint32(p.Page.Mark()) }

func (p page) Update(plan clock.Planner) { p.check(p.Page.Update(plan)) }

func (p page) SetRepaid(repaid int64) { p.check(p.Page.SetRepaid(repaid)) }

func (p page) Release(mark uint32, plan clock.Planner) {
	_, err := p.Page.Release(clock.Mark(mark), plan)
	p.check(err)
}

func (p page) check(err error) {
	if err != nil {
		p.log.Error("the clock page refused a curve", "error", err)
	}
}

// IsUnheard reports whether the coordinator has fallen silent, which the clock's messages show long before a connection ends.
func (h *Host) IsUnheard() bool {
	const silence = 2 * time.Second // a coordinator that answers leaves gaps of up to 1.5 s and a round trip
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.core.HasLapsed() || time.Duration(h.core.Unanswered()) > silence
}
