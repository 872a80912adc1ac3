//go:build ignore

package runtime

// The life of an inbound call. The exported functions here and in the files beside
// this one are for the hooks in other packages. They live in the runtime because it
// alone can reach a g, and because the race detector does not watch it.

import (
	"internal/runtime/atomic"
	"unsafe"
)

const (
	lullHoldLimit = 20e6 // nanoseconds
	lullHoldPoll  = 200e3
)

// LullKey is the context key of a *LullInbound.
type LullKey struct{}

// LullAccepted notes that work can now come from outside the process.
//
//go:nosplit
func LullAccepted() {
	if lullCore.Serves == 0 && lullCore.Incarnation != 0 {
		atomic.Store64(&lullCore.Serves, 1)
	}
}

// LullMayGetWork is LullAccepted, unless this goroutine is inside a call that the hooks have seen.
//
//go:nosplit
func LullMayGetWork() {
	if lullCore.Serves == 0 && getg().lull.Sheltered == 0 {
		LullAccepted()
	}
}

// LullIsHandler reports whether a server has called a handler on this goroutine.
func LullIsHandler() bool { return getg().lull.Record.Handler }

// LullDecode is LullRead for text in a buffer.
func LullDecode(t *LullToken, text []byte) bool {
	return LullRead(t, unsafe.String(unsafe.SliceData(text), len(text)))
}

// LullRead takes a token from the network. It leaves t alone unless the text is one.
func LullRead(t *LullToken, text string) bool {
	if !t.Decode(text) {
		return false
	}
	if t.Tag != 0 {
		t.Tag = lullCore.TagKey.Mask(t.Tag, t.Caller)
	}
	return true
}

// LullHear notes the token, if text is one, of the request that this goroutine will serve next.
func LullHear(text []byte) {
	var in *LullInbound
	if len(text) > 0 && text[0] != 0 && LullActive() {
		if in = new(LullInbound); !LullDecode(&in.Token, text) {
			in = nil
		}
	}
	getg().lull.Record.Heard = in
}

// LullExpect notes the request itself.
func LullExpect(in *LullInbound) { getg().lull.Record.Heard = in }

// LullLabel returns a request that is not yet served, with what its headers say of it.
func LullLabel(in *LullInbound, labels *LullLabels) *LullInbound {
	isTraced := labels.Trace != LullTraceID{}
	isRelayed := isTraced && in.Token.Caller.Call == 0 && LullRead(&in.Token, labels.Token)
	var picks LullPicks
	if !in.Token.Enters() { // they may be where a header's tag is about to go
		picks = in.Token.Unpack(lullCore.TagKey)
	}
	in.Token.Tag = labels.Tag(in.Token.Tag)
	if !isTraced {
		return lullWithPicks(in, picks)
	}
	if lullCore.Traces == 0 {
		atomic.Store64(&lullCore.Traces, 1)
	}
	var traced *LullTracedInbound
	if isRelayed {
		traced = &(&LullRelayedInbound{Span: LullSpanOf(labels.Parent)}).Traced
		traced.Request.ID, in.Token.Forwarded = LullViaState.Flags(), true
	} else {
		traced = new(LullTracedInbound)
	}
	traced.Request.ID |= LullTraced
	traced.Request.Token, traced.Trace = in.Token, labels.Trace
	return lullWithPicks(&traced.Request, picks)
}

// LullIsRelayed reports whether a request's token came in a tracestate that something else passed on.
func LullIsRelayed(in *LullInbound) bool { return LullViaOf(in.ID) == LullViaState }

// LullRelayedBy notes the peer of such a request.
func LullRelayedBy(in *LullInbound, peer string) {
	copy((*LullRelayedInbound)(unsafe.Pointer(in)).Peer[:], peer)
}

// LullNested returns a request for a server that runs inside outer's handler.
func LullNested(outer *LullInbound) *LullInbound {
	if LullIsRelayed(outer) {
		nested := new(LullRelayedInbound)
		*nested = *(*LullRelayedInbound)(unsafe.Pointer(outer))
		return &nested.Traced.Request
	}
	var labels LullLabels
	if outer.ID&LullTraced != 0 {
		labels.Trace = (*LullTracedInbound)(unsafe.Pointer(outer)).Trace
	}
	in := new(LullInbound)
	in.Token = outer.Token
	in.Token.Followed = 0 // which would be taken for the wire's flags
	in = LullLabel(in, &labels)
	in.Token.Followed = outer.Token.Followed
	if outer.ID&LullPicked != 0 {
		return lullWithPicks(in, *lullPicksOf(outer))
	}
	return in
}

// LullHeard takes that request, which is nil if there was no token.
func LullHeard() (in *LullInbound) {
	r := getg().lull.Record
	in, r.Heard = r.Heard, nil
	return in
}

// LullServe makes this goroutine the handler of a request, which is on the heap.
func LullServe(c *LullCarrier) {
	LullAccepted()
	gp, in := getg(), c.Request
	lullMoveOn(gp)
	lullHandle(gp, in)
	c.Seal, gp.lull.Sheltered = in.Seal, 0
}

