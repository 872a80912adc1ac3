package hitcount

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A Span is the verdicts of a host's passes from First to Last.
type Span struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// Number is the fleet's number for First. If it is zero, all have the verdict Met.
	Number uint64 `json:"number,omitempty"`
	Met    bool   `json:"met,omitempty"`
	// Void says that they were not counted.
	Void bool `json:"void,omitempty"`
}

func (s Span) verdict(test Test, pass uint64) (Verdict, uint64) {
	if s.Void {
		return Void, 0
	}
	met, number := s.Met, uint64(0)
	if s.Number != 0 {
		number = s.Number + pass - s.First
		met = test.Met(number)
	}
	if met {
		return Met, number
	}
	return Unmet, number
}

// within returns the part of a span between two passes, which may be empty.
func (s Span) within(first, last uint64) Span {
	if first > s.First && s.Number != 0 {
		s.Number += first - s.First
	}
	s.First, s.Last = max(s.First, first), min(s.Last, last)
	return s
}

// continuesIn reports whether two spans could be one.
func (s Span) continuesIn(next Span) bool {
	adjoins := next.First == s.Last+1
	s.Last = next.Last
	return adjoins && s.within(next.First, next.Last) == next
}

// WithHit gives a pass its number in the fleet, if some spans call it a plain miss. It may change them in place.
func WithHit(spans []Span, pass, number uint64) []Span {
	i := slices.IndexFunc(spans, func(s Span) bool { return s.within(pass, pass) == Span{First: pass, Last: pass} })
	if i < 0 {
		return spans
	}
	parts := []Span{{First: spans[i].First, Last: pass - 1}, {First: pass, Last: pass, Number: number}, {First: pass + 1, Last: spans[i].Last}}
	return slices.Replace(spans, i, i+1, slices.DeleteFunc(parts, func(s Span) bool { return s.First > s.Last })...)
}

// keptSpans is how many answers a pass may be behind when its verdict is asked for.
const keptSpans = 1000

// A Counter is one host's count of one breakpoint. It holds no pointers, and lies
// in memory that outlives the agent, who may die between any two writes.
type Counter struct {
	// Epoch tells this count from any other, and is zero while the Counter is unused.
	Epoch atomic.Uint64
	// A pass adds 1 to Passes, and the sum is its number.
	Passes atomic.Uint64
	// It may then be dropped, if it is from First to Last and is not one of From,
	// From+Period and so on to To. Version must be even, and the same before and after.
	Version                       atomic.Uint64
	First, Last, From, To, Period atomic.Uint64

	keyed atomic.Uint64 // see Report
	made  atomic.Uint64 // spans
	spans [keptSpans]Span
}

// Reset starts a new count.
func (c *Counter) Reset(epoch uint64) {
	c.Epoch.Store(0)
	c.Version.Or(1)
	c.Passes.Store(0)
	c.keyed.Store(0)
	c.spans[0] = Span{First: 1}
	c.made.Store(1)
	c.Epoch.Store(epoch)
}

// span returns the newest span, or one of those before it.
func (c *Counter) span(age uint64) *Span { return &c.spans[(c.made.Load()-1-age)%keptSpans] }

// A Verdict says whether a pass is a hit.
type Verdict uint8

// The verdicts. Stored hits hold these numbers.
const (
	Undecided Verdict = iota
	Met
	Unmet
	// Forgotten is for a pass that was asked about too late.
	Forgotten
	// Void is for a pass that was taken for lost. It must take a new place in its counter.
	Void
)

// An Account is the agent's side of a Counter. It is safe for concurrent use.
type Account struct {
	mu      sync.Mutex
	test    Test
	counter *Counter
}

// Open takes up a counter, with any share that it has.
func Open(counter *Counter, test Test) *Account {
	if counter.keyed.Load() > counter.Passes.Load() { // an earlier release may have left anything in that word
		counter.keyed.Store(0)
	}
	a := &Account{test: test, counter: counter}
	a.publish()
	return a
}

