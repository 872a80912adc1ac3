package launch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/tracee"
)

// runner is testdata/run. Test binaries have no symbols, so this one cannot play it.
var runner string

func TestMain(m *testing.M) {
	if len(os.Args) > 3 && os.Args[1] == "agent" {
		playAgent(os.Args[2], os.Args[3])
	}
	if len(os.Args) == 2 && os.Args[1] == StandbyCommand {
		must.Get(0, Standby(os.Stdin, nil))
		return
	}
	dir := must.Get(os.MkdirTemp("", "launch"))
	defer func() { _ = os.RemoveAll(dir) }()
	runner = filepath.Join(dir, "run")
	if out, code := result(exec.Command("go", "build", "-o", runner, "./testdata/run")); code != 0 {
		panic(out)
	}
	m.Run()
}

// hooks marks each process with a mapping, as the stubs do.
type hooks struct {
	on      map[string]func() error
	mu      sync.Mutex
	started []Process
}

const markAddress = "10000000000"

func (h *hooks) call(stage string) error {
	if f := h.on[stage]; f != nil {
		return f()
	}
	return nil
}

func (h *hooks) Admit(context.Context, Process) error  { return h.call("admit") }
func (h *hooks) Release(context.Context, Process) bool { _ = h.call("release"); return true }

func (h *hooks) Prepare(_ context.Context, _ Process, t *tracee.Tracee) error {
	if err := h.call("prepare"); err != nil {
		return err
	}
	_, err := t.Syscall(unix.SYS_MMAP, 1<<40, 4096, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED, ^uint64(0), 0)
	return err
}

func (h *hooks) Started(p Process) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.started = append(h.started, p)
}

func (h *hooks) await(count int) []Process {
	for ; ; time.Sleep(time.Millisecond) {
		h.mu.Lock()
		started := h.started
		h.mu.Unlock()
		if len(started) >= count {
			return started
		}
	}
}

// socketPath is too long for a socket address.
func socketPath(t testing.TB) string {
	dir := filepath.Join(t.TempDir(), strings.Repeat("d", 120))
	must.Get(0, os.Mkdir(dir, 0o700))
	return filepath.Join(dir, "launch.sock")
}

func serve(t testing.TB, socket string, h *hooks) string {
	l := must.Get(Listen(socket))
	go func() {
		must.Get(0, (&Server{Hooks: h, Dir: filepath.Dir(socket), Log: slog.New(slog.DiscardHandler)}).Serve(t.Context(), l))
	}()
	return socket
}

// underShell runs argv after a shell's set-up. The shell, not the test, is its
// parent, since the test is also the agent.
func underShell(setup string, argv ...string) *exec.Cmd {
	return exec.Command("sh", append([]string{"-c", setup + "\n\"$@\"; exit $?", "sh"}, argv...)...)
}

func lullRun(socket string, argv ...string) []string {
	return append([]string{runner, socket}, argv...)
}

func result(cmd *exec.Cmd) (string, int) {
	out, _ := cmd.CombinedOutput()
	return string(out), cmd.ProcessState.ExitCode()
}

var printMark = []string{"grep", "-c", "^" + markAddress, "/proc/self/maps"}

func TestEverythingPassesThrough(t *testing.T) {
	socket := serve(t, socketPath(t), &hooks{})
	service := []string{"sh", "-c", `echo "$0|$1|$2|$ODD"; cat; ulimit -n; umask; echo extra >&7; ls /proc/$$/fd; env | sort | cksum; exit 42`, "zero", "a b", ""}
	var outputs []string
	for _, argv := range [][]string{service, lullRun(socket, service...)} {
		cmd := underShell(`ulimit -Sn 99; umask 027; export ODD='x=y z'; exec 7>&1`, argv...)
		cmd.Stdin = strings.NewReader("input\n")
		out, code := result(cmd)
		outputs = append(outputs, fmt.Sprint(out, code))
	}
	if outputs[0] != outputs[1] || !strings.HasSuffix(outputs[1], "42") {
		t.Fatalf("alone:\n%s\nunder lull:\n%s", outputs[0], outputs[1])
	}
}

func TestSignalSettingsPassThrough(t *testing.T) {
	socket := serve(t, socketPath(t), &hooks{})
	service := []string{"grep", "-E", "^Sig(Blk|Ign)", "/proc/self/status"}
	settings := []string{"env", "--ignore-signal=HUP,QUIT,PIPE,TERM,TTOU,CHLD,PROF,SEGV,BUS,FPE,ILL,TRAP,SYS,STKFLT,URG,ABRT,RTMIN,RTMAX", "--block-signal=INT,USR1,SEGV"}
	want, code := result(underShell("", append(settings, service...)...))
	if code != 0 {
		t.Skip("env cannot set signals here: ", want)
	}
	if got, _ := result(underShell("", append(settings, lullRun(socket, service...)...)...)); got != want {
		t.Fatalf("got\n%swant\n%s", got, want)
	}
}

