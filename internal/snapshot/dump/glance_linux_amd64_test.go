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

	c := must.Get(g.CopyFork())
	if !strings.Contains(c.Lacks, "shared memory") {
		t.Errorf("the copy lacks %q", c.Lacks)
	}
	kept := stored(t, c)
	for name := range mapped {
		var got [1]byte
		_, err := kept.ReadAt(got[:], int64(addr(name)))
		if isKept := name == "private" || name == "read"; isKept && got[0] != 1 || !isKept && !errors.Is(err, target.ErrNotCaptured) {
			t.Errorf("the %s page has %d (%v)", name, got[0], err)
		}
	}
	unwritten := must.Get(g.CopyFork())
	g.Close()
	must.Get(unix.Wait4(child, nil, unix.WALL, nil))
	if _, err := g.CopyFork(); err == nil {
		t.Error("a fork that has ended was copied")
	}
	if _, _, err := unwritten.Write(newDisk(t).Store, new(History), func() error { return nil }); !errors.Is(err, ErrForkGone) {
		t.Errorf("writing a fork that has ended gives %v", err)
	}
	c = must.Get(g.CopyPages(ErrForkGone)) // as for a container's first process
	if c.Memory.Size() != page || c.Lacks == "" {
		t.Errorf("without its fork, the copy has %d bytes and lacks %q", c.Memory.Size(), c.Lacks)
	}
}

func TestAForkOfAFrozenProcessHasWhatAForkLacks(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	memory, addr, self := area(t, 3*page)
	shared := must.Get(unix.Mmap(-1, 0, page, readWrite, unix.MAP_SHARED|unix.MAP_ANONYMOUS))
	defer func() { must.Succeed(t, unix.Munmap(shared)) }()
	want := slices.Repeat([]byte{1}, len(memory))
	copy(memory, want)
	shared[0] = 1
	must.Succeed(t, errors.Join(unix.Madvise(memory[page:2*page], unix.MADV_WIPEONFORK), unix.Madvise(memory[2*page:], unix.MADV_DONTFORK)))
	g := must.Get(PlanGlance(self))
	child := int(forkSelf(must.Get(unix.BytePtrFromString(family.ForkName))))
	g.Keep(nil, must.Get(proc.Identify(child)), Guard{}, 0)
	c := must.Get(g.CopyFrozen())
	clear(memory)
	clear(shared)
	kept, got := stored(t, c), make([]byte, len(memory))
	if _, err := kept.ReadAt(got, addr); err != nil || !slices.Equal(got, want) || c.Lacks != "" {
		t.Errorf("the private pages differ (%v), or it lacks %q", err, c.Lacks)
	}
	if _, err := kept.ReadAt(got[:1], int64(uintptr(unsafe.Pointer(&shared[0])))); err != nil || got[0] != 1 {
		t.Errorf("the shared page has %d (%v)", got[0], err)
	}
	g.Close()
	must.Get(unix.Wait4(child, nil, unix.WALL, nil))
}
