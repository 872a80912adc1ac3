package launch

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/tracee"
)

// fleetYear is what a process with the stub believes.
const fleetYear = "2001"

// A host is the part of an agent that launches, with a clock set in the past.
type host struct {
	hooks
	socket, dir string
	page        *clock.Page
	gate        *family.Gate
	server      *Server
	stop        context.CancelFunc
}

func newHost(t testing.TB) *host {
	h := &host{socket: socketPath(t), dir: t.TempDir()}
	h.page = pageInThePast(h.dir)
	h.serve(t)
	return h
}

func pageInThePast(dir string) *clock.Page {
	page := must.Get(clock.OpenPage(filepath.Join(dir, "clock")))
	page.Set(time.Date(2001, 6, 1, 0, 0, 0, 0, time.UTC).UnixNano())
	return page
}

func (h *host) serve(t testing.TB) {
	h.gate = must.Get(family.Open(filepath.Join(h.dir, "gate")))
	ctx, cancel := context.WithCancel(t.Context())
	server := &Server{Hooks: h, Dir: h.dir, Gate: h.gate, Log: slog.New(slog.DiscardHandler)}
	h.server = server
	l := must.Get(Listen(h.socket))
	h.stop = func() { cancel(); _ = l.Close() }
	go func() { must.Get(0, server.Serve(ctx, l)) }()
}

func (h *host) Prepare(_ context.Context, _ Process, t *tracee.Tracee) error {
	_, err := h.page.Install(t)
	return err
}

// A dialogue is a running service that prints lines and waits for them.
type dialogue struct {
	in  io.Writer
	out *bufio.Scanner
}

func (h *host) talk(t *testing.T, argv ...string) dialogue {
	cmd := underShell("", lullRun(h.socket, argv...)...)
	in, out := must.Get(cmd.StdinPipe()), must.Get(cmd.StdoutPipe())
	cmd.Stderr = os.Stderr
	must.Get(0, cmd.Start())
	t.Cleanup(func() { _ = in.Close(); _ = cmd.Wait() })
	return dialogue{in, bufio.NewScanner(out)}
}

func (d dialogue) line() string { d.out.Scan(); return d.out.Text() }
func (d dialogue) pid() int     { return must.Get(strconv.Atoi(d.line())) }
func (d dialogue) proceed()     { must.Get(fmt.Fprintln(d.in)) }

func buildMember(t testing.TB, flags ...string) string {
	path := filepath.Join(t.TempDir(), "member")
	if out, code := result(exec.Command("go", slices.Concat([]string{"build", "-o", path}, flags, []string{"./testdata/member"})...)); code != 0 {
		t.Fatal(out)
	}
	return path
}

func TestDescendantsKeepTheClock(t *testing.T) {
	h, member := newHost(t), buildMember(t)
	for name, c := range map[string]struct {
		argv  []string
		lines int
	}{
		"sh":             {[]string{"sh", "-c", `date +%Y; (date +%Y) | cat; exec "$0" year`, member}, 3},
		"bash":           {[]string{"bash", "-c", `echo $(date +%Y); sh -c 'sh -c "date +%Y"'`}, 2},
		"path search":    {[]string{"env", "PATH=/none:/nor/this:/usr/bin:/bin", "env", "date", "+%Y"}, 1},
		"failed exec":    {[]string{"sh", "-c", `/no/such/file 2>/dev/null; date +%Y`}, 1},
		"posix_spawn":    {[]string{"python3", "-c", `import os, subprocess; os.system("date +%Y"); subprocess.run(["date", "+%Y"]); os.execve(os.open("/bin/date", 0), ["date", "+%Y"], {})`}, 3},
		"static shell":   {[]string{"busybox", "sh", "-c", `/bin/date +%Y; "$0" year`, member}, 2},
		"go":             {[]string{member, "spawn", "2", "exec", "exec", "year", "spawn", "1"}, 4},
		"600 at once":    {[]string{member, "spawn", "600"}, 600},
		"stripped pie":   {[]string{buildMember(t, "-buildmode=pie", "-ldflags=-s -w"), "spawn", "1", "exec", "year"}, 2},
		"unoptimised":    {[]string{buildMember(t, "-gcflags=all=-N -l"), "spawn", "1", "exec", "year"}, 2},
		"nested run":     {[]string{"sh", "-c", `"$@"; date +%Y`, "sh", runner, h.socket, member, "year"}, 2},
		"pid namespaces": {[]string{"sh", "-c", `for i in 1 2 3 4; do unshare -rpf --mount-proc "$0" spawn 5 exec year & done; wait`, member}, 24},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := exec.LookPath(c.argv[0]); err != nil {
				t.Skip(err)
			}
			if name == "pid namespaces" && exec.Command("unshare", "-rpf", "--mount-proc", "true").Run() != nil {
				t.Skip("no user namespaces")
			}
			if out, code := result(underShell("", lullRun(h.socket, c.argv...)...)); code != 0 || out != strings.Repeat(fleetYear+"\n", c.lines) {
				t.Errorf("exit code %d, output:\n%s", code, out)
			}
		})
	}
}

