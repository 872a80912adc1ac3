//go:build ignore

package runtime

// Some libraries send a message with no context. The program's function that calls them may have one. See package keep.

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

// lullEnterForwarder begins a function that has no context, and sends only what it is given. It has that of a sender which calls it.
//
//go:linkname lullEnterForwarder
func lullEnterForwarder() (outerFor *LullInbound, outer uintptr) {
	own := lullPrivateOf(getg())
	outerFor, outer = own.sendsFor, own.sender
	var caller [1]uintptr
	if outerFor != nil && (callers(2, caller[:]) == 0 || !lullIsOwnCall(caller[0], outer)) {
		own.sendsFor = nil
	}
	own.sender = sys.GetCallerPC()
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
			return lullIsOwnCall(pc, sender)
		}
	}
	return false
}

// lullIsOwnCall reports whether a return address is in the sender's function, and not in code that is inlined there.
func lullIsOwnCall(pc, sender uintptr) bool {
	function := findfunc(pc)
	if !function.valid() || function.entry() != findfunc(sender).entry() {
		return false
	}
	inlined, call := newInlineUnwinder(function, pc-1)
	return !inlined.isInlined(call)
}

func lullIsMessaging(function string) bool {
	for _, prefix := range [...]string{"runtime.", "github.com/nats-io/nats%2ego", "github.com/nats-io/nats.go/", "github.com/IBM/sarama.", "github.com/hashicorp/raft."} {
		if stringslite.HasPrefix(function, prefix) {
			return true
		}
	}
	return false
}
