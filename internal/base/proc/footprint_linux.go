package proc

import (
	"bytes"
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
	// Written is its own resident memory, and BelowPeak is how much more it has had at some time.
	Written, BelowPeak int64
	// Faulted is a page for each minor fault so far. No more than that can have been copied on write.
	Faulted int64
	// Usage is the peak of its resident memory, plus Faulted. It never falls, and rises by at least what the process and its forks take,
	// but for huge pages that stay below the peak. The process can read both parts with getrusage.
	Usage int64
	// PageTables leaves out those of files, which a fork does not copy. Private pages that were only read have them too, though they take no memory.
	PageTables int64
}

// FootprintOf is zero for a process that has ended.
func FootprintOf(pid int) Footprint {
	const pagesPerTable = 512
	kilobytes := statusNumbers(pid, "VmHWM:", "VmPTE:", "RssFile:", "RssShmem:", "RssAnon:")
	peak, tables, inFiles, own := kilobytes[0]<<10, kilobytes[1]<<10, (kilobytes[2]+kilobytes[3])<<10, kilobytes[4]<<10
	faulted := minorFaults(pid) * int64(os.Getpagesize())
	return Footprint{Written: own, BelowPeak: max(0, peak-inFiles-own), Faulted: faulted, Usage: peak + faulted, PageTables: tables - inFiles/pagesPerTable}
}

// minorFaults counts those of all threads, living or not.
func minorFaults(pid int) (count int64) {
	const field = 7 // after the command
	text, _ := Read(pid, "stat")
	if fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:])); len(fields) > field {
		count, _ = strconv.ParseInt(fields[field], 10, 64)
	}
	return count
}

// HugeBytes is how much of a process's own memory is in huge pages. The kernel visits every other page to say so.
func HugeBytes(pid int) int64 {
	kilobytes, _ := numberIn(os.DirFS("/"), path.Join("proc", strconv.Itoa(pid), "smaps_rollup"), "AnonHugePages:")
	return kilobytes << 10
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
