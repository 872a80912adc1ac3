package agent

import (
	"context"
	"fmt"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// A pass is one thread at one breakpoint. It may yet turn out not to be a hit.
type pass struct {
	*parkedHit
	intent hostapi.Intent
	plan   *hostapi.Plan // nil if the process has gone
	record hostapi.HitRecord
	// test is what is left of its condition, for a reader to evaluate.
	test  string
	needs image.Needs
}

// dispatch starts on a hit. It must not wait, since all rings wait for it.
func (a *agent) dispatch(m *member, hit trap.Hit) {
	if hit.Breakpoint == pluginTrap {
		a.armPlugin(m, hit)
		return
	}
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
	a.outbox.expect(id)
	a.governor.Passed(id, m.PID)
	p := &pass{parkedHit: a.parked.add(m, hit, a.page.Ring), intent: intent}
	s, _ := m.site(id)
	if p.plan = s.plan; p.plan != nil && !hit.Outcome.Parks() {
		a.handle(p) // quick, and so these stay in order
		return
	}
	go func() {
		if p.plan == nil {
			p.plan = a.planOf(m, intent)
		}
		a.handle(p)
	}()
}

const (
	stopsWereOff = "it did not stop the fleet, because stops were off; see `lull status`"
	tooMany      = "hits came too fast for the CPU and the delay that can be spared; narrow the breakpoint with --if or --mine"
)

// handle sees a pass through: its condition, its thread, its record.
func (a *agent) handle(p *pass) {
	if p.record = a.describe(p.parkedHit, p.intent, p.plan); p.plan != nil {
		place := p.member.local.ToFile(p.PC)
		p.test, p.needs = p.plan.Tests[place], p.plan.Needs[place]
		if sure := p.plan.Sure[place]; sure != nil && p.Outcome.Parks() && p.member.local.Holds(p.Hit, sure) {
			p.test = ""
		}
	}
	switch {
	case p.plan == nil && p.intent.Condition != "": // so there is no telling whether the process has tested all of it
		p.test = p.intent.Condition
		a.skip(p, "its process had gone")
	case p.test == "" && !p.intent.Mine && !a.judge(p.parkedHit, p.intent, &p.record):
		a.dismiss(p)
	case p.member.local == nil:
		a.skip(p, "its process had gone")
	case p.test != "" && !a.suspensions.allows(int(p.Breakpoint), p.Outcome == trap.Held), p.Outcome == trap.RateLimited:
		a.skip(p, tooMany)
	case p.Outcome == trap.Forked:
		a.skip(p, "it was in a child that its process forked")
	case p.Outcome == trap.Recorded:
		a.skip(p, "it came before lull was upgraded")
	case !p.Outcome.Parks():
		a.skip(p, "its process was being delayed too much by other hits")
	case p.Outcome == trap.Held:
		a.stop(p)
	default:
		if p.intent.Stops() {
			p.record.Note = stopsWereOff
		}
		a.capture(p)
	}
}

// accept takes a reader's verdict on a pass's condition, and reports whether it is a hit. Only then is it counted.
func (a *agent) accept(p *pass, reading hostapi.Reading) bool {
	tested := p.test != ""
	p.test = ""
	return a.heed(int(p.Breakpoint), reading) && (!tested || a.judge(p.parkedHit, p.intent, &p.record))
}

// list logs a pass as a hit.
func (a *agent) list(p *pass) {
	a.outbox.add(p.record, func() { p.afterRelease(func() { a.settle(p.member, p.Hit) }) })
}

// dismiss ends a pass that is not a hit.
func (a *agent) dismiss(p *pass) {
	p.release()
	a.outbox.cancel(int(p.Breakpoint))
	a.settle(p.member, p.Hit)
}

// skip lists a hit that was not read. A pass whose condition was not tested is not known to be one.
func (a *agent) skip(p *pass, why string) {
	if p.release(); !a.judgeOwn(p) {
		a.dismiss(p)
		return
	}
	if p.test == "" {
		p.record.Skipped, p.record.Note = true, "not read: "+why
		a.list(p)
		return
	}
	a.losses.add(int(p.Breakpoint))
	if why == tooMany || p.Outcome == trap.Overloaded {
		a.suspend(int(p.Breakpoint))
	} else {
		a.losses.fail(int(p.Breakpoint), why)
	}
	a.dismiss(p)
}

// isOwn reports whether a request is one that the breakpoint is for. The process has tested only
// the tag, which a goroutine keeps even if it goes on to others' work.
func (p *pass) isOwn(chain token.Chain) bool {
	return !p.intent.Mine || chain.IsFor(token.TagOf(p.intent.Owner))
}

func (a *agent) describe(p *parkedHit, intent hostapi.Intent, plan *hostapi.Plan) hostapi.HitRecord {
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
	if plan != nil {
		hit.File, hit.Line, hit.Function = plan.File, plan.Line, plan.Function
	}
	if intent.Log != "" {
		hit.Kind = api.HitLog
	}
	return hostapi.HitRecord{Hit: hit}
}

func hitID(m *member, hit trap.Hit) string { return fmt.Sprintf("%012x-%d", m.Incarnation, hit.Seq) }

// flushHits waits until the coordinator has every hit so far of some breakpoints.
func (a *agent) flushHits(ctx context.Context, match func(breakpoint int) bool) {
	a.scanRings()
	a.outbox.awaitExpected(ctx, match)
	a.awaitJudged(ctx, match)
	a.uplink.awaitReported(ctx, 0, a.outbox.newest())
}
