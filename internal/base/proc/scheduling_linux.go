package proc

import (
	"os"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Cores is how many this process could use when it started.
var Cores = min(runtime.GOMAXPROCS(0), runtime.NumCPU())

// shortSlice is the least that the kernel allows.
const shortSlice = 100 * time.Microsecond

// WakePromptly gives this process's threads short turns on a core, and so the first
// turn when they wake. It gains no larger share and needs no privilege. Threads and
// children that are made later inherit it. Kernels before 6.12 ignore it.
func WakePromptly() {
	if Cores == 1 { // else a goroutine that wakes waits up to 10 ms for the one that runs
		runtime.GOMAXPROCS(2)
	}
	scheduleThreads(func(attr *unix.SchedAttr) { attr.Runtime = uint64(shortSlice) })
}

// monitorSlack is how late Go's monitor thread may wake. That is also how much longer a goroutine may
// wait for a core while all the others are in system calls.
const monitorSlack = 400 * time.Microsecond

// CalmMonitor makes Go's monitor thread poll less often. After a system call that follows a quiet spell, that thread wakes
// every 20 µs, which in a daemon that sleeps between messages is the largest cost. This needs CAP_SYS_NICE, and does nothing without.
func CalmMonitor() {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer tasks.Close()
	first, _ := tasks.Readdirnames(2) // in the order in which they began; the monitor is the first that the runtime starts
	if len(first) == 2 {
		_ = os.WriteFile("/proc/"+first[1]+"/timerslack_ns", strconv.AppendInt(nil, int64(monitorSlack), 10), 0)
	}
}

// Yield makes this process's threads at least so nice. Threads that are made later inherit it.
func Yield(niceness int32) {
	scheduleThreads(func(attr *unix.SchedAttr) { attr.Nice = max(attr.Nice, niceness) })
}

func scheduleThreads(edit func(*unix.SchedAttr)) {
	// A second pass finds the threads that were made during the first.
	for range 2 {
		tasks, _ := os.ReadDir("/proc/self/task")
		for _, task := range tasks {
			tid, _ := strconv.Atoi(task.Name())
			if attr, err := unix.SchedGetAttr(tid, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
				edit(attr)
				_ = unix.SchedSetAttr(tid, attr, 0) // it works without, only less well
			}
		}
	}
}