func TestParentDeathSignalPassesThrough(t *testing.T) {
	if _, err := exec.LookPath("setpriv"); err != nil {
		t.Skip(err)
	}
	argv := append([]string{"setpriv", "--pdeathsig", "USR2"}, lullRun(serve(t, socketPath(t), &hooks{}), "setpriv", "--dump")...)
	if out, _ := result(underShell("", argv...)); !strings.Contains(out, "death signal: USR2") {
		t.Fatal(out)
	}
}

func TestThirtyWaitOutAPause(t *testing.T) {
	const count = 30
	for _, stage := range []string{"admit", "release"} {
		t.Run(stage, func(t *testing.T) {
			var waiting, done sync.WaitGroup
			resume, dir := make(chan struct{}), t.TempDir()
			h := &hooks{on: map[string]func() error{stage: func() error { waiting.Done(); <-resume; return nil }}}
			socket := serve(t, socketPath(t), h)
			waiting.Add(count)
			for range count {
				done.Go(func() { result(underShell("", lullRun(socket, "sh", "-c", `: >"$0/$$"`, dir)...)) })
			}
			waiting.Wait()
			if ran := must.Get(os.ReadDir(dir)); len(ran) > 0 {
				t.Errorf("%d ran during the pause", len(ran))
			}
			close(resume)
			done.Wait()
			for _, p := range h.await(count) {
				if _, err := os.Stat(filepath.Join(dir, fmt.Sprint(p.ID.Pid))); err != nil || p.Group != "api" {
					t.Errorf("%+v: %v", p, err)
				}
			}
		})
	}
}

func TestNestedAndInOwnNamespaces(t *testing.T) {
	h := &hooks{}
	socket := serve(t, socketPath(t), h)
	if out, _ := result(underShell("", lullRun(socket, lullRun(socket, printMark...)...)...)); out != "1\n" {
		t.Errorf("nested: %q", out)
	}
	unshare := []string{"unshare", "--map-root-user", "--pid", "--fork", "--mount-proc"}
	if out, code := result(underShell("", append(unshare, "true")...)); code != 0 {
		t.Skip("no user namespaces: ", out)
	}
	if out, _ := result(underShell("", append(unshare, lullRun(socket, printMark...)...)...)); out != "1\n" {
		t.Errorf("in namespaces: %q", out)
	}
}

func TestSignalEndsAWaitingLaunch(t *testing.T) {
	arrived := make(chan struct{})
	h := &hooks{on: map[string]func() error{"admit": func() error { close(arrived); <-t.Context().Done(); return nil }}}
	argv := lullRun(serve(t, socketPath(t), h), "true")
	cmd := exec.Command(argv[0], argv[1:]...)
	must.Get(0, cmd.Start())
	<-arrived
	id := must.Get(proc.Identify(cmd.Process.Pid))
	must.Get(0, cmd.Process.Signal(unix.SIGTERM))
	_ = cmd.Wait()
	if cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() != unix.SIGTERM || id.Alive() {
		t.Fatal(cmd.ProcessState)
	}
}

func TestFailuresNameTheirCause(t *testing.T) {
	file := func(text string, mode os.FileMode) string {
		path := filepath.Join(t.TempDir(), "service")
		must.Get(0, os.WriteFile(path, []byte(text), mode))
		return path
	}
	failing := func(stage string) string {
		return serve(t, socketPath(t), &hooks{on: map[string]func() error{stage: func() error { return errors.New("no room") }}})
	}
	good := serve(t, socketPath(t), &hooks{})
	for _, c := range []struct {
		socket, command, want string
		code                  int
	}{
		{socketPath(t), "true", "no agent is running", 125},
		{good, "no-such-command", "not found", 127},
		{good, "./no-such-file", "not found", 127},
		{good, file("#!/no/such/shell\n", 0o700), "interpreter or loader is missing", 127},
		{good, file("", 0o600), "must be an executable file", 126},
		{good, file("\x00\x01", 0o700), "exec format error", 126},
		{good, file("echo plain script", 0o700), "plain script", 0},
		{failing("admit"), "true", "no room", 125},
		{failing("prepare"), "true", "cannot start this member of api: no room", 125},
	} {
		if out, code := result(underShell("", lullRun(c.socket, c.command)...)); code != c.code || !strings.Contains(out, c.want) {
			t.Errorf("%s: exit code %d and %q, want %d and %q", c.command, code, out, c.code, c.want)
		}
	}
	if _, err := Listen(good); err == nil {
		t.Error("a second agent took over a live socket")
	}
}

// BenchmarkStart shows what a launch adds to running a small program, not
// counting the agent's hooks.
func BenchmarkStart(b *testing.B) {
	socket := serve(b, socketPath(b), &hooks{})
	for name, argv := range map[string][]string{"alone": {"/bin/true"}, "launched": lullRun(socket, "/bin/true")} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must.Get(0, underShell("", argv...).Run())
			}
		})
	}
}
