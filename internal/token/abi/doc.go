// Package abi is the one definition of caller context, on the wire and in a
// service's memory.
//
// The files in Source are compiled twice: here, for lull to read a process,
// and by lull build into the service's runtime package. So they import nothing,
// and every name starts with Lull to keep clear of the runtime's own.
package abi

import "embed"

// Source holds the files that lull build adds to the runtime.
//
//go:embed calls.go checkpoints.go kept.go labels.go layout.go messages.go picks.go state.go tags.go wire.go
var Source embed.FS
