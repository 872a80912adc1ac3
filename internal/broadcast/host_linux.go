package broadcast

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"lull.example/lull/internal/clock"
	"lull.example/lull/internal/notify"
	"lull.example/lull/internal/pacer"
)

const (
	// A clock that is off runs this much fast or slow, for one period at a time.
	steering = 0.1
	// After a resume the rate doubles from 1/64 in steps of rampStep, so that waking up is not seen as a jump.
	rampStep = 3 * time.Millisecond
)

// A Host stops and resumes one host as the coordinator says.
type Host struct {
	cfg     pacer.HostConfig
	link    link
	synced  chan struct{}
	changed notify.Signal
	cancel  context.CancelFunc

	mu       sync.Mutex
	heard    time.Time
	told     message // the coordinator's latest state
	done     message // the state that the processes are in
	wantStop bool
	heldAt   time.Time
	rampEnd  time.Time
}

// StartHost starts to listen for the coordinator.
func StartHost(cfg pacer.HostConfig) (*Host, error) {
	l, err := newLink(cfg.Conn, cfg.Key)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	h := &Host{cfg: cfg, link: l, synced: make(chan struct{}), cancel: cancel}
	go l.receive(func(m message) { h.do(func() { h.take(m) }) }, func() { h.do(h.expire) })
	go h.work(ctx)
	return h, nil
}

func (h *Host) do(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
	h.changed.Broadcast()
}

func (h *Host) take(m message) {
	if m.Epoch < h.told.Epoch || m.Epoch == h.told.Epoch && m.Serial <= h.told.Serial {
		return
	}
	first := h.told.Epoch == 0
	if h.told, h.heard = m, time.Now(); !h.cfg.Busy && !m.Paused && h.running() {
		h.cfg.Page.Set(m.Fleet)
	}
	if time.Now().After(h.rampEnd) || m.Paused {
		h.check(h.cfg.Page.Update(h.steer))
	}
	if m.Paused {
		h.hold()
		h.wantStop = false
	}
	if first {
		close(h.synced)
	}
	h.answer()
}

// expire ends a pause whose coordinator has gone.
func (h *Host) expire() {
	if time.Since(h.heard) > holdLease {
		h.told.Paused, h.wantStop = false, false
	}
}

func (h *Host) hold() {
	if h.running() || h.heldAt.IsZero() {
		h.heldAt = time.Now()
	}
	h.cfg.Page.Hold()
}

func (h *Host) running() bool { return !h.told.Paused && !h.done.Paused && !h.wantStop }

func (h *Host) answer() {
	m := message{Epoch: h.told.Epoch, Serial: h.told.Serial, Pause: h.done.Pause, Paused: h.done.Paused, Host: h.cfg.ID, WantStop: h.wantStop, HeldAt: h.heldAt}
	m.Fleet, _ = h.cfg.Page.Now()
	h.link.send(h.cfg.Coordinator, m)
}

// steer brings the clock toward the coordinator's by rate.
func (h *Host) steer(real, fleet int64) clock.Curve {
	rate := 1.0
	if !h.told.Paused {
		rate += min(steering, max(-steering, float64(h.told.Fleet-fleet)/float64(4*repeatPeriod)))
	}
	return h.curve(real, fleet, repeatPeriod, rate)
}

func (h *Host) ramp(real, fleet int64) clock.Curve {
	return h.curve(real, fleet, rampStep, 1./64, 1./32, 1./16, 1./8, 1./4, 1./2)
}

// curve runs at each rate for one step, and then at full rate.
func (h *Host) curve(real, fleet int64, step time.Duration, rates ...float64) clock.Curve {
	curve := clock.Curve{HoldUntil: real + int64(holdLease-time.Since(h.heard))}
	for _, rate := range append(rates, 1) {
		curve.Segments = append(curve.Segments, clock.Segment{Real: real, Fleet: fleet, Rate: rate})
		real, fleet = real+int64(step), fleet+int64(float64(step)*rate)
	}
	return curve
}

func (h *Host) check(err error) {
	if err != nil {
		slog.Error("the clock page refused a curve", "error", err)
	}
}

// work freezes and thaws the processes as the state changes.
func (h *Host) work(ctx context.Context) {
	var next message
	for h.changed.Until(ctx, func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		next = h.told
		return next.Pause != h.done.Pause || next.Paused != h.done.Paused
	}) == nil {
		mark := h.cfg.Page.Mark()
		if next.Paused {
			h.cfg.Freeze()
		} else {
			h.cfg.Thaw()
		}
		h.do(func() {
			h.done = next
			h.release(mark, h.ramp)
			h.rampEnd = time.Now().Add(6 * rampStep)
			h.answer()
		})
	}
}

func (h *Host) release(mark clock.Mark, plan clock.Planner) {
	if h.running() {
		_, err := h.cfg.Page.Release(mark, plan)
		h.check(err)
		h.cfg.Page.Ring() // if there was a later hold, the agent must look again
	}
}

// Release ends a stub's hold that is not to become a stop.
func (h *Host) Release(mark clock.Mark) { h.do(func() { h.release(mark, h.ramp) }) }

// Stop holds the clock for a hit and asks for a pause. It returns false if the coordinator is away.
func (h *Host) Stop() (stopped bool) {
	h.do(func() {
		if stopped = time.Since(h.heard) < silentAfter; stopped && !h.told.Paused {
			h.hold()
			h.wantStop = true
			h.answer()
		}
	})
	return stopped
}

// Over returns the highest pause that the host knows to be over.
func (h *Host) Over() uint32 {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.told.Paused {
		return h.told.Pause - 1
	}
	return h.told.Pause
}

// WaitRunning waits until a process may start.
func (h *Host) WaitRunning(ctx context.Context) error {
	return h.changed.Until(ctx, func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.running()
	})
}

// Synced is closed once the coordinator has been heard.
func (h *Host) Synced() <-chan struct{} { return h.synced }

// SetBusy says whether any process uses the page, which then must not be stepped.
func (h *Host) SetBusy(busy bool) { h.do(func() { h.cfg.Busy = busy }) }

// SetCoordinator gives the coordinator's address.
func (h *Host) SetCoordinator(address netip.AddrPort) { h.do(func() { h.cfg.Coordinator = address }) }

// SetRoster has no use for the other hosts: only the coordinator sends.
func (h *Host) SetRoster(pacer.Roster) {}

// Close leaves the page as it is.
func (h *Host) Close() error {
	h.cancel()
	return h.link.conn.Close()
}
