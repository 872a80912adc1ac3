//go:build ignore

package runtime

// The life of a message, which its sender need not wait for: in a queue, or in a replicated log.
// A token changes what a broker carries and stores, so only the messages of requests that a user follows get one.

import (
	"internal/runtime/atomic"
	"unsafe"
)

// LullMessages has the hooks for libraries of messages. Few of those import the runtime, so they reach this as sync.Lull.
type LullMessages struct{}

// A LullContext is a context.Context, or nil.
type LullContext = interface{ Value(key any) any }

var lullOutboxLock mutex

// MayMark is false if Send is sure to do nothing. It costs a few loads.
func (LullMessages) MayMark() bool { return lullCore.Wanted|lullCore.Step|lullCore.Tags != 0 }

// HasSent reports whether any message has had a token.
func (LullMessages) HasSent() bool { return lullCore.Outbox != nil }

// Send notes that this goroutine sends a message. The call's ID is zero unless it is followed.
func (m LullMessages) Send(ctx LullContext) LullCall { return lullCopySender(m.note(ctx, false)) }

// Request is Send for a token that is neither stored nor counted. The call has an ID if any breakpoint could use that.
func (m LullMessages) Request(ctx LullContext) LullCall {
	return lullCopySender(m.note(ctx, lullCore.Wanted&LullWantsAll != 0))
}

// IsFollowed reports whether a user has tagged or picked the call's request, has named its trace, or steps through it.
func (call LullCall) IsFollowed() bool {
	return call.Step != 0 || call.Proven && lullIsFollowed(call.Serving)
}

// Carry lets the hooks that this goroutine passes next know whose messages it sends. Nil ends that.
func (LullMessages) Carry(call *LullCall) { LullCarry(call) }

// Carried returns what Carry was given.
func (LullMessages) Carried() *LullCall {
	if call := getg().lullCarried; call != &lullNoCall {
		return call
	}
	return nil
}

func lullCopySender(call LullCall) LullCall {
	if call.Proven && lullIsAwaited(call.Serving) && lullMayCopy() {
		lullStepIn(call.ID)
	}
	return call
}

// lullCopiesUntil is the time at which the copies so far would have been made, at the steady rate.
var lullCopiesUntil atomic.Int64

// lullMayCopy rations the copies of senders, each of which keeps its goroutine waiting.
func lullMayCopy() bool {
	const interval, burst = 200e6, 8 // nanoseconds, and copies
	now, until := nanotime(), lullCopiesUntil.Load()
	return until-now < burst*interval && lullCopiesUntil.CompareAndSwap(until, max(until, now)+interval)
}

func (m LullMessages) note(ctx LullContext, anyRequest bool) (call LullCall) {
	gp := getg()
	if !m.MayMark() || gp.lull.Sheltered != 0 {
		return call
	}
	in, proven := lullClaim(gp, lullNamedFor(gp, ctx))
	call = LullCall{Serving: in, LullCallTraits: LullCallTraits{Step: lullStepOf(gp, in, proven), Proven: proven}}
	if !anyRequest && !call.IsFollowed() {
		return LullCall{}
	}
	box := lullOutbox()
	number := atomic.Xadd64(&box.Count, 1) % LullStepped
	if call.Step != 0 {
		number = LullSteppedNumber(number, lullSteps[call.Step])
	}
	id := LullMessageBit | lullNoteStack(box)<<LullNumberBits | number
	note := &box.Notes[number%LullMaxNotes]
	atomic.Store64(&note.ID, 0)
	note.Serving, note.Sender, note.Proven, note.Handles = in, uintptr(unsafe.Pointer(gp)), proven, gp.lull.Record.Handler
	atomic.Store64(&note.ID, id)
	if call.ID = id; call.Step != 0 {
		lullMarked[atomic.Xadd64(&lullCore.Marks, 1)%LullMaxMarked] = LullMarkedCall{ID: id, Step: lullSteps[call.Step]}
	}
	return call
}

