package probe

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

func TestAPrivilegedPortIsOpenedOnlyForAServiceThatCouldOpenIt(t *testing.T) {
	runtime.LockOSThread() // the thread ends with the test
	if os.Geteuid() != 0 || syscall.Unshare(syscall.CLONE_NEWNET) != nil {
		t.Skip("this needs root")
	}
	start := func(uid uint32) proc.ID {
		service := exec.CommandContext(t.Context(), "sleep", "600")
		service.Dir, service.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
		must.Succeed(t, service.Start())
		t.Cleanup(func() { _ = service.Wait() })
		return must.Get(proc.Identify(service.Process.Pid))
	}
	dir := t.TempDir()
	open := func(service proc.ID, port string) error {
		return NewSet(t.Context(), dir, nil).forEach(service, []string{":" + port + "=tcp://127.0.0.1:1"}, func(context.Context, Spec) error { return nil })
	}
	must.Succeed(t, open(start(0), "80"))
	ordinary := start(1001)
	must.Succeed(t, open(ordinary, "1024"))
	if err := open(ordinary, "80"); err == nil || !strings.Contains(err.Error(), "port 80") {
		t.Errorf("an ordinary user's probe of port 80 gives %v", err)
	}

	dropping := exec.CommandContext(t.Context(), "sh", "-c", "read _; exec setpriv --reuid=1001 sh -c 'echo; exec sleep 600'")
	in, out := must.Get(dropping.StdinPipe()), must.Get(dropping.StdoutPipe())
	must.Succeed(t, dropping.Start())
	t.Cleanup(func() { _ = dropping.Wait() })
	id := must.Get(proc.Identify(dropping.Process.Pid))
	must.Succeed(t, open(id, "81"))
	must.Succeed(t, in.Close())
	must.Get(out.Read(make([]byte, 1)))
	must.Succeed(t, open(id, "81")) // as the next agent does, once the service has given up root's rights
}
