package inspect

import (
	"bufio"
	"context"
	"debug/elf"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
	"lull.example/lull/internal/weave"
)

// patience is how long a test waits for what must happen.
const patience = 30 * time.Second

// Ways to build the subject.
const (
	optimised   = ""
	unoptimised = "-gcflags=subject/...=-N -l"
	trimmed     = "-trimpath"
	pie         = "-buildmode=pie"
	stripped    = "-ldflags=-s -w"
	woven       = "woven"
	debugWoven  = "--debug-main"
)

var (
	subjectDir = must.Get(filepath.Abs("testdata/subject"))
	buildDir   string
	builds     sync.Map
	testCache  = NewCache(math.MaxInt64)
	freezer    = sync.OnceValue(freeze.New)
)

func TestMain(m *testing.M) {
	memory.MaxReadTime = must.Patience // a busy machine needs more to search a million entries
	if len(os.Args) > 1 && os.Args[1] == weave.ToolexecCommand {
		if weave.Toolexec(os.Args[2:]) != nil {
			os.Exit(1)
		}
		return
	}
	if len(os.Args) == 3 && os.Args[1] == "annotate" {
		if err := source.Annotate(os.Args[2]); err != nil {
			panic(err)
		}
		return
	}
	buildDir = must.Get(os.MkdirTemp("", "inspect"))
	defer os.RemoveAll(buildDir)
	m.Run()
}

// annotateBinary runs in a process of its own, since a binary cannot start while a fork of this one has it open.
func annotateBinary(t testing.TB, module, binary string) {
	cmd := exec.Command(must.Get(os.Executable()), "annotate", binary)
	cmd.Dir, cmd.Stderr = module, os.Stderr
	must.Succeed(t, cmd.Run())
}

func wantError(t testing.TB, err error, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Errorf("got error %v, want one with %q", err, part)
		}
	}
}

func buildSubject(t testing.TB, how string) string {
	t.Helper()
	once, _ := builds.LoadOrStore(how, sync.OnceValues(func() (string, error) {
		path := filepath.Join(must.Get(os.MkdirTemp(buildDir, "")), "subject")
		args := []string{"-C", subjectDir, "-buildvcs=false", "-o", path, how, "./cmd/subject"}
		args = slices.DeleteFunc(args, func(arg string) bool { return arg == optimised || arg == woven })
		if how == woven || how == debugWoven {
			err := weave.Build(context.Background(), args, weave.Stdio{Out: os.Stderr, Err: os.Stderr})
			if err == nil {
				annotateBinary(t, subjectDir, path)
			}
			return path, err
		}
		build := exec.Command("go", append([]string{"build"}, args...)...)
		build.Stderr = os.Stderr
		return path, build.Run()
	}))
	path, err := once.(func() (string, error))()
	must.Succeed(t, err)
	return path
}

// eachBuild runs a test against a process of each of the builds.
func eachBuild(t *testing.T, test func(*testing.T, *subject), hows ...string) {
	t.Parallel()
	for _, how := range hows {
		t.Run(strings.ReplaceAll("build"+how, "/", ""), func(t *testing.T) {
			t.Parallel()
			test(t, start(t, how))
		})
	}
}

// sourceLines calls f with each line of the subject's source.
func sourceLines(f func(file string, line int, text string)) {
	for _, pattern := range []string{"cmd/subject/*.go", "*/twin.go"} {
		for _, file := range must.Get(filepath.Glob(filepath.Join(subjectDir, pattern))) {
			for i, text := range strings.Split(string(must.Get(os.ReadFile(file))), "\n") {
				f(strings.TrimPrefix(file, subjectDir+"/"), i+1, text)
			}
		}
	}
}

// marked returns the file and line that end with "// @name".
func marked(name string) (file string, line int) {
	sourceLines(func(f string, n int, text string) {
		if strings.HasSuffix(text, "// @"+name) {
			file, line = f, n
		}
	})
	return file, line
}

func lineOf(name string) int {
	_, line := marked(name)
	return line
}

func mark(name string) string {
	file, line := marked(name)
	return fmt.Sprintf("%s:%d", file, line)
}

