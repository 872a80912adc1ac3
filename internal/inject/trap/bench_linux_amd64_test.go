package trap

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/trap/cond"
)

// report gives the time of one call of work, as the target measured it.
func report(b *testing.B, nanoseconds string) {
	b.ReportMetric(must.Get(strconv.ParseFloat(nanoseconds, 64))/float64(b.N), "ns/op")
}

func BenchmarkFalseCondition(b *testing.B) {
	x := start(b)
	text := cond.String{Data: cond.Const(must.Get(strconv.ParseUint(x.ask("memory"), 10, 64))), Len: cond.Const(8)}
	byNumber, byName := x.maps(1_000_000)
	for name, condition := range map[string]*cond.Expr{
		"integer":  cond.Less(cond.Reg(0), cond.Const(0), true),
		"string":   cond.StringEqual(text, cond.Literal("abcdabcX")),
		"float":    cond.FloatLess(cond.IntToFloat(cond.Reg(0), true, 8), cond.Const(0), 8),
		"contains": cond.Contains(cond.String{Data: text.Data, Len: cond.Const(64)}, cond.Literal("cat")),
		"map":      cond.Equal(byNumber(cond.Reg(0)), cond.Const(1)),
		"names":    cond.Not(byName(cond.Literal("key 77"))),
		"nil":      cond.Load(cond.Const(0), 8),
	} {
		for _, sharers := range []uint32{1, 250} {
			b.Run(fmt.Sprintf("%s/sharers=%d", name, sharers), func(b *testing.B) {
				pc := x.symbol("main.work").Value
				for id := range sharers {
					x.arm(Breakpoint{ID: id, Places: []Place{{PC: pc, Condition: condition}}})
					defer x.Disarm(id) //nolint:errcheck // the next Arm would fail too
				}
				b.ResetTimer()
				report(b, x.ask("time", b.N))
			})
		}
	}
}

func BenchmarkUnmetHitCount(b *testing.B) {
	x := start(b)
	test, counter := must.Get(hitcount.Parse("% 1000000000", 0)), must.Get(x.counters.Get(1))
	hitcount.Open(counter.Counter, test).Apply([]hitcount.Span{{First: 1, Last: 1 << 40, Number: 1}})
	x.arm(Breakpoint{Places: x.entry("main.work"), Counter: counter})
	report(b, x.ask("time", b.N))
}

// BenchmarkDelve is the integer case of BenchmarkFalseCondition under stock dlv,
// which must be in PATH.
func BenchmarkDelve(b *testing.B) {
	if _, err := exec.LookPath("dlv"); err != nil {
		b.Skip(err)
	}
	const calls = 2000
	file := func(name, text string) string {
		path := filepath.Join(b.TempDir(), name)
		must.Succeed(b, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	out := file("out", "")
	dlv := exec.Command("dlv", "exec", buildTarget(b, "-gcflags=-N"), "--allow-non-terminal-interactive",
		"-r", "stdin:"+file("in", fmt.Sprintln("time", calls)), "-r", "stdout:"+out)
	dlv.Env = append(os.Environ(), "XDG_CONFIG_HOME="+b.TempDir())
	dlv.Stdin = strings.NewReader("break main.work if n < 0\ncontinue\nexit\n")
	said, _ := dlv.CombinedOutput() // the target's exit counts as a failure
	total, err := strconv.ParseFloat(strings.TrimSpace(string(must.Get(os.ReadFile(out)))), 64)
	if err != nil {
		b.Fatalf("%v: %s", err, said)
	}
	b.ReportMetric(total/calls, "ns/op")
}

// BenchmarkRoundTrip is a hit that parks, wakes the agent, has its registers read
// and is released: the least that a condition costs when the agent tests it.
func BenchmarkRoundTrip(b *testing.B) {
	x := start(b)
	x.allowHolds(time.Hour)
	x.arm(Breakpoint{Places: x.entry("main.work")})
	x.send("time", b.N)
	for x.seen < uint64(b.N) {
		bell := x.page.Bell()
		for _, hit := range x.fresh() {
			must.Get(x.Thread(hit))
			x.Release(hit)
		}
		if x.clockHeld() {
			x.allowHolds(time.Hour)
		}
		x.page.WaitBell(bell, time.Millisecond)
	}
	x.allowHolds(0)
	report(b, x.answer())
}

func BenchmarkInstall(b *testing.B) {
	program, dir := buildTarget(b), b.TempDir()
	page := must.Get(clock.OpenPage(filepath.Join(dir, "clock")))
	defer page.Close()
	var spent time.Duration
	for b.Loop() {
		cmd := exec.Command(program)
		must.Succeed(b, tracee.Start(cmd, func(t *tracee.Tracee) error {
			stub := must.Get(page.Install(t))
			began := time.Now()
			p := must.Get(Install(t, filepath.Join(dir, "traps"), stub))
			spent += time.Since(began)
			return p.Close()
		}))
		must.Succeed(b, cmd.Wait())
	}
	b.ReportMetric(float64(spent)/float64(b.N), "ns/op")
}

func BenchmarkHead(b *testing.B) {
	x := start(b)
	for b.Loop() {
		x.Head()
	}
}

// BenchmarkCopy is a hit whose thread copies itself and goes on.
func BenchmarkCopy(b *testing.B) {
	x := start(b)
	x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Capture})
	x.SetParkLimit(0)
	var spent float64
	for b.Loop() {
		spent += must.Get(strconv.ParseFloat(x.ask("time", 1), 64))
		x.fresh()
	}
	b.ReportMetric(spent/float64(b.N), "ns/op")
}
