package trap

import (
	"bufio"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/libcwait"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/x86"
)

// patience is how long a test waits for what must happen.
const patience = 30 * time.Second

var buildDir string

func TestMain(m *testing.M) {
	buildDir = must.Get(os.MkdirTemp("", "trap"))
	defer os.RemoveAll(buildDir)
	m.Run()
}

var (
	builds sync.Map
	loader libcwait.Installer
)

// goBuild runs a go command that takes -o, once for each list of arguments.
func goBuild(t testing.TB, command string, args ...string) string {
	t.Helper()
	once, _ := builds.LoadOrStore(fmt.Sprint(command, args), sync.OnceValues(func() (string, error) {
		path := filepath.Join(must.Get(os.MkdirTemp(buildDir, "")), "program")
		out, err := exec.Command("go", append([]string{command, "-o", path}, args...)...).CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("%w: %s", err, out)
		}
		return path, nil
	}))
	path, err := once.(func() (string, error))()
	must.Succeed(t, err)
	return path
}

func buildTarget(t testing.TB, flags ...string) string {
	t.Helper()
	return goBuild(t, "build", append(flags, "./testdata/target")...)
}

// A target is a real process with both stubs.
type target struct {
	*Process
	t    testing.TB
	cmd  *exec.Cmd
	page *clock.Page
	file string
	in   io.WriteCloser
	out  *bufio.Reader
	seen uint64

	counters *Counters
}

// launch starts cmd, and calls atExec, if not nil, before its first instruction.
func launch(t testing.TB, cmd *exec.Cmd, atExec func(*target)) (*target, error) {
	t.Helper()
	dir := t.TempDir()
	x := &target{t: t, cmd: cmd, file: filepath.Join(dir, "traps"), page: must.Get(clock.OpenPage(filepath.Join(dir, "clock")))}
	x.counters = must.Get(OpenCounters(filepath.Join(dir, "counts")))
	var installErr error
	must.Succeed(t, tracee.Start(cmd, func(tr *tracee.Tracee) error {
		stub, err := x.page.Install(tr)
		if err != nil {
			return err
		}
		if x.Process, installErr = Install(tr, x.file, stub); installErr != nil {
			return nil
		}
		must.Succeed(t, loader.Install(tr, stub))
		must.Succeed(t, x.GuardLibraries(tr))
		if must.Succeed(t, x.Share(tr, x.counters)); atExec != nil {
			atExec(x)
		}
		return nil
	}))
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		if x.Process != nil {
			must.Succeed(t, x.Close())
		}
		must.Succeed(t, x.page.Close())
	})
	return x, installErr
}

func start(t testing.TB, flags ...string) *target {
	t.Helper()
	cmd := exec.Command(buildTarget(t, flags...))
	cmd.Stderr = os.Stderr
	x, err := converse(t, cmd)
	must.Succeed(t, err)
	return x
}

func converse(t testing.TB, cmd *exec.Cmd) (*target, error) {
	t.Helper()
	in, out := must.Get(cmd.StdinPipe()), must.Get(cmd.StdoutPipe())
	x, err := launch(t, cmd, nil)
	x.in, x.out = in, bufio.NewReader(out)
	return x, err
}

func (x *target) send(words ...any) { fmt.Fprintln(x.in, words...) }

func (x *target) answer() string {
	x.t.Helper()
	timer := time.AfterFunc(patience, func() { _ = x.cmd.Process.Kill() })
	defer timer.Stop()
	line, err := x.out.ReadString('\n')
	if err != nil {
		x.t.Fatalf("the target died or hung: %v", err)
	}
	return strings.TrimSpace(line)
}

func (x *target) ask(words ...any) string {
	x.t.Helper()
	x.send(words...)
	return x.answer()
}

// symbol returns a function, at its address in the process.
func (x *target) symbol(name string) elf.Symbol {
	x.t.Helper()
	f := must.Get(elf.Open(x.cmd.Path))
	defer f.Close()
	for _, s := range must.Get(f.Symbols()) {
		if s.Name == name {
			s.Value += x.header.text - f.Section(".text").Addr
			return s
		}
	}
	x.t.Fatalf("no symbol %s", name)
	return elf.Symbol{}
}

func (x *target) entry(name string) []Place { return []Place{{PC: x.symbol(name).Value}} }

// instructions returns every instruction of some functions.
func (x *target) instructions(names ...string) (places []Place) {
	for _, name := range names {
		s := x.symbol(name)
		code := make([]byte, s.Size)
		must.Succeed(x.t, x.read(code, s.Value))
		x.Unpatch(s.Value, code)
		for at := 0; at < len(code); at += must.Get(x86.Decode(code[at:])).Len {
			if code[at] != int3 {
				places = append(places, Place{PC: s.Value + uint64(at)})
			}
		}
	}
	return places
}

func (x *target) arm(b Breakpoint) {
	x.t.Helper()
	must.Succeed(x.t, x.Arm(b))
}

// allowHolds lets hits hold the clock for a while, and ends any hold.
func (x *target) allowHolds(d time.Duration) {
	x.t.Helper()
	for !must.Get(x.page.Release(x.page.Mark(), func(real, fleet int64) clock.Curve {
		return clock.Curve{Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: 1}}, HoldUntil: real + int64(d)}
	})) {
	}
}

func (x *target) clockHeld() bool {
	_, held := x.page.Now()
	return held
}

// fresh returns the hits that the test has not seen, and acknowledges them.
func (x *target) fresh() []Hit {
	x.t.Helper()
	hits := x.Hits(x.seen)
	for _, hit := range hits {
		if x.seen++; hit.Seq != x.seen {
			x.t.Fatalf("hit %d came in place of %d", hit.Seq, x.seen)
		}
	}
	x.Ack(x.seen)
	return hits
}

// await waits, on the bell alone, for new hits.
func (x *target) await() []Hit {
	x.t.Helper()
	for {
		bell := x.page.Bell()
		if hits := x.fresh(); len(hits) > 0 {
			return hits
		}
		if began := time.Now(); x.page.WaitBell(bell, patience) == bell && time.Since(began) >= patience {
			x.t.Fatal("the bell did not ring")
		}
	}
}

func outcomes(hits []Hit) map[Outcome]int {
	count := map[Outcome]int{}
	for _, hit := range hits {
		count[hit.Outcome]++
	}
	return count
}
