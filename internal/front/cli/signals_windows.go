package cli

import "os"

// passedSignals do not end `lull send`, which waits for its command.
var passedSignals = []os.Signal{os.Interrupt}

// isFromTerminal is true, since a console tells all its programs of Ctrl-C.
func isFromTerminal(os.Signal) bool { return true }
