// Closer closes descriptor 3, exits with it open, or does nothing. Unless it has exited, it then kills itself.
package main

import (
	"os"
	"syscall"
)

func main() {
	switch os.Args[1] {
	case "close":
		_ = os.NewFile(3, "sender").Close()
	case "exit":
		return
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
}
