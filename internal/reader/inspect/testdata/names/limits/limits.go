// Package limits has no code.
package limits

import "time"

// A State is a string.
type State string

// Millis is an alias.
type Millis = int64

// The DWARF has only Most, Typed and Wait.
const (
	Paid  State = "paid"
	Rate        = 0.25
	Most        = 5
	Typed int   = 5
	Wait        = Most * time.Second
)
