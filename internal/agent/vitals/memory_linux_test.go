package vitals

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

func TestARestartedContainerHasAnotherMemory(t *testing.T) {
	dir := t.TempDir()
	runtime.LockOSThread() // for good, so that the mounts end with the thread
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip(err)
	}
	must.Succeed(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	start := func() uint64 {
		must.Succeed(t, unix.Mount("tmpfs", dir, "tmpfs", 0, ""))
		defer func() { must.Succeed(t, unix.Unmount(dir, 0)) }()
		page := filepath.Join(dir, "clock")
		must.Succeed(t, os.WriteFile(page, nil, 0o600))
		id := MemoryID(page)
		must.Succeed(t, os.WriteFile(page, []byte("used"), 0o600))
		if later := MemoryID(page); later != id || id == 0 {
			t.Errorf("one page is %#x, and then %#x", id, later)
		}
		return id
	}
	if first := start(); first == start() {
		t.Errorf("both are %#x", first)
	}
}
