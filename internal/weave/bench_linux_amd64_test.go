package weave

import (
	"bytes"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// BenchmarkEcho compares the throughput of empty calls with the plain build's.
// Each iteration runs the plain build, the woven one, and the plain one again as
// a control, in rotating order. Run it with -benchtime=100x.
func BenchmarkEcho(b *testing.B) {
	plain := filepath.Join(b.TempDir(), "echo")
	if out, err := exec.Command("go", "build", "-C", shapesModule, "-o", plain, "./echo").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	programs := []string{plain, woven(b, "echo"), plain}
	for _, protocol := range []string{"grpc", "http"} {
		b.Run(protocol, func(b *testing.B) {
			var base, change, control []float64
			for round := 0; b.Loop(); round++ {
				var rates [3]float64
				for i := range programs {
					i = (i + round) % len(programs)
					rates[i] = echoRate(b, programs[i], protocol, i == 1)
				}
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

func echoRate(b *testing.B, program, protocol string, active bool) float64 {
	var out bytes.Buffer
	cmd := exec.Command(program, protocol, "200ms")
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1") // so that the one core is the limit
	cmd.Stdout, cmd.Stderr = &out, os.Stderr
	if active {
		startActive(b, cmd)
	} else {
		must(b, cmd.Start())
	}
	must(b, cmd.Wait())
	rate, err := strconv.ParseFloat(strings.TrimSpace(out.String()), 64)
	must(b, err)
	return rate
}
