package horizon

import "math"

// keepNotice is the least that a hold which is kept in a pause still lasts. A process may then run alone, and would
// end the hold as it runs out. So this is the time in which the watchdog kills a hung agent, which thaws the others.
const keepNotice = 1500 * millisecond

type stopPhase uint8

const (
	running   stopPhase = iota
	inherited           // the last agent left the clock held, for a reason unknown
	freezing
	frozen
	thawing
)

// A stop is a host's part in a pause. The order is: hold the clock, freeze the
// processes ... thaw them, release the clock.
type stop struct {
	phase  stopPhase
	pause  uint32
	asking bool   // the coordinator has not begun that pause yet
	kept   bool   // see Keep
	serial uint64 // of the current task
	mark   uint32 // the holds that the agent has dealt with

	heldAt, frozenAt, thawedAt int64
}

// lasts reports whether the host is stopped and is to stay so.
func (s *stop) lasts() bool { return s.phase != running && s.phase != thawing }

// A Task is work on the host's processes. The zero Task is none.
type Task struct {
	Serial uint64
	Freeze bool // or else thaw
}

// Task returns the work that the owner must do and then pass to Done. A task may
// be replaced before it is done.
func (h *Host) Task() Task {
	if s := &h.stop; s.phase == freezing || s.phase == thawing {
		return Task{s.serial, s.phase == freezing}
	}
	return Task{}
}

// Done confirms a task.
func (h *Host) Done(t Task) {
	s := &h.stop
	if t.Serial == 0 || t != h.Task() {
		return
	}
	if t.Freeze {
		s.phase, s.frozenAt = frozen, h.cfg.Page.Real()
	} else {
		s.phase, s.thawedAt = running, h.cfg.Page.Real()
		h.setHoldUntil()
		h.cfg.Page.Release(s.mark, h.planner)
	}
	h.sendReport(CoordinatorID)
}

// MayStop reports whether the horizon is engaged, by the latest grant.
func (h *Host) MayStop() bool { return h.grant.MayStop }

// HasLapsed reports whether the horizon was engaged, and the last grant's hold has run out with no other to follow it.
func (h *Host) HasLapsed() bool {
	return h.Synced() && h.grant.MayStop && h.cfg.Page.Real() >= h.holdUntil-lapseLead
}

// Running reports whether a process may start now.
func (h *Host) Running() bool { return h.stop.phase == running }

// Stop holds the clock and asks for a pause, or joins the present one. While the
// host thaws, it asks for the next. It returns false if stops are off.
func (h *Host) Stop() bool {
	s := &h.stop
	if s.phase == freezing || s.phase == frozen {
		return true
	}
	lapsing := h.cfg.Page.Real() >= h.holdUntil-lapseLead
	if h.Synced() && !h.grant.MayStop || lapsing || !h.cfg.Page.Hold() {
		return false
	}
	s.asking = s.phase != inherited
	h.beginFreeze(h.grant.Pause + 1)
	h.sendReport(CoordinatorID)
	return true
}

// Keep holds this host's clock without asking for a pause, so that the owner may freeze
// a process. The hold lasts until Release, or until the next thaw is done, and that thaw
// comes before the hold could run out. The owner may call Keep again during a thaw.
// It returns false if stops are off, or may soon be.
func (h *Host) Keep() bool {
	if h.cfg.Page.Real() >= h.keepUntil() || !h.cfg.Page.Hold() {
		return false
	}
	h.stop.kept = true
	return true
}

// keepUntil returns the real time at which a kept hold must begin to end.
func (h *Host) keepUntil() int64 {
	if h.Synced() && !h.grant.MayStop {
		return 0
	}
	if h.stop.lasts() {
		return h.holdUntil - keepNotice
	}
	return h.holdUntil - lapseLead // if the agent hangs, its freezer thaws the process by then
}

// thawAt returns the real time at which the host must thaw, unless a grant comes first.
func (h *Host) thawAt() int64 {
	switch s := &h.stop; {
	case s.lasts():
		return h.holdUntil - lapseLead
	case s.kept && s.phase == running:
		return h.keepUntil()
	}
	return never
}

// Release ends a kept hold, or a stub's that is not to become a stop, unless there has been
// another hold since the mark.
func (h *Host) Release(mark uint32) {
	h.stop.kept = false
	if mark == h.cfg.Page.Mark() {
		h.stop.mark = mark // for the end of a thaw
	}
	if _, held := h.cfg.Page.Now(); held && h.stop.phase == running {
		h.cfg.Page.Release(mark, h.planner)
	}
}

// Over returns the highest pause that the host knows to be over.
func (h *Host) Over() uint32 {
	if h.grant.Paused && h.cfg.Page.Real() < h.rampStart-lapseLead {
		return h.grant.Pause - 1
	}
	return h.grant.Pause
}

// obey ends the stop if the new grant says so.
func (h *Host) obey(first bool) {
	s, g := &h.stop, &h.grant
	if first {
		s.pause = g.Pause + 1
	}
	if g.Paused || g.Pause >= s.pause || !g.MayStop {
		s.asking = false
	}
	if !g.Paused && !s.asking && s.lasts() {
		h.beginThaw()
	}
}

// holdForPause joins the grant's pause, unless that is about to lapse.
func (h *Host) holdForPause() {
	s := &h.stop
	joined := (s.phase == freezing || s.phase == frozen) && s.pause == h.grant.Pause
	if !joined && h.Over() < h.grant.Pause && h.cfg.Page.Hold() {
		h.beginFreeze(h.grant.Pause)
	}
}

func (h *Host) beginFreeze(pause uint32) {
	s := &h.stop
	s.phase, s.pause, s.heldAt = freezing, pause, h.cfg.Page.Real()
	s.serial++
}

func (h *Host) beginThaw() {
	s := &h.stop
	s.phase, s.asking, s.kept, s.mark = thawing, false, false, h.cfg.Page.Mark()
	s.serial++
}

func (h *Host) describeStop(r *Report) {
	s := &h.stop
	r.Pause = s.pause
	switch {
	case s.phase == running:
		r.State, r.Pause = Running, h.grant.Pause
	case s.asking:
		r.State = Asking
	case s.phase == frozen:
		r.State = Frozen
		r.HeldAt, r.FrozenAt = micros(s.heldAt+h.offset-r.Echo), micros(s.frozenAt+h.offset-r.Echo)
	default:
		r.State = Holding
	}
}

func micros(d int64) int32 { return int32(min(max(d/microsecond, math.MinInt32), math.MaxInt32)) }
