package libcwait

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/tracee"
)

const waitFor = 500 * time.Millisecond

func atRate(rate float64) clock.Planner {
	return func(real, fleet int64) clock.Curve {
		return clock.Curve{Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: rate}}, HoldUntil: real + int64(time.Minute)}
	}
}

func newPage(t testing.TB, ahead time.Duration) *clock.Page {
	page := must.Get(clock.OpenPage(filepath.Join(t.TempDir(), "clock")))
	t.Cleanup(func() { page.Close() })
	page.Set(time.Now().Add(ahead).UnixNano())
	must.Get(0, page.Update(atRate(1)))
	return page
}

var installer Installer

// command prefers the system's program: one on PATH may be a wrapper, and these tests follow no exec.
func command(t testing.TB, name string, args ...string) *exec.Cmd {
	for _, path := range []string{"/usr/bin/" + name, name} {
		if _, err := exec.LookPath(path); err == nil {
			return exec.Command(path, args...)
		}
	}
	t.Skip(name + " is not installed")
	return nil
}

// start runs a command on the page's time. It and its children are killed after a minute.
func start(t testing.TB, page *clock.Page, cmd *exec.Cmd, hooked bool) *bufio.Scanner {
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setsid: true}
	lines := bufio.NewScanner(must.Get(cmd.StdoutPipe()))
	must.Get(0, tracee.Start(cmd, func(process *tracee.Tracee) error {
		if stub := must.Get(page.Install(process)); hooked {
			return installer.Install(process, stub)
		}
		return nil
	}))
	kill := func() { _ = unix.Kill(-cmd.Process.Pid, unix.SIGKILL) }
	limit := time.AfterFunc(time.Minute, kill)
	t.Cleanup(func() {
		limit.Stop()
		kill()
		_ = cmd.Wait()
	})
	return lines
}

// runWaits runs a program from testdata, calls meanwhile once all its waits have
// begun, and returns how much fleet time each took.
func runWaits(t *testing.T, page *clock.Page, cmd *exec.Cmd, meanwhile func(pids []int)) map[string]time.Duration {
	took, count := map[string]time.Duration{}, -1
	var pids []int
	for lines := start(t, page, cmd, true); len(took) != count && lines.Scan(); {
		switch words := strings.Fields(lines.Text()); words[0] {
		case "count":
			count = must.Get(strconv.Atoi(words[1]))
		case "start":
			if pids = append(pids, must.Get(strconv.Atoi(words[2]))); len(pids) == count {
				meanwhile(pids)
			}
		case "done":
			took[words[1]] = time.Duration(must.Get(strconv.Atoi(words[2])))
		default:
			t.Fatal(lines.Text())
		}
	}
	if len(took) != count {
		t.Fatalf("of %d waits, only these ended: %v", count, took)
	}
	return took
}

func pause(page *clock.Page, pids ...int) {
	f := freeze.New()
	defer f.Close()
	page.Hold()
	must.Get(0, f.Freeze(context.Background(), pids...))
	time.Sleep(2 * waitFor)
	f.ThawAll()
	must.Get(page.Release(page.Mark(), atRate(1)))
}

func TestWaitsTakeFleetTime(t *testing.T) {
	ms := fmt.Sprint(waitFor.Milliseconds())
	nothing := func(*clock.Page, ...int) {}
	slow := func(page *clock.Page, _ ...int) { must.Get(0, page.Update(atRate(0.25))) }
	for name, script := range map[string]string{"python3": "waits.py", "node": "waits.js", "java": "Waits.java"} {
		for scenario, s := range map[string]struct {
			ahead          time.Duration
			before, during func(*clock.Page, ...int)
		}{
			"after a pause":         {-time.Hour, pause, nothing},
			"across a pause":        {0, nothing, pause},
			"across a hold alone":   {0, nothing, func(page *clock.Page, _ ...int) { pause(page) }},
			"slow and a year ahead": {365 * 24 * time.Hour, slow, nothing},
		} {
			t.Run(name+" "+scenario, func(t *testing.T) {
				t.Parallel()
				cmd, page := command(t, name, filepath.Join("testdata", script), ms), newPage(t, s.ahead)
				s.before(page)
				var latest time.Duration
				for wait, took := range runWaits(t, page, cmd, func(pids []int) {
					time.Sleep(waitFor / 5)
					s.during(page, pids...)
				}) {
					if latest = max(latest, took); took < waitFor {
						t.Errorf("%s took %v of fleet time, want %v", wait, took, waitFor)
					}
				}
				t.Log("the longest took", latest)
			})
		}
	}
}