func lullOutbox() *LullOutbox {
	if atomic.Loadp(unsafe.Pointer(&lullCore.Outbox)) == nil {
		box := new(LullOutbox)
		lock(&lullOutboxLock)
		if lullCore.Outbox == nil {
			atomicstorep(unsafe.Pointer(&lullCore.Outbox), unsafe.Pointer(box))
		}
		unlock(&lullOutboxLock)
	}
	return lullCore.Outbox
}

// lullNoteStack returns the index of this goroutine's stack in the outbox, or zero if it cannot be kept.
//
//go:noinline
func lullNoteStack(box *LullOutbox) uint64 {
	const looks = 32
	if getg().m.hasCgoOnStack() { // C need not keep frame pointers
		return 0
	}
	var returns [LullStackDepth]uintptr
	depth, hash := fpTracebackPCs(unsafe.Pointer(getfp()), returns[:]), uint64(0)
	for _, pc := range returns[:depth] {
		hash = (hash ^ hash>>32 ^ uint64(pc)) * lullOdd
	}
	hash |= 1
	for i := range uint64(looks) {
		index := (hash>>32+i)%(LullMaxStacks-1) + 1
		stack := &box.Stacks[index]
		if atomic.Load64(&stack.Hash) == 0 && atomic.Cas64(&stack.Hash, 0, hash) {
			copy(stack.Returns[1:], returns[1:])
			atomic.Storeuintptr(&stack.Returns[0], returns[0])
		}
		if atomic.Load64(&stack.Hash) == hash {
			return index
		}
	}
	return 0
}

// Awaited returns the message that this goroutine has begun to wait on or carries, or else a new one.
func (m LullMessages) Awaited() LullCall {
	if call := &getg().lull.Record.Call; call.ID&LullMessageBit != 0 {
		return *call
	}
	if call := m.Carried(); call != nil {
		return *call
	}
	return m.Send(nil)
}

// Await begins a wait for the answer to a message, which need have no ID. Its result is for End.
func (call LullCall) Await() (outer LullCall) { return LullResume(&call) }

// End ends that wait.
func (outer LullCall) End() { LullEnd(outer) }

// Text returns the token of a message that has an ID.
func (call LullCall) Text() []byte {
	text := new([LullTextLen]byte)
	LullText(&call, text)
	return text[:LullShortLen:LullShortLen]
}

// SetStoring says whether this goroutine is inside a publish that a stream will acknowledge or refuse. It returns what was said before.
func (LullMessages) SetStoring(stores bool) (before bool) {
	r := getg().lull.Record
	before, r.Stores = r.Stores, stores
	return before
}

// IsStoring returns what SetStoring was told.
func (LullMessages) IsStoring() bool { return getg().lull.Record.Stores }

// HoldReply delays the answer to this goroutine's message while the agent reads its senders.
func (LullMessages) HoldReply() { LullHold(nil) }

// A LullMessage is what a message came with. It never changes. A nil one is no work of its own, as a reply is not.
type LullMessage LullTracedInbound

// lullUnmarked is each message that came with nothing.
var lullUnmarked LullMessage

// Propose is Request for an entry of a replicated log. The message is nil if the call has no ID.
func (m LullMessages) Propose(ctx LullContext) (LullCall, *LullMessage) {
	call := m.note(ctx, lullCore.Wanted&LullWantsAll != 0)
	call.Log("propose", "an entry", nil).Finish(nil)
	return call, lullProposal(&call)
}

