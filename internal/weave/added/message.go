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
