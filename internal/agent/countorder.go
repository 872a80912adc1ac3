package agent

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// A process cannot number a pass whose condition or request is tested afterwards. Such passes are copied and read side by side,
// and a late agent finds many at once. So they take their places in the count, or join the reader's queue, in turns.

// countOrder gives out the turns. Only the scan uses it.
type countOrder struct {
	byBreakpoint map[int]*members.Turns
	found        []*countTurn // that have no places in the order yet
}

// A countTurn is a pass's place among its breakpoint's. A nil one follows nothing.
type countTurn struct {
	real      int64
	gate, own *members.Turn
	come      chan struct{} // closed by the gate, once all earlier turns have ended
}

// needsCountTurn leaves out the passes whose threads wait for their numbers.
func (v *visit) needsCountTurn(plan *hostapi.Plan) bool {
	isTestedLater := v.intent.Selects() || v.intent.Condition != "" && (plan == nil || plan.AgentTests)
	return v.intent.Counts() && isTestedLater && v.Outcome.Parks() && !v.intent.Stops() && !v.intent.Keeps() && v.intent.Location != api.AtError
}

// reserve returns a turn for a pass at some real time. It must be ended.
func (o *countOrder) reserve(breakpoint int, real int64) *countTurn {
	if o.byBreakpoint == nil {
		o.byBreakpoint = map[int]*members.Turns{}
	}
	turns := cmp.Or(o.byBreakpoint[breakpoint], new(members.Turns))
	t := &countTurn{real, turns.Reserve(), turns.Reserve(), make(chan struct{})}
	t.gate.End(func() { close(t.come) })
	o.byBreakpoint[breakpoint], o.found = turns, append(o.found, t)
	return t
}

// endScan puts the new turns in the order of their times, since they are from several rings. A pass that
// came after the scan began may follow one that it has missed. Those are left for the next scan, if it reports true.
func (o *countOrder) endScan(began int64, known *orders.Copy) (someAreLeft bool) {
	if len(o.found) == 0 {
		return false
	}
	maps.DeleteFunc(o.byBreakpoint, func(id int, _ *members.Turns) bool {
		_, isKnown := known.Intent(id)
		return !isKnown
	})
	slices.SortStableFunc(o.found, func(a, b *countTurn) int { return cmp.Compare(a.real, b.real) })
	for len(o.found) > 0 && o.found[0].real <= began {
		o.found[0].gate.Join()
		o.found[0].own.Join()
		o.found[0], o.found = nil, o.found[1:]
	}
	return len(o.found) > 0
}

// end is as for members.Turn.
func (t *countTurn) end(then func()) {
	if t == nil {
		then()
		return
	}
	t.own.End(then)
}

func (v *visit) endCountTurn() {
	v.counting.end(func() {})
	v.counting = nil
}

// await reports whether the turn has come in time.
func (t *countTurn) await(timeout time.Duration) bool {
	if t == nil {
		return true
	}
	select {
	case <-t.come:
		return true
	case <-time.After(timeout):
		return false
	}
}

// awaitCountTurn waits only briefly if the thread has yet to be copied.
func (v *visit) awaitCountTurn() {
	timeout := testPatience
	if v.counting != nil && (v.part.Image != nil || v.state.Unread() != "") {
		v.Release()
		timeout = callersPatience
	}
	v.counting.await(timeout)
}

// followsUntested reports whether earlier passes of a count may have yet to be read. This one must then be read behind them.
func (v *visit) followsUntested() bool {
	if v.counting == nil {
		return false
	}
	select {
	case <-v.counting.come:
		return v.hits.unread.HasUntested(int(v.Breakpoint))
	default:
		return true
	}
}
