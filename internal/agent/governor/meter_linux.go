package governor

import (
	"fmt"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

const (
	// A service is crowded if its threads wait this long for a core, for each unit of time that they run.
	crowdedWait = 0.25
	// Go queues its goroutines where the kernel cannot see them, so cores that are this busy are crowded too.
	crowdedUse = 0.55
	// leastRun is the time that says something about that.
	leastRun = 5 * time.Millisecond
	// sensePeriod spares the agent, since sensing reads some fifty files.
	sensePeriod = 500 * time.Millisecond
	maxThreads  = 32
	maxSensed   = 256
)

// A HostMeter measures this host. Sense is for one goroutine at a time.
type HostMeter struct {
	last        map[int]usage // by pid
	kept        bool          // waiting, or throttled
	full        bool
	busy, total float64 // seconds, of the agent's cores
	cores       float64
	checked     time.Time
	sensed      time.Time
}

type usage struct {
	ran, waited time.Duration
	throttled   int
}

// Now implements Meter.
func (*HostMeter) Now() time.Time { return time.Now() }

// CPU implements Meter.
func (*HostMeter) CPU() time.Duration { return cpuOf(os.Getpid()) }

// Sense implements Meter.
func (m *HostMeter) Sense(pid int) (cores float64, crowded bool) {
	if time.Since(m.sensed) < sensePeriod {
		return m.cores, m.kept || m.full
	}
	m.sensed = time.Now()
	if time.Since(m.checked) > 10*time.Second {
		m.cores, m.checked = allowedCores(), time.Now()
	}
	if m.last == nil || len(m.last) > maxSensed {
		m.last = map[int]usage{}
	}
	now, last := usageOf(pid), m.last[pid]
	ran, throttled := now.ran-last.ran, now.throttled > last.throttled && last != usage{}
	if throttled || ran < 0 || ran >= leastRun {
		m.last[pid], m.kept = now, throttled || ran > 0 && float64(now.waited-last.waited) > crowdedWait*float64(ran)
	}
	if pid == 0 || ran == 0 {
		m.kept = false
	}
	const leastSeconds = 0.3 // the kernel counts in hundredths
	if busy, total, _ := coreSeconds(); total-m.total >= leastSeconds {
		m.busy, m.total, m.full = busy, total, busy-m.busy > crowdedUse*(total-m.total)
	}
	return m.cores, m.kept || m.full
}

// allowedCores returns how many cores this process may use, by its affinity and its quotas.
func allowedCores() float64 {
	cores := float64(proc.Cores)
	for _, dir := range cgroupsOf(os.Getpid()) {
		cores = min(cores, quotaOf(dir))
	}
	return cores
}

// coreSeconds adds up the time of the cores that this process may run on, and counts them.
func coreSeconds() (busy, total float64, cores int) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0, 0
	}
	stat, _ := fs.Stat() // with no numbers, run-queue delay is all that counts
	for core, t := range stat.CPU {
		if allowed.IsSet(int(core)) {
			used := t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
			busy, total = busy+used, total+used+t.Idle+t.Iowait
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
	u.throttled = throttlesOf(pid)
	return u
}

// throttlesOf counts the times that a quota over the process has run out.
func throttlesOf(pid int) (throttles int) {
	for _, dir := range cgroupsOf(pid) {
		var count int
		_, rest, _ := strings.Cut(readFile(dir, "cpu.stat"), "nr_throttled")
		_, _ = fmt.Sscan(rest, &count)
		throttles += count
	}
	return throttles
}

// cgroupsOf returns the folders of all the cgroups that can limit a process's CPU, in either version.
func cgroupsOf(pid int) (dirs []string) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	groups, _ := p.Cgroups() // with none, there is no limit
	for _, group := range groups {
		root := "/sys/fs/cgroup"
		if slices.Contains(group.Controllers, "cpu") {
			root += "/cpu"
		} else if group.HierarchyID != 0 {
			continue
		}
		for dir := path.Join(root, group.Path); strings.HasPrefix(dir, root); dir = path.Dir(dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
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
