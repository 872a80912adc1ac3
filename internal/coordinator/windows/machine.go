// Package windows decides when the fleet is ready for stops.
//
// A hit can stop the fleet only while the horizon is engaged, which slows the clock of a large or far fleet. Where it costs
// next to nothing, the fleet is kept ready for every stop that waits. Elsewhere it is ready only in a window, which a user's
// command or a missed hit opens for a short time. That user's part of the fleet's budget pays for it.
//
// Machine has the rules, and does no I/O. Service runs it against the clock.
package windows

import (
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/budget"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/horizon"
)

const (
	// engagePatience is how long a window may wait for the horizon to engage, before its own time begins to run.
	engagePatience = 15 * time.Second
	// resumeTime is about how long the clock takes to regain its speed after a pause. Whoever caused the pause pays for that.
	resumeTime = 250 * time.Millisecond
	// settleTime is how long after a pause or a brake the clock's rate says nothing about readiness.
	settleTime = time.Second
	// nearRound is the share of the tolerance that a round may take, with the clock at full rate.
	nearRound = 0.6
)

// A Stop is a breakpoint whose next hit should stop the fleet.
type Stop struct {
	Breakpoint int
	User       string
	IsAlways   bool // its user has chosen to keep the fleet ready, at any cost
	IsBudgeted bool // it is for snapshots, whose pauses come out of the budget
}

// A Sample is the state of the fleet's clock at one moment.
type Sample struct {
	horizon.Status
	// IsHeld says that a user's hold, step or record pauses or slows the clock.
	IsHeld bool
	// IsBlocked says that some host is silent, or has not joined.
	IsBlocked bool
	// IsLocal says that the fleet is a few agents on one machine. If its cores are busy, the clock is slowed to
	// spare that machine's own services, and hardly anyone else pays. So only distance makes such a fleet costly.
	IsLocal bool
}

// A Key names a window. Each user has one with no Lease, and one for each command or proxy that is under way.
type Key struct{ User, Lease string }

type window struct {
	left, patience time.Duration
	isEarly        bool // its breakpoint is still being set
	// breakpoints are those that a window with no Lease was opened for. An early one has its user's others instead.
	breakpoints []int
}

// A Machine is the state of the windows and the budget. It is not safe for concurrent use.
type Machine struct {
	tolerance, maxLag time.Duration

	stops    []Stop
	windows  map[Key]*window
	budget   *budget.Budget
	gauge    gauge
	isCapped bool // the lag has reached maxLag, and too little of it is repaid

	now       time.Time
	last      Sample
	unblocked time.Time // when it last was not IsBlocked
	disturbed time.Time // when the clock was last paused, held or braked
	pausers   []string  // whose budgeted snapshots the present or the last pause is for
	payers    []string  // who last had the fleet ready. They also pay for lifting the horizon.
}

// NewMachine begins with what the last leader had found out about the fleet. A maxLag of zero is no limit.
func NewMachine(tolerance, maxLag time.Duration, isCostly bool) *Machine {
	return &Machine{tolerance: tolerance, maxLag: maxLag, windows: map[Key]*window{}, budget: budget.New(), gauge: gauge{isCostly: isCostly}}
}

// SetStops replaces the list of waiting stops. A window ends with the last stop that it is for.
func (m *Machine) SetStops(stops []Stop) {
	m.stops = stops
	m.closeUseless()
}

// Observe moves the machine on to a moment. All that the clock has lost since the last one goes to the causes that stood then.
func (m *Machine) Observe(now time.Time, sample Sample) {
	elapsed, last := now.Sub(m.now), m.last
	m.now, m.last = now, sample
	if !sample.IsBlocked || m.unblocked.IsZero() {
		m.unblocked = now
	}
	if last.Phase == horizon.Recovering || sample.Phase == horizon.Recovering { // the lag is not known
		return
	}
	if last.Paused || last.IsHeld || last.Braker != 0 || sample.Pause != last.Pause {
		m.disturbed = now
	}
	m.charge(last, elapsed, min(sample.Lag-last.Lag, elapsed))
	for _, w := range m.windows {
		switch {
		case last.Paused, last.IsHeld: // no request gets through, and the window costs nothing
		case !last.Engaged && w.patience > 0:
			w.patience -= elapsed
		default:
			w.left -= elapsed
		}
	}
	m.isCapped = m.maxLag > 0 && (sample.Lag >= m.maxLag || m.isCapped && sample.Lag > m.maxLag/10*9)
	m.closeUseless()
}

