package hitcount

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// One rule orders a count. Each host reports a Watermark: the time up to which its passes are complete.
// A pass's number is certain once every host's watermark is past it. The pass waits for that for a limited time,
// or not at all if its thread waits too. A hit that is numbered sooner names the hosts that were missing.

const (
	// AskTime is how long a host has to give its watermark. Its attempts to connect may be 4 s apart.
	AskTime = 5 * time.Second
	// EarlierTime is how long passes wait for earlier ones that a host has told of. A capture may wait 10 s for its callers.
	EarlierTime = 15 * time.Second
	// RejoinTime is how long a coordinator that has taken a count over waits for every host's report.
	RejoinTime = 3 * time.Second
	// Skew is how far two hosts' clocks may differ. Passes that are nearer than that have no known order.
	Skew = 15 * time.Millisecond

	// AnyTime is a Watermark's Since for passes whose times are not known yet.
	AnyTime = 1
	// UnknownPasses stands for any number of passes.
	UnknownPasses = 1 << 60
)

// A Watermark says up to which fleet time a host's passes are complete: each has its verdict, or is offered with the Watermark.
type Watermark struct {
	// Through is that time, unless Since is set. A host does not report just because it has moved on.
	Through int64 `json:"through,omitempty"`
	// Since is the time of the first pass that the host cannot offer yet. The host reports when that changes.
	Since int64 `json:"since,omitempty"`
	// Untested is how many such passes may be in no Report, such as those that wait for a reader or are from before a reboot.
	Untested uint64 `json:"untested,omitempty"`
}

// Watermarks is what a coordinator knows of one count's hosts. It only decides the order, and so is not stored.
type Watermarks struct {
	marks  []*mark // in the order of the roster
	byHost map[string]*mark

	rejoinEnds time.Time
	heldUp     time.Time // since when passes have waited for earlier ones, with none numbered
	toAsk      []string
	doubts     map[string]*doubt // by the hit's id
}

// A HostState is what the rest of the coordinator knows of a host.
type HostState struct {
	Name    string
	MayPass bool // the breakpoint may be armed there
	IsLost  bool // it has been absent for AskTime already
	// HasShare says that its next passes are sure misses. It reports when the share is recalled.
	HasShare bool
}

type mark struct {
	HostState
	Watermark
	epoch  uint64
	serial int64

	withdrawn int64     // the time of the first pass that it offered and that got no number, or 0
	asked     time.Time // when, if an answer is still to come
	overtaken int64     // passes up to this time have been counted without it

	isUnheard bool // since the count was taken over
	isSilent  bool // it gave no answer, and has not reported since
	isOverdue bool // its Since has held others up for EarlierTime
}

// firstWaiting returns the time of the first pass that is known to wait on the host, or 0.
func (m *mark) firstWaiting() int64 {
	return min(cmp.Or(m.Since, m.withdrawn), cmp.Or(m.withdrawn, m.Since))
}

func (m *mark) completeUpTo() int64 { return cmp.Or(m.firstWaiting(), m.Through) }

// Follow takes the fleet's roster, and forgets the hosts that have left.
func (w *Watermarks) Follow(roster []HostState) {
	known := w.byHost
	w.marks, w.byHost = make([]*mark, len(roster)), make(map[string]*mark, len(roster))
	for i, host := range roster {
		m := known[host.Name]
		if m == nil {
			m = new(mark)
		}
		m.HostState, w.marks[i], w.byHost[host.Name] = host, m, m
	}
}

// TakeOver says that the count comes from another coordinator, so that any host may have passes from the outage.
// Ahead is the Book's.
func (w *Watermarks) TakeOver(ahead int64, now time.Time) {
	for _, m := range w.marks {
		m.isUnheard, m.overtaken = true, ahead
	}
	w.AwaitRejoin(now)
}

// AwaitRejoin starts the RejoinTime again.
func (w *Watermarks) AwaitRejoin(now time.Time) { w.rejoinEnds = now.Add(RejoinTime) }

// Note takes the Watermark of a host's counter, unless one with a higher serial has come.
func (w *Watermarks) Note(host string, epoch uint64, serial int64, word Watermark) {
	m := w.byHost[host]
	if m == nil {
		return
	}
	m.isSilent, m.isUnheard = false, false
	if epoch == m.epoch && serial <= m.serial {
		return
	}
	m.epoch, m.serial, m.withdrawn = epoch, serial, 0
	m.isOverdue = m.isOverdue && m.Since == word.Since
	word.Through = max(word.Through, m.Through)
	m.Watermark = word
}

