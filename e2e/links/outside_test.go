//go:build linux

package links

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func TestTreeNamesTheServerAndTheQuery(t *testing.T) {
	program := rig.Program(rig.Lull(), source+"/waiter")
	postgres, redis := startPostgres(t), rig.Must(fleettest.FreeAddress())
	serve(t, exec.Command("redis-server", "--bind", "127.0.0.1", "--port", fmt.Sprint(redis.Port()), "--save", ""))
	rig.Until(t, "Redis listens", func() bool {
		conn, err := net.Dial("tcp", redis.String())
		return err == nil && conn.Close() == nil
	})
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	f.Admin.Do("break", "waiter", "main.waiting")
	rig.Must(f.Hosts[0].Launch("waiter", "waiter", program, postgres, redis.String()))
	f.Admin.Wait()

	tree := f.Admin.Do("tree")
	wants := []string{fmt.Sprintf(`Redis at %s, with "blpop jobs 0"`, redis), fmt.Sprintf(`PostgreSQL at %s, with "select pg_sleep(600), 'pgx row'"`, postgres)}
	for _, kind := range []string{"exec", "query", "statement", "pgx exec"} {
		wants = append(wants, fmt.Sprintf(`PostgreSQL at %s, with "select pg_sleep($1), '%s'"`, postgres, kind))
	}
	for _, want := range wants {
		if strings.Count(tree, want) != 1 || strings.Count(tree, string(api.GapOutside)+":") != len(wants) {
			t.Fatalf("want one %s among %d in:\n%s", want, len(wants), tree)
		}
	}
}

func serve(t *testing.T, server *exec.Cmd) {
	rig.Check(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGINT) // on which PostgreSQL ends its own children
		_ = server.Wait()
	})
}

// startPostgres returns the address of a server that is ready.
func startPostgres(t *testing.T) string {
	found := rig.Must(filepath.Glob("/usr/lib/postgresql/*/bin"))
	if len(found) == 0 {
		t.Skip("PostgreSQL is not installed")
	}
	data, address := rig.Must(os.MkdirTemp("", "lull-postgres")), rig.Must(fleettest.FreeAddress())
	t.Cleanup(func() { _ = os.RemoveAll(data) })
	var as syscall.SysProcAttr
	if os.Getuid() == 0 { // which PostgreSQL refuses
		uid := rig.Must(strconv.Atoi(rig.Must(user.Lookup("nobody")).Uid))
		rig.Check(t, os.Chown(data, uid, uid))
		as.Credential = &syscall.Credential{Uid: uint32(uid), Gid: uint32(uid)}
	}
	command := func(name string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(found[0], name), args...)
		cmd.Dir, cmd.SysProcAttr = data, &as
		return cmd
	}
	if out, err := command("initdb", "--username=fernhill", "--auth=trust", "--locale=C", "--no-sync", data).CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, out)
	}
	at := []string{"-h", "127.0.0.1", "-p", fmt.Sprint(address.Port())}
	serve(t, command("postgres", append(at, "-D", data, "-k", "")...))
	rig.Until(t, "PostgreSQL is ready", func() bool { return command("pg_isready", at...).Run() == nil })
	return address.String()
}
