package governor

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

const (
	// fullUse is the share of its cores above which a host has no room for the clock's rounds.
	fullUse = 0.7
	// With roomyCores for each agent, the rounds take too small a share to matter.
	roomyCores = 8
)

// A CoreWatch tells whether the agent competes with its services for cores. It is for one goroutine.
type CoreWatch struct {
	at          time.Time
	busy, total float64       // seconds, of the agent's cores
	spent       time.Duration // for how long its quota would pay for all that has run under it
	throttled   int
}

// Full reports whether the agent's cores, or its quota, were nearly used up since the last
// call. The agents are those that share the machine.
func (w *CoreWatch) Full(agents int) bool {
	if proc.Cores >= roomyCores*max(agents, 1) {
		return false
	}
	last := *w
	w.at, w.spent, w.throttled = time.Now(), quotaSpent(), throttlesOf(os.Getpid())
	w.busy, w.total = coreSeconds()
	return !last.at.IsZero() && (w.busy-last.busy > fullUse*(w.total-last.total) ||
		w.throttled > last.throttled || (w.spent-last.spent).Seconds() > fullUse*w.at.Sub(last.at).Seconds())
}

// quotaSpent adds up processes, since the first version of cgroups keeps no account beside a quota.
func quotaSpent() (spent time.Duration) {
	for _, dir := range cgroupsOf(os.Getpid()) {
		if quota := quotaOf(dir); quota < float64(runtime.NumCPU()) {
			var used time.Duration
			for text := range strings.FieldsSeq(readFile(dir, "cgroup.procs")) {
				if pid, _ := strconv.Atoi(text); pid > 0 { // those of another namespace show as zero
					used += cpuOf(pid)
				}
			}
			spent = max(spent, time.Duration(float64(used)/quota))
		}
	}
	return spent
}

// cpuOf returns all the time that a process has run for, or zero if it has gone.
func cpuOf(pid int) time.Duration {
	const scheduled = 2 // as in clock_getcpuclockid
	var now unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|scheduled), &now)
	return time.Duration(now.Nano())
}
