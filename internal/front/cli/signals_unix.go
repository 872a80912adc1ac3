//go:build unix

package cli

import (
	"os"

	"golang.org/x/sys/unix"
)

// passedSignals are those that `lull send` passes on to its command.
var passedSignals = []os.Signal{unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGHUP, unix.SIGUSR1, unix.SIGUSR2}

// isFromTerminal reports whether a signal is one that a key sends, while lull is in its terminal's foreground.
// Lull's children have then had it too, and many take a second Ctrl-C as an order to quit at once.
func isFromTerminal(s os.Signal) bool {
	if s != unix.SIGINT && s != unix.SIGQUIT {
		return false
	}
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer terminal.Close()
	foreground, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	own, _ := unix.Getpgid(0) // it cannot fail for the caller
	return err == nil && foreground == own
}
