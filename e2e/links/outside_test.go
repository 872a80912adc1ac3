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

// The first query also connects, and shakes hands.
func TestCheckpointsPassQueriesOverTLS(t *testing.T) {
	program, postgres := rig.Program(rig.Lull(), source+"/clerk"), startPostgres(t)
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	f.Admin.Do("break", "clerk", "main.go:19", "--snapshot", "--checkpoints")
	rig.Must(f.Hosts[0].Launch("clerk", "clerk", program, postgres))
	var hit api.Hit
	rig.Until(t, "the hit is kept", func() bool {
		if hits := rig.Ask[api.HitList](f.Admin, "hits").Hits; len(hits) > 0 {
			hit = hits[0]
		}
		return hit.Kept
	})
	var lines []int
	for hit.Line < 30 {
		hit = rig.Ask[api.CopyStep](f.Admin, "next", "--hit", hit.ID).Hit
		if lines = append(lines, hit.Line); hit.Note != "" {
			t.Errorf("the step to line %d says: %s", hit.Line, hit.Note)
		}
	}
	if got, want := fmt.Sprint(lines), "[20 21 22 23 24 25 26 22 23 24 25 26 22 23 24 25 26 22 28 29 30]"; got != want {
		t.Errorf("the steps were to %s, want %s", got, want)
	}
	if got := f.Admin.Print("isTLS && sum == 54000", "--hit", hit.ID); got != "true" {
		t.Errorf("the locals are:\n%s", f.Admin.Do("locals", "--hit", hit.ID))
	}
}

func serve(t *testing.T, server *exec.Cmd) {
	rig.Check(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Signal(syscall.SIGINT) // on which PostgreSQL ends its own children
		_ = server.Wait()
	})
}

// startPostgres returns the address of a server that is ready, and offers TLS.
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
	certify := exec.Command("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost", "-keyout", "server.key", "-out", "server.crt")
	certify.Dir, certify.SysProcAttr = data, &as
	if out, err := certify.CombinedOutput(); err != nil {
		t.Fatalf("openssl: %v\n%s", err, out)
	}
	serve(t, command("postgres", append(at, "-D", data, "-k", "", "-l")...))
	rig.Until(t, "PostgreSQL is ready", func() bool { return command("pg_isready", at...).Run() == nil })
	return address.String()
}
