package trap

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/internal/base/must"
)

// memberBytes is the most that an armed process takes while the agent keeps up, so that 100 fit in 64 MB.
const memberBytes = 480 << 10

func (x *target) bytesUsed() int64 {
	return must.Get(os.Stat(x.file)).Sys().(*syscall.Stat_t).Blocks * 512
}

func TestFileStaysSmall(t *testing.T) {
	t.Parallel()
	x := start(t)
	if x.ask("lock"); x.bytesUsed() > 32<<10 {
		t.Errorf("with nothing armed, and its memory locked, it takes %d bytes", x.bytesUsed())
	}
	x = start(t)
	x.arm(Breakpoint{Places: x.instructions("main.work", "main.deep"), Mode: Capture})
	for range 40 {
		x.ask("work", 4, 250)
		x.fresh()
	}
	if x.bytesUsed() > memberBytes || x.header.copiesMade.Load() == 0 {
		t.Errorf("after %d hits it takes %d bytes", x.Head(), x.bytesUsed())
	}
}

// The test runs itself again in namespaces of its own, where it may mount a tmpfs.
func TestFullFileSystemKillsNobody(t *testing.T) {
	const targetVariable = "LULL_TEST_TARGET"
	if os.Getenv(targetVariable) == "" {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(cmd.Environ(), targetVariable+"="+buildTarget(t))
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		out, err := cmd.CombinedOutput()
		if cmd.Process == nil || strings.Contains(string(out), "--- SKIP") {
			t.Skipf("cannot mount here: %v %s", err, out)
		}
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	if err := syscall.Mount("tmpfs", buildDir, "tmpfs", 0, "size=1m"); err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(buildDir, syscall.MNT_DETACH); _ = os.Remove(buildDir) })
	t.Setenv("TMPDIR", buildDir)
	x := must.Get(converse(t, exec.Command(os.Getenv(targetVariable))))
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Capture})
	_ = os.WriteFile(filepath.Join(buildDir, "filler"), make([]byte, 1<<20), 0o600)
	x.ask("work", 4, 5000)
	if kept := uint64(len(x.fresh())); kept != reservedWindow || kept+x.Lost() != 20_000 || len(x.Parked()) != 0 {
		t.Errorf("%d hits were kept and %d lost", kept, x.Lost())
	}
	if err := x.Arm(Breakpoint{ID: 1, Places: x.instructions("os.init", "main.run")}); err == nil || !strings.Contains(err.Error(), "no room") {
		t.Errorf("arming gave %v", err)
	}
}
