package agent

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// A pass is one thread at one breakpoint. It may yet turn out not to be a hit.
type pass struct {
	*parked.Thread
	intent hostapi.Intent
	plan   *hostapi.Plan // nil if the process has gone
	record hostapi.HitRecord
	// test is what is left of its condition, for a reader to evaluate.
	test  string
	needs image.Needs
}

// The hitService takes each pass from its ring to the outbox.
type hitService struct {
	*host
	arming    *armService
	judging   *countService
	launching *memberService
	pausing   *pauseService
	stepping  *stepService

	unread   unreadQueue
	shots    sync.Map     // of *shot, by shotKey, while each is taken
	scanning sync.Mutex   // one reader of the rings at a time
	lastHits atomic.Int64 // when a ring last had hits, in real time
}

// dispatch starts on a hit. It must not wait, since all rings wait for it.
func (a *hitService) dispatch(m *members.Member, hit trap.Hit) {
	if hit.Breakpoint == members.PluginTrap {
		a.arming.armPlugin(m, hit)
		return
	}
	if members.IsStep(hit.Breakpoint) {
		a.stepping.dispatchStep(m, hit)
		return
	}
	id := int(hit.Breakpoint)
	intent, known := a.orders.intent(id)
	if id == members.OwnTrap {
		intent, known = members.OwnTrapIntent, true
	}
	if !known {
		m.Traps.Release(hit)
		a.settle(m, hit)
		return
	}
	a.outbox.Expect(id)
	a.governor.Passed(id, m.PID)
	p := &pass{Thread: a.parked.Add(m, hit, a.page.Ring), intent: intent}
	s, _ := m.Site(id)
	if p.plan = s.Plan; p.plan != nil && !hit.Outcome.Parks() {
		a.handle(p) // quick, and so these stay in order
		return
	}
	go func() {
		if p.plan == nil {
			p.plan = a.arming.planOf(m, intent)
		}
		a.handle(p)
	}()
}

const (
	stopsWereOff = "it did not stop the fleet, because stops were off; see `lull status`"
	tooMany      = "hits came too fast for the CPU and the delay that can be spared; narrow the breakpoint with --if or --mine"
)

// handle sees a pass through: its condition, its thread, its record.
func (a *hitService) handle(p *pass) {
	if p.record = a.describe(p.Thread, p.intent, p.plan); p.plan != nil {
		place := p.Member.Local.ToFile(p.PC)
		p.test, p.needs = p.plan.Tests[place], p.plan.Needs[place]
		if sure := p.plan.Sure[place]; sure != nil && p.Outcome.Parks() && p.Member.Local.Holds(p.Hit, sure) {
			p.test = ""
		}
	}
	switch {
	case p.plan == nil && p.intent.Condition != "": // so there is no telling whether the process has tested all of it
		p.test = p.intent.Condition
		a.skip(p, "its process had gone")
	case p.test == "" && !p.intent.Selects() && !a.judging.judge(p.Thread, p.intent, &p.record):
		a.dismiss(p)
	case p.Member.Local == nil:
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
func (a *hitService) accept(p *pass, reading hostapi.Reading) bool {
	tested := p.test != ""
	p.test, p.record.Trace = "", cmp.Or(p.record.Trace, reading.Trace)
	return a.heed(int(p.Breakpoint), reading) && (!tested || a.judging.judge(p.Thread, p.intent, &p.record))
}

// list logs a pass as a hit.
func (a *hitService) list(p *pass) {
	a.outbox.Add(p.record, func() { p.AfterRelease(func() { a.settle(p.Member, p.Hit) }) })
}

// dismiss ends a pass that is not a hit.
func (a *hitService) dismiss(p *pass) {
	p.Release()
	a.outbox.Cancel(int(p.Breakpoint))
	a.settle(p.Member, p.Hit)
}

// skip lists a hit that was not read. A pass whose condition was not tested is not known to be one.
func (a *hitService) skip(p *pass, why string) {
	if p.Release(); !a.judging.judgeOwn(p) {
		a.dismiss(p)
		return
	}
	if p.test == "" {
		p.record.Skipped, p.record.Note = true, "not read: "+why
		a.list(p)
		return
	}
	a.losses.Add(int(p.Breakpoint))
	if why == tooMany || p.Outcome == trap.Overloaded {
		a.suspend(int(p.Breakpoint))
	} else {
		a.losses.Fail(int(p.Breakpoint), why)
	}
	a.dismiss(p)
}

// doubt leaves it to a reader to say whose a request is, if that rests on the copier's guess at a context.
func (p *pass) doubt(unproven *token.Chain) {
	if unproven != nil && !p.isOwn(*unproven) {
		p.test = cmp.Or(p.test, "true")
	}
}

// question is what a reader must evaluate for the pass.
func (p *pass) question(part image.Part) hostapi.Pass {
	question := hostapi.Pass{Part: part, Test: p.test, Log: p.intent.Log}
	if p.test != "" {
		question.For = p.intent.Selector()
	}
	return question
}

// isOwn reports whether a request is one that the breakpoint is for. The process has tested only
// the request that started the goroutine, which may have gone on to others' work.
func (p *pass) isOwn(chain token.Chain) bool {
	return chain.IsFor(p.intent.Selector())
}

func hitID(m *members.Member, hit trap.Hit) string {
	return fmt.Sprintf("%012x-%d", m.Incarnation, hit.Seq)
}

// flushHits waits until the coordinator has every hit so far of some breakpoints.
func (a *hitService) flushHits(ctx context.Context, match func(breakpoint int) bool) {
	a.scanRings()
	a.outbox.AwaitExpected(ctx, match)
	a.judging.awaitJudged(ctx, match)
	a.uplink.AwaitReported(ctx, 0, a.outbox.Newest())
}
