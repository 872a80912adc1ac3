package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkRunAhead compares one tolerance with far hosts that may run ahead.
// Host 1 is a store, and host 2, which is far, holds its locks.
func BenchmarkRunAhead(b *testing.B) {
	loads := map[string]func(r *rand.Rand, at time.Duration) []Step{
		"stops": func(_ *rand.Rand, at time.Duration) []Step {
			return []Step{{At: at, Op: Hit, Host: 1}, {At: at + 500*ms, Op: Resume}}
		},
		"stalls": func(r *rand.Rand, at time.Duration) []Step {
			return []Step{{At: at, Op: Stall, Host: r.IntN(11), For: time.Duration(r.Int64N(int64(400 * ms)))}}
		},
		"cuts": func(r *rand.Rand, at time.Duration) []Step {
			return []Step{{At: at, Op: []Op{Cut, CutUp, CutDown, Isolate}[r.IntN(4)], Host: r.IntN(3), For: time.Duration(r.Int64N(int64(4 * sec)))}}
		},
	}
	for _, load := range []string{"stops", "stalls", "cuts"} {
		for _, ahead := range []bool{false, true} {
			b.Run(fmt.Sprint(load, "/ahead=", ahead), func(b *testing.B) {
				var worst Result
				var broken, rate float64
				const runs = 16
				for seed := range uint64(runs) {
					random := rand.New(rand.NewPCG(seed, 0))
					s := fleet(10, Link{Down: 80 * ms, Up: 80 * ms, Ahead: ahead}, 60*sec)
					s.Seed, s.Persist = seed, true
					for at := armedBy; at < 50*sec; at += 600*ms + time.Duration(random.Int64N(int64(4*sec))) {
						s.Steps = append(s.Steps, loads[load](random, at)...)
					}
					r := Run(s)
					if r.Violation != nil {
						if broken++; broken == 1 {
							b.Log(r.Violation)
						}
					}
					rate += r.Rate(10, 14) / runs
					worst.WorstSkew, worst.WorstLock = max(worst.WorstSkew, r.WorstSkew, r.WorstAhead), max(worst.WorstLock, r.WorstLock)
					worst.WorstSilence = max(worst.WorstSilence, r.WorstSilence, r.WorstFarSilence)
				}
				b.ReportMetric(rate, "rate")
				b.ReportMetric(broken, "broken-runs")
				b.ReportMetric(worst.WorstSkew.Seconds()*1000, "skew-ms")
				b.ReportMetric(worst.WorstSilence.Seconds()*1000, "silence-ms")
				b.ReportMetric(worst.WorstLock.Seconds()*1000, "lock-ms")
			})
		}
	}
}
