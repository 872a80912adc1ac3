//go:build ignore

package runtime

// A handler that answers with an error passes a place for a breakpoint.

import (
	"internal/bytealg"
	"internal/runtime/atomic"
	"internal/stringslite"
	"unsafe"
)

// lullHasAnswers is set once any goroutine has a LullAnswer.
var lullHasAnswers bool

func lullWantsErrors() bool { return lullCore.Wanted&LullWantsErrors != 0 }

// LullAwaitsErrors reports whether a failure of this goroutine's request is of any use.
func LullAwaitsErrors() bool { return lullWantsErrors() && getg().lull.Serving != nil }

// AwaitsOwnErrors is LullAwaitsErrors for a goroutine that runs a handler whose reply is its request's.
func (LullMessages) AwaitsOwnErrors() bool {
	gp := getg()
	return LullAwaitsErrors() && lullRunsHandler(gp) && !lullPrivateOf(gp).isInsideCall
}

// SetInsideCall says whether this goroutine runs a handler for a request that the program has made itself. It returns what was said before.
func (LullMessages) SetInsideCall(is bool) (before bool) {
	own := lullPrivateOf(getg())
	before, own.isInsideCall = own.isInsideCall, is
	return before
}

func lullRunsHandler(gp *g) bool { return gp.lull.Record.Handler || gp.lull.Acting }

// lullMayAnswer reports whether this goroutine should note its errors. A pool's worker serves no request, and yet may answer one.
func lullMayAnswer() bool {
	gp := getg()
	return lullWantsErrors() && (gp.lull.Serving != nil || gp.lull.Sheltered == 0)
}

// lullAnswer returns this goroutine's own. No other goroutine touches it.
func lullAnswer() *LullAnswer {
	gp := getg()
	r, id := gp.lull.Record, uint64(0)
	if r.Answer == nil {
		r.Answer, lullHasAnswers = new(LullAnswer), true
	}
	if gp.lull.Serving != nil {
		id = gp.lull.Serving.ID
	}
	if r.Answer.For != id {
		*r.Answer = LullAnswer{For: id}
	}
	return r.Answer
}

// LullKeepRequest notes the server's value for this goroutine's request. A breakpoint may be set before that fails.
func LullKeepRequest(request any) {
	if r := lullPrivateOf(getg()); r.Handler {
		r.request = request
	}
}

// A lullComplaint is what any goroutine has told a request's handler of its failure. It never changes.
type lullComplaint struct {
	// LullAnswer is one that was given with this code, and that the handler's goroutine will send. It has Failed instead once the failure is reported.
	LullAnswer
	code int
	// isNested says that a gRPC server inside the handler has reported the status in the trailers.
	isNested bool
}

// lullTell leaves a complaint with a request's handler, unless that request's failure has been reported. It returns the one before, if that was for the same request.
func lullTell(in *LullInbound, complaint *lullComplaint) (before lullComplaint) {
	slot := &lullPrivateOf((*g)(unsafe.Pointer(in.Handler))).complaint
	for complaint.For = in.ID; ; {
		old := slot.Load()
		if before = (lullComplaint{}); old != nil && old.For == in.ID {
			before = *old
		}
		if before.Failed || slot.CompareAndSwap(old, complaint) {
			return before
		}
	}
}

// LullComplain notes the text that will follow an HTTP status.
func LullComplain(code int, text string) {
	if !lullIsServerError(code) || !lullMayAnswer() {
		return
	}
	answer := lullAnswer()
	answer.Complaint, lullPrivateOf(getg()).complainedWith = text, 0
	if gp := getg(); gp.lull.Acting && lullIsServed(gp.lull.Serving) {
		lullTell(gp.lull.Serving, &lullComplaint{LullAnswer: *answer, code: code})
	}
}

// LullComplained says that the text has been written, perhaps to a buffer. From now on it goes only with its own status.
func LullComplained(code int) {
	gp := getg()
	if !lullHasAnswers || gp.lull.Record.Answer == nil || !lullIsServerError(code) {
		return
	}
	if lullPrivateOf(gp).complainedWith = uint16(code); !lullRunsHandler(gp) { // a worker's next status may be for another request
		gp.lull.Record.Answer.Complaint = ""
	}
}

