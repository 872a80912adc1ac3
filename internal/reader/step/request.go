package step

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/token"
)

var errNoHooks = errors.New("its program was not built by `lull build` of this version, so its request cannot be followed")

// followRequest plans a step of the whole request that a goroutine works for.
//
// The calls of a goroutine that is no handler may have no context. They are followed
// too, but only while it cannot have gone on to other work: until its function returns,
// comes round to the same place, or takes something from a channel.
func (l *Leg) followRequest(g *Goroutine) error {
	if l.Records == nil {
		return errNoHooks
	}
	chain, err := l.Request(g, true)
	if err != nil {
		return err
	}
	if !chain.Unproven && chain.Inbound != 0 {
		l.plan.Inbound, l.plan.Link = chain.Inbound, chain.Token.Caller
	}
	if chain.Request.Handler == l.goroutine {
		return nil
	}
	l.plan.Mark = l.goroutine
	unmark := func(*Goroutine) (hostapi.Progress, error) {
		l.plan.Mark = token.Goroutine{}
		l.reset(l.goroutine)
		return hostapi.Going, nil
	}
	l.add(watch{pc: g.Frames[0].PC, hit: unmark})
	// A process that serves nobody has no other request's work to take.
	if l.plan.Heirs = chain.Origin == token.Root; l.plan.Heirs {
		return nil
	}
	for _, call := range l.Build.Machine.Outline(g.Frames[0].Compiled).Calls {
		if l.Build.receives(call) {
			l.add(watch{pc: call.PC, hit: unmark})
		}
	}
	if caller := callerOf(g.Frames, 0); caller < len(g.Frames) && canTrap(g.Frames[caller]) {
		l.onResume(g.Frames[caller], unmark)
	}
	return nil
}

// toPlaces plans for a marked request, or one goroutine while it has the mark, to reach any of some places of the process.
func (p *Process) toPlaces(places []trap.Place, mark token.Mark, own token.Goroutine) (*Leg, error) {
	if p.Records == nil {
		return nil, errNoHooks
	}
	// The process lets pass the goroutines that run other requests' handlers. Any other may be a worker, whoever
	// started it and whatever its last job was, and only the contexts in its frames say for whom it works now.
	at := p.Records.Offsets()
	serving := goroutineField(at.Serving)
	acts := cond.Load(cond.Offset(cond.Reg(cond.G), int64(at.Acting)), 1)
	runsHandler := cond.And(serving, cond.Or(acts, cond.Equal(wordAt(serving, at.Handler), cond.Reg(cond.G))))
	isFollowed := func(request *cond.Expr) *cond.Expr {
		return cond.Equal(cond.Load(cond.Offset(request, int64(at.Followed)), 2), cond.Const(uint64(uint16(mark))))
	}
	isOther := func(request *cond.Expr) *cond.Expr { return cond.Not(isFollowed(request)) }
	marked := cond.Or(p.Build.isGoroutine(own.ID), cond.And(serving, isFollowed(serving)))

	// A call in flight or the step's mark is proof that no frame has.
	record := goroutineField(at.Record)
	hasMark := cond.Equal(cond.BitOr(wordAt(record, at.Step), cond.Const(uint64(token.Mark(0).WithHeirs()))), cond.Const(uint64(mark.WithHeirs())))
	onlyFramesTell := cond.Not(cond.Or(wordAt(record, at.Call), hasMark))

	l, room := p.newLeg(token.Goroutine{}), bystanderBytes
	for _, place := range places {
		var seen bystanders
		hit := func(g *Goroutine) (hostapi.Progress, error) {
			chain, err := l.Request(g, true)
			if err != nil {
				return hostapi.Going, err
			}
			proven := !chain.Unproven && chain.Inbound != 0
			if proven && l.Records.IsMarked(chain.Inbound, mark) || !proven && l.Records.HasMark(g.name(), mark) {
				return l.arriveAs(g, g.Top, cmp.Or(g.Line, g.Frames[g.Top].Line))
			}
			room -= seen.add(l.Contextless(g, isOther), room)
			return hostapi.Going, nil
		}
		filter := func() *cond.Expr {
			passes := runsHandler
			if seen.any != nil {
				passes = cond.Or(passes, cond.Try(cond.And(onlyFramesTell, seen.any), cond.Const(0)))
			}
			return both(cond.Or(marked, cond.Not(passes)), place.Condition)
		}
		l.add(watch{pc: p.Stacks.Memory.ToSymbols(place.PC), ofAnyone: true, isVital: true, filter: filter, hit: hit})
	}
	return l, nil
}

// bystanderBytes is how much of a trap's room for conditions bystanders may take.
const bystanderBytes = cond.MaxBytes / 4

// bystanders are the kinds of pass by one place that have proved not to be the step's request's.
// The process tells them itself from then on, since a reader for each would starve the fleet.
type bystanders struct {
	any   *cond.Expr
	known []string // the code of each
}

// add takes in one, which may be nil, if it is new and fits. It returns how much room that took.
func (b *bystanders) add(kind *cond.Expr, room int) int {
	if kind == nil {
		return 0
	}
	code, err := cond.Compile(kind, 0)
	if err != nil || len(code) > room || slices.Contains(b.known, string(code)) {
		return 0
	}
	b.any, b.known = either(b.any, kind), append(b.known, string(code))
	return len(code)
}

// outlook says whether any of a step's goroutines is sure to go on by a monotonic time, and if not, what one waits for.
func (p *Process) outlook(goroutines []token.Goroutine, deadline int64) (outlook hostapi.StepOutlook) {
	for _, name := range goroutines {
		g, err := p.state(name)
		if err != nil {
			continue
		}
		state := p.Stacks.State(g)
		if outlook.Stuck == "" {
			outlook.Stuck = fmt.Sprintf("goroutine %d was still waiting (%s)", g.ID, state)
		}
		outlook.Due = outlook.Due || g.Status != stack.Waiting && g.Status != stack.InSyscall && g.Status != stack.Leaked ||
			slices.ContainsFunc(p.timersOf(g, state), func(when int64) bool { return when > 0 && when < deadline })
	}
	return outlook
}

// timersOf returns when a goroutine's sleep ends, or the timers among the channels that it waits on fire.
func (p *Process) timersOf(g stack.Goroutine, state string) (times []int64) {
	layout := p.Build.layout
	follow := func(addr uint64, offsets ...uint64) uint64 {
		for _, offset := range offsets {
			if addr != 0 {
				addr, _ = p.Stacks.Memory.Word(addr + offset) // what cannot be read is no timer
			}
		}
		return addr
	}
	if state == "sleep" {
		return []int64{int64(follow(g.Addr, layout.G.SleepTimer, layout.TimerWhen))}
	}
	const maxCases = 1 << 10
	for wait := follow(g.Addr, layout.G.Waiting); wait != 0 && len(times) < maxCases; wait = follow(wait, layout.Waiter.Next) {
		times = append(times, int64(follow(wait, layout.Waiter.Channel, layout.ChannelTimer, layout.TimerWhen)))
	}
	return times
}
