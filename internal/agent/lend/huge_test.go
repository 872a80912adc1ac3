package lend

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/snapshot/dump"
)

func TestOnlyPagesThatAreNearlyAllWrittenAreCollapsed(t *testing.T) {
	const huge = freeze.HugePage
	memory := must.Get(unix.Mmap(-1, 0, 4*huge, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer func() { must.Succeed(t, unix.Munmap(memory)) }()
	start := uint64(uintptr(unsafe.Pointer(&memory[0])))
	full := (start + huge - 1) &^ (huge - 1)
	if os.Geteuid() != 0 {
		t.Skip("collapsing another process's pages needs root")
	}
	must.Succeed(t, unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0)) // so that no fault makes a huge page
	for i := range huge + huge/2 {
		memory[full-start+uint64(i)] = 1
	}
	must.Succeed(t, unix.Prctl(unix.PR_SET_THP_DISABLE, 0, 0, 0, 0))
	if list := dump.Collapsible(os.Getpid()); !slices.Contains(list, full) || slices.Contains(list, full+huge) {
		t.Fatalf("of a full page at %#x and a half full one after it, it lists %x", full, list)
	}
	pidfd := must.Get(unix.PidfdOpen(os.Getpid(), 0))
	defer unix.Close(pidfd)
	if err := freeze.Collapse(pidfd, full); err != nil || !freeze.MayCollapse() || proc.HugeBytes(os.Getpid()) < huge {
		t.Errorf("collapsing gives %v and %d bytes of huge pages, and MayCollapse says %v", err, proc.HugeBytes(os.Getpid()), freeze.MayCollapse())
	}
}
