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

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/proc"
)

func TestWrapperChildAndReexec(t *testing.T) {
	r := newRig(t)
	first, child, reborn := freeAddress(), freeAddress(), freeAddress()
	r.do("break", "api", "main.boot")
	r.start(nil, "--", "sh", "-c", `"$@"; echo done`, "wrapper", service, first)
	wantArmedAtBirth := func(address string) {
		t.Helper()
		if hit := ask[api.FleetState](r, "wait").Hit; hit == nil || hit.Group != "api" {
			t.Fatalf("hit %+v", hit)
		}
		r.do("continue")
		r.lag(address)
	}
	wantArmedAtBirth(first)
	r.pause()
	go get(first, "/child?"+child)
	wantArmedAtBirth(child)
	go get(child, "/exec?"+reborn)
	wantArmedAtBirth(reborn)
	r.do("clear", "--all")
	r.wantFleetTime(first)
	r.wantFleetTime(reborn)

	var pids []int
	for _, p := range ask[api.Status](r, "status").Processes {
		pids = append(pids, p.PID)
	}
	if len(pids) != 3 {
		t.Fatalf("processes %v, want the wrapper and two services", pids)
	}
	r.pause(pids...)
	r.debug(first, "api1", 2)
}

func TestExecsAreFollowedByARestartedAgent(t *testing.T) {
	r := newRig(t)
	first, reborn := freeAddress(), freeAddress()
	r.start(nil, "--", service, first)
	r.lag(first)
	r.pause()
	must(0, unix.Kill(must(r.host.AgentPID(t.Context())), unix.SIGKILL))
	get(first, "/exec?"+reborn)
	r.wantFleetTime(reborn)
}

func TestServiceThatStartsAnotherWithLullRun(t *testing.T) {
	r := newRig(t)
	address := freeAddress()
	r.start(nil, "--", "sh", "-c", `"$@"; :`, "scaler", lull, "run", "--group", "extra", "--", service, address)
	p := r.process(isService)
	r.lag(address)
	r.pause(p.PID)
	r.wantFleetTime(address)
	if processes := ask[api.Status](r, "status").Processes; p.Group != "extra" || len(processes) != 2 {
		t.Errorf("processes %+v", processes)
	}
}

func TestDaemonIsListedAndFrozen(t *testing.T) {
	r := newRig(t)
	fifo := filepath.Join(r.dir, "fifo")
	must(0, unix.Mkfifo(fifo, 0o600))
	r.start(nil, "--", "sh", "-c", `(read line <"$0") &`, fifo)
	r.pause(r.process(func(p api.Process) bool { return p.Name == "api1" && strings.Contains(p.Note, "fork") }).PID)
}

func TestLostStubIsNamed(t *testing.T) {
	r := newRig(t)
	first, escaped := freeAddress(), freeAddress()
	r.start(nil, "--", service, first)
	r.lag(first)
	get(first, "/escape?"+escaped)
	r.lag(escaped)
	if !slices.ContainsFunc(ask[api.Diagnosis](r, "doctor").Findings, func(f api.Finding) bool { return strings.Contains(f.Text, "on real time") }) {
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
			r, address := newRig(t, fmt.Sprint("--allow-user=", nobody)), freeAddress()
			must(0, os.Chmod(r.dir, 0o711))
			must(0, os.Chmod(r.host.Home, 0o711))
			r.start(c.outside, slices.Concat([]string{"--"}, c.inside, []string{service, address})...)
			r.lag(address)
			r.pause(r.process(isService).PID)
			r.wantFleetTime(address)
			r.debug(address, "api1", 1)
		})
	}
}

func TestUnlistedUserIsRefused(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs a second user")
	}
	r := newRig(t)
	for _, want := range []string{"may not reach the agent", "--allow-user " + strconv.Itoa(nobody)} {
		cmd := r.host.Command(t.Context(), "run", "--group", "api", "--", "true")
		cmd.SysProcAttr = asUser(nobody)
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("got %q, %v; want %q", out, err, want)
		}
		must(0, os.Chmod(r.dir, 0o711))
		must(0, os.Chmod(r.host.Home, 0o711))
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
	r := newRig(t)
	data := filepath.Join(r.dir, "pg")
	must(0, os.Mkdir(data, 0o700))
	args := []string{"--", "sh", "-c", `cd "$1" && $0/initdb -N db >/dev/null && $0/pg_ctl -D db -o "-h '' -k $1" start && touch ready`, bins[0], data}
	if os.Geteuid() == 0 { // which PostgreSQL refuses
		must(0, os.Chmod(r.dir, 0o711))
		must(0, os.Chown(data, nobody, nobody))
		args = slices.Insert(args, 1, "setpriv", fmt.Sprint("--reuid=", nobody))
	}
	r.start(nil, args...)
	r.until("the server starts", func() bool { _, err := os.Stat(filepath.Join(data, "ready")); return err == nil })
	server := r.process(func(p api.Process) bool { return filepath.Base(p.Executable) == "postgres" }).PID
	pids := []int{server}
	for _, pid := range must(proc.All()) {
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
	must(0, unix.Kill(server, unix.SIGQUIT))
	r.until("the server ends", func() bool { _, err := proc.Identify(server); return err != nil })
}
