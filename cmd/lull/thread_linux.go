package main

import (
	"os"
	"runtime"
)

// Only an initialiser can keep main on the main thread, where launch.Exec wants it.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "run" {
		runtime.LockOSThread()
	}
}
