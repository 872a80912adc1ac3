//go:build ignore

package anyqueue

// Added to every library of messages. The hooked files cannot gain imports, so they use these names.

import "sync"

type (
	lullMessage = sync.LullMessage
	lullSent    = sync.LullCall
	lullSending = sync.LullSending
	lullTopics  = sync.LullTopics
)

// lullFollow notes a message, and has this goroutine carry it to the hooks that it passes next. It returns nil unless the message is followed.
func lullFollow(ctx sync.LullContext) *lullSent {
	call := sync.Lull.Send(ctx)
	if call.ID == 0 {
		return nil
	}
	followed := call // so that only this path allocates
	lullCarry(&followed)
	return &followed
}

// lullCarry ends that if it is given nil.
func lullCarry(call *lullSent) { sync.Lull.Carry(call) }
