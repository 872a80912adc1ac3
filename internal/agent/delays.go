package agent

import (
	"cmp"
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

const (
	tooDelayed = "breakpoints had already delayed its request, or a like one of its caller, for as long as is safe"
	// delayedRest spares the rest of such a request even the short waits for a refusal.
	delayedRest = 10 * time.Millisecond
	// replyHold is when the hooks let a capture's held reply go by themselves.
	replyHold = 20 * time.Millisecond
)

// A delayed says whom a pass keeps waiting, and since what fleet time.
type delayed struct {
	work    hostapi.Work
	senders []sender
	kin     kin
	since   time.Duration
	isFirst bool // no other pass has lately kept that work waiting
}

// A sender is the goroutine that has made a call, or the call above that. A token says no more of a caller's work,
// so a host sums the waits of each sender, until the coordinator gives it the sum of that work over all hosts.
type sender struct {
	incarnation token.Incarnation
	record      uint32
}

// A kin is all the requests to a group that may, for all that their tokens say, be calls of one caller further up.
// It owes the most that the coordinator has found for any of them.
type kin struct {
	group string
	tag   token.Tag
	trace token.TraceID
	from  token.Incarnation // the furthest caller that the token names
}

func kinOf(group string, chain token.Chain) kin {
	return kin{group, chain.Token.Tag, chain.Trace, cmp.Or(chain.Token.Above.Incarnation, chain.Token.Caller.Incarnation)}
}

// kinLimit is beyond the limits for a sender, since reaching it may cost other requests their copies.
func kinLimit(intent hostapi.Intent) time.Duration { return intent.SnapshotWait() * 7 / 4 }

type heldReply struct {
	member  *members.Member
	request token.Request
}

// mayDelay reports whether the pass's request has waited for less than a limit, at all users' breakpoints together. It may hold a lock through them all.
// The wait is charged when the thread is released, up to the longest that it can be.
func (v *visit) mayDelay(limit, longest time.Duration) bool {
	a, local := v.hits, v.Member.Local
	if local == nil {
		return true
	}
	thread, err := local.ThreadAtHit(v.Hit)
	if err != nil { // its copy meets that error too
		return true
	}
	d := delayed{work: hostapi.Work{Incarnation: v.Member.Incarnation, Goroutine: thread.Registers.G()}, since: a.fleetTime() - v.age()}
	if records, err := local.CallRecords(local); err == nil {
		if chain, err := records.Trace(thread.Registers.G()); err == nil {
			d.work, d.senders = cmp.Or(hostapi.WorkOf(v.Member.Incarnation, chain), d.work), sendersOf(chain)
			d.kin = kinOf(v.Member.Group, chain)
		}
	}
	owed := a.delays.Owed(d.work, d.since)
	for _, s := range d.senders {
		owed = max(owed, a.callDelays.Owed(s, d.since))
	}
	copiesCallers := len(d.senders) > 0 && v.intent.Log == ""
	if owed >= limit || copiesCallers && a.kinDelays.Owed(d.kin, d.since) >= kinLimit(v.intent) {
		return !v.Member.Traps.IsParked(v.Hit) // reading the copy that a thread has left delays nobody
	}
	d.isFirst = !a.delays.HasWaited(d.work)
	v.delayed, v.charge = d, sync.OnceFunc(func() { a.delays.Charge(d.work, d.since, min(a.fleetTime(), d.since+longest)) })
	return true
}

// sendersOf leaves out those that do not wait for the chain's request.
func sendersOf(chain token.Chain) (senders []sender) {
	if chain.Request.ID == 0 || chain.Request.IsMessage() {
		return nil
	}
	for _, link := range []token.Link{chain.Token.Caller, chain.Token.Above} {
		if !link.IsZero() {
			senders = append(senders, sender{link.Incarnation, link.Record})
		}
	}
	return senders
}

// delayCallers charges the pass's wait to its callers, since one of them may hold a lock through many calls.
// The wait ends with done, which is given their work, or after the longest that it can be.
func (v *visit) delayCallers(longest time.Duration) (done func([]hostapi.Work)) {
	a, d := v.hits, v.delayed
	if len(d.senders) == 0 {
		return func([]hostapi.Work) {}
	}
	charge := func() (until time.Duration) {
		until = min(a.fleetTime(), d.since+longest)
		for _, s := range d.senders {
			a.callDelays.Charge(s, d.since, until)
		}
		return until
	}
	late := time.AfterFunc(longest-v.age(), func() { charge() })
	return func(callers []hostapi.Work) {
		late.Stop()
		until := charge()
		if cmp.Or(callers...) == (hostapi.Work{}) { // none was reached in time
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(a.ctx, callersPatience)
			defer cancel()
			owed, err := uplink.Call(ctx, &a.uplink, hostapi.NoteDelay, hostapi.Delay{Work: callers, From: d.since, To: until})
			if err != nil { // this host's own sums stand
				return
			}
			a.kinDelays.Raise(d.kin, owed, until)
			for _, s := range d.senders {
				a.callDelays.Correct(s, owed, until)
			}
		}()
	}
}

// longestHold bounds what a capture adds to its callers' wait. A reply is held only once, so a later pass adds just its thread's wait.
func (v *visit) longestHold() time.Duration {
	if v.delayed.isFirst {
		return v.longestPark() + replyHold
	}
	return min(v.age(), v.longestPark())
}

// longestPark bounds the wait of a capture's thread.
func (v *visit) longestPark() time.Duration {
	if v.intent.CaptureSize > image.DefaultSize {
		return v.longestDelay()
	}
	return min(v.longestDelay(), 2*trap.DefaultParkLimit)
}

// Release lets the thread go on.
func (v *visit) Release() {
	if v.charge != nil {
		v.charge()
	}
	v.Thread.Release()
	if v.chargeProcess != nil {
		v.chargeProcess()
	}
}
