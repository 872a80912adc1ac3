package probe

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
)

func TestATargetIsDialledWithTheRightsOfItsService(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	target := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer target.Close()
	// ownerFor returns the user and group of the socket that reaches the target for a new service.
	ownerFor := func(uid uint32, namespaces uintptr) (owner string, _ error) {
		service := exec.CommandContext(t.Context(), "sleep", "600")
		service.Dir, service.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: 2 * uid}, Cloneflags: namespaces}
		must.Succeed(t, service.Start())
		t.Cleanup(func() { _ = service.Wait() })
		probes := []string{"9090=tcp://" + target.Addr().String()}
		err := NewSet(t.Context(), t.TempDir(), nil).forEach(must.Get(proc.Identify(service.Process.Pid)), probes, func(ctx context.Context, spec Spec) error {
			conn, err := spec.dialer.DialContext(ctx, "tcp", spec.Target.Host)
			if err != nil {
				return err
			}
			defer conn.Close()
			return must.Get(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
				var stat syscall.Stat_t
				must.Succeed(t, syscall.Fstat(int(fd), &stat))
				owner = fmt.Sprint(stat.Uid, ":", stat.Gid)
			})
		})
		return owner, err
	}
	if owner := must.Get(ownerFor(1001, 0)); owner != "1001:2002" {
		t.Errorf("an ordinary user's probe connects as %s", owner)
	}
	if _, err := ownerFor(1001, syscall.CLONE_NEWNET); !errors.Is(err, syscall.ENETUNREACH) {
		t.Errorf("the probe of an ordinary user who has no network gives %v", err)
	}
	if owner := must.Get(ownerFor(0, syscall.CLONE_NEWNET)); owner != "0:0" {
		t.Errorf("root's probe connects as %s", owner)
	}
}

func TestAServiceThatGivesUpItsNetworkIsStillProbed(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	target := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer target.Close()
	service := exec.Command("sh", "-c", "read go; exec unshare --net sh -c 'echo; read end'")
	service.Dir, service.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1001, Gid: 1001}, AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN}}
	in, out := must.Get(service.StdinPipe()), must.Get(service.StdoutPipe())
	must.Succeed(t, service.Start())
	defer func() { _, _ = in.Close(), service.Wait() }()
	dialer := must.Get(dialerFor(must.Get(proc.Identify(service.Process.Pid)), Spec{Memo: t.TempDir() + "/memo"}))
	must.Get(fmt.Fprintln(in))
	must.Get(out.Read(make([]byte, 1)))
	conn, err := dialer.Dial("tcp", target.Addr().String())
	must.Succeed(t, err)
	_ = conn.Close()
}
