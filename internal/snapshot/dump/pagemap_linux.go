package dump

import (
	"io"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/budget"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

// A state is what the page tables say of a page. The bits are those of PAGEMAP_SCAN. A page with none is not in the tables.
type state uint64

const (
	ofFile  state = 1 << 2 // or of shared memory. Some kernels say so of the huge page of zeros too.
	present state = 1 << 3
	swapped state = 1 << 4 // or being moved, or marked in some other way
	zeroed  state = 1 << 5 // it is the kernel's page of zeros
	huge    state = 1 << 6
	guard   state = 1 << 8
)

// A run is neighbouring pages in one state. It is the kernel's struct page_region.
type run struct {
	start, end uint64
	state      state
}

// areZeros reports whether they are the kernel's pages of zeros. The huge one is the only page of an anonymous mapping that is not its own.
func (r run) areZeros(in mapping) bool {
	return r.state&zeroed != 0 || r.state == present|ofFile && in.isAnonymous()
}

// A lister yields, in order, the pages of a mapping that are in the page tables. It returns how far it has looked.
type lister func(pagemap *os.File, m mapping, limit *budget.Budget, yield func(run)) (end uint64, _ error)

// scannable returns the states that this kernel's PAGEMAP_SCAN knows, or none if it has no such call.
var scannable = sync.OnceValue(func() state {
	own, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return 0
	}
	defer own.Close()
	for _, known := range []state{ofFile | present | swapped | zeroed | guard, ofFile | present | swapped | zeroed} {
		limit, first := budget.New(1<<20, 1<<20), mapping{Range: image.Range{Size: snapshot.PageSize}}
		if _, err := known.listByScan(own, first, &limit, func(run) {}); err == nil {
			return known
		}
	}
	return 0
})

// bestLister returns the quickest that this kernel has.
func bestLister() lister {
	if scannable() == 0 {
		return listByEntries
	}
	return scannable().listByScan
}

// listByScan needs Linux 6.7. Its cost follows the pages that are there, not the size of the mapping.
func (known state) listByScan(pagemap *os.File, m mapping, limit *budget.Budget, yield func(run)) (uint64, error) {
	const pagemapScan = 0xc0606610
	var request struct { // struct pm_scan_arg
		size, flags, start, end, walkEnd uint64
		runs                             *run
		room, maxPages                   uint64
		inverted, allOf, anyOf, returned state
	}
	if m.isAnonymous() {
		known &^= ofFile // which costs the kernel a look at each page
	}
	runs := make([]run, min(m.Size/snapshot.PageSize, 256))
	request.size, request.start, request.end = uint64(unsafe.Sizeof(request)), m.Addr, m.End()
	request.runs, request.room, request.anyOf, request.returned = &runs[0], uint64(len(runs)), present|swapped, known
	for request.start < request.end && limit.Work(budget.ReadSteps) {
		count, _, errno := unix.Syscall(unix.SYS_IOCTL, pagemap.Fd(), pagemapScan, uintptr(unsafe.Pointer(&request)))
		runtime.KeepAlive(pagemap)
		if errno != 0 {
			return 0, os.NewSyscallError("PAGEMAP_SCAN", errno)
		}
		if request.walkEnd <= request.start { // the process has gone
			return 0, io.ErrUnexpectedEOF
		}
		request.start = request.walkEnd
		for _, r := range runs[:count] {
			yield(r)
		}
	}
	return request.start, nil
}

// listByEntries reads 8 bytes for each page, there or not, which would take seconds for a reservation of a terabyte.
func listByEntries(pagemap *os.File, m mapping, limit *budget.Budget, yield func(run)) (uint64, error) {
	const largest, startOfLarger, startOfClosed, entriesInStep = 256 << 30, 4 << 30, 64 << 20, 8
	end := m.End()
	if !m.readable && !m.writable {
		end = m.Addr + min(m.Size, startOfClosed)
	} else if m.Size > largest {
		end = m.Addr + startOfLarger
	}
	entries := make([]uint64, min(m.Size/snapshot.PageSize, 8<<10))
	last := run{start: m.Addr, end: m.Addr}
	flush := func() {
		if last.state != 0 {
			yield(last)
		}
	}
	for last.end < end && limit.Work(budget.ReadSteps+uint64(len(entries))/entriesInStep) {
		batch := entries[:min(uint64(len(entries)), (end-last.end)/snapshot.PageSize)]
		if _, err := pagemap.ReadAt(unsafe.Slice((*byte)(unsafe.Pointer(&batch[0])), 8*len(batch)), int64(last.end/snapshot.PageSize*8)); err != nil {
			return 0, err
		}
		for _, entry := range batch {
			if s := stateOf(entry); s != last.state {
				flush()
				last = run{start: last.end, end: last.end, state: s}
			}
			last.end += snapshot.PageSize
		}
	}
	flush()
	return last.end, nil
}

// stateOf decodes an entry of /proc/PID/pagemap.
func stateOf(entry uint64) state {
	bit := func(number int) state { return state(entry >> number & 1) }
	if bit(62)|bit(63) == 0 {
		return 0
	}
	return bit(58)*guard | bit(61)*ofFile | bit(62)*swapped | bit(63)*present
}
