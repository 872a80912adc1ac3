package target

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
)

func TestSourceIsFoundOnlyIfTheServicesUserMayReadIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	const user, group, text = 1001, 77, "package main\n"
	service := exec.CommandContext(t.Context(), "sleep", "600")
	service.Dir, service.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user, Groups: []uint32{group}}}
	must.Succeed(t, service.Start())
	t.Cleanup(func() { _ = service.Wait() })
	dir := must.Get(os.MkdirTemp("/tmp", "source")) // the test's own folder may lie in a private one
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	must.Succeed(t, os.Chmod(dir, 0o755))
	t.Chdir(dir)
	must.Succeed(t, os.Mkdir("closed", 0o700))
	for name, mode := range map[string]os.FileMode{"open.go": 0o644, "own.go": 0o600, "group.go": 0o640, "private.go": 0o640, "closed/open.go": 0o644, "secret": 0o600, "notes": 0o644} {
		must.Succeed(t, os.WriteFile(name, []byte(text), mode))
		must.Succeed(t, os.Chmod(name, mode))
	}
	must.Succeed(t, os.Chown("own.go", user, 0))
	must.Succeed(t, os.Chown("group.go", 0, group))
	for link, file := range map[string]string{"to-open.go": "open.go", "to-private.go": "private.go", "to-closed.go": "closed/open.go", "to-secret.go": "secret", "to-notes.go": "notes"} {
		must.Succeed(t, os.Symlink(filepath.Join(dir, file), link))
	}
	for _, c := range []struct {
		name, sum string
		isFound   bool
	}{
		{"open.go", "", true},
		{"own.go", "", true},
		{"group.go", "", true},
		{"to-open.go", "", true},
		{"private.go", "", false},
		{"closed/open.go", "", false},
		{"to-private.go", "", false},
		{"to-closed.go", "", false},
		{"to-notes.go", "", false},
		{"to-secret.go", api.SourceSum(text), false},
		{"notes", api.SourceSum(text), true},
		{"closed/open.go", api.SourceSum(text), true},
	} {
		found, err := SourceQuery{File: filepath.Join(dir, c.name), Sum: c.sum}.Find(service.Process.Pid)
		if (found == text) != c.isFound {
			t.Errorf("%+v gives %q, %v", c, found, err)
		}
	}
}
