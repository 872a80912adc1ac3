package weave

import (
	"bytes"
	"flag"
	"fmt"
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
	"lull.example/lull/internal/token"
)

// BenchmarkEcho compares the throughput of empty calls with the plain build's.
// Each iteration runs the plain build, the woven one, and the plain one again as a
// control. They take turns on one core, so that whatever else the machine does
// slows all three alike. Run it with -benchtime=30x.
func BenchmarkEcho(b *testing.B) { compareBuilds(b, shapesModule, "./echo", "grpc", "http") }

// BenchmarkLinks is the same for the other transports. With -wanted, every message gets a token, as while a breakpoint could use any.
func BenchmarkLinks(b *testing.B) {
	compareBuilds(b, "../../testdata/links", "./throughput",
		"nats-publish", "nats-request", "franz", "kafkago", "sarama", "raft", "fasthttp", "traced-http", "pipeline", "pool")
}

var wanted = flag.Bool("wanted", false, "give every message a token in BenchmarkLinks")

var selectors = flag.Int("selectors", 0, "test each request against so many selectors, of which none picks it")

var mine = flag.Int("mine", 0, "have so many --mine breakpoints wait for other requests")

var layouts = flag.Int("layouts", 1, "link each build in so many orders, since one order alone can be 2% off")

// buildThree returns the plain build, the woven one and the control. Layout 0 is the usual order of functions.
func buildThree(b *testing.B, module, program string, layout int) (programs [3]string) {
	// The control has a file of its own, since processes that share one also share the CPU's caches.
	for i, name := range []string{"plain", "woven", "control"} {
		programs[i] = filepath.Join(b.TempDir(), name)
	}
	args := func(output string) []string {
		return []string{"-C", module, "-o", output, fmt.Sprint("-ldflags=-randlayout=", layout), program}
	}
	if out, err := exec.Command("go", append([]string{"build"}, args(programs[0])...)...).CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	must.Succeed(b, Build(b.Context(), args(programs[1]), Stdio{Err: os.Stderr}))
	// All three are written alike, since a copy ran up to 7% slower than the file that the linker wrote.
	for i, from := range []string{programs[0], programs[1], programs[0]} {
		programs[i] += "-copy"
		must.Succeed(b, os.WriteFile(programs[i], must.Get(os.ReadFile(from)), 0o755))
	}
	return programs
}

func compareBuilds(b *testing.B, module, program string, protocols ...string) {
	var builds [][3]string
	for layout := range *layouts {
		builds = append(builds, buildThree(b, module, program, layout))
	}
	for _, protocol := range protocols {
		b.Run(protocol, func(b *testing.B) {
			pinToOneCore(b)
			var base, change, control []float64
			for round := 0; b.Loop(); round++ {
				programs := builds[round%len(builds)]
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
		setWanted(b, cmd)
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

func setWanted(b *testing.B, cmd *exec.Cmd) {
	if !*wanted && *selectors == 0 && *mine == 0 {
		return
	}
	mem, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", cmd.Process.Pid), os.O_RDWR, 0)
	must.Succeed(b, err)
	defer mem.Close()
	records, err := token.Open(mem, locate(b, cmd.Path).Core)
	must.Succeed(b, err)
	terms := map[token.Pick][]token.Term{}
	for i := range *selectors {
		terms[token.Pick(i+1)] = []token.Term{{In: token.TermKind(i % 3), Name: "user-agent", Value: strconv.Itoa(i)}}
	}
	must.Succeed(b, records.SetPicks(mem, token.NewPickTable(terms)))
	var wants token.Wanted
	for i := range *mine {
		wants |= token.WantsOwner(token.Tag(i + 1))
	}
	if *wanted {
		wants |= token.WantsAll
	}
	must.Succeed(b, records.SetWanted(mem, wants))
}