// Withdraw says that a host's offered passes from some time on have no numbers, and must be offered again. A time of 0 takes that back.
func (w *Watermarks) Withdraw(host string, first int64) {
	if m := w.byHost[host]; m != nil {
		m.withdrawn = first
	}
}

// Forget stops the wait for a counter's passes, since it has been closed. They may still come from their host's disk,
// so that host's watermark stays short of them.
func (w *Watermarks) Forget(epoch uint64) {
	for _, m := range w.marks {
		if m.epoch == epoch {
			m.Watermark, m.withdrawn = Watermark{Through: m.completeUpTo()}, 0
		}
	}
}

// ToAsk returns the hosts whose watermarks are needed now. Answered or Unanswered must follow for each.
func (w *Watermarks) ToAsk() (hosts []string) {
	hosts, w.toAsk = w.toAsk, nil
	return hosts
}

func (w *Watermarks) ask(m *mark, now time.Time) {
	if m.asked.IsZero() {
		m.asked, w.toAsk = now, append(w.toAsk, m.Name)
	}
}

// Answered is Note for a host that was asked after passes up to some time had happened. Its own clock may be behind theirs.
func (w *Watermarks) Answered(host string, asked int64, epoch uint64, serial int64, word Watermark) {
	if m := w.byHost[host]; m != nil {
		isUnheard := m.isUnheard // only a report names the hits that a full disk has refused
		w.Note(host, epoch, serial, word)
		m.asked, m.isUnheard = time.Time{}, isUnheard
		if word.Since == 0 {
			m.Through = max(m.Through, asked)
		}
	}
}

// Unanswered says that a host gave no answer in AskTime.
func (w *Watermarks) Unanswered(host string) {
	if m := w.byHost[host]; m != nil {
		m.asked, m.isSilent = time.Time{}, true
	}
}

// IsAsking reports whether an answer is still to come from any of some hosts.
func (w *Watermarks) IsAsking(hosts []string) bool {
	return slices.ContainsFunc(hosts, func(host string) bool { return w.byHost[host] != nil && !w.byHost[host].asked.IsZero() })
}

// Untested sums up the passes that other hosts than one have in no Report.
func (w *Watermarks) Untested(besides string) (passes uint64) {
	for _, m := range w.marks {
		if m.Name != besides && !m.isOverdue {
			passes += m.Untested
		}
	}
	return passes
}

// A Query describes a pass that is about to be counted.
type Query struct {
	Time int64
	// Offering has the hosts whose first passes are at hand, and are no earlier. The pass's own host is one.
	Offering map[string]bool
	// Patience is how long the pass waits for a host's answer. With none, no host is asked.
	Patience time.Duration
	// IsLate says that the pass has met a fault, which may also hide new members. So every host is asked.
	IsLate bool
	// WasCutOff says that its host has just been absent itself. So lost hosts are asked too, since one cut may have ended for all.
	WasCutOff bool
}

// A Standing says which hosts' watermarks are short of a pass.
type Standing struct {
	// Awaited names those that the pass must still wait for. Retry is when time alone changes that.
	Awaited []string
	Retry   time.Time
	// HeldUp names those of the others that have told of earlier passes, and Silent the rest.
	HeldUp, Silent []string
	// LacksWord says that some awaited host has yet to tell how many passes it has.
	LacksWord bool
}

// Missing names the hosts that make the pass's number uncertain, if it is given now.
func (s Standing) Missing() []string { return slices.Concat(s.HeldUp, s.Silent) }

func (s *Standing) await(m *mark, until time.Time) {
	if s.Awaited = append(s.Awaited, m.Name); s.Retry.IsZero() || until.Before(s.Retry) {
		s.Retry = until
	}
}