// lullHandle makes gp, which has just begun a turn, the handler of in.
func lullHandle(gp *g, in *LullInbound) {
	r := gp.lull.Record
	in.Seal = uintptr(unsafe.Pointer(in)) ^ LullSeal
	in.ID = in.ID&LullFlags | (uint64(r.Index)+1)<<32 | uint64(r.Turn)
	in.Handler = uintptr(unsafe.Pointer(gp))
	gp.lull.Serving, gp.lull.Tag = in, in.Token.Tag
	if lullIsChosen(in) && lullCore.Tags == 0 {
		atomic.Store64(&lullCore.Tags, 1)
	}
	if lullIsFollowed(in) {
		lullClearStack()
	}
	r.Handler, r.Spawned, r.Messages = true, false, 0
	for i := range lullCore.Awaiting {
		if lullAwaited[i%LullMaxAwaited] == in.Token.Caller {
			in.Token.Step = uint8(lullCore.Step)
		}
	}
}

// lullIsServed reports whether a request's handler is still at work on it.
func lullIsServed(in *LullInbound) bool {
	handler := &(*g)(unsafe.Pointer(in.Handler)).lull
	return in.Handler != 0 && handler.Serving == in && handler.Record.Handler
}

// LullHandled returns the request whose handler this goroutine runs, or nil.
func LullHandled() *LullInbound {
	if in, proven := lullClaim(getg(), nil); proven {
		return in
	}
	return nil
}

// LullMayAct reports whether this goroutine has yet to run a handler.
func LullMayAct() bool {
	gp := getg()
	return !gp.lull.Record.Handler && !gp.lull.Acting && LullServes()
}

// LullAct notes that this goroutine runs a handler for a request in place of the server's
// goroutine, as under http.TimeoutHandler. Its result is for LullActed.
func LullAct(in *LullInbound) (before *LullInbound) {
	gp := getg()
	before, gp.lull.Acting = gp.lull.Serving, true
	lullTurnTo(gp, in)
	return before
}

// LullActed is deferred, and ends a LullAct.
func LullActed(before *LullInbound) {
	gp := getg()
	if p := gp._panic; p != nil && !p.goexit && !p.recovered {
		// A stop on the panic should still find the request, so this ends only as that is recovered.
		p.lull.leftHandler, p.lull.acted = true, true
		return
	}
	lullStopActing(gp, before)
}

func lullStopActing(gp *g, before *LullInbound) {
	gp.lull.Acting = false
	lullTurnTo(gp, before)
}

func lullTurnTo(gp *g, in *LullInbound) {
	if gp.lull.Serving == in {
		return
	}
	if gp.lull.Serving, gp.lull.Tag = in, 0; in != nil {
		gp.lull.Tag = in.Token.Tag
	}
	gp.lull.Record.Turn++
}

// LullHijack notes that a request's handler has taken over the connection. Only a tag
// that the client itself sent, and that is given here, holds for what comes on that.
func LullHijack(in *LullInbound, tag uint32) {
	kept := uint64(LullHijacked)
	if in.Token.Caller.Call == 0 { // so its picks are by the client's own headers
		kept |= in.ID & LullPicked
	}
	in.ID, in.Token.Tag = in.ID&^LullFlags|kept, tag
	if gp := getg(); gp.lull.Serving == in {
		gp.lull.Tag = tag
	}
}

// LullReadMessage notes that this goroutine has gone on to a stream's next message,
// which may be another request's.
func LullReadMessage() {
	gp := getg()
	r := gp.lull.Record
	if r.Step != 0 && r.Step == lullCore.Step && r.Handler { // a step follows only the last message
		r.Step, gp.lull.Serving.Token.Followed = 0, 0
	}
	r.Messages = min(r.Messages+1, 2)
	r.Turn++
}

// LullStepIn stops whoever is stepping into the call that this goroutine handles, or takes its first checkpoint.
func LullStepIn() {
	if mark := getg().lull.Serving.Token.Step; mark >= LullFirstSeries {
		lullEnterSeries(mark)
	} else if mark != 0 {
		lullStepIn(0)
	}
}

// lullStepIn is a place for a breakpoint. With a message's ID it is one for another, which copies the sender, and
// with LullCheckpointArgument for a third.
//
//go:nosplit
//go:noinline
func lullStepIn(message uint64) {}

// LullServed is deferred with whether LullServe was called.
func LullServed(served bool) {
	gp := getg()
	if !served {
		return
	}
	// A panic ends the goroutine, and a stop on it should still find the callers.
	if p := gp._panic; p != nil {
		p.lull.leftHandler = true
		return
	}
	LullHold(nil)
	lullMoveOn(gp)
}

// LullHold delays the reply to in, or to this goroutine's request if in is nil,
// while the agent reads its callers.
func LullHold(in *LullInbound) {
	if in == nil {
		in = getg().lull.Serving
	}
	if in == nil || in.Handler == 0 {
		return
	}
	hold := &(*g)(unsafe.Pointer(in.Handler)).lull.Hold
	held := atomic.Load64(hold)
	if held != in.ID && held != ^in.ID {
		return
	}
	limit := nanotime() + lullHoldLimit
	if held != in.ID {
		limit = max(limit, int64(atomic.Load64(&lullCore.HoldUntil)))
	}
	for atomic.Load64(hold) == held && nanotime() < limit-lullHoldPoll {
		timeSleep(lullHoldPoll)
	}
	atomic.Cas64(hold, held, 0)
}
