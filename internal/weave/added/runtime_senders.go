//go:build ignore

package runtime

// Some libraries send a message with no context. The program's function that calls them may have one. See package turns.

import (
	"internal/runtime/sys"
	"internal/stringslite"
	_ "unsafe"
)

// lullEnterSender begins such a function. Its results are for lullLeaveSender.
//
//go:linkname lullEnterSender
func lullEnterSender() (outerFor *LullInbound, outer uintptr) {
	own := lullPrivateOf(getg())
	outerFor, outer = own.sendsFor, own.sender
	own.sendsFor, own.sender = nil, sys.GetCallerPC()
	return outerFor, outer
}

//go:linkname lullLeaveSender
func lullLeaveSender(outerFor *LullInbound, outer uintptr) {
	own := lullPrivateOf(getg())
	own.sendsFor, own.sender = outerFor, outer
}

// lullSendFor gives a context to the messages that the function itself sends from here on.
//
//go:linkname lullSendFor
func lullSendFor(ctx LullContext) {
	own := lullPrivateOf(getg())
	if own.sendsFor = nil; (LullMessages{}).MayMark() {
		own.sendsFor = lullRequestIn(ctx)
	}
}

// lullNamedFor returns the request that is named for a message, by its context or else by its sender's.
func lullNamedFor(gp *g, ctx LullContext) *LullInbound {
	own := lullPrivateOf(gp)
	switch {
	case ctx != nil:
		return lullRequestIn(ctx)
	case own.sendsFor == nil, own.Handler, gp.lull.Acting: // in a handler, a context can only put a message in doubt
	case !lullCallsLibrary(own.sender):
		return nil
	}
	return own.sendsFor
}

// lullCallsLibrary reports whether the function at an address has itself called the
// library that this goroutine is in. Any code between the two may be sending others' messages.
func lullCallsLibrary(sender uintptr) bool {
	var returns [24]uintptr
	for _, pc := range returns[:callers(0, returns[:])] {
		function := findfunc(pc)
		if !function.valid() {
			break
		}
		if inlined, call := newInlineUnwinder(function, pc-1); !lullIsMessaging(inlined.srcFunc(call).name()) {
			return !inlined.isInlined(call) && function.entry() == findfunc(sender).entry()
		}
	}
	return false
}

func lullIsMessaging(function string) bool {
	for _, prefix := range [...]string{"runtime.", "github.com/nats-io/nats%2ego", "github.com/nats-io/nats.go/", "github.com/IBM/sarama.", "github.com/hashicorp/raft."} {
		if stringslite.HasPrefix(function, prefix) {
			return true
		}
	}
	return false
}
