//go:build ignore

package sync

// A package can use only what it already imports, and every library of messages imports this one.

import "runtime"

// Lull has the hooks for such a library.
var Lull runtime.LullMessages

type (
	LullCall    = runtime.LullCall
	LullContext = runtime.LullContext
	LullWork    = runtime.LullWork
	LullMessage = runtime.LullMessage
	LullReceipt = runtime.LullReceipt
	LullSending = runtime.LullSending
	LullTopics  = runtime.LullTopics
)

const (
	LullHeader, LullField = runtime.LullHeader, runtime.LullField
	LullShortLen          = runtime.LullShortLen
)

// These are for package io and connect-go.
type (
	LullInbound    = runtime.LullInbound
	LullPipeWriter = runtime.LullPipeWriter
)

func lullPass() { runtime.LullPass() }