// lullProposal returns a message that stays in this process, or nil.
func lullProposal(call *LullCall) *LullMessage {
	if call.ID == 0 {
		return nil
	}
	m := new(LullMessage)
	m.Request.ID, m.Request.Token.Caller, m.Request.Token.Step = LullViaProposal.Flags(), LullLink{lullCore.Incarnation, call.ID}, call.Step
	if in := call.Serving; call.Proven {
		if m.Request.Token.Tag = in.Token.Tag; in.ID&LullTraced != 0 {
			m.Request.ID, m.Trace = m.Request.ID|LullTraced, (*LullTracedInbound)(unsafe.Pointer(in)).Trace
		}
		if in.ID&LullPicked != 0 {
			m.Request.ID, m.Picks = m.Request.ID|LullPicked, *lullPicksOf(in)
		}
	}
	return m
}

// OrUnmarked is for an entry that may have been proposed elsewhere, or with no token.
func (m *LullMessage) OrUnmarked() *LullMessage {
	if m == nil {
		return &lullUnmarked
	}
	return m
}

// A LullReceipt gathers the headers of a message that has come in.
type LullReceipt struct {
	token  LullToken
	labels LullLabels
	isRead bool
	picker *LullPicker // nil unless there are headers and selectors
}

// Read takes one header, and reports whether it is a token, which the program must not see.
func (r *LullReceipt) Read(name string, value []byte) (isToken bool) {
	if !LullActive() {
		return false
	}
	text := unsafe.String(unsafe.SliceData(value), len(value))
	if lullCore.Selectors.Count != 0 && name != LullField {
		if r.picker == nil {
			r.picker = new(LullPicker)
			r.picker.Selectors, r.isRead = &lullCore.Selectors, true
		}
		r.picker.Header(name, text)
	}
	switch name {
	case LullField, LullHeader:
		if isToken = r.token.DecodeShort(text); !isToken {
			return false
		}
		r.token.Tag = lullCore.TagKey.Mask(r.token.Tag, r.token.Caller)
	case LullTagField, LullTagHeader:
		r.labels.Read(LullTagField, text)
	case LullBaggageField, LullBaggageHeader:
		r.labels.Read(LullBaggageField, text)
	case LullTraceField, LullTraceHeader:
		r.labels.Read(LullTraceField, text)
	default:
		return false
	}
	r.isRead = true
	return isToken
}

// Forwarded notes that something without hooks has passed the token on.
func (r *LullReceipt) Forwarded() { r.token.Forwarded = true }

// Message returns what the headers said. A request is a message whose sender waits for the receiver's answer.
func (r *LullReceipt) Message(isRequest bool) *LullMessage {
	if !LullActive() {
		return nil
	}
	if LullAccepted(); !r.isRead {
		return &lullUnmarked
	}
	// Whether a message has a token depends on others' breakpoints, so its own headers count either way.
	picks := r.token.Unpack(lullCore.TagKey)
	if r.picker != nil {
		picks.AddAll(r.picker.Picks())
	}
	r.token.Tag = r.labels.Tag(r.token.Tag)
	isTraced := r.labels.Trace != LullTraceID{}
	if r.token == (LullToken{}) && !isTraced && picks == (LullPicks{}) {
		return &lullUnmarked
	}
	m := &LullMessage{Request: LullInbound{Token: r.token}, Trace: r.labels.Trace, Picks: picks}
	if !isRequest {
		m.Request.ID = LullViaQueue.Flags()
	}
	if picks != (LullPicks{}) {
		m.Request.ID |= LullPicked
	}
	if isTraced {
		m.Request.ID |= LullTraced
		atomic.Store64(&lullCore.Traces, 1)
	}
	return m
}

// Take makes this goroutine the message's handler, until it resumes the work that it had before.
func (m *LullMessage) Take() {
	switch state := &getg().lull; {
	case m == nil:
	case m == &lullUnmarked && state.Serving == nil:
		state.Jobs |= LullInTurn
	default:
		lullTake(m)
	}
}

// Doubt ends this goroutine's work on any other message, since it has turned to this one too.
func (m *LullMessage) Doubt() {
	if in := getg().lull.Serving; m != nil && in != nil && !m.isAlike(in) {
		lullDrop()
	}
}

