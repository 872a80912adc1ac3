//go:build ignore

package runtime

// A handler that answers with an error passes a place for a breakpoint.

import (
	"internal/bytealg"
	"internal/stringslite"
	"unsafe"
)

// lullHasAnswers is set once any goroutine has a LullAnswer.
var lullHasAnswers bool

// LullAwaitsErrors reports whether the other functions here are of any use.
func LullAwaitsErrors() bool {
	return lullCore.Wanted&LullWantsErrors != 0 && getg().lull.Serving != nil
}

// lullAnswer returns this goroutine's own, for its request.
func lullAnswer() *LullAnswer {
	gp := getg()
	r := gp.lull.Record
	if r.Answer == nil {
		r.Answer, lullHasAnswers = new(LullAnswer), true
	}
	if r.Answer.For != gp.lull.Serving.ID {
		*r.Answer = LullAnswer{For: gp.lull.Serving.ID}
	}
	return r.Answer
}

// LullKeepRequest notes the server's value for this goroutine's request. A breakpoint may be set before that fails.
func LullKeepRequest(request any) {
	if r := lullPrivateOf(getg()); r.Handler {
		r.request = request
	}
}

// A lullComplaint is an answer that one goroutine has given, and another will send. It never changes.
type lullComplaint struct {
	LullAnswer
	code int
}

// LullComplain notes the text that will follow an HTTP status.
func LullComplain(code int, text string) {
	if !lullIsServerError(code) || !LullAwaitsErrors() {
		return
	}
	answer := lullAnswer()
	answer.Complaint = text
	if gp := getg(); gp.lull.Acting && lullIsServed(gp.lull.Serving) {
		lullPrivateOf((*g)(unsafe.Pointer(gp.lull.Serving.Handler))).complaint.Store(&lullComplaint{*answer, code})
	}
}

// MadeError notes where this goroutine has made an error. A handler that returns one has left that line by the time it is answered.
func (LullMessages) MadeError(text string) {
	if LullAwaitsErrors() {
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

// LullFail reports the failure of this goroutine's request, once. LullAwaitsErrors must be true.
//
//go:noinline
func LullFail(code int, name, message string) {
	answer, own := lullAnswer(), lullPrivateOf(getg())
	if answer.Failed {
		return
	}
	if handed := own.complaint.Load(); handed != nil && handed.For == answer.For && handed.code == code {
		*answer = handed.LullAnswer
	}
	asked := own.Asked
	answer.Failed = true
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
		size += copy(summary[size:], text[:min(len(text), longest)])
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
	lullHandlerError(unsafe.String(&summary[0], size), code, message, asked.Path, own.request)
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
