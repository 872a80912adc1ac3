package dump

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/target"
)

// forkSelf makes a child that only sleeps.
//
//go:nosplit
//go:norace
func forkSelf(name *byte) uintptr {
	all, old := ^uint64(0), uint64(0)
	_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, uintptr(unsafe.Pointer(&all)), uintptr(unsafe.Pointer(&old)), 8, 0, 0)
	pid, _, _ := syscall.RawSyscall6(unix.SYS_CLONE, unix.CLONE_FILES, 0, 0, 0, 0, 0)
	for pid == 0 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(unix.SYS_PRCTL, unix.PR_SET_NAME, uintptr(unsafe.Pointer(name)), 0, 0, 0, 0)
		_, _, _ = syscall.RawSyscall6(unix.SYS_PAUSE, 0, 0, 0, 0, 0, 0)
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, uintptr(unsafe.Pointer(&old)), 0, 8, 0, 0)
	return pid
}

func TestAForkNeverGivesWhatItDoesNotHaveOfItsMoment(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	mapped := map[string][]byte{}
	for name, flags := range map[string]int{"private": unix.MAP_PRIVATE, "wiped": unix.MAP_PRIVATE, "unforked": unix.MAP_PRIVATE, "read": unix.MAP_SHARED, "unread": unix.MAP_SHARED} {
		mapped[name] = must.Get(unix.Mmap(-1, 0, page, readWrite, flags|unix.MAP_ANONYMOUS))
		defer func() { must.Succeed(t, unix.Munmap(mapped[name])) }()
		mapped[name][0] = 1
	}
	file := must.Get(os.Create(filepath.Join(t.TempDir(), "mapped")))
	defer file.Close()
	must.Get(file.Write(slices.Repeat([]byte{1}, page)))
	for name, flags := range map[string]int{"private file's": unix.MAP_PRIVATE, "shared file's": unix.MAP_SHARED} {
		mapped[name] = must.Get(unix.Mmap(int(file.Fd()), 0, page, unix.PROT_READ, flags|unix.MAP_POPULATE))
		defer func() { must.Succeed(t, unix.Munmap(mapped[name])) }()
	}
	addr := func(name string) uint64 { return uint64(uintptr(unsafe.Pointer(&mapped[name][0]))) }
	must.Succeed(t, errors.Join(unix.Madvise(mapped["wiped"], unix.MADV_WIPEONFORK), unix.Madvise(mapped["unforked"], unix.MADV_DONTFORK)))
	memory := must.Get(os.Open("/proc/self/mem"))
	defer memory.Close()
	source := Source{PID: os.Getpid(), Memory: memory}
	g := must.Get(PlanGlance(source))
	read := make([][]byte, len(g.Asked))
	read[slices.Index(g.Asked, addr("read"))] = slices.Clone(mapped["read"])
	child := int(forkSelf(must.Get(unix.BytePtrFromString(family.ForkName))))
	g.Keep(read, must.Get(proc.Identify(child)), Guard{}, 0)
	for name, m := range mapped {
		if !strings.HasSuffix(name, "file's") {
			m[0] = 2
		}
	}
	must.Get(file.WriteAt([]byte{2}, 0))
	checkDropped(t, g, addr("shared file's"), addr("private file's"))

	source.Roots = func() []image.Range { return []image.Range{pageAt(addr("private")), pageAt(addr("read"))} }
	c := must.Get(NewBuffer(2<<30).CopyGlance(g, nil, source, Options{}))
	if !strings.Contains(c.Lacks, "shared memory") {
		t.Errorf("the copy lacks %q", c.Lacks)
	}
	c.Finish()
	kept := stored(c)
	for name := range mapped {
		var got [1]byte
		_, err := kept.ReadAt(got[:], int64(addr(name)))
		if isKept := name == "private" || name == "read"; isKept && got[0] != 1 || !isKept && !errors.Is(err, target.ErrNotCaptured) {
			t.Errorf("the %s page has %d (%v)", name, got[0], err)
		}
	}
	c.Close()
	g.Close()
	must.Get(unix.Wait4(child, nil, unix.WALL, nil))
	if _, err := NewBuffer(0).CopyGlance(g, nil, source, Options{}); err == nil {
		t.Error("a fork that has ended was copied")
	}
	g.from.Roots = source.Roots // as for a container's first process
	c = must.Get(NewBuffer(0).CopyGlance(g, nil, source, Options{}))
	defer c.Close()
	if c.Size() != page || c.Lacks == "" {
		t.Errorf("without its fork, the copy has %d bytes and lacks %q", c.Size(), c.Lacks)
	}
}
