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
	// fullUse is the share of its cores above which a host has no room for a burst of captures.
	fullUse = 0.7
	// burstCores are enough for one, whatever share of a larger host they are.
	burstCores = 1.5
	// buildCores are enough for sending builds, and for a reader on the same host to load them.
	buildCores = 1
	// With roomyCores for each agent, lull takes too small a share to matter.
	roomyCores = 8
	// leastSpare is the idle cores for each agent below which the clock's rounds take over a tenth of them.
	leastSpare = 0.2
)

// A CoreWatch tells whether the agent competes with its services for cores. It is for one goroutine.
type CoreWatch struct {
	at          time.Time
	busy, total float64       // seconds, of the agent's cores
	spent       time.Duration // for how long its quota would pay for all that has run under it
	throttled   int
}

// A Shortage says what a host has no room for.
type Shortage struct {
	Full      bool // a burst of captures
	Exhausted bool // the clock's rounds
	Cramped   bool // the reading of all its builds, which a small host may lack though it is not full
}

// Sense judges the use of the agent's cores, and of its quota, since the last call. The agents are those that share the machine.
func (w *CoreWatch) Sense(agents int) Shortage {
	if agents = max(agents, 1); proc.Cores >= roomyCores*agents {
		return Shortage{}
	}
	last := *w
	w.at, w.spent, w.throttled = time.Now(), quotaSpent(), throttlesOf(os.Getpid())
	var cores int
	if w.busy, w.total, cores = coreSeconds(); last.at.IsZero() {
		return Shortage{}
	}
	if w.throttled > last.throttled {
		return Shortage{Full: true, Exhausted: true, Cramped: true}
	}
	var s Shortage
	s.add((w.spent-last.spent).Seconds()/w.at.Sub(last.at).Seconds(), allowedCores(), agents)
	if w.total > last.total { // the services may use all these cores, however few the agent's own limits leave it
		s.add((w.busy-last.busy)/(w.total-last.total), float64(cores), agents)
	}
	return s
}

// add judges the use of a share of some cores.
func (s *Shortage) add(use, cores float64, agents int) {
	spare, busy := (1-use)*cores, use > fullUse
	s.Exhausted = s.Exhausted || busy && spare < leastSpare*float64(agents)
	s.Full = s.Full || s.Exhausted || busy && spare < burstCores
	s.Cramped = s.Cramped || s.Exhausted || spare < buildCores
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
