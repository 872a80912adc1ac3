package inspecting

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestACrashInCIsOneStop(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip(err)
	}
	const source = "e2e/inspecting/testdata/crasher"
	programs := []string{rig.Program(rig.Lull(), source), rig.Program("go", source, "-buildmode=pie")}
	d := start(t)
	d.arm("fatal")
	for i, c := range []struct {
		way, traceback string
		signal         syscall.Signal
	}{
		{"fault", "single", syscall.SIGSEGV}, {"abort", "single", syscall.SIGABRT}, {"fault", "crash", syscall.SIGSEGV}, {"abort", "crash", syscall.SIGABRT},
		{"thread-fault", "single", syscall.SIGSEGV}, {"thread-abort", "single", syscall.SIGABRT},
	} {
		process := rig.Must(d.Hosts[0].Launch(group, fmt.Sprint("crasher-", i),
			"sh", "-c", `ulimit -c 0; GOTRACEBACK=$0 exec "$@"`, c.traceback, programs[i%2], c.way))
		ended, stops := make(chan string, 1), 0
		go func() {
			process.Wait()
			ended <- ""
		}()
		d.eachStop(ended, func(*api.Hit) {
			stops++
			equal(t, c.way+"'s signal", d.Print("sig"), fmt.Sprint(int(c.signal)))
			frames := d.frames()
			if slices.ContainsFunc(frames, func(f api.Frame) bool { return f.Gap == "" && f.Place.Goroutine != frames[0].Place.Goroutine }) {
				t.Errorf("%+v: the stack has a second goroutine: %+v", c, frames)
			}
			if strings.HasSuffix(c.way, "fault") && !slices.ContainsFunc(frames, func(f api.Frame) bool { return f.Function == "C.fault" }) {
				t.Errorf("%+v: the stack lacks the C that crashed: %+v", c, frames)
			}
			if !strings.HasPrefix(c.way, "thread") && !slices.ContainsFunc(frames, func(f api.Frame) bool { return f.Function == "main.main" }) {
				t.Errorf("%+v: the stack lacks the Go that called C: %+v", c, frames)
			}
		})
		equal(t, fmt.Sprintf("the stops of %+v", c), stops, 1)
	}
}
