package adopt

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
)

func TestWrapperChildAndReexec(t *testing.T) {
	r := newSite(t)
	first, child, reborn := freeAddress(), freeAddress(), freeAddress()
	r.Admin.Do("break", "api", "main.boot")
	r.start(nil, "--", "sh", "-c", `"$@"; echo done`, "wrapper", service(), first)
	wantArmedAtBirth := func(address string) {
		t.Helper()
		if hit := rig.Ask[api.FleetState](r.Admin, "wait").Hit; hit == nil || hit.Group != "api" {
			t.Fatalf("hit %+v", hit)
		}
		r.Admin.Do("continue")
		r.lag(address)
	}
	wantArmedAtBirth(first)
	r.pause()
	go get(first, "/child?"+child)
	wantArmedAtBirth(child)
	go get(child, "/exec?"+reborn)
	wantArmedAtBirth(reborn)
	r.Admin.Do("clear", "--all")
	r.wantFleetTime(first)
	r.wantFleetTime(reborn)

	var pids []int
	for _, p := range rig.Ask[api.Status](r.Admin, "status").Processes {
		pids = append(pids, p.PID)
	}
	if len(pids) != 3 {
		t.Fatalf("processes %v, want the wrapper and two services", pids)
	}
	r.pause(pids...)
	r.debug(first, 2)
}

func TestExecsAreFollowedByARestartedAgent(t *testing.T) {
	r := newSite(t)
	first, reborn := freeAddress(), freeAddress()
	r.start(nil, "--", service(), first)
	r.lag(first)
	r.pause()
	rig.Check(t, unix.Kill(rig.Must(r.host.AgentPID(t.Context())), unix.SIGKILL))
	get(first, "/exec?"+reborn)
	r.wantFleetTime(reborn)
}

func TestServiceThatStartsAnotherWithLullRun(t *testing.T) {
	r := newSite(t)
	address := freeAddress()
	r.start(nil, "--", "sh", "-c", `"$@"; :`, "scaler", rig.Lull(), "run", "--group", "extra", "--", service(), address)
	p := r.process(isService)
	r.lag(address)
	r.pause(p.PID)
	r.wantFleetTime(address)
	if processes := rig.Ask[api.Status](r.Admin, "status").Processes; p.Group != "extra" || len(processes) != 2 {
		t.Errorf("processes %+v", processes)
	}
}

func TestDaemonIsListedAndFrozen(t *testing.T) {
	r := newSite(t)
	fifo := filepath.Join(r.Dir, "fifo")
	rig.Check(t, unix.Mkfifo(fifo, 0o600))
	r.start(nil, "--", "sh", "-c", `(read line <"$0") &`, fifo)
	r.pause(r.process(func(p api.Process) bool { return p.Name == "api1" && strings.Contains(p.Note, "fork") }).PID)
}

func TestExecsByNumberAreFollowed(t *testing.T) {
	first, reborn := freeAddress(), freeAddress()
	script := python(t, `import ctypes, sys
argv = (ctypes.c_char_p * 3)(*map(str.encode, sys.argv[1:]), None)
ctypes.CDLL(None).syscall(59, argv[0], argv, None)`, service(), first)
	r := newSite(t)
	r.pause()
	r.start(nil, script...)
	r.wantFleetTime(first)
	get(first, "/execveat?"+reborn)
	r.wantFleetTime(reborn)
	r.debug(reborn, 1)
}

func TestProgramsThatTheLoaderIsToldToRun(t *testing.T) {
	const loader = "/lib64/ld-linux-x86-64.so.2"
	if _, err := os.Stat(loader); err != nil {
		t.Skip(err)
	}
	r, child, loaded := newSite(t), freeAddress(), freeAddress()
	r.pause()
	r.start(nil, "--", loader, "/bin/sh", "-c", `"$1" "$2" & exec "$0" "$1" "$3"`, loader, service(), child, loaded)
	r.wantFleetTime(child)
	r.wantFleetTime(loaded)
	if b := rig.Ask[api.Breakpoint](r.Admin, "break", "api", "main.quote"); b.Armed != 1 || len(b.Unarmed) != 1 || !strings.Contains(b.Unarmed[0].Reason, "dynamic loader") {
		t.Errorf("breakpoint %+v, want the child armed, and the other named", b)
	}
}

func TestSmallLimitOnFilesKillsNothing(t *testing.T) {
	r, address := newSite(t), freeAddress()
	r.start(nil, "--", "sh", "-c", `ulimit -f 100 && exec "$@"`, "wrapper", service(), address)
	r.lag(address)
	r.debug(address, 1)
}

