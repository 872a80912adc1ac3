package inspect

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/source"
)

func TestEachRunOfALineIsOneHit(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		want, names := map[uint32]int{}, map[uint32]string{}
		expect := func(location string, runs int) {
			if _, err := x.Resolve(location, ""); err == nil || x.how != trimmed || !strings.Contains(err.Error(), "lacks the source") && !strings.Contains(err.Error(), "has no code;") {
				id, _ := x.arm(trap.Record, location, "")
				want[id], names[id] = runs, location
			}
		}
		sourceLines(func(file string, line int, text string) {
			if _, runs, ok := strings.Cut(text, "// runs "); ok {
				expect(fmt.Sprintf("%s:%d", file, line), must.Get(strconv.Atoi(runs)))
			}
		})
		for function, runs := range map[string]int{
			"tiny": 9, "main.clamp": 10, "larger": 4, "box.add": 7, "main.(*box).add": 7, "meters.size": 3,
			"finish": 2, "guarded": 4, "guarded:4": 2, "main.guarded.func1": 2,
		} {
			expect(function, runs)
		}
		if expect("sort.IntSlice.Less", 1); x.how != trimmed {
			less := must.Get(x.Resolve("sort.IntSlice.Less", ""))
			expect(fmt.Sprint(less.File, ":", less.Line), 1)
		}
		x.run("lines")
		got := map[uint32]int{}
		for _, hit := range x.fresh() {
			got[hit.Breakpoint]++
		}
		for id := range want {
			equal(t, "hits at "+names[id], got[id], want[id])
		}
	}, optimised, unoptimised, pie, trimmed)
}

func TestDoubtfulBreakpointsSaySo(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		for _, c := range []struct {
			location, condition, want string
			in                        []string
		}{
			{mark("putOff"), "", fmt.Sprint("is on line ", lineOf("putOff")+1), []string{optimised}},
			{mark("values"), "", "", nil},
			{mark("loop"), "outer == `outer`", "optimised away", []string{trimmed}},  // from around a range-over-func body
			{mark("values"), "name == `sku-1`", "optimised away", []string{trimmed}}, // which has no source
			{mark("values"), "main.limit == 7 && ratio > 2.5", "optimised away", []string{trimmed}},
			{mark("values"), "limit == 7", "write main.limit", []string{trimmed}},
			{mark("values"), "main.limit == 7", "", nil},
			{"main.values", "n == 42", "", nil},
		} {
			found, err := x.Resolve(c.location, c.condition)
			if c.condition != "" && slices.Contains(c.in, x.how) {
				wantError(t, err, c.want, "lull build")
				continue
			}
			if x.how == trimmed && c.location == mark("putOff") { // only the source shows which line runs as often
				wantError(t, err, "moved", "did you mean")
				continue
			}
			must.Succeed(t, err)
			warning := found.Note
			usesLocal := c.condition != "" && !strings.HasSuffix(c.condition, "limit == 7") && c.location != "main.values"
			if isSaid := strings.Contains(found.Warning, "condition"); isSaid != (usesLocal && x.how == optimised) || !strings.HasPrefix(found.Warning, warning) {
				t.Errorf("%s if %q: of inference, the warning is %q", c.location, c.condition, found.Warning)
			}
			if (warning != "") != slices.Contains(c.in, x.how) || warning != "" && !strings.Contains(warning, c.want) {
				t.Errorf("%s if %q: the warning is %q", c.location, c.condition, warning)
			}
		}
	}, optimised, unoptimised, trimmed)
}

func TestLineWithNoCodeStopsAtTheBranchesIntoIt(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	_, found := x.arm(trap.Stop, mark("skipped"), "")
	equal(t, "whether its places are branches", found.Ahead, true)
	x.file.Shown = func(hit trap.Hit) (int, int) { return found.Depths[hit.PC], found.Line }
	x.send("lines")
	var lines []int
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		x.freeze()
		lines = append(lines, x.frames(hit)[0].Line)
		x.release(hit)
	}
	equal(t, "the lines of its hits", fmt.Sprint(lines), fmt.Sprint(slices.Repeat([]int{lineOf("skipped")}, 3)))
}

