package up

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"lull.example/lull/internal/agent"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/session"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/freeze"
)

// grace is how long a process has between SIGTERM and SIGKILL.
const grace = 5 * time.Second

// daemonGrace outlasts the time that a watchdog gives its agent to hand over its hits and leave.
const daemonGrace = 2*grace + agent.FrozenPatience + agent.StoringPatience + session.LeavePatience

// endAll sends SIGTERM to each process group that find returns, and SIGKILL once they have had patience by the stopwatch.
// It reports whether they are gone, before they have outlasted SIGKILL by grace.
func (c *children) endAll(watch *stopwatch, patience time.Duration, find func(first bool) (groups map[int]bool)) bool {
	asked := map[int]bool{}
	for killed := (time.Time{}); killed.IsZero() || time.Since(killed) < grace; time.Sleep(pollPeriod) {
		if killed.IsZero() && watch.elapsed() > patience {
			killed = time.Now()
		}
		c.mu.Lock() // no pid is reaped, and so none is used again
		groups := find(len(asked) == 0)
		for group := range groups {
			if !killed.IsZero() {
				_ = syscall.Kill(-group, syscall.SIGKILL)
			} else if !asked[group] {
				asked[group] = true
				_ = syscall.Kill(-group, syscall.SIGTERM)
			}
		}
		c.mu.Unlock()
		if len(groups) == 0 {
			return true
		}
	}
	return false
}

// endServices ends each child and orphan that is not spared, with all that it has started.
// What a service starts in order to shut down is left to it.
func (c *children) endServices(watch *stopwatch, spared func(pid int) bool) {
	c.endAll(watch, grace, func(first bool) map[int]bool { return groupsBelow(spared, first, anyProcess) })
}

// isFreezer reports whether an orphan is one that an earlier agent has left to the present one.
func isFreezer(pid int) bool {
	command, _ := proc.Read(pid, "cmdline") // it may have ended
	args := strings.Split(string(command), "\x00")
	return len(args) > 2 && args[1] == freeze.HolderCommand && strings.HasPrefix(args[2], members.SharedMemory)
}

// endDaemons ends each child and orphan that is not spared. A daemon ends its own children, in its own order.
func (c *children) endDaemons(spared func(pid int) bool) {
	c.endAll(startStopwatch(), daemonGrace, func(bool) map[int]bool { return groupsBelow(spared, false, anyProcess) })
}

// endService ends one child's process group, and what it has left in others as a daemon does. Either may outlive the child.
// What it starts in order to shut down is left to it.
func (c *children) endService(watch *stopwatch, child *child, name string) (ended bool) {
	return c.endAll(watch, grace, func(first bool) map[int]bool { return c.groupsOf(child, name, first) })
}

// groupsOf is groupsBelow for one service. It needs c.mu.
func (c *children) groupsOf(child *child, name string, deep bool) map[int]bool {
	return groupsBelow(func(int) bool { return false }, deep, func(pid, group int) bool {
		if _, taken := c.running[child.pid]; group == child.pid && (!taken || !child.gone()) {
			return true
		}
		_, descends := rootOf(pid, child, name)
		return descends || isMarked(pid, child)
	})
}

// isMarked reports whether a process came from a service though its record does not say so: it is
// not dumpable, or a nested `lull run` started it in the same group. lull's own daemons have no record.
func isMarked(pid int, child *child) bool {
	_, err := new(family.Gate).FamilyOf(pid)
	return (err == nil || errors.Is(err, fs.ErrPermission)) && child.mark.IsOn(pid)
}

// hasEnded reports whether a service has exited, and has left nothing.
func (c *children) hasEnded(child *child, name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !child.gone() || len(c.groupsOf(child, name, false)) > 0 {
		return false
	}
	// A process that is in the middle of an exec has its mark, but no record yet.
	return len(groupsBelow(func(int) bool { return false }, false, func(pid, _ int) bool { return child.mark.IsOn(pid) })) == 0
}

// rootOf returns the process that a service began as, if another process came from that.
func rootOf(pid int, child *child, name string) (proc.ID, bool) {
	f, err := new(family.Gate).FamilyOf(pid)
	return f.Root, err == nil && f.Root.Pid == child.pid && f.Name == name
}

func anyProcess(_, _ int) bool { return true }

// groupsBelow returns the process groups of those children that are not spared, and if deep of their descendants, as far as they match.
func groupsBelow(spared func(pid int) bool, deep bool, match func(pid, group int) bool) map[int]bool {
	pids, _ := proc.All() // nothing in lull works without /proc
	byParent := map[int][]int{}
	for _, pid := range pids {
		if stat, err := proc.ReadStat(pid); err == nil {
			byParent[stat.Parent] = append(byParent[stat.Parent], pid)
		}
	}
	groups := map[int]bool{}
	for next := slices.DeleteFunc(byParent[os.Getpid()], spared); len(next) > 0; next = next[1:] {
		if group, err := syscall.Getpgid(next[0]); err == nil && match(next[0], group) {
			groups[group] = true
		}
		if deep {
			next = append(next, byParent[next[0]]...)
		}
	}
	return groups
}
