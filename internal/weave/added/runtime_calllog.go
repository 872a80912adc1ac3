//go:build ignore

package runtime

// The calls of tagged and picked requests are logged, while any breakpoint is set. See LullCallLog.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// lullLogLock guards all writes to the log.
var lullLogLock mutex

// A LullLog is the number of a call in the log. Its methods do nothing if that is zero, or has been forgotten.
type LullLog uint64

// LullMayLog is false if LullStartLog would return zero. It costs a load or two.
func LullMayLog() bool {
	return lullCore.Wanted&^LullWantsClearStacks|lullCore.Step != 0 && lullCore.Tags != 0 && getg().lull.Record.Logging == 0
}

// LullStartLog comes before a call whose context has a request, or none if that is nil. Unless it returns zero, Leave must follow.
func LullStartLog(named *LullInbound) LullLog {
	in, proven := lullClaim(getg(), named)
	if !proven || !lullIsChosen(in) {
		return 0
	}
	log := lullAddToLog(in, 0)
	getg().lull.Record.Logging = uint64(log)
	return log
}

// LullLogging returns what LullStartLog has, until Leave.
func LullLogging() LullLog { return LullLog(getg().lull.Record.Logging) }

// Leave says that this goroutine's next call is another.
func (LullLog) Leave() {
	getg().lull.Record.Logging = 0
	LullPass()
}

func lullCallLog() *LullCallLog { return (*LullCallLog)(unsafe.Pointer(lullCore.CallLog)) }

func lullAddToLog(in *LullInbound, id uint64) LullLog {
	call := LullLoggedCall{ID: id, Request: in.ID, Parent: in.Token.Caller, Start: nanotime()}
	if lullIsServed(in) {
		call.Since = min((*g)(unsafe.Pointer(in.Handler)).lull.Record.Asked.Since, call.Start)
	}
	if in.ID&LullHijacked != 0 { // its caller's request has ended
		call.Parent = LullLink{}
	}
	lock(&lullLogLock)
	if lullCore.CallLog == 0 { // outside the heap, whose size paces the collector
		lullCore.CallLog = uintptr(persistentalloc(unsafe.Sizeof(LullCallLog{}), 8, &memstats.other_sys))
	}
	all := lullCallLog()
	all.Count++
	call.Number = all.Count
	index := call.Number % LullMaxLogged
	atomic.Store64(&all.Calls[index].Number, 0)
	for kind := range LullTextKinds {
		all.Texts[index][kind].Size = 0
	}
	number := call.Number
	call.Number = 0
	all.Calls[index] = call
	atomic.Store64(&all.Calls[index].Number, number)
	unlock(&lullLogLock)
	return LullLog(number)
}

// change calls a function under the lock, if the log still has the call.
func (log LullLog) change(do func(*LullLoggedCall, *[LullTextKinds]LullExcerpt)) {
	if log == 0 {
		return
	}
	all, index := lullCallLog(), log%LullMaxLogged
	lock(&lullLogLock)
	if all.Calls[index].Number == uint64(log) && all.Calls[index].End == 0 {
		do(&all.Calls[index], &all.Texts[index])
	}
	unlock(&lullLogLock)
}

// lullLogID notes the ID of the call that is being logged. A retry has another.
func lullLogID(id uint64) {
	LullLogging().change(func(call *LullLoggedCall, _ *[LullTextKinds]LullExcerpt) { call.ID = id })
}

// Add appends to one of the call's texts.
func (log LullLog) Add(kind LullTextKind, text string) {
	log.change(func(_ *LullLoggedCall, texts *[LullTextKinds]LullExcerpt) {
		excerpt := &texts[kind]
		copy(excerpt.Bytes[min(excerpt.Size, LullExcerptLen):], text)
		atomic.Store64(&excerpt.Size, excerpt.Size+uint64(len(text)))
	})
}

// AddBytes is Add for a buffer.
func (log LullLog) AddBytes(kind LullTextKind, text []byte) {
	log.Add(kind, unsafe.String(unsafe.SliceData(text), len(text)))
}

// End adds to the call's status, and ends it. Nothing changes it after that.
func (log LullLog) End(status string) {
	if log == 0 {
		return
	}
	log.Add(LullStatus, status)
	now := nanotime()
	log.change(func(call *LullLoggedCall, _ *[LullTextKinds]LullExcerpt) { call.End = now })
}

// A LullSending is a message that a library has taken from the program.
type LullSending struct {
	LullCall
	log LullLog
}

// Log lists such a message among its request's calls.
func (call LullCall) Log(verb, subject string, body []byte) LullSending {
	if call.ID == 0 || !call.Proven || !lullIsChosen(call.Serving) || !LullMayLog() {
		return LullSending{LullCall: call}
	}
	log := lullAddToLog(call.Serving, call.ID)
	log.Add(LullOperation, verb+" "+subject)
	log.AddBytes(LullRequest, body)
	return LullSending{call, log}
}

// Finish with no error says that the message has been written. An error may come after that, and replaces it.
func (s LullSending) Finish(err error) {
	if err == nil || s.log == 0 {
		s.log.End("sent")
		return
	}
	all, index := lullCallLog(), s.log%LullMaxLogged
	lock(&lullLogLock)
	if all.Calls[index].Number == uint64(s.log) {
		all.Calls[index].End, all.Texts[index][LullStatus].Size = 0, 0
	}
	unlock(&lullLogLock)
	s.log.End(err.Error())
}
