package dump

import (
	"os"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/base/proc"
)

const hugePage = 2 << 20

// SmallBytes is how much of a process's own memory is mapped by pages of 4 KiB, each of which a fork must visit.
func SmallBytes(pid int) (size int64) {
	if scannable() == 0 {
		return max(0, proc.FootprintOf(pid).PageTables*512-proc.HugeBytes(pid))
	}
	eachSmallRun(pid, func(_ mapping, r run) { size += int64(r.end - r.start) })
	return size
}

// Collapsible returns the addresses at which a huge page could take the place of small ones.
// A huge page is resident as a whole, so it lists only those of which the process has written seven eighths.
func Collapsible(pid int) (addrs []uint64) {
	var at, written uint64
	eachSmallRun(pid, func(m mapping, r run) {
		if !m.writable || r.state != present {
			return
		}
		for start := r.start; start < r.end; start = at + hugePage {
			if start&^(hugePage-1) != at {
				at, written = start&^(hugePage-1), 0
			}
			wasFull := written >= hugePage/8*7
			written += min(r.end, at+hugePage) - start
			if !wasFull && written >= hugePage/8*7 && m.Addr <= at && at+hugePage <= m.End() {
				addrs = append(addrs, at)
			}
		}
	})
	return addrs
}

// eachSmallRun lists anonymous memory in order, or nothing if the process has ended. Before Linux 6.7 it lists huge pages too.
func eachSmallRun(pid int, do func(mapping, run)) {
	mappings, _ := readMappings(pid)
	pagemap, err := os.Open(proc.Path(pid, "pagemap"))
	if err != nil {
		return
	}
	defer pagemap.Close()
	list, limit := listByEntries, budget.New(listingSteps, listingBytes)
	if scannable() != 0 {
		list = (scannable() | huge).listByScan
	}
	for _, m := range mappings {
		if m.isAnonymous() && m.isMemory() {
			_, _ = list(pagemap, m, &limit, func(r run) {
				if r.state&huge == 0 {
					do(m, r)
				}
			})
		}
	}
}
