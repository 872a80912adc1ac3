// Closer closes or replaces descriptor 3, exits with it open or moved far up, or does nothing. Unless it has exited, it then kills itself.
package main

import (
	"os"
	"syscall"
)

func main() {
	switch os.Args[1] {
	case "close":
		_ = os.NewFile(3, "sender").Close()
	case "replace":
		_ = syscall.Dup3(0, 3, 0)
	case "move":
		if syscall.Dup3(3, 1000, 0) == nil && syscall.Dup3(0, 3, 0) == nil {
			return
		}
	case "exit":
		return
	}
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
}
