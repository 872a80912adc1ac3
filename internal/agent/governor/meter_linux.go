package governor

import (
	"fmt"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/brake"
	"lull.example/lull/internal/base/proc"
)

const (
	// A service is queued if its threads wait this long for a core, for each unit of time that they run.
	queuedWait = 0.25
	// leastRun is the time that says something about that.
	leastRun = 5 * time.Millisecond
	// limitPeriod is how often the agent's own limit is read.
	limitPeriod = 10 * time.Second
	maxThreads  = 32
	maxSensed   = 256
)

// A HostMeter measures this host. Sense is for one goroutine at a time.
type HostMeter struct {
	totals
	last    map[int]usage // by pid
	queued  bool
	limit   float64
	quotas  []string // see ownQuotas
	checked time.Time
}

// totals are the kernel's counts at one reading.
type totals struct {
	at          time.Time
	busy, total float64       // seconds, of the agent's cores
	spent       time.Duration // for how long its quota would pay for all that has run under it
	throttled   int
}

type usage struct {
	ran, waited time.Duration
	throttled   int
}

// Now implements Meter.
func (*HostMeter) Now() time.Time { return time.Now() }

// CPU implements Meter.
func (*HostMeter) CPU() time.Duration { return cpuOf(os.Getpid()) }

// Sense implements Meter. The first reading has no use.
func (m *HostMeter) Sense(pid int) brake.Load {
	if time.Since(m.checked) > limitPeriod {
		m.limit, m.quotas, m.checked = allowedCores(), ownQuotas(), time.Now()
	} else if pid != 0 { // a breakpoint is being passed
		m.quotas = ownQuotas()
	}
	last := m.totals
	m.totals = totals{at: time.Now(), spent: quotaSpent(m.quotas), throttled: throttlesOf(m.quotas)}
	var cores int
	m.busy, m.total, cores = coreSeconds()
	load := brake.Load{Limit: m.limit, Queued: m.isQueued(pid)}
	if last.at.IsZero() {
		return load
	}
	quota := load
	quota.Cores, quota.Use = m.limit, min(1, max(0, (m.spent-last.spent).Seconds()/m.at.Sub(last.at).Seconds()))
	if m.throttled > last.throttled {
		quota.Use = 1
		return quota
	}
	if m.total > last.total { // the services may use all these cores, however few the agent's own limit leaves it
		load.Cores, load.Use = float64(cores), (m.busy-last.busy)/(m.total-last.total)
	}
	if m.spent > 0 && quota.Idle() < load.Idle() {
		return quota
	}
	return load
}

// isQueued reports whether a service has lately been kept from running.
func (m *HostMeter) isQueued(pid int) bool {
	if pid == 0 {
		return false
	}
	if m.last == nil || len(m.last) > maxSensed {
		m.last = map[int]usage{}
	}
	now, last := usageOf(pid), m.last[pid]
	ran, throttled := now.ran-last.ran, now.throttled > last.throttled && last != usage{}
	if throttled || ran < 0 || ran >= leastRun {
		m.last[pid], m.queued = now, throttled || ran > 0 && float64(now.waited-last.waited) > queuedWait*float64(ran)
	}
	m.queued = m.queued && ran != 0
	return m.queued
}

// allowedCores returns how many cores this process may use, by its affinity and its quotas.
func allowedCores() float64 {
	cores := float64(proc.Cores)
	for _, dir := range proc.Cgroups(os.Getpid(), "cpu") {
		cores = min(cores, quotaOf(dir))
	}
	return cores
}

// ownQuotas returns the folders of this process's cgroups that have a quota.
func ownQuotas() []string {
	return slices.DeleteFunc(proc.Cgroups(os.Getpid(), "cpu"), func(dir string) bool { return math.IsInf(quotaOf(dir), 1) })
}

// coreSeconds adds up the time of the cores that this process may run on, and counts them.
func coreSeconds() (busy, total float64, cores int) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0, 0
	}
	// Package procfs would parse every core and interrupt, which was most of an idle agent's work.
	const ticksPerSecond, idle, ioWait, steal = 100, 4, 5, 8 // the last three are fields of a line
	// With no numbers, run-queue delay is all that counts.
	for line := range strings.Lines(readFile("/proc", "stat")) {
		name, _, _ := strings.Cut(line, " ")
		core, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if err != nil || !allowed.IsSet(core) {
			continue
		}
		fields := strings.Fields(line)
		for i := 1; i <= steal && i < len(fields); i++ {
			ticks, _ := strconv.ParseFloat(fields[i], 64)
			total += ticks / ticksPerSecond
			if i != idle && i != ioWait {
				busy += ticks / ticksPerSecond
			}
		}
	}
	return busy, total, allowed.Count()
}

func usageOf(pid int) (u usage) {
	threads, _ := proc.Threads(pid) // a process that has gone waits for nothing
	for _, tid := range threads[:min(len(threads), maxThreads)] {
		var ran, waited time.Duration
		text, _ := proc.Read(pid, "task/"+strconv.Itoa(tid)+"/schedstat")
		_, _ = fmt.Sscan(string(text), &ran, &waited)
		u.ran, u.waited = u.ran+ran, u.waited+waited
	}
	u.throttled = throttlesOf(proc.Cgroups(pid, "cpu"))
	return u
}

// throttlesOf counts the times that some cgroups' quotas have run out.
func throttlesOf(cgroups []string) (throttles int) {
	for _, dir := range cgroups {
		var count int
		_, rest, _ := strings.Cut(readFile(dir, "cpu.stat"), "nr_throttled")
		_, _ = fmt.Sscan(rest, &count)
		throttles += count
	}
	return throttles
}

// quotaOf returns the cores that a cgroup allows.
func quotaOf(dir string) float64 {
	var quota, period float64
	text := readFile(dir, "cpu.max") + readFile(dir, "cpu.cfs_quota_us") + readFile(dir, "cpu.cfs_period_us")
	if _, err := fmt.Sscan(text, &quota, &period); err != nil || quota <= 0 {
		return math.Inf(1)
	}
	return quota / period
}

func readFile(dir, name string) string {
	text, _ := os.ReadFile(path.Join(dir, name)) // each version has its own files
	return string(text)
}

// quotaSpent adds up processes, since the first version of cgroups keeps no account beside a quota.
func quotaSpent(cgroups []string) (spent time.Duration) {
	for _, dir := range cgroups {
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