func TestControlWithoutTheHookEndsWaitsEarly(t *testing.T) {
	t.Parallel()
	page := newPage(t, 0)
	must.Get(0, page.Update(atRate(0.001)))
	before, _ := page.Now()
	start(t, page, command(t, "sleep", "0.5"), false).Scan()
	if after, _ := page.Now(); time.Duration(after-before) >= waitFor {
		t.Errorf("sleep took %v of fleet time with no hook", time.Duration(after-before))
	}
}

func TestAlarmOutlivesExec(t *testing.T) {
	t.Parallel()
	page := newPage(t, 0)
	must.Get(0, page.Update(atRate(0.5)))
	cmd := command(t, "python3", "-c", `import ctypes, signal, time
syscall, sigprocmask, placeholder = ctypes.CDLL(None).syscall, 14, 34
print(time.time_ns(), flush=True)
signal.setitimer(signal.ITIMER_REAL, 1)
syscall(sigprocmask, 0, b"\xff" * 8, None, 8)
syscall(placeholder, b"/bin/sleep", (ctypes.c_char_p * 3)(b"sleep", b"1000"), None)`)
	lines := start(t, page, cmd, true)
	lines.Scan()
	began := must.Get(strconv.ParseInt(lines.Text(), 10, 64))

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	process := must.Get(tracee.Seize(cmd.Process.Pid, cmd.Process.Pid))
	for process.Follow(tracee.Exec{Number: unix.SYS_EXECVE}) != nil { // until it has got there
		time.Sleep(time.Millisecond)
		process = must.Get(tracee.Seize(cmd.Process.Pid, cmd.Process.Pid))
	}
	must.Get(0, installer.Install(process, must.Get(page.Install(process))))
	must.Get(0, process.Detach())
	lines.Scan()
	ended, _ := page.Now()
	var info unix.WaitStatus
	must.Get(unix.Wait4(cmd.Process.Pid, &info, 0, nil))
	if took := time.Duration(ended - began); info.Signal() != unix.SIGALRM || took < time.Second {
		t.Errorf("sleep ended by %v after %v of fleet time", info.Signal(), took)
	}
}

func TestTimerThreadDoesNotBarAUserNamespace(t *testing.T) {
	t.Parallel()
	if exec.Command("unshare", "--user", "true").Run() != nil {
		t.Skip("no user namespaces")
	}
	page := newPage(t, 0)
	must.Get(0, page.Update(atRate(0.5)))
	lines := start(t, page, command(t, "python3", "-c", `import ctypes, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
began = time.monotonic()
signal.setitimer(signal.ITIMER_REAL, 0.3)
result = ctypes.CDLL(None).unshare(0x10000000)
signal.sigwait([signal.SIGALRM])
print(result, time.monotonic() - began >= 0.3)`), true)
	if lines.Scan(); lines.Text() != "0 True" {
		t.Errorf("got %q, want success and a timer on fleet time", lines.Text())
	}
}

// BenchmarkCalls reports what the hook adds to calls that return at once.
func BenchmarkCalls(b *testing.B) {
	for name, call := range map[string]string{"poll": "p.poll(1000)", "setitimer": "signal.setitimer(0, 100)"} {
		for _, hooked := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/hooked=%v", name, hooked), func(b *testing.B) {
				script := "import select, signal\np = select.poll()\np.register(1)\nprint(flush=True)\nfor _ in range(%d): %s"
				lines := start(b, newPage(b, 0), command(b, "python3", "-c", fmt.Sprintf(script, b.N, call)), hooked)
				lines.Scan()
				b.ResetTimer()
				lines.Scan()
			})
		}
	}
}

func BenchmarkStart(b *testing.B) {
	for _, hooked := range []bool{false, true} {
		b.Run(fmt.Sprint("hooked=", hooked), func(b *testing.B) {
			page := newPage(b, 0)
			for b.Loop() {
				start(b, page, command(b, "true"), hooked).Scan()
			}
		})
	}
}
