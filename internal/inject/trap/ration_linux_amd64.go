package trap

import (
	"sync/atomic"
	"time"
)

// The stub knows only its own process. These let the agent, which knows the whole
// host, make hits cheaper for a while. Times are those of Hit.Real.

// Postpone makes the hits of one edition of a breakpoint RateLimited until a time, unless they are Held.
func (p *Process) Postpone(id uint32, edition uint8, until int64) {
	p.eachTrigger(id, func(t *trigger) {
		if t.id == joinEdition(id, edition) {
			t.postponed.Store(max(until, t.postponed.Load()))
		}
	})
}

// ForgiveDebt lets threads wait again after a long park has run out, since the agent is not absent after all.
func (p *Process) ForgiveDebt() {
	if p.use() {
		defer p.done()
		atomic.StoreInt64(&p.header.debtEnd, 0)
	}
}

// ForgiveBacklog says that a breakpoint is still quiet, however many hits it has had since another's flood began.
func (p *Process) ForgiveBacklog(id uint32) {
	if !p.use() {
		return
	}
	isBehind := p.header.head.Load()-p.header.acked.Load() >= smallWindow
	if p.done(); isBehind { // or else the stub does it
		p.eachTrigger(id, func(t *trigger) { t.backlog = 0 })
	}
}

// HushTime is how long Hush lasts.
const HushTime = 40 * time.Millisecond

// Hush keeps hits that do not park from ringing the bell. Look for them when it is over.
func (p *Process) Hush(now int64) {
	if p.use() {
		defer p.done()
		p.header.hushedUntil.Store(now + int64(HushTime))
	}
}

func (p *Process) eachTrigger(id uint32, visit func(*trigger)) {
	if !p.use() {
		return
	}
	defer p.done()
	p.arming.Lock()
	defer p.arming.Unlock()
	for _, site := range p.armed[id] {
		if _, t, _ := p.find(site, id); t != nil {
			visit(t)
		}
	}
}