// Verdict returns a pass's verdict, and its number in the fleet if that is known.
func (a *Account) Verdict(pass uint64) (Verdict, uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if pass > a.counter.span(0).Last {
		return Undecided, 0
	}
	for age := range min(a.counter.made.Load(), keptSpans-1) {
		if s := a.counter.span(age); pass >= s.First {
			return s.verdict(a.test, pass)
		}
	}
	return Forgotten, 0
}

// A Report is where a host's count stands, in its own numbers.
type Report struct {
	Epoch uint64 `json:"epoch"`
	// Passes up to Decided have happened and have verdicts. Those up to Limit have
	// verdicts, and so are the host's share. Those up to Wanted have happened.
	Decided uint64 `json:"decided"`
	Limit   uint64 `json:"limit"`
	Wanted  uint64 `json:"wanted"`
	// Keyed is the last pass that may be counted only with its record. See PlaceKeyed.
	Keyed uint64 `json:"keyed,omitempty"`
	// IsLive says that the host may have passes that it has not reported: a member is armed, or some have no places yet.
	IsLive bool `json:"live,omitempty"`
	// End, if it is set, is the fleet time of the first pass for which the host had no room.
	End int64 `json:"end,omitempty"`
}

// Report describes the count. Only one Report at a time may await its answer.
func (a *Account) Report() Report {
	a.mu.Lock()
	defer a.mu.Unlock()
	c, s := a.counter, a.counter.span(0)
	passes := c.Passes.Load()
	return Report{Epoch: c.Epoch.Load(), Decided: min(passes, s.Last), Limit: s.Last, Wanted: passes, Keyed: c.keyed.Load()}
}

// GiveBack gives up what is left of the share.
func (a *Account) GiveBack() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.giveBack()
}

// Retest changes the test. The share was of the old one, so it is given back.
func (a *Account) Retest(test Test) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.giveBack()
	a.test = test
}

func (a *Account) giveBack() {
	c, s := a.counter, a.counter.span(0)
	c.Version.Or(1) // first, so that a pass which the next line misses is not dropped
	s.Last = min(s.Last, c.Passes.Load())
}

// PlaceKeyed has a pass take its place outside any share, since another counter may have the same pass.
// It then gets its verdict only by being offered, and the coordinator can tell by its id whether it has been counted.
func (a *Account) PlaceKeyed(take func() uint64) (place uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.giveBack()
	place = take()
	a.counter.keyed.Store(max(a.counter.keyed.Load(), place))
	return place
}

// Answer is Apply, but leaves out a share that would cover a pass which was keyed after the Report.
func (a *Account) Answer(r Report, spans []Span) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.counter.keyed.Load() > r.Wanted {
		spans = slices.Clone(spans)
		for i := range spans {
			spans[i].Last = min(spans[i].Last, r.Wanted)
		}
		spans = slices.DeleteFunc(spans, func(s Span) bool { return s.First > s.Last })
	}
	a.apply(spans)
}

// Apply takes verdicts and shares.
func (a *Account) Apply(spans []Span) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.apply(spans)
}

func (a *Account) apply(spans []Span) {
	c := a.counter
	for _, s := range spans {
		switch last := c.span(0); {
		case s.First != last.Last+1:
		case last.continuesIn(s):
			last.Last = s.Last
		default:
			c.spans[c.made.Load()%keptSpans] = s
			c.made.Add(1)
		}
	}
	if len(spans) > 0 {
		a.publish()
	}
}

// publish lets the processes drop the unmet passes of the newest span.
func (a *Account) publish() {
	c, s := a.counter, a.counter.span(0)
	from, to, period := uint64(1), uint64(0), uint64(1)
	switch next := a.test.next(s.Number); {
	case s.Void, s.Number == 0 && s.Met:
		to = forever
	case s.Number != 0 && next != forever:
		from, to, period = s.First+next-s.Number, s.First+a.test.to-s.Number, a.test.period
	}
	c.Version.Or(1)
	c.First.Store(s.First)
	c.Last.Store(s.Last)
	c.From.Store(from)
	c.To.Store(to)
	c.Period.Store(period)
	c.Version.Add(1)
}
