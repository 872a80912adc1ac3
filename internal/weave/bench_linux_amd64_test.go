package weave

import (
	"bytes"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

// BenchmarkEcho compares the throughput of empty calls with the plain build's.
// Each iteration runs the plain build, the woven one, and the plain one again as a
// control. They take turns on one core, so that whatever else the machine does
// slows all three alike. Run it with -benchtime=30x.
func BenchmarkEcho(b *testing.B) {
	// The control has a file of its own, since processes that share one also share the CPU's caches.
	buildPlain := func() string {
		path := filepath.Join(b.TempDir(), "echo")
		if out, err := exec.Command("go", "build", "-C", shapesModule, "-o", path, "./echo").CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, out)
		}
		return path
	}
	programs := []string{buildPlain(), woven(b, "echo"), buildPlain()}
	for _, protocol := range []string{"grpc", "http"} {
		b.Run(protocol, func(b *testing.B) {
			pinToOneCore(b)
			var base, change, control []float64
			for round := 0; b.Loop(); round++ {
				var waits [3]func() float64
				for i := range programs {
					i = (i + round) % len(programs)
					waits[i] = startEcho(b, programs[i], protocol, i == 1)
				}
				rates := [...]float64{waits[0](), waits[1](), waits[2]()}
				base = append(base, rates[0])
				change = append(change, 100*(rates[1]/rates[0]-1))
				control = append(control, 100*(rates[2]/rates[0]-1))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(quantile(base, 0.5), "plain-calls/s")
			b.ReportMetric(quantile(change, 0.5), "%change")
			b.ReportMetric(quantile(control, 0.5), "%control")
			// The usual 95% interval of a median, from the quartiles.
			b.ReportMetric(1.58*(quantile(change, 0.75)-quantile(change, 0.25))/math.Sqrt(float64(len(change))), "%error")
		})
	}
}

func quantile(values []float64, q float64) float64 {
	return slices.Sorted(slices.Values(values))[int(q*float64(len(values)))]
}

// pinToOneCore pins the calling goroutine's thread, and so the processes that it starts.
func pinToOneCore(b *testing.B) {
	runtime.LockOSThread() // and never unlocked, so the thread ends with the benchmark
	var allowed, one unix.CPUSet
	must.Succeed(b, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	must.Succeed(b, unix.SchedSetaffinity(0, &one))
}

func startEcho(b *testing.B, program, protocol string, active bool) (rate func() float64) {
	var out bytes.Buffer
	cmd := exec.Command(program, protocol, "1s")
	cmd.Stdout, cmd.Stderr = &out, os.Stderr
	if active {
		startActive(b, cmd)
	} else {
		must.Succeed(b, cmd.Start())
	}
	return func() float64 {
		must.Succeed(b, cmd.Wait())
		rate, err := strconv.ParseFloat(strings.TrimSpace(out.String()), 64)
		must.Succeed(b, err)
		return rate
	}
}