// isAlike reports whether a request has the message's sender and labels.
func (m *LullMessage) isAlike(in *LullInbound) bool {
	return in.ID&LullTaken != 0 && in.Token.Caller == m.Request.Token.Caller && in.Token.Tag == m.Request.Token.Tag &&
		(*LullTracedInbound)(unsafe.Pointer(in)).Trace == m.Trace && *lullPicksOf(in) == m.Picks
}

func lullTake(m *LullMessage) {
	gp := getg()
	r, before := gp.lull.Record, gp.lull.Serving
	hadMessage := before != nil && before.ID&LullTaken != 0
	if (r.Handler || gp.lull.Acting) && !hadMessage { // a server's handler stays with its own request
		return
	}
	switch gp.lull.Jobs |= LullInTurn; {
	case hadMessage && r.Handler && m.isAlike(before):
	case m == &lullUnmarked && hadMessage:
		lullTurnTo(gp, nil)
		r.Handler = false
	case m == &lullUnmarked && lullIsServed(before):
	default: // an unmarked message comes here if the request that started gp has ended, whose context must not pass for the message's
		taken := new(LullTracedInbound)
		if *taken = LullTracedInbound(*m); m == &lullUnmarked {
			taken.Request.ID = LullViaQueue.Flags()
		}
		taken.Request.ID |= LullTaken
		r.Turn++
		lullHandle(gp, &taken.Request)
		LullStepIn()
	}
}

// A LullWork is what a goroutine is doing.
type LullWork struct {
	Serving *LullInbound
	inTurn  bool
}

// Work returns what Resume needs.
func (LullMessages) Work() LullWork { return lullWork() }

// Resume ends the work on any message that was taken since Work.
func (LullMessages) Resume(before LullWork) { lullResume(before) }

// These are for the program's own code. See package turns.

//go:linkname lullWork
func lullWork() LullWork {
	state := &getg().lull
	return LullWork{state.Serving, state.Jobs&LullInTurn != 0}
}

// lullTook marks the place for a breakpoint on a function that takes its message as it begins.
//
//go:linkname lullTook
func lullTook() {}

//go:linkname lullTakeAny
func lullTakeAny(message any) { lullMessageIn(message).Take() }

//go:linkname lullDoubtAny
func lullDoubtAny(message any) { lullMessageIn(message).Doubt() }

func lullMessageIn(message any) *LullMessage {
	if m, ok := message.(interface{ LullMessage() *LullMessage }); ok {
		return m.LullMessage()
	}
	return nil
}

// lullDrop ends the work on any message.
//
//go:linkname lullDrop
func lullDrop() {
	if in := getg().lull.Serving; in != nil && in.ID&LullTaken != 0 {
		lullTake(&lullUnmarked)
	}
}

//go:linkname lullResume
func lullResume(work LullWork) {
	gp, before := getg(), work.Serving
	if gp.lull.Jobs &^= LullInTurn; work.inTurn {
		gp.lull.Jobs |= LullInTurn
	}
	if gp.lull.Serving == before {
		return
	}
	if p := gp._panic; p != nil && !p.goexit && !p.recovered && gp.lull.Serving != nil && !p.deferreturn {
		// A stop on the panic should still find the message, so this ends only as that is recovered.
		p.lull.leftMessage, p.lull.before = true, before
		return
	}
	LullHold(nil)
	lullReturnTo(gp, before)
}

func lullReturnTo(gp *g, before *LullInbound) {
	r := gp.lull.Record
	lullTurnTo(gp, before)
	tookIt := before != nil && before.ID&LullTaken != 0 && before.Handler == uintptr(unsafe.Pointer(gp)) && uint32(before.ID) != lullPrivateOf(gp).endedTurn
	r.Handler, r.Spawned = tookIt, true
}

// Turn names this goroutine and the work that it is on.
func (LullMessages) Turn() uint64 {
	r := getg().lull.Record
	return uint64(r.Index)<<32 | uint64(r.Turn)
}