// MadeError notes where this goroutine has made an error. A handler that returns one has left that line by the time it is answered.
func (LullMessages) MadeError(text string) {
	if lullMayAnswer() {
		lullNoteError(text)
	}
}

func lullNoteError(text string) {
	made := &lullAnswer().Made
	if text != "" && !getg().m.hasCgoOnStack() { // C need not keep frame pointers
		copy(made[:], made[1:])
		last := &made[len(made)-1]
		*last = LullMadeError{Text: text}
		fpTracebackPCs(unsafe.Pointer(getfp()), last.Returns[:])
	}
}

// placeOf returns the line of the program's own code that made a message's error, or the innermost one that this wraps. It is "" if there is none.
func (answer *LullAnswer) placeOf(message string) (place string) {
	for i := len(answer.Made) - 1; i >= 0; i-- {
		made := &answer.Made[i]
		before, ends := stringslite.CutSuffix(message, made.Text)
		isWrapped := stringslite.HasSuffix(before, ": ") || stringslite.HasSuffix(before, "desc = ") // as gRPC prints a status
		if made.Text == "" || !ends || !isWrapped && (before != "" || place != "") {
			continue
		}
		if line := lullOwnLine(made.Returns[:]); line != "" {
			place, message = line, made.Text
		}
	}
	return place
}

// lullOwnLine returns the innermost place among some return addresses that is in the program's own code, or "".
func lullOwnLine(returns []uintptr) string {
	folderOf := func(path string) string { return path[:bytealg.LastIndexByteString(path, '/')+1] }
	parentOf := func(path string) string { return folderOf(stringslite.TrimSuffix(folderOf(path), "/")) }
	_, here, _, _ := Caller(0)
	for _, pc := range returns {
		function := findfunc(pc)
		if !function.valid() {
			break
		}
		for inlined, call := newInlineUnwinder(function, pc-1); call.valid(); call = inlined.next(call) {
			file, line := inlined.fileLine(call)
			if folder := folderOf(file); folder != "" && !lullIsStandard(folder, parentOf(here)) && !lullIsDependency(folder) {
				return file[len(parentOf(file)):] + ":" + lullDecimal(line)
			}
		}
	}
	return ""
}

func lullDecimal(number int) string {
	last := "0123456789"[number%10:][:1]
	if number < 10 {
		return last
	}
	return lullDecimal(number/10) + last
}

func lullIsServerError(code int) bool { return code >= 500 && code < 600 }

// LullAnswerHTTP is called with the status of a reply, and its text if that is known.
func LullAnswerHTTP(code int, text string) {
	if lullIsServerError(code) && LullAwaitsErrors() {
		LullFail(code, lullDecimal(code), text)
	}
}

// A LullServer is the goroutine on which a server calls a handler. A response has it, so that any goroutine which writes that finds its request.
type LullServer struct{ gp *g }

// LullThisServer returns this goroutine.
func LullThisServer() LullServer { return LullServer{getg()} }

// Answer is called with the status of the response.
func (s LullServer) Answer(code int) {
	if !lullIsServerError(code) || !lullWantsErrors() || s.gp == nil {
		return
	}
	if in := lullServingOf(s.gp); in != nil {
		lullFail(in, code, lullDecimal(code), "")
	}
}

func lullServingOf(gp *g) *LullInbound {
	return (*LullInbound)(atomic.Loadp(unsafe.Pointer(&gp.lull.Serving)))
}

// FailHTTP is LullFail for a call's error that is sent as any HTTP status.
func (LullMessages) FailHTTP(code int, message string) { LullFail(code, lullDecimal(code), message) }

// FailRPC is LullFail for a gRPC status.
func (LullMessages) FailRPC(code int, message string) { LullFail(code, lullCodeName(code), message) }

func lullCodeName(code int) string {
	names := [...]string{
		"OK", "Canceled", "Unknown", "InvalidArgument", "DeadlineExceeded", "NotFound", "AlreadyExists", "PermissionDenied", "ResourceExhausted",
		"FailedPrecondition", "Aborted", "OutOfRange", "Unimplemented", "Internal", "Unavailable", "DataLoss", "Unauthenticated",
	}
	if code < len(names) {
		return names[code]
	}
	return "Code(" + lullDecimal(code) + ")"
}

