//go:build ignore

package fmt

import "sync"

// LullMadeError notes where an error with some text was made, if a breakpoint could use that.
func LullMadeError(text string) { sync.Lull.MadeError(text) }
