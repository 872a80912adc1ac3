package target

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/tracee"
)

// A process writes its own list of plugins, and may know how a private program begins.
func TestAPluginThatIsNotMappedIsOpenedOnlyIfItsUserMayReadIt(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	service := exec.CommandContext(t.Context(), "sh", "-c", "echo; read _")
	service.Dir, service.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1001, Gid: 1001}}
	must.Get(service.StdinPipe())
	out := must.Get(service.StdoutPipe())
	must.Succeed(t, service.Start())
	t.Cleanup(func() { _ = service.Wait() })
	must.Get(out.Read(make([]byte, 1)))
	p := &Local{pid: service.Process.Pid}
	p.memory = must.Get(os.OpenFile(proc.Path(p.pid, "mem"), os.O_RDWR, 0))
	defer p.memory.Close()
	mappings := must.Get(tracee.Mappings(p.pid))
	spare := mappings[slices.IndexFunc(mappings, func(m tracee.Mapping) bool { return m.Path == "[stack]" })].Start

	page := append([]byte("\x04\x00\x00\x00Go"), make([]byte, 4090)...)
	must.Get(p.memory.WriteAt(page, int64(spare)))
	dir := must.Get(os.MkdirTemp("/tmp", "plugin")) //nolint:usetesting // the service's user must be able to enter it
	defer os.RemoveAll(dir)
	must.Succeed(t, os.Chmod(dir, 0o755))
	path := filepath.Join(dir, "plugin.so")
	must.Succeed(t, os.WriteFile(path, page, 0o600))
	if _, err := p.openMapped(path, spare); err == nil {
		t.Error("a file that only root may read was opened")
	}
	must.Succeed(t, os.Chmod(path, 0o644))
	must.Succeed(t, must.Get(p.openMapped(path, spare)).Close())
}