func (m *Machine) charge(during Sample, elapsed, lost time.Duration) {
	calm := m.now.Sub(m.disturbed)
	isExcused := during.IsLocal && float64(during.QuickRound) < nearRound*float64(m.tolerance)
	switch {
	case during.IsHeld, during.Braker != 0:
		m.pausers = nil
	case calm <= resumeTime:
		m.chargeEach(m.pausers, budget.Pause, lost)
	case during.Phase == horizon.Free:
		m.pausers, m.payers = nil, nil
	default:
		if !isExcused {
			m.chargeEach(m.payers, budget.Readiness, lost)
		}
		if m.pausers = nil; during.Phase == horizon.Engaged && m.last.Phase == horizon.Engaged && calm > settleTime {
			m.gauge.add(elapsed, lost, isExcused)
		}
	}
}

func (m *Machine) chargeEach(users []string, kind budget.Kind, lost time.Duration) {
	if lost <= 0 {
		return
	}
	for _, user := range users {
		m.budget.Charge(m.now, user, kind, lost/time.Duration(len(users)))
	}
}

// closeUseless follows every change.
func (m *Machine) closeUseless() {
	maps.DeleteFunc(m.windows, func(key Key, w *window) bool {
		isFor := func(s Stop) bool {
			return s.User == key.User && (key.Lease != "" || slices.Contains(w.breakpoints, s.Breakpoint)) && m.mayStop(s)
		}
		return w.left <= 0 || m.isCapped || !w.isEarly && !slices.ContainsFunc(m.stops, isFor)
	})
	served := m.Served()
	if slices.ContainsFunc(served, func(s Stop) bool { return s.IsAlways }) {
		m.payers = nil
		return
	}
	var payers []string
	for _, s := range served {
		payers = append(payers, s.User)
	}
	for key := range m.windows {
		payers = append(payers, key.User)
	}
	if slices.Sort(payers); len(payers) > 0 {
		m.payers = slices.Compact(payers)
	}
}

// mayStop reports whether a hit of a stop would be allowed its pause.
func (m *Machine) mayStop(s Stop) bool {
	return !m.isCapped && (!s.IsBudgeted || m.budget.Wait(m.now, s.User, budget.Pause) == 0)
}

// HasStops reports whether a window would be of use to a user.
func (m *Machine) HasStops(user string) bool {
	return slices.ContainsFunc(m.stops, func(s Stop) bool { return s.User == user && m.mayStop(s) })
}

// Served returns the stops for which the fleet is to be ready now. If some are always to be, no others add to the cost, so those are left out.
func (m *Machine) Served() (served []Stop) {
	hasWindow, isAlways := map[string]bool{}, false
	for key := range m.windows {
		hasWindow[key.User] = true
	}
	for _, s := range m.stops {
		if (s.IsAlways || !m.gauge.isCostly || hasWindow[s.User]) && m.mayStop(s) {
			served, isAlways = append(served, s), isAlways || s.IsAlways
		}
	}
	return slices.DeleteFunc(served, func(s Stop) bool { return isAlways && !s.IsAlways })
}

// IsWanted reports whether the horizon should be engaged.
func (m *Machine) IsWanted() bool { return len(m.windows) > 0 || len(m.Served()) > 0 }

// Wait returns how long it is until a user's budget allows a window, or 0 if it does now.
func (m *Machine) Wait(user string) time.Duration {
	if !m.gauge.isCostly || slices.ContainsFunc(m.Served(), func(s Stop) bool { return s.IsAlways }) {
		return 0
	}
	return m.budget.Wait(m.now, user, budget.Readiness)
}

// Open opens a client's window or makes it last longer, unless its user's budget is spent. A window that is open then runs out.
func (m *Machine) Open(key Key, length time.Duration) {
	if m.Wait(key.User) == 0 {
		m.open(key, length)
		m.closeUseless()
	}
}

func (m *Machine) open(key Key, length time.Duration) *window {
	if m.windows[key] == nil {
		m.windows[key] = &window{patience: engagePatience}
	}
	w := m.windows[key]
	w.left = max(w.left, length)
	return w
}

