package proc

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

// statusNumbers returns the first number after each label in a process's status, or zeros if it has ended.
func statusNumbers(pid int, labels ...string) []int64 {
	text, _ := Read(pid, "status")
	numbers := make([]int64, len(labels))
	for i, label := range labels {
		_, rest, _ := strings.Cut(string(text), "\n"+label)
		_, _ = fmt.Sscan(rest, &numbers[i])
	}
	return numbers
}

// A Footprint has what bears on the cost of forking a process, in bytes.
type Footprint struct {
	// Peak is the most memory that it has had.
	Peak int64
	// PageTables leaves out those of files, which a fork does not copy. Private pages that were only read have them too, though they take no memory.
	PageTables int64
}

// FootprintOf is zero for a process that has ended.
func FootprintOf(pid int) Footprint {
	const pagesPerTable = 512
	kilobytes := statusNumbers(pid, "VmHWM:", "VmPTE:", "RssFile:", "RssShmem:")
	inFiles := kilobytes[2] + kilobytes[3]
	return Footprint{Peak: (kilobytes[0] - inFiles) << 10, PageTables: (kilobytes[1] - inFiles/pagesPerTable) << 10}
}

// MayDieForItsFork reports whether a process may be killed if its cgroup runs out of memory, though it has a fork that asks to go first.
func MayDieForItsFork(pid int) bool { return mayDieForItsFork(os.DirFS("/"), strconv.Itoa(pid)) }

func mayDieForItsFork(root fs.FS, process string) bool {
	score, _ := numberIn(root, path.Join("proc", process, "oom_score_adj"), "")
	dirs, _ := cgroups(root, process, "memory")
	return score > 0 || slices.ContainsFunc(dirs, func(dir string) bool {
		killsAll, _ := numberIn(root, path.Join(dir, "memory.oom.group"), "")
		return killsAll == 1 || strings.HasSuffix(dir, ".service") // systemd stops a service of which any process was killed
	})
}
