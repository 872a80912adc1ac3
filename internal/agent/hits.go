package agent

import (
	"context"
	"fmt"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/inspect"
)

// dispatch starts on a hit. It must not wait, since all rings wait for it.
func (a *agent) dispatch(m *member, hit trap.Hit) {
	if isStep(hit.Breakpoint) {
		a.dispatchStep(m, hit)
		return
	}
	id := int(hit.Breakpoint)
	intent, known := a.orders.intent(id)
	if id == ownTrap {
		intent, known = ownTrapIntent, true
	}
	if !known {
		m.traps.Release(hit)
		a.settle(m, hit)
		return
	}
	m.ring.lastBreakpoint = id
	a.outbox.expect(id)
	parked := a.parked.add(m, hit, a.page.Ring)
	if s, _ := m.site(id); s.plan != nil && !hit.Outcome.Parks() {
		a.handle(parked, intent, s.plan) // quick, and so these stay in order
		return
	}
	go func() { a.handle(parked, intent, a.planOf(m, intent)) }()
}

// handle sees a hit through: its condition, its thread, its record.
func (a *agent) handle(p *parkedHit, intent hostapi.Intent, location *hostapi.Plan) {
	record := a.describe(p, intent, location)
	if !a.meetsCondition(p, intent, location) || !a.judge(p, intent, &record) {
		p.release()
		a.outbox.cancel(int(p.Breakpoint))
		a.settle(p.member, p.Hit)
		return
	}
	a.noteUnrefusable(listingCost)
	switch {
	case p.Outcome == trap.RateLimited:
		skip(&record, tooMany)
	case p.Outcome == trap.Forked:
		skip(&record, "it was in a child that its process forked")
	case p.Outcome == trap.Recorded:
		skip(&record, "it came before lull was upgraded")
	case !p.Outcome.Parks():
		skip(&record, "its process was being delayed too much by other hits")
	case p.member.reader == nil:
		p.release()
		skip(&record, "its process had gone")
	case intent.Log != "":
		a.log(p, intent, &record)
	case p.Outcome == trap.Held && a.steps.fleetRuns():
		a.captureInstead(p, &record, "it did not stop the fleet, because "+hostapi.StepNote)
	case p.Outcome == trap.Held && record.AwaitsVerdict():
		a.captureInstead(p, &record, "it did not stop the fleet, because it could not be counted in time")
	case p.Outcome == trap.Held:
		a.stop(p, &record)
	default:
		if intent.Stops() {
			record.Note = stopsWereOff
		}
		a.capture(p, &record)
	}
	a.outbox.add(record, func() { p.afterRelease(func() { a.settle(p.member, p.Hit) }) })
}

const (
	stopsWereOff = "it did not stop the fleet, because stops were off; see `lull status`"
	tooMany      = "hits came too fast for the CPU that can be spared; narrow the breakpoint with --if or --mine"
)

// meetsCondition tests what the stub could not. A pass that cannot be
// tested is not known to be a hit, so it is only counted.
func (a *agent) meetsCondition(p *parkedHit, intent hostapi.Intent, location *hostapi.Plan) bool {
	if intent.Condition == "" || location != nil && !location.AgentTests {
		return true
	}
	if location != nil && p.Outcome.Parks() {
		if met, tested := a.test(p, intent); tested {
			return met
		}
	}
	a.noteUnrefusable(countingCost)
	a.losses.add(int(p.Breakpoint))
	return false
}

// test runs a condition if the budget allows. A pass that may stop the fleet is always
// tested. Past the budget the clock is held for that, so the services lose no time to it.
func (a *agent) test(p *parkedHit, intent hostapi.Intent) (met, tested bool) {
	test := func() {
		location, err := p.member.reader.Resolve(inspect.Pinned(intent.BreakpointSpec, intent.Statement), intent.Condition)
		if err == nil {
			met, err = p.member.reader.Test(location, p.Hit)
		}
		tested = err == nil
	}
	if !a.onBudget(p, test) && p.Outcome == trap.Held {
		test()
	}
	return met, tested
}

func (a *agent) describe(p *parkedHit, intent hostapi.Intent, location *hostapi.Plan) hostapi.HitRecord {
	m := p.member
	fleet, _ := a.page.Now()
	if p.Outcome != trap.Held {
		fleet -= a.page.Real() - p.Real
	}
	hit := api.Hit{
		ID:         hitID(m, p.Hit),
		Breakpoint: int(p.Breakpoint),
		Process:    m.Name, Group: m.Group, Host: a.uplink.hostName(),
		File: intent.File, Line: intent.Line, Function: intent.Function,
		Owner: intent.Owner,
		Kind:  api.HitCapture,
		Time:  time.Unix(0, fleet).UTC(),
	}
	if location != nil {
		hit.File, hit.Line, hit.Function = location.File, location.Line, location.Function
	}
	if intent.Log != "" {
		hit.Kind = api.HitLog
	}
	return hostapi.HitRecord{Hit: hit}
}

func hitID(m *member, hit trap.Hit) string { return fmt.Sprintf("%012x-%d", m.Incarnation, hit.Seq) }

// skip marks a hit whose details were not read.
func skip(record *hostapi.HitRecord, why string) {
	record.Skipped, record.Note = true, "not read: "+why
}

func (a *agent) log(p *parkedHit, intent hostapi.Intent, record *hostapi.HitRecord) {
	defer p.release()
	if !a.onBudget(p, func() {
		var err error
		if record.Message, err = p.member.reader.Log(p.Hit, intent.Log); err != nil {
			skip(record, err.Error())
		}
	}) {
		skip(record, tooMany)
	}
}

// flushHits waits until the coordinator has every hit so far of some breakpoints.
func (a *agent) flushHits(ctx context.Context, match func(breakpoint int) bool) {
	a.scanRings()
	a.outbox.awaitExpected(ctx, match)
	a.awaitJudged(ctx, match)
	a.uplink.awaitReported(ctx, 0, a.outbox.newest())
}