// Left returns how long the window of a user's breakpoints stays open. Those of their clients' requests do not count.
func (m *Machine) Left(user string) time.Duration {
	for key, w := range m.windows {
		if key.User == user && w.isEarly {
			return api.WindowLength
		}
	}
	if w := m.windows[Key{User: user}]; w != nil {
		return w.left
	}
	return 0
}

// Missed opens a window for a user whose hit could not stop the fleet, and reports whether they had none.
func (m *Machine) Missed(s Stop) (hadNone bool) {
	key := Key{User: s.User}
	if hadNone = m.windowsOf(s.User) == 0; m.windows[key] == nil && m.Wait(s.User) == 0 {
		m.open(key, api.WindowLength)
	}
	if w := m.windows[key]; w != nil && !slices.Contains(w.breakpoints, s.Breakpoint) {
		w.breakpoints = append(w.breakpoints, s.Breakpoint)
	}
	m.closeUseless()
	return hadNone
}

// IsHopeless reports whether a request should wait no longer for its window to be ready.
func (m *Machine) IsHopeless(key Key) bool {
	w := m.windows[key]
	return !m.last.Engaged && (w == nil || w.patience <= 0 || m.now.Sub(m.unblocked) > clock.SilencePatience)
}

// Prepare opens a window for a stop that is still being set or changed. A new one has no Breakpoint yet. Prepared must follow.
func (m *Machine) Prepare(key Key, s Stop) {
	const longestCommand = 2 * time.Minute
	if (s.IsAlways || m.Wait(key.User) == 0) && m.mayStop(s) {
		w := m.open(key, longestCommand)
		w.isEarly = true
		for _, other := range m.stops {
			if other.User == s.User && other.Breakpoint != s.Breakpoint {
				w.breakpoints = append(w.breakpoints, other.Breakpoint)
			}
		}
		m.closeUseless()
	}
}

// Prepared gives that stop a whole window, even if engaging the horizon has taken the last of its user's budget.
func (m *Machine) Prepared(key Key) {
	for _, s := range m.stops {
		if early := m.windows[key]; early != nil && s.User == key.User && !slices.Contains(early.breakpoints, s.Breakpoint) {
			if w := m.open(Key{User: key.User}, api.WindowLength); !slices.Contains(w.breakpoints, s.Breakpoint) {
				w.breakpoints = append(w.breakpoints, s.Breakpoint)
			}
		}
	}
	m.Close(key, 0)
}

// Close ends a window after at most some more time.
func (m *Machine) Close(key Key, after time.Duration) {
	if w := m.windows[key]; w != nil {
		w.left = min(w.left, after)
	}
	m.closeUseless()
}

// AdmitPause says whether a budgeted snapshot may pause the fleet. If not, it returns for how long its user's hits should not ask again.
// The user pays either way, since a host stops the fleet as it asks.
func (m *Machine) AdmitPause(user string) (rest time.Duration) {
	const leastRest = 10 * time.Second
	if !slices.Contains(m.pausers, user) {
		m.pausers = append(m.pausers, user)
	}
	m.disturbed = m.now
	if wait := m.PauseWait(user); wait > 0 {
		return max(wait, leastRest)
	}
	return 0
}

// PauseWait returns how long it is until a user's budget allows a pause, or 0 if it does now.
func (m *Machine) PauseWait(user string) time.Duration {
	return m.budget.Wait(m.now, user, budget.Pause)
}

// Readiness is what users are shown.
func (m *Machine) Readiness() api.Readiness {
	r := api.Readiness{OnlyInWindows: m.gauge.isCostly, LagIsCapped: m.isCapped}
	r.Untried = !m.gauge.isCostly && !m.gauge.isMeasured() && (!m.last.IsLocal || float64(m.last.QuickRound) >= nearRound*float64(m.tolerance))
	left := map[string]time.Duration{}
	for key, w := range m.windows {
		left[key.User] = max(left[key.User], min(w.left, api.WindowLength))
	}
	for _, user := range slices.Sorted(maps.Keys(left)) {
		r.Windows = append(r.Windows, api.Window{User: user, LeftSeconds: left[user].Seconds()})
	}
	r.Always = slices.ContainsFunc(m.Served(), func(s Stop) bool { return s.IsAlways })
	return r
}

func (m *Machine) windowsOf(user string) (count int) {
	for key := range m.windows {
		if key.User == user {
			count++
		}
	}
	return count
}
