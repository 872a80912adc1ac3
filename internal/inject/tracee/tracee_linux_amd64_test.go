package tracee

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

func TestSharedFileCrossesNamespacesAndLeavesNoDescriptor(t *testing.T) {
	f := must.Get(os.Create(filepath.Join(t.TempDir(), "page")))
	must.Get(f.WriteAt(append([]byte("from the agent"), make([]byte, 200)...), pageSize))
	if err := os.Remove(f.Name()); err != nil { // no path leads to it
		t.Fatal(err)
	}
	for name, attr := range map[string]*syscall.SysProcAttr{
		"plain":      {},
		"namespaces": {Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNS},
		"other user": {Credential: &syscall.Credential{Uid: 65534, Gid: 65534}},
	} {
		t.Run(name, func(t *testing.T) {
			cmd := exec.Command("/bin/true")
			cmd.SysProcAttr = attr
			err := Start(cmd, func(p *Tracee) error {
				before := len(must.Get(os.ReadDir(p.proc("fd"))))
				addr := must.Get(p.MapShared(f, pageSize, pageSize, unix.PROT_READ|unix.PROT_WRITE, 0))
				seen, back := make([]byte, 14), make([]byte, len(name))
				must.Get(p.ReadAt(seen, int64(addr)))
				must.Get(p.WriteAt([]byte(name), int64(addr)+100))
				must.Get(f.ReadAt(back, pageSize+100))
				if string(seen) != "from the agent" || string(back) != name {
					t.Errorf("the process saw %q and the file has %q", seen, back)
				}
				p.closeChannel()
				if after := len(must.Get(os.ReadDir(p.proc("fd")))); after != before {
					t.Errorf("%d descriptors became %d", before, after)
				}
				return nil
			})
			if cmd.Process == nil && name != "plain" {
				t.Skipf("not allowed here: %v", err)
			}
			if err = errors.Join(err, cmd.Wait()); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestInjectsAtExecAndOnceLibrariesAreMapped(t *testing.T) {
	var out bytes.Buffer
	cmd := exec.Command("/bin/sh", "-c", "echo ran")
	cmd.Stdout = &out
	err := Start(cmd, func(p *Tracee) error {
		entry, _ := p.Auxv(AtEntry)
		addr := must.Get(p.MapAnonymous(entry, 3*pageSize, unix.PROT_READ|unix.PROT_EXEC))
		if max(addr, entry)-min(addr, entry) > nearLimit {
			t.Errorf("%#x is not near %#x", addr, entry)
		}
		if _, err := p.Syscall(unix.SYS_CLOSE, 999); !errors.Is(err, unix.EBADF) {
			t.Errorf("close(999) = %v, want EBADF", err)
		}
		if err := p.RunTo(entry); err != nil {
			return err
		}
		if !strings.Contains(string(must.Get(os.ReadFile(p.proc("maps")))), "libc") {
			t.Error("libc is not mapped at the entry point")
		}
		if pid := must.Get(p.Syscall(unix.SYS_GETPID)); int(pid) != p.Pid() {
			t.Errorf("getpid = %d, want %d", pid, p.Pid())
		}
		return nil
	})
	if err = errors.Join(err, cmd.Wait()); err != nil || out.String() != "ran\n" {
		t.Fatalf("output %q, error %v", out.String(), err)
	}
}

func TestSignalSentWhileStoppedArrivesAfterwards(t *testing.T) {
	cmd := exec.Command("sleep", "60")
	err := Start(cmd, func(p *Tracee) error {
		_, err := p.Syscall(unix.SYS_KILL, uint64(p.Pid()), uint64(unix.SIGTERM))
		must.Get(p.Syscall(unix.SYS_GETPID))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); err == nil || !strings.Contains(err.Error(), "terminated") {
		t.Fatalf("ended with %v, want SIGTERM", err)
	}
}

func TestFailedPrepareRunsNothing(t *testing.T) {
	marker := filepath.Join(t.TempDir(), "ran")
	refused := errors.New("refused")
	if err := Start(exec.Command("touch", marker), func(*Tracee) error { return refused }); !errors.Is(err, refused) {
		t.Fatalf("got %v", err)
	}
	if _, err := os.Stat(marker); err == nil {
		t.Fatal("the program ran")
	}
}