// LullFailByTrailer is FailRPC for a status that this goroutine's handler has left in its reply.
func LullFailByTrailer(code int, message string) {
	if !lullIsFailedNested(getg().lull.Serving) {
		LullMessages{}.FailRPC(code, message)
	}
}

// lullIsFailedNested reports whether LullFailNested has been called for a request.
func lullIsFailedNested(in *LullInbound) bool {
	handler := (*g)(unsafe.Pointer(in.Handler))
	if handler == nil {
		return false
	}
	told := lullPrivateOf(handler).complaint.Load()
	return told != nil && told.For == in.ID && told.isNested
}

// LullFailNested says that a gRPC server inside a request's handler has reported its own failure.
func LullFailNested(outer *LullInbound) {
	if lullIsServed(outer) {
		lullTell(outer, &lullComplaint{isNested: true})
	}
}

// LullFail reports the failure of this goroutine's request. LullAwaitsErrors must be true.
func LullFail(code int, name, message string) { lullFail(getg().lull.Serving, code, name, message) }

// LullAwaitsErrorOf reports whether a failure of a request is of any use, and whether this goroutine is its handler.
func LullAwaitsErrorOf(in *LullInbound) (awaits, isHandler bool) {
	return lullWantsErrors() && in != nil, in != nil && in.Handler == uintptr(unsafe.Pointer(getg()))
}

// LullFailFor is LullFail for any request.
func LullFailFor(in *LullInbound, code int, name, message string) { lullFail(in, code, name, message) }

// lullFail reports a request's failure, once, on whichever goroutine answers it.
//
//go:noinline
func lullFail(in *LullInbound, code int, name, message string) {
	handler := (*g)(unsafe.Pointer(in.Handler))
	if handler == nil {
		return
	}
	asked, request := handler.lull.Record.Asked, lullPrivateOf(handler).request
	if lullServingOf(handler) != in { // it has returned, and may have been changing those two
		return
	}
	told := lullTell(in, &lullComplaint{LullAnswer: LullAnswer{Failed: true}})
	if told.Failed {
		return
	}
	gp, answer := getg(), lullAnswer()
	if told.code == code && gp == handler {
		answer = &told.LullAnswer
	} else if with := int(lullPrivateOf(gp).complainedWith); with != 0 && with != code {
		answer.Complaint = ""
	}
	// The response proves whom this goroutine works for, whatever it did before. So the hit has that request's tag, picks and callers.
	was, wasHandler := gp.lull, gp.lull.Record.Handler
	if gp != handler {
		gp.lull.Serving, gp.lull.Tag, gp.lull.Acting, gp.lull.Record.Handler = in, in.Token.Tag, true, false
	}
	if message == "" {
		message = answer.Complaint
	}
	const longest = 200
	var summary [4 * longest]byte // on the stack, where even a late agent finds it
	size := 0
	add := func(separator, text string) {
		if size > 0 && text != "" {
			size += copy(summary[size:], separator)
		}
		kept := min(len(text), longest)
		for kept < len(text) && kept > longest-3 && text[kept]&0xC0 == 0x80 { // inside a character of UTF-8
			kept--
		}
		size += copy(summary[size:], text[:kept])
		if len(text) > longest {
			size += copy(summary[size:], "…")
		}
	}
	add("", asked.Verb)
	add(" ", asked.Path)
	add(": ", name)
	add(": ", message)
	if place := answer.placeOf(message); place != "" {
		add(", made at ", place)
	} else {
		add("; its handler is ", lullHandlerName()) // which has returned, so the stack lacks it
	}
	lullHandlerError(unsafe.String(&summary[0], size), code, message, asked.Path, request)
	if gp != handler {
		gp.lull.Serving, gp.lull.Tag, gp.lull.Acting, gp.lull.Record.Handler = was.Serving, was.Tag, was.Acting, wasHandler
	}
	answer.Complaint = ""
}

// lullHandlerError is a place for a breakpoint.
//
//go:noinline
func lullHandlerError(summary string, code int, message, path string, request any) {
	KeepAlive(&summary)
	KeepAlive(&code)
	KeepAlive(&message)
	KeepAlive(&path)
	KeepAlive(&request)
}
