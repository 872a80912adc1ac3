//go:build ignore

package apply

import "sync"

// lullProposals has the message of each request that this process has proposed and awaits, by the request's id.
var lullProposals sync.Map

// A LullProposal is such a wait.
type LullProposal struct {
	id    uint64 // zero if it has no message
	outer sync.LullCall
}

// LullPropose begins one.
func LullPropose(ctx sync.LullContext, id uint64) (p LullProposal) {
	call, message := sync.Lull.Propose(ctx)
	if message != nil {
		p.id = id
		lullProposals.Store(id, message)
	}
	p.outer = call.Await()
	return p
}

// End ends it.
func (p LullProposal) End() {
	if p.outer.End(); p.id != 0 {
		lullProposals.Delete(p.id)
	}
}

// lullApply makes this goroutine the handler of a request, which has one id or the other. Its result is for lullResume.
func lullApply(id, idInHeader uint64) (before *sync.LullInbound) {
	before = sync.Lull.Work()
	if !sync.Lull.HasSent() {
		return before
	}
	if id == 0 {
		id = idInHeader
	}
	if message, found := lullProposals.Load(id); found {
		message.(*sync.LullMessage).Take()
	}
	return before
}

func lullResume(before *sync.LullInbound) { sync.Lull.Resume(before) }
