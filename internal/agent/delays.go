package agent

import (
	"sync"
	"time"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

const (
	tooDelayed = "breakpoints had already delayed its request for as long as is safe"
	// delayedRest spares the rest of such a request even the short waits for a refusal.
	delayedRest = 10 * time.Millisecond
)

// A delayed is what one pass after another keeps waiting: a request in one process, or else a goroutine.
type delayed struct {
	incarnation uint64
	request     token.Request
}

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
	who := delayed{v.Member.Incarnation, token.Request{Handler: token.Goroutine{Addr: thread.Registers.G()}}}
	if records, err := local.CallRecords(local); err == nil {
		switch chain, err := records.Trace(thread.Registers.G()); {
		case err != nil || len(chain.Goroutines) == 0:
		case chain.Request.ID != 0:
			who.request = chain.Request
		default:
			who.request.Handler = chain.Goroutines[0]
		}
	}
	began := a.fleetTime() - v.age()
	if a.delays.Owed(who, began) >= limit {
		return !v.Member.Traps.IsParked(v.Hit) // reading the copy that a thread has left delays nobody
	}
	v.charge = sync.OnceFunc(func() { a.delays.Charge(who, began, min(a.fleetTime(), began+longest)) })
	return true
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
}
