//go:build ignore

package runtime

// The life of an outbound call.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// LullServes reports whether any context can have a request.
func LullServes() bool { return lullCore.Serves != 0 }

// LullBegin starts an outbound call whose context has the request in, or none if
// that is nil. Its result is for LullEnd.
func LullBegin(in *LullInbound) (outer LullCall) {
	gp := getg()
	gp.lull.Sheltered++
	r := gp.lull.Record
	outer = r.Call
	if !LullActive() || uint64(r.Index)<<LullSequenceBits >= LullMessageBit {
		r.Call.ID = 0
		return outer
	}
	in, proven := lullClaim(gp, in)
	r.Sequence = r.Sequence%(1<<LullSequenceBits-1) + 1
	id := uint64(r.Index)<<LullSequenceBits | uint64(r.Sequence)
	c := &r.Call
	c.ID, c.Serving, c.Open, c.Step, c.Proven, c.Sends, c.Span = id, in, nil, lullStepOf(gp, in, proven), proven, false, 0
	if lullSeries.On != 0 {
		if series := lullSeriesOf(gp); c.Step == 0 { // a live step comes first
			c.Step = series
		}
	}
	if lullCore.CallLog != 0 && outer.ID == 0 {
		lullLogID(id)
	}
	return outer
}

// lullClaim returns the request for which gp calls or sends, given the one that its context names.
func lullClaim(gp *g, named *LullInbound) (in *LullInbound, proven bool) {
	r := gp.lull.Record
	switch {
	case r.Handler || gp.lull.Acting:
		// A handler may do others' work, as the leader of a group commit does. Or it may only have kept a context.
		return gp.lull.Serving, named == nil || named == gp.lull.Serving || !lullIsServed(named)
	case named == nil, gp.lull.Jobs&LullInTurn != 0 && !lullIsServed(named): // a consumer may have kept the context of an ended request
		return gp.lull.Serving, false
	case r.Named != named.ID:
		if r.Named != 0 {
			r.Turn++
		}
		r.Named = named.ID
	}
	return named, true
}

// lullStepOf returns what gp's call for a request carries of a step's mark, or zero.
func lullStepOf(gp *g, in *LullInbound, proven bool) uint8 {
	if lullCore.Step != 0 {
		return lullMarkOf(gp, in, proven)
	}
	return 0
}

// LullDescribe notes the traceparent, if any, and the server of the call that this goroutine has begun.
func LullDescribe(parent, server string) {
	c := &getg().lull.Record.Call
	if parent != "" {
		if c.Span = LullSpanOf(parent); c.Open != nil {
			c.Open.Span = c.Span
		}
	}
	if c.Step != 0 && c.Step < LullFirstSeries {
		entry := &lullMarked[atomic.Xadd64(&lullCore.Marks, 1)%LullMaxMarked]
		*entry = LullMarkedCall{ID: c.ID, Step: lullSteps[c.Step]}
		copy(entry.To[:], server)
	}
}

// lullMarkOf is lullStepOf while some step is under way.
func lullMarkOf(gp *g, in *LullInbound, proven bool) uint8 {
	own := gp.lull.Record.Step
	if mark := lullSteps[uint8(own)]; mark != 0 && (own == mark|LullHeirs || own == mark && in == gp.lull.Serving) {
		return uint8(mark)
	}
	if proven && in.Token.Followed == uint16(lullSteps[uint8(in.Token.Followed)]) {
		return uint8(in.Token.Followed)
	}
	return 0
}

// LullCurrent returns the call that this goroutine is inside.
func LullCurrent() LullCall { return getg().lull.Record.Call }

// LullEnd ends the wait that LullBegin or LullResume started.
func LullEnd(outer LullCall) {
	gp := getg()
	gp.lull.Record.Call = outer
	gp.lull.Sheltered--
	lullMayFetch()
	LullPass()
}

// lullMayFetch notes that the process may get work which no call brings, as one that polls a queue does.
//
//go:nosplit
func lullMayFetch() {
	if lullCore.Fetches == 0 {
		atomic.Store64(&lullCore.Fetches, 1)
	}
}

// LullKeepOpen lets the call that this goroutine has begun outlast the wait, until LullClose.
func LullKeepOpen(sends bool) {
	gp := getg()
	r := gp.lull.Record
	if r.Call.ID == 0 {
		return
	}
	o := lullFreeEntry(r)
	o.Serving, o.Proven, o.Goroutine, o.Turn = r.Call.Serving, r.Call.Proven, gp.goid, r.Turn
	o.Opener, o.Sender, o.Shared, o.Relayed, o.Span = lullActor(gp), 0, 0, 0, r.Call.Span
	atomic.Store64(&o.ID, r.Call.ID)
	r.Call.Open, r.Call.Sends = o, sends
}

