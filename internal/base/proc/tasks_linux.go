package proc

import (
	"math"
	"os"
	"path"
	"strings"
)

// SpareTasksOf is how many more threads and processes a process's cgroups allow.
func SpareTasksOf(pid int) int64 {
	root, spare := os.DirFS("/sys/fs/cgroup"), int64(math.MaxInt64)
	text, _ := Read(pid, "cgroup")
	for line := range strings.Lines(string(text)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3) // a number, the controllers unless it is of version 2, and the group
		if len(fields) < 3 || fields[1] != "" && fields[1] != "pids" {
			continue
		}
		for dir, last := path.Clean("/"+fields[2]), ""; dir != last; dir, last = path.Dir(dir), dir {
			limit, isLimited := numberIn(root, path.Join(".", fields[1], dir, "pids.max"), "")
			if isLimited {
				used, _ := numberIn(root, path.Join(".", fields[1], dir, "pids.current"), "")
				spare = min(spare, limit-used)
			}
		}
	}
	return spare
}
