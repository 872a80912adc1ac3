//go:build ignore

package runtime

import (
	"internal/runtime/atomic"
	"unsafe"
)

const lullGatePoll = 500e3 // nanoseconds

var (
	lullGated        [LullMaxGated]uint64
	lullTaggedInside LullTagSet
)

// lullNoteTagger remembers that a caller in the fleet adds a tag. It would feel a wait at the gate, so stops for that
// tag keep the horizon engaged. A caller that has a caller of its own is a service, which may add anybody's tag.
func lullNoteTagger(from *LullToken, tag uint32) {
	word, bit := lullTaggedInside.Place(tag)
	if from.Caller.Call == 0 || atomic.Load(word)&bit != 0 {
		return
	}
	atomic.Or(word, bit)
	if from.Above.Call != 0 {
		for i := range lullTaggedInside {
			atomic.Store(&lullTaggedInside[i], ^uint32(0))
		}
	}
}

// lullAwaitStops keeps a request that some breakpoint waits for from its handler, until a hit could stop the fleet.
func lullAwaitStops(in *LullInbound) {
	gate := &lullCore.Gate
	key, early := lullGateKeyOf(in)
	if key == 0 {
		return
	}
	atomic.Store64((*uint64)(unsafe.Pointer(gate.Knock)), key)
	lullRing((*uint32)(unsafe.Pointer(gate.Bell)))
	if early && in.Token.Caller.Call != 0 || LullViaOf(in.ID) == LullViaProposal {
		return
	}
	for nanotime() < atomic.Loadint64((*int64)(unsafe.Pointer(gate.Opens))) {
		timeSleep(lullGatePoll)
	}
}

// lullGateKeyOf returns zero if the gate has no key of the request's.
func lullGateKeyOf(in *LullInbound) (found uint64, early bool) {
	tag := LullKeyOfTag(in.Token.Tag)
	trace := tag
	if in.ID&LullTraced != 0 {
		trace = LullKeyOfTrace((*LullTracedInbound)(unsafe.Pointer(in)).Trace)
	}
	for _, key := range lullGated[:min(atomic.Load64(&lullCore.Gate.Count), LullMaxGated)] {
		if key == tag || key == trace {
			return key, false
		}
		if key == tag+LullEarlyKey || key == trace+LullEarlyKey {
			found = key - LullEarlyKey
		}
	}
	return found, true
}