// lullFreeEntry goes on round the ring for a few entries, and makes it larger if all are in use.
func lullFreeEntry(r *LullRecord) *LullOpen {
	const looks = 4
	if r.Open == nil {
		o := new(LullOpen)
		o.Next, r.Open = o, o
	}
	for range looks {
		if r.Open = r.Open.Next; atomic.Load64(&r.Open.ID) == 0 {
			return r.Open
		}
	}
	o := &LullOpen{Next: r.Open.Next}
	r.Open.Next, r.Open = o, o
	return o
}

// LullClose ends an open call. Any goroutine may call it, any number of times.
func LullClose(call *LullCall) {
	if o := call.Open; o != nil && atomic.Load64(&o.ID) == call.ID {
		atomic.Cas64(&o.ID, call.ID, 0)
	}
}

// lullSendable returns the entry of a call that is still open for messages, or nil.
func lullSendable(call *LullCall) *LullOpen {
	if call.Sends && atomic.Load64(&call.Open.ID) == call.ID {
		return call.Open
	}
	return nil
}

// LullResume waits again on an open call.
func LullResume(call *LullCall) (outer LullCall) {
	gp := getg()
	gp.lull.Sheltered++
	r := gp.lull.Record
	if o := lullSendable(call); o != nil && gp.lull.Serving != call.Serving && lullActor(gp) != o.Opener {
		atomic.Store(&o.Shared, 1)
	}
	outer, r.Call = r.Call, *call
	return outer
}

// LullSend notes who sends a message on a stream. What proved the stream's request also
// proves its opener's first message. Only the handler's own goroutine proves any other.
func LullSend(call *LullCall) {
	o := lullSendable(call)
	if o == nil {
		return
	}
	gp := getg()
	r, actor := gp.lull.Record, lullActor(gp)
	first := atomic.Load64(&o.Sender) == 0 && atomic.Cas64(&o.Sender, 0, actor)
	switch {
	case atomic.Load64(&o.Sender) != actor:
		atomic.Store(&o.Shared, 1)
	case r.Handler, gp.lull.Acting, first && call.ID == uint64(r.Index)<<LullSequenceBits|uint64(r.Sequence) && o.Turn == r.Turn:
	case atomic.Load(&o.Relayed) == 0:
		atomic.Store(&o.Relayed, 1)
	}
}

// lullActor names the request that gp handles or was started by, or else gp itself.
func lullActor(gp *g) uint64 {
	if in := gp.lull.Serving; in != nil {
		return in.ID
	}
	return 1<<63 | gp.goid
}

// LullCarry gives this goroutine another's call, whose headers it is about to write.
func LullCarry(call *LullCall) {
	gp := getg()
	if call == nil && lullPrivateOf(gp).upload != nil {
		call = &lullNoCall
	}
	gp.lullCarried = call
}

// LullCarried takes that call, which is nil if there is none.
func LullCarried() (call *LullCall) {
	if call = (LullMessages{}).Carried(); call != nil {
		LullCarry(nil)
	}
	return call
}

// LullText encodes call's token in buf, which must not change afterwards.
func LullText(call *LullCall, buf *[LullTextLen]byte) string {
	var t LullToken
	t.Caller.Incarnation, t.Caller.Call, t.Step = lullCore.Incarnation, call.ID, call.Step
	if call.Proven {
		t.Tag = call.Serving.Token.Tag
		// Other requests may come to use a stream, and only its sender would know.
		// Above stands for a plain call, so it names nothing that came another way.
		if in := call.Serving; !call.Sends && call.ID&LullMessageBit == 0 && in.ID&(LullFlags&^(LullTraced|LullPicked)) == 0 {
			t.Above = in.Token.Caller
		}
		if call.Serving.ID&LullPicked != 0 {
			t.Pack(lullPicksOf(call.Serving), lullCore.TagKey, call.ID&LullMessageBit != 0)
		}
		if t.Tag != 0 {
			t.Tag = lullCore.TagKey.Mask(t.Tag, t.Caller)
		}
	} else if call.Serving == nil || !lullIsServed(call.Serving) { // a worker outlives the request that started it
		t.Followed = LullFromRoot
	}
	t.Encode(buf)
	return unsafe.String(&buf[0], len(buf))
}
