package proc

import (
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// SpareTasksOf is how many more threads and processes a process's cgroups and its RLIMIT_NPROC allow, at least.
func SpareTasksOf(pid int) int64 {
	spare := spareTasksOfUser(pid)
	for _, dir := range Cgroups(pid, "pids") {
		if limit, isLimited := numberIn(os.DirFS(dir), "pids.max", ""); isLimited {
			used, _ := numberIn(os.DirFS(dir), "pids.current", "")
			spare = min(spare, limit-used)
		}
	}
	return spare
}

// spareTasksOfUser goes by RLIMIT_NPROC, which counts all threads of a process's real user, unless that is root.
func spareTasksOfUser(pid int) int64 {
	const plenty = 1 << 10
	limit, isLimited := numberIn(os.DirFS("/proc"), strconv.Itoa(pid)+"/limits", "Max processes")
	user := statusNumbers(pid, "Uid:")[0]
	if !isLimited || user == 0 {
		return math.MaxInt64
	}
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // it fails only for a bad address
	if spare := limit - int64(machine.Procs); spare > plenty {
		return spare
	}
	all, err := All()
	if err != nil {
		return 0
	}
	for _, other := range all {
		if found := statusNumbers(other, "Uid:", "Threads:"); found[0] == user {
			limit -= found[1]
		}
	}
	return limit
}