// A subject is a real process with both stubs.
type subject struct {
	*Process
	file  *target.Local
	bound sync.Map // of *Location, by breakpoint
	t     testing.TB
	how   string
	cmd   *exec.Cmd
	traps *trap.Process
	page  *clock.Page
	in    io.Writer
	out   chan string
	seen  uint64
	queue []trap.Hit
	ids   uint32

	trapFile string
}

func start(t testing.TB, how string, atExec ...func(*subject)) *subject {
	t.Helper()
	return startProgram(t, buildSubject(t, how), how, atExec...)
}

func startProgram(t testing.TB, path, how string, atExec ...func(*subject)) *subject {
	t.Helper()
	dir := t.TempDir()
	x := &subject{t: t, how: how, cmd: exec.Command(path), page: must.Get(clock.OpenPage(filepath.Join(dir, "clock"))), out: make(chan string, 1<<10)}
	if strings.HasPrefix(how, "GO") { // settings for its runtime
		x.cmd.Env, x.cmd.Stderr = append(os.Environ(), strings.Fields(how)...), os.Stderr
	}
	x.in = must.Get(x.cmd.StdinPipe())
	lines := bufio.NewScanner(must.Get(x.cmd.StdoutPipe()))
	x.page.Release(x.page.Mark(), runFreely) //nolint:errcheck // a failure shows as a subject that hangs
	must.Succeed(t, tracee.Start(x.cmd, func(tr *tracee.Tracee) (err error) {
		incarnation := token.NewIncarnation()
		x.trapFile = filepath.Join(dir, "traps")
		x.traps = must.Get(trap.Install(tr, x.trapFile, must.Get(x.page.Install(tr))))
		if x.file, err = target.Open(tr.Pid(), uint64(incarnation), x.traps, freezer()); err != nil {
			return err
		}
		x.file.Shown = func(hit trap.Hit) (depth, line int) {
			if location, ok := x.bound.Load(hit.Breakpoint); ok {
				return location.(*Location).Depths[hit.PC], 0
			}
			return 0, 0
		}
		x.Process = testBuild(x.file).Open(x.file)
		for _, f := range atExec {
			f(x)
		}
		if how == woven {
			exe := must.Get(elf.Open(path))
			defer exe.Close()
			return token.Activate(tr, must.Get(token.Locate(exe)).Core, incarnation, token.TagKey{})
		}
		return nil
	}))
	go func() {
		defer close(x.out)
		for lines.Scan() {
			x.out <- lines.Text()
		}
	}()
	t.Cleanup(func() {
		x.kill()
		x.file.Close()
		must.Succeed(t, x.traps.Close())
		must.Succeed(t, x.page.Close())
	})
	x.traps.SetParkLimit(patience)
	return x
}

var testBuilds memo.Cache[*Build]

func testBuild(p *target.Local) *Build {
	return must.Get(testBuilds.Get(p.Identity().Build, func() (*Build, error) { return testCache.Open(must.Get(p.OpenBinary())) }))
}

// Bind says where a breakpoint was armed.
func (x *subject) Bind(breakpoint uint32, location *Location) { x.bound.Store(breakpoint, location) }

func runFreely(real, fleet int64) clock.Curve {
	return clock.Curve{Segments: []clock.Segment{{Real: real, Fleet: fleet, Rate: 1}}, HoldUntil: real + int64(time.Hour)}
}

func (x *subject) kill() {
	x.thaw()
	_ = x.cmd.Process.Kill()
	_ = x.cmd.Wait()
}

func (x *subject) freeze() {
	must.Succeed(x.t, freezer().Freeze(context.Background(), x.cmd.Process.Pid))
}
func (x *subject) thaw() { freezer().Thaw(x.cmd.Process.Pid) }

func (x *subject) send(words ...any) { fmt.Fprintln(x.in, words...) }

func (x *subject) answer() string {
	x.t.Helper()
	select {
	case line, ok := <-x.out:
		if ok {
			return line
		}
	case <-time.After(patience):
	}
	x.t.Fatal("the subject died or hung")
	return ""
}

func (x *subject) run(words ...any) {
	x.t.Helper()
	x.send(words...)
	x.answer()
}

