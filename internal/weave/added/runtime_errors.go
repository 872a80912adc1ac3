//go:build ignore

package runtime

// A handler that answers with an error passes a place for a breakpoint.

import "unsafe"

// LullAwaitsErrors reports whether the other functions here are of any use.
func LullAwaitsErrors() bool {
	return lullCore.Wanted&LullWantsErrors != 0 && getg().lull.Serving != nil
}

// lullAnswer returns that of this goroutine's request.
func lullAnswer() *LullAnswer {
	in, r := getg().lull.Serving, lullHandlersRecord(getg().lull.Serving)
	if r.Answer == nil || r.Answer.For != in.ID {
		answer := new(LullAnswer)
		answer.For, r.Answer = in.ID, answer
		return answer
	}
	return r.Answer
}

// lullHandlersRecord returns this goroutine's own once the handler has returned.
func lullHandlersRecord(in *LullInbound) *LullRecord {
	if lullIsServed(in) {
		return (*g)(unsafe.Pointer(in.Handler)).lull.Record
	}
	return getg().lull.Record
}

// LullKeepRequest notes the server's value for this goroutine's request.
func LullKeepRequest(request any) {
	if LullAwaitsErrors() {
		lullAnswer().Request = request
	}
}

// LullComplain notes the text that will follow an HTTP status.
func LullComplain(code int, text string) {
	if lullIsServerError(code) && LullAwaitsErrors() {
		lullAnswer().Complaint = text
	}
}

func lullIsServerError(code int) bool { return code >= 500 && code < 600 }

// LullAnswerHTTP is called with the status of a reply, and its text if that is known.
func LullAnswerHTTP(code int, text string) {
	if lullIsServerError(code) && LullAwaitsErrors() {
		name := [...]byte{'5', '0' + byte(code/10%10), '0' + byte(code%10)}
		LullFail(code, string(name[:]), text)
	}
}

// LullFail reports the failure of this goroutine's request, once. LullAwaitsErrors must be true.
//
//go:noinline
func LullFail(code int, name, message string) {
	answer, asked := lullAnswer(), lullHandlersRecord(getg().lull.Serving).Asked
	if answer.Failed {
		return
	}
	answer.Failed = true
	if message == "" {
		message = answer.Complaint
	}
	var summary [400]byte // on the stack, where even a late agent finds it
	size := 0
	add := func(separator, text string) {
		if size > 0 && text != "" {
			size += copy(summary[size:], separator)
		}
		size += copy(summary[size:], text)
	}
	add("", asked.Verb)
	add(" ", asked.Path[:min(len(asked.Path), len(summary)/3)])
	add(": ", name)
	add(": ", message)
	lullHandlerError(unsafe.String(&summary[0], size), code, message, asked.Path, answer.Request)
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
