package proc

import (
	"math"
	"os"
)

// SpareTasksOf is how many more threads and processes a process's cgroups allow.
func SpareTasksOf(pid int) int64 {
	spare := int64(math.MaxInt64)
	for _, dir := range Cgroups(pid, "pids") {
		if limit, isLimited := numberIn(os.DirFS(dir), "pids.max", ""); isLimited {
			used, _ := numberIn(os.DirFS(dir), "pids.current", "")
			spare = min(spare, limit-used)
		}
	}
	return spare
}
