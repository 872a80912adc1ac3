//go:build ignore

package sync

// A package can use only what it already imports, and every library of messages imports this one.

import "runtime"

// Lull has the hooks for such a library.
var Lull runtime.LullMessages

type (
	LullCall    = runtime.LullCall
	LullContext = runtime.LullContext
	LullInbound = runtime.LullInbound
	LullMessage = runtime.LullMessage
	LullReceipt = runtime.LullReceipt
)

const (
	LullHeader, LullField = runtime.LullHeader, runtime.LullField
	LullShortLen          = runtime.LullShortLen
	// LullKafkaRoom is a token in a Kafka record, and the most framing that a batch of that one record has.
	LullKafkaRoom = 140
)

// LullIsTooLarge reports whether a Kafka broker has refused a batch for its size. No producer is
// told a topic's limit, so each sends such a batch again with no tokens, in its old place in the order.
func LullIsTooLarge(code int) bool {
	const messageTooLarge, recordListTooLarge = 10, 18
	return code == messageTooLarge || code == recordListTooLarge
}
