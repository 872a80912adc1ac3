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
