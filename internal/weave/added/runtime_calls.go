//go:build ignore

package runtime

// The life of inbound and outbound calls. The exported functions are for the
// hooks in other packages. They live here because the runtime alone can reach
// a g, and because the race detector does not watch it.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// lullCore must stay statically initialised: lull reads it from the executable.
var lullCore = LullCore{
	Magic:            [16]byte{'l', 'u', 'l', 'l', ' ', 'c', 'a', 'l', 'l', ' ', 'r', 'e', 'c', 'o', 'r', 'd'},
	Version:          LullVersion,
	StateOffset:      uint64(unsafe.Offsetof(g{}.lull)),
	GoidOffset:       uint64(unsafe.Offsetof(g{}.goid)),
	ParentGoidOffset: uint64(unsafe.Offsetof(g{}.parentGoid)),
	StatusOffset:     uint64(unsafe.Offsetof(g{}.atomicstatus)),
	AllGs:            &allgptr,
	AllGCount:        &allglen,
}

const (
	lullHoldLimit = 20e6 // nanoseconds
	lullHoldPoll  = 200e3
)

// lullNewRecord pads a record so that it shares no line of the cache with another.
func lullNewRecord() *LullRecord {
	const line = 64
	return &new(struct {
		record LullRecord
		_      [(line - unsafe.Sizeof(LullRecord{})%line) % line]byte
	}).record
}

// LullKey is the context key of a *LullInbound.
type LullKey struct{}

// LullActive reports whether the process runs under lull.
func LullActive() bool { return lullCore.Incarnation != 0 }

// LullAccepted notes that work can now come from outside the process.
func LullAccepted() {
	if lullCore.Serves == 0 && LullActive() {
		atomic.Store64(&lullCore.Serves, 1)
	}
}

// LullIsHandler reports whether a server has called a handler on this goroutine.
func LullIsHandler() bool { return getg().lull.Record.Handler != 0 }

// LullServe makes this goroutine the handler of in, which is on the heap.
func LullServe(in *LullInbound) {
	LullAccepted()
	gp := getg()
	r := gp.lull.Record
	r.Requests++
	in.Seal = uintptr(unsafe.Pointer(in)) ^ LullSeal
	in.ID = (uint64(r.Index)+1)<<32 | uint64(r.Requests)
	in.Handler = uintptr(unsafe.Pointer(gp))
	gp.lull.Serving, gp.lull.Tag, gp.lull.Sender, gp.lull.Sheltered = in, in.Token.Tag, lullSenderOf(in), 0
	r.Handler, r.Parent, r.Born, r.Spawned, r.Messages = 1, 0, 0, 0, 0
}

// LullStepIn stops whoever is stepping into the call that this goroutine handles.
func LullStepIn() {
	if getg().lull.Serving.Token.Step {
		lullStepIn()
	}
}

// lullStepIn is a place for a breakpoint.
//
//go:noinline
func lullStepIn() {}

// LullServed is deferred with whether LullServe was called.
func LullServed(served bool) {
	gp := getg()
	// A panic ends the goroutine, and a stop on it should still find the callers.
	if !served || gp._panic != nil {
		return
	}
	LullHold(nil)
	gp.lull.Record.Handler = 0
	lullLoseRequest(gp)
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
	if atomic.Load64(hold) != in.ID {
		return
	}
	for limit := nanotime() + lullHoldLimit - lullHoldPoll; atomic.Load64(hold) == in.ID && nanotime() < limit; {
		timeSleep(lullHoldPoll)
	}
	atomic.Cas64(hold, in.ID, 0)
}

// LullNeedsContext reports whether a call's context could name a request that
// matters more than this goroutine's.
func LullNeedsContext() bool { return lullCore.Serves != 0 && getg().lull.Record.Handler == 0 }

// LullBegin starts an outbound call for request in, or for this goroutine's if
// in is nil. Its result is for LullEnd.
func LullBegin(in *LullInbound, stream *LullStream) (outer LullCall) {
	gp := getg()
	gp.lull.Sheltered++
	s := gp.lull.Record
	outer = s.Call
	if !LullActive() || s.Index >= 1<<LullRecordBits {
		s.Call.ID = 0
		return outer
	}
	sure := in != nil || s.Handler != 0
	if in == nil {
		in = gp.lull.Serving
	}
	s.Sequence = s.Sequence%(1<<LullSequenceBits-1) + 1
	id := uint64(s.Index)<<LullSequenceBits | uint64(s.Sequence)
	step := s.Step == gp.goid
	if step {
		s.Step, s.Stepped = 0, id
	}
	if stream != nil {
		stream.Opener = lullActor(gp)
	}
	s.Call.ID, s.Call.Serving, s.Call.Stream, s.Call.Step, s.Call.Sure = id, in, stream, step, sure
	return outer
}

// LullCurrent returns the call that this goroutine is inside.
func LullCurrent() LullCall { return getg().lull.Record.Call }

// LullResume waits again on a call that has begun: a stream or a response body.
func LullResume(call *LullCall) (outer LullCall) {
	gp := getg()
	gp.lull.Sheltered++
	s := gp.lull.Record
	if call.Stream != nil && gp.lull.Serving != call.Serving && lullActor(gp) != call.Stream.Opener {
		atomic.Store(&call.Stream.Shared, 1)
	}
	outer, s.Call = s.Call, *call
	return outer
}

// LullCarry gives this goroutine another's call, whose headers it is about to write.
func LullCarry(call *LullCall) { getg().lullCarried = call }

// LullCarried takes that call, which is nil if there is none.
func LullCarried() (call *LullCall) {
	gp := getg()
	call, gp.lullCarried = gp.lullCarried, nil
	return call
}

// LullEnd ends the wait that LullBegin or LullResume started.
func LullEnd(outer LullCall) {
	gp := getg()
	gp.lull.Record.Call = outer
	gp.lull.Sheltered--
}

// LullSend notes who sends a message on a stream.
func LullSend(stream *LullStream) {
	actor := lullActor(getg())
	if atomic.Load64(&stream.Sender) != actor && !atomic.Cas64(&stream.Sender, 0, actor) {
		atomic.Store(&stream.Shared, 1)
	}
}

// lullActor names the piece of work that gp is doing: its request, or else the
// goroutine itself since it was last handed something.
func lullActor(gp *g) uint64 {
	if in := gp.lull.Serving; in != nil {
		return in.ID
	}
	const handoffBits = 20
	return 1<<63 | gp.goid<<handoffBits | uint64(gp.lull.Record.Handoffs)&(1<<handoffBits-1)
}

// LullDecode is t.Decode for text in a buffer.
func LullDecode(t *LullToken, text []byte) bool {
	return t.Decode(unsafe.String(unsafe.SliceData(text), len(text)))
}

// LullText encodes call's token in buf, which must not change afterwards.
func LullText(call *LullCall, buf *[LullTextLen]byte) string {
	var t LullToken
	t.Caller.Incarnation, t.Caller.Call, t.Step = lullCore.Incarnation, call.ID, call.Step
	if in := call.Serving; in != nil {
		t.Tag = in.Token.Tag
		// Other requests may come to use a stream, and only its sender would know.
		// Only a reader of its frames can tell whether an heir still works for in.
		if call.Stream == nil && call.Sure {
			t.Above = in.Token.Caller
		}
	}
	t.Encode(buf)
	return unsafe.String(&buf[0], len(buf))
}