// Check applies the rule to a pass. It may add to the hosts to ask.
func (w *Watermarks) Check(q Query, now time.Time) (s Standing) {
	for _, m := range w.marks {
		switch first := m.firstWaiting(); {
		case q.Offering[m.Name]:
		case m.isUnheard && now.Before(w.rejoinEnds):
			s.await(m, w.rejoinEnds)
			s.LacksWord = true
		case first != 0 && first < q.Time:
			ends := cmp.Or(w.heldUp, now).Add(EarlierTime)
			if m.isOverdue = m.isOverdue || !now.Before(ends); m.isOverdue {
				s.HeldUp = append(s.HeldUp, m.Name)
			} else {
				s.await(m, ends)
			}
		case m.completeUpTo() >= q.Time, m.HasShare, !m.MayPass && !q.IsLate:
		case m.mayAnswer(q) && now.Before(cmp.Or(m.asked, now).Add(q.Patience)):
			w.ask(m, now)
			s.await(m, m.asked.Add(q.Patience))
			s.LacksWord = true
		case m.MayPass:
			s.Silent = append(s.Silent, m.Name)
		}
	}
	return s
}

func (m *mark) mayAnswer(q Query) bool { return !m.isSilent && (!m.IsLost || q.IsLate && q.WasCutOff) }

// Blocked says whether passes are left waiting with none numbered. The EarlierTime runs for as long as that is so.
func (w *Watermarks) Blocked(is bool, now time.Time) {
	if w.heldUp = cmp.Or(w.heldUp, now); !is {
		w.heldUp = time.Time{}
	}
}

// Overtake says that a host's passes up to some time have been counted. It reports whether another host's watermark was short of that.
func (w *Watermarks) Overtake(host string, pass int64) (isAhead bool) {
	for _, m := range w.marks {
		if m.Name != host && m.completeUpTo() < pass {
			m.overtaken, isAhead = max(m.overtaken, pass), isAhead || m.MayPass
		}
	}
	return isAhead
}

// OvertakeOn says that a pass is counted ahead of an earlier one on some host, whatever that host's watermark is.
func (w *Watermarks) OvertakeOn(host string, pass int64) {
	w.byHost[host].overtaken = max(w.byHost[host].overtaken, pass)
}

// WasOvertaken reports whether later passes than one may have been counted while its host was missing.
func (w *Watermarks) WasOvertaken(host string, pass int64) bool {
	return pass+int64(Skew) < w.byHost[host].overtaken
}

// A doubt is a hit that was numbered while its thread waited, before all watermarks were past it.
type doubt struct {
	made    time.Time
	time    int64           // of its pass, less the Skew
	missing map[string]bool // true for a host that is known to have had an earlier pass
}

// Doubt follows the hosts that were missing as a hit was numbered, and asks them.
func (w *Watermarks) Doubt(id string, pass int64, missing []string, now time.Time) {
	maps.DeleteFunc(w.doubts, func(_ string, d *doubt) bool { return now.Sub(d.made) > EarlierTime })
	d := &doubt{now, pass - int64(Skew), map[string]bool{}}
	for _, host := range missing {
		m := w.byHost[host]
		if d.missing[host] = false; m.mayAnswer(Query{}) && m.firstWaiting() == 0 && m.Through < d.time {
			w.ask(m, now)
		}
	}
	if w.doubts == nil {
		w.doubts = map[string]*doubt{}
	}
	w.doubts[id] = d
}

// Arrive says that a host has reported new passes, which are from some time on. Call it before Note.
func (w *Watermarks) Arrive(host string, first int64) {
	for _, d := range w.doubts {
		if _, isMissing := d.missing[host]; isMissing && first < d.time && w.byHost[host].completeUpTo() < d.time {
			d.missing[host] = true
		}
	}
}

// Doubted returns how a hit that was given to Doubt stands now. Its Awaited hosts may yet be found to be past it, and are among the Silent too.
func (w *Watermarks) Doubted(id string, now time.Time) (s Standing, isKnown bool) {
	d, isKnown := w.doubts[id]
	if !isKnown {
		return s, false
	}
	for _, host := range slices.Sorted(maps.Keys(d.missing)) {
		switch m := w.byHost[host]; {
		case d.missing[host], m != nil && m.isOverdue && m.completeUpTo() < d.time:
			s.HeldUp = append(s.HeldUp, host)
		case m != nil && m.completeUpTo() >= d.time:
			delete(d.missing, host)
		case m == nil || !m.mayAnswer(Query{}):
			s.Silent = append(s.Silent, host)
		default:
			s.Silent, s.Awaited = append(s.Silent, host), append(s.Awaited, host)
			if m.firstWaiting() == 0 {
				w.ask(m, now)
			}
		}
	}
	return s, true
}