func (x *subject) arm(mode trap.Mode, location, condition string) (uint32, *Location) {
	x.t.Helper()
	found, err := x.Resolve(location, condition)
	must.Succeed(x.t, err)
	x.ids++
	x.Bind(x.ids, found)
	must.Succeed(x.t, x.traps.Arm(trap.Breakpoint{ID: x.ids, Places: found.Places, Mode: mode}))
	return x.ids, found
}

// fresh returns the hits that the test has not seen.
func (x *subject) fresh() []trap.Hit {
	hits := x.traps.Hits(x.seen)
	x.seen += uint64(len(hits))
	x.traps.Ack(x.seen)
	return hits
}

// next returns the next hit, or false once the subject has finished its command.
func (x *subject) next() (trap.Hit, bool) {
	x.t.Helper()
	for deadline := time.Now().Add(patience); len(x.queue) == 0; {
		bell, finished := x.page.Bell(), len(x.out) > 0
		if x.queue = x.fresh(); len(x.queue) > 0 {
			break
		}
		if finished {
			x.answer()
			return trap.Hit{}, false
		}
		x.freeClock() // a stub that was kept from its core holds the clock only after its hit has been read and released
		if x.page.WaitBell(bell, time.Millisecond); time.Now().After(deadline) {
			x.t.Fatal("the subject neither hit nor answered")
		}
	}
	hit := x.queue[0]
	x.queue = x.queue[1:]
	return hit, true
}

// release lets a stopped hit go on.
func (x *subject) release(hit trap.Hit) {
	x.thaw()
	for !x.traps.Release(hit) && x.traps.IsParked(hit) {
	}
	x.freeClock()
}

// freeClock ends a hold that no parked thread has a claim on, as an agent does.
func (x *subject) freeClock() {
	mark := x.page.Mark()
	if _, held := x.page.Now(); held && len(x.traps.Parked()) == 0 {
		must.Get(x.page.Release(mark, runFreely))
	}
}

// stopAt runs a command up to a location, and leaves the process frozen there.
func (x *subject) stopAt(location string, command ...any) trap.Hit {
	x.t.Helper()
	x.arm(trap.Stop, location, "")
	x.send(command...)
	hit, ok := x.next()
	if !ok {
		x.t.Fatalf("%v did not reach %s", command, location)
	}
	x.freeze()
	return hit
}

func (x *subject) frames(hit trap.Hit) []api.Frame {
	x.t.Helper()
	segment, err := x.AtHit(hit, api.Detail{Locals: true})
	must.Succeed(x.t, err)
	return segment.Frames
}

func (x *subject) eval(frame api.Frame, expr string) api.Variable {
	x.t.Helper()
	v, err := x.Eval(frame.Place, expr, api.Page{})
	if err != nil {
		x.t.Fatalf("%s: %v", expr, err)
	}
	return v
}

// Set does what the coordinator does.
func (x *subject) Set(place api.Place, variable, value string) (api.Variable, error) {
	change, err := x.PlanSet(place, variable, value)
	if err == nil {
		err = x.file.Apply(change)
	}
	if err != nil {
		return api.Variable{}, err
	}
	return x.Eval(place, variable, api.Page{})
}

func variable(list []api.Variable, name string) api.Variable {
	if i := slices.IndexFunc(list, func(v api.Variable) bool { return v.Name == name }); i >= 0 {
		return list[i]
	}
	return api.Variable{Value: "(not listed)"}
}

// outline lists the program's own functions, and the gaps.
func outline(frames []api.Frame) string {
	var names []string
	for _, f := range frames {
		if f.Gap != "" {
			names = append(names, "<"+string(f.Gap)+">")
		} else if !f.Library {
			names = append(names, strings.TrimPrefix(f.Function, "main."))
		}
	}
	return strings.Join(names, " ")
}

func frameOf(t testing.TB, frames []api.Frame, function string) api.Frame {
	t.Helper()
	i := slices.IndexFunc(frames, func(f api.Frame) bool { return f.Function == function })
	if i < 0 {
		t.Fatalf("no frame of %s in %s", function, outline(frames))
	}
	return frames[i]
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
