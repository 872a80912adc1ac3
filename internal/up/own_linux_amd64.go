package up

import (
	"strings"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
)

// neverJoins reports whether a service has ended, or runs a command of lull's own, which is no member.
func (c *child) neverJoins() bool {
	line, _ := proc.Read(c.pid, "cmdline") // first: the program is then the one that has these arguments, or a later one
	args := strings.Split(string(line), "\x00")
	return c.gone() || len(args) > 1 && args[1] != "run" && family.RunsLull(c.pid)
}
