package dump

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/family"
)

// checkDropped wants a fork to unmap just some pages.
func checkDropped(t *testing.T, g *Glance, pages ...uint64) {
	var want []image.Range
	for _, addr := range pages {
		want = append(want, pageAt(addr))
	}
	var list family.Unmapped
	for i, r := range image.Merge(want) {
		list[i] = [2]uint64{r.Addr, r.Size}
	}
	if got := must.Get(g.OpenFiles()); got != list {
		t.Errorf("a fork would drop %x, and not %x", got, list)
	}
}

func planOwnGlance(t *testing.T) *Glance {
	memory := must.Get(os.Open("/proc/self/mem"))
	t.Cleanup(func() { memory.Close() })
	return must.Get(PlanGlance(Source{PID: os.Getpid(), Memory: memory}))
}

func TestAForkKeepsNoFileOpenThroughAMapping(t *testing.T) {
	var pages []uint64
	for sharing, file := range map[int]*os.File{
		unix.MAP_PRIVATE: must.Get(os.Create(filepath.Join(t.TempDir(), "locked"))),
		unix.MAP_SHARED:  must.Get(proc.MemoryFile("sealed")),
	} {
		defer file.Close()
		must.Succeed(t, file.Truncate(page))
		m := mmap("", file, page, page, readWrite, sharing)
		defer func() { must.Succeed(t, unix.Munmap(m.memory)) }()
		m.memory[0], pages = 1, append(pages, m.Addr)
	}
	g := planOwnGlance(t)
	checkDropped(t, g, pages...)
	if !slices.Contains(g.Asked, pages[0]) || !slices.Contains(g.Asked, pages[1]) {
		t.Error("a page that the process has written would not be read")
	}
}

func TestAForkGivesNoZerosForPagesThatAreYetToBeSupplied(t *testing.T) {
	for seed := range uint64(4) {
		checkLazyPages(t, seed)
	}
}

func checkLazyPages(t *testing.T, seed uint64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	lazy := maker{Rand: rand.New(rand.NewPCG(seed, 0))}.faultedByHandler(64 * page)
	if lazy == nil {
		t.Skip("this user has no userfaultfd")
	}
	defer unix.Syscall(unix.SYS_MUNMAP, uintptr(lazy.Addr), uintptr(lazy.Size), 0) //nolint:errcheck // it is mapped
	g := planOwnGlance(t)
	child := int(forkSelf(must.Get(unix.BytePtrFromString(family.ForkName))))
	g.Keep(nil, must.Get(proc.Identify(child)), Guard{}, 0)
	if zeros := within(must.Get(g.forkLayout()).zero, []image.Range{{Addr: lazy.Addr, Size: uint64(lazy.Size)}}); len(zeros) > 0 {
		t.Errorf("%v are taken for zeros", zeros)
	}
	g.Close()
	must.Get(unix.Wait4(child, nil, unix.WALL, nil))
}

func TestAForkThatMemoryIsShortOfIsEndedAndNotRead(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	child := int(forkSelf(must.Get(unix.BytePtrFromString(family.ForkName))))
	f := keepFork(must.Get(proc.Identify(child)), proc.ID{}, Guard{LeastSpare: math.MaxInt64}, 0)
	must.Get(unix.Wait4(child, nil, unix.WALL, nil))
	if f.life.Err() == nil {
		t.Error("it was killed while a reading of it could still count as whole")
	}
}