func TestWrappedProgramIsReportedWithItsFamily(t *testing.T) {
	h := newHost(t)
	d := h.talk(t, "sh", "-c", `"$0" wait; :`, buildMember(t))
	pid := d.pid()
	started := h.await(2)
	root := started[slices.IndexFunc(started, func(p Process) bool { return !p.Inherited })]
	child := started[slices.IndexFunc(started, func(p Process) bool { return p.Inherited })]
	if child.ID.Pid != pid || child.Root != root.ID || child.Group != "api" || child.Kind != family.Go || root.Kind != family.Other {
		t.Fatalf("root %+v, child %+v", root, child)
	}
}

func TestOrphanedForkIsFound(t *testing.T) {
	h, other := newHost(t), newHost(t)
	d := h.talk(t, "sh", "-c", `exec 3<&0; ( (read line <&3) & echo $! )`)
	orphan := d.pid()
	other.talk(t, "sh", "-c", `echo $$; read line`).pid()
	for !slices.Equal(h.gate.Members(nil), []int{orphan}) { // once its parents have gone
		time.Sleep(time.Millisecond)
	}
	if f := must.Get(h.gate.FamilyOf(orphan)); f.Group != "api" || !h.gate.MayFork() {
		t.Errorf("family %+v", f)
	}
}

func TestLostStubIsNoticed(t *testing.T) {
	h := newHost(t)
	d := h.talk(t, "sh", "-c", `"$0" wait rawexec wait; :`, buildMember(t))
	pid := d.pid()
	strangers := map[int]bool{}
	if strays := h.gate.Strays(nil, strangers, h.server.Following); len(strays) != 0 || !strangers[os.Getpid()] {
		t.Errorf("before: %+v, with the strangers %v", strays, strangers)
	}
	d.proceed()
	d.pid()
	if strays := h.gate.Strays(nil, strangers, h.server.Following); len(strays) != 1 || strays[0].ID.Pid != pid || strays[0].Family.Group != "api" {
		t.Errorf("after: %+v", strays)
	}
	strangers[pid] = true
	if strays := h.gate.Strays(nil, strangers, h.server.Following); len(strays) != 0 {
		t.Errorf("a stranger was looked at again: %+v", strays)
	}
	if strays := h.gate.Strays(map[int]bool{pid: true}, strangers, h.server.Following); len(strays) != 1 {
		t.Errorf("a stranger that has joined since: %+v", strays)
	}
}

func TestSetUserIDProgramIsNotSilentlyWeakened(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root can trace such programs")
	}
	h, program := newHost(t), filepath.Join(t.TempDir(), "grep")
	must.Get(0, os.WriteFile(program, must.Get(os.ReadFile(must.Get(exec.LookPath("grep")))), 0o700))
	must.Get(0, os.Chmod(program, 0o700|os.ModeSetuid))
	if out, code := result(underShell("", lullRun(h.socket, program)...)); code != exitFailed || !strings.Contains(out, "set-user-ID") {
		t.Errorf("as a service: exit code %d, %q", code, out)
	}
	if out, _ := result(underShell("", lullRun(h.socket, "sh", "-c", `"$0" -c gate /proc/self/maps`, program)...)); out != "0\n" {
		t.Errorf("as a child it should run untouched, but printed %q", out)
	}
}

func TestExecWithNoAgent(t *testing.T) {
	realYear := strconv.Itoa(time.Now().Year())
	for name, c := range map[string]struct {
		meanwhile func(*testing.T, *host)
		want      string
	}{
		"it restarts":      {func(t *testing.T, h *host) { time.Sleep(300 * time.Millisecond); h.serve(t) }, fleetYear},
		"it has shut down": {func(_ *testing.T, h *host) { h.gate.Shut() }, realYear},
		"it is dead":       {func(*testing.T, *host) {}, realYear},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHost(t)
			d := h.talk(t, "sh", "-c", `echo $$; read line; date +%Y; read line; date +%Y`)
			d.pid()
			h.stop()
			d.proceed()
			c.meanwhile(t, h)
			if got := d.line(); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
			if c.want == realYear {
				h.serve(t)
			}
			d.proceed()
			if got := d.line(); got != fleetYear {
				t.Errorf("with the next agent, got %q", got)
			}
		})
	}
}

func TestExecsRaceWithFreezes(t *testing.T) {
	h, member := newHost(t), buildMember(t)
	f := freeze.New()
	defer f.Close()
	const rounds = 100
	script := fmt.Sprintf(`for i in $(seq %d); do date +%%Y & "$0" spawn 1 exec year; wait; done`, rounds)
	output := make(chan string)
	go func() {
		out, _ := result(underShell("", lullRun(h.socket, "sh", "-c", script, member)...))
		output <- out
	}()
	for {
		select {
		case out := <-output:
			if out != strings.Repeat(fleetYear+"\n", 3*rounds) {
				t.Fatal(out)
			}
			return
		case <-time.After(3 * time.Millisecond):
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		if err := f.Freeze(ctx, h.gate.Members(nil)...); err != nil {
			t.Error(err)
		}
		cancel()
		f.ThawAll()
	}
}