func TestLostStubIsNamed(t *testing.T) {
	r := newSite(t)
	first, escaped := freeAddress(), freeAddress()
	r.start(nil, "--", service(), first)
	r.lag(first)
	get(first, "/escape?"+escaped)
	r.lag(escaped)
	if !slices.ContainsFunc(rig.Ask[api.Diagnosis](r.Admin, "doctor").Findings, func(f api.Finding) bool { return strings.Contains(f.Text, "on real time") }) {
		t.Error("the doctor does not name it")
	}
	r.process(func(p api.Process) bool { return p.Name == "api1" && strings.Contains(p.Note, "on real time") })
}

func TestContainersAndOtherUsers(t *testing.T) {
	unshare, _ := exec.LookPath("unshare")
	setpriv, _ := exec.LookPath("setpriv")
	// The service sees neither the agent's pid nor its shared memory.
	container := []string{unshare, "--map-root-user", "--pid", "--kill-child", "--mount-proc", "sh", "-c", `mount -t tmpfs none /dev/shm && "$@"; exit`, "init"}
	asNobody := []string{setpriv, fmt.Sprint("--reuid=", nobody), fmt.Sprint("--regid=", nobody), "--clear-groups"}
	for name, c := range map[string]struct{ outside, inside []string }{
		"service enters a container": {inside: container},
		"lull run in a container":    {outside: container[:5]},
		"service drops privileges":   {inside: asNobody},
		"lull run as another user":   {outside: asNobody},
	} {
		t.Run(name, func(t *testing.T) {
			wrapper := slices.Concat(c.outside, c.inside, []string{"true"})
			if out, err := exec.Command(wrapper[0], wrapper[1:]...).CombinedOutput(); err != nil {
				t.Skipf("not allowed here: %v %s", err, out)
			}
			r, address := newSite(t, fmt.Sprint("--allow-user=", nobody)), freeAddress()
			rig.Check(t, os.Chmod(r.Dir, 0o711))
			rig.Check(t, os.Chmod(r.host.Home, 0o711))
			r.start(c.outside, slices.Concat([]string{"--"}, c.inside, []string{service(), address})...)
			r.lag(address)
			r.pause(r.process(isService).PID)
			r.wantFleetTime(address)
			r.debug(address, 1)
		})
	}
}

func TestUnlistedUserIsRefused(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs a second user")
	}
	r := newSite(t)
	for _, want := range []string{"may not reach the agent", "--allow-user " + strconv.Itoa(nobody)} {
		cmd := r.host.Command(t.Context(), "run", "--group", "api", "--", "true")
		cmd.SysProcAttr = asUser(nobody)
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("got %q, %v; want %q", out, err, want)
		}
		rig.Check(t, os.Chmod(r.Dir, 0o711))
		rig.Check(t, os.Chmod(r.host.Home, 0o711))
	}
}

func asUser(id uint32) *unix.SysProcAttr {
	return &unix.SysProcAttr{Credential: &syscall.Credential{Uid: id, Gid: id}}
}

func TestEveryPostgresProcessIsFrozen(t *testing.T) {
	bins, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	if len(bins) == 0 {
		t.Skip("PostgreSQL is not installed")
	}
	r := newSite(t)
	data := filepath.Join(r.Dir, "pg")
	rig.Check(t, os.Mkdir(data, 0o700))
	args := []string{"--", "sh", "-c", `cd "$1" && $0/initdb -N db >/dev/null && $0/pg_ctl -D db -o "-h '' -k $1" start && touch ready`, bins[0], data}
	if os.Geteuid() == 0 { // which PostgreSQL refuses
		rig.Check(t, os.Chmod(r.Dir, 0o711))
		rig.Check(t, os.Chown(data, nobody, nobody))
		args = slices.Insert(args, 1, "setpriv", fmt.Sprint("--reuid=", nobody))
	}
	r.start(nil, args...)
	rig.Until(r.T, "the server starts", func() bool { _, err := os.Stat(filepath.Join(data, "ready")); return err == nil })
	server := r.process(func(p api.Process) bool { return filepath.Base(p.Executable) == "postgres" }).PID
	pids := []int{server}
	for _, pid := range rig.Must(proc.All()) {
		if stat, _ := proc.ReadStat(pid); stat.Parent == server && stat.Command == "postgres" {
			if title, _ := proc.Read(pid, "cmdline"); strings.Contains(string(title), "writer") || strings.Contains(string(title), "checkpointer") {
				pids = append(pids, pid)
			}
		}
	}
	if len(pids) < 2 {
		t.Fatalf("found only %v", pids)
	}
	r.pause(pids...)
	rig.Check(t, unix.Kill(server, unix.SIGQUIT))
	rig.Until(r.T, "the server ends", func() bool { _, err := proc.Identify(server); return err != nil })
}