func TestFilesAreFoundByAnyPath(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		line := fmt.Sprint(":", lineOf("left"))
		for _, path := range []string{
			"left/twin.go", "./left/twin.go", "subject/left/twin.go", subjectDir + "/left/twin.go",
			"/home/someone/checkout/left/twin.go", `C:\work\checkout\left\twin.go`,
		} {
			found, err := x.Resolve(path+line, "")
			if err != nil || found.Function != "subject/left.Twin" || found.Line != lineOf("left") {
				t.Errorf("%s: got %+v, %v", path, found, err)
			}
		}
		// The program's main.go and the library's server.go each have namesakes.
		equal(t, "function", must.Get(x.Resolve(fmt.Sprint("main.go:", lineOf("command")), "")).Function, "main.main")
		serve := must.Get(x.Resolve("http.HandlerFunc.ServeHTTP", ""))
		equal(t, "function", must.Get(x.Resolve(fmt.Sprint("/opt/go/src/net/http/server.go:", serve.Line), "")).Function, serve.Function)

		other := source.Pinned(api.BreakpointSpec{Location: "/home/someone/checkout/left/twin.go" + line, InModule: "other/left/twin.go"}, "")
		for _, path := range []string{"/home/someone/checkout/middle/twin.go" + line, other} {
			if _, err := x.Resolve(path, ""); !errors.As(err, new(*source.NotFoundError)) {
				t.Errorf("%s: got %v, want a source.NotFoundError", path, err)
			}
		}
	}, optimised, trimmed)
}

func TestBadLocationsSayWhatToDo(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	for _, c := range []struct {
		location, want string
		notFound       bool
	}{
		{"valeus.go:10", `did you mean "values.go"`, true},
		{"main.prise", `did you mean "main.price"`, true},
		{"twin.go:8", "left/twin.go", false},
		{"Twin", "subject/right.Twin", false},
		{"left/twin.go:2", "did you mean twin.go:", false},
		{"left/twin.go:999999", "did you mean twin.go:8", false},
		{mark("surcharge"), "whether or not the condition", false},
		{mark("padding"), "whether or not the condition", false},
		{mark("threaded"), "more than one place", false},
		{"values.go", "needs a line", false},
		{"values.go:0", "needs a line", false},
		{"", "file.go:LINE", false},
		{"17", "file.go:LINE", false},
		{"values.go:x", "file.go:LINE", false},
		{strings.Repeat("x", expr.MaxSource+1), "limit", false},
	} {
		_, err := x.Resolve(c.location, "")
		wantError(t, err, c.want)
		equal(t, c.location+" is a source.NotFoundError", errors.As(err, new(*source.NotFoundError)), c.notFound)
	}
}

func TestInitIsArmedAtTheExecStop(t *testing.T) {
	t.Parallel()
	x := start(t, pie, func(x *subject) { x.arm(trap.Record, "main.init", "") })
	x.run("twins")
	equal(t, "hits in the two init functions", len(x.fresh()), 2)
}

func TestDeathsStop(t *testing.T) {
	t.Parallel()
	for location, function := range map[string]string{"panic": "crash", "fatal": "unlockTwice"} {
		x := start(t, optimised)
		frame := frameOf(t, x.frames(x.stopAt(location, location, 3)), "main."+function)
		if location == "panic" {
			equal(t, "line", frame.Line, lineOf("crash"))
			equal(t, "n", variable(frame.Locals, "n").Value, "3")
		} else {
			equal(t, "line", frame.Line, lineOf("unlock"))
		}
	}
}

func TestFaultInAFunctionWithNoFrameKeepsItsCaller(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	frames := x.frames(x.stopAt("panic", "fault", 3))
	equal(t, "stack", outline(frames), "peek fault main")
	caller := frameOf(t, frames, "main.fault")
	equal(t, "line", caller.Line, lineOf("fault"))
	equal(t, "n", variable(caller.Locals, "n").Value, "3")
}

// A signal handler blocks SIGTRAP, and the kernel kills a thread that traps then.
func TestThrowInASignalHandlerStopsAndThenDiesAsUsual(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	x.run("twins")
	x.freeze()
	must.Get(x.Set(api.Place{}, "runtime.sig.wanted[0]", fmt.Sprint(1<<syscall.SIGUSR1)))
	must.Get(x.Set(api.Place{}, "runtime.sig.state.value", "77")) // at which the handler throws
	x.thaw()
	x.arm(trap.Stop, "fatal", "")
	must.Succeed(t, x.cmd.Process.Signal(syscall.SIGUSR1))
	hit, _ := x.next()
	x.freeze()
	frameOf(t, x.frames(hit), "runtime.sigsend")
	x.release(hit)
	wantError(t, x.cmd.Wait(), "exit status 2")
}

func TestSource(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		if x.how == trimmed { // only a checkout around the process can have it
			_, err := x.Source(api.SourceRequest{File: "left/twin.go"})
			wantError(t, err, "not on the process's host")
		} else {
			equal(t, "source", must.Get(x.Source(api.SourceRequest{File: "left/twin.go"})).Text, string(must.Get(os.ReadFile(subjectDir+"/left/twin.go"))))
		}
		for file, want := range map[string]string{"errgroup/errgroup.go": "package errgroup", "net/http/server.go": "package http"} {
			if text, err := x.Source(api.SourceRequest{File: file}); !strings.Contains(text.Text, want) {
				t.Errorf("%s: %v", file, err)
			}
		}
		_, err := x.Source(api.SourceRequest{File: subjectDir + "/go.mod"})
		wantError(t, err, "the build has no file")
	}, optimised, trimmed)
}
