package inspect

import (
	"flag"
	"math"
	"os"
	"runtime"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/target"
)

var benchProgram = flag.String("program", "", "a Go program for BenchmarkLoad and TestEveryFunctionCanBeAnalysed; for the last it must keep running")

var benchLocation = flag.String("location", "main.main", "where BenchmarkLoad sets a breakpoint")

// BenchmarkLoad measures the symbols of one build, against the cache's estimate.
func BenchmarkLoad(b *testing.B) {
	path := *benchProgram
	if path == "" {
		path = buildSubject(b, woven)
	}
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / (1 << 20)
	}
	for b.Loop() {
		b.StopTimer()
		cache, before := NewCache(math.MaxInt64), heap()
		b.StartTimer()
		build := must.Get(cache.Open(must.Get(os.Open(path))))
		p := build.Unloaded(func(query target.SourceQuery) (string, error) { return query.Find(os.Getpid()) })
		must.Get(p.Resolve(*benchLocation, ""))
		b.StopTimer()
		b.ReportMetric(heap()-before, "MiB")
		b.ReportMetric(float64(cache.Bytes())/(1<<20), "estimated-MiB")
		b.StartTimer()
	}
}

// BenchmarkStack reads ten hops with variables from a frozen process.
func BenchmarkStack(b *testing.B) {
	x := start(b, woven)
	hit := x.stopAt(mark("work"), "request", 8)
	read := func() { x.callers(must.Get(x.AtHit(hit, api.Detail{Locals: true}))) }
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			x.Process = must.Get(NewCache(math.MaxInt64).Open(must.Get(x.file.OpenBinary()))).Open(x.file)
			must.Get(x.Resolve(mark("work"), ""))
			runtime.GC()
			b.StartTimer()
			read()
		}
	})
	b.Run("later", func(b *testing.B) {
		for b.Loop() {
			read()
		}
	})
}

func BenchmarkGoroutines(b *testing.B) {
	x := start(b, optimised)
	x.run("idle", 2000)
	time.Sleep(100 * time.Millisecond)
	x.freeze()
	for b.Loop() {
		must.Get(x.Goroutines())
	}
}

// BenchmarkRoots measures what the first breakpoint asks of each build that lull build made, once that is loaded.
func BenchmarkRoots(b *testing.B) {
	path := *benchProgram
	if path == "" {
		path = buildSubject(b, woven)
	}
	for b.Loop() {
		b.StopTimer()
		build := must.Get(NewCache(math.MaxInt64).Open(must.Get(os.Open(path))))
		must.Get(build.load())
		b.StartTimer()
		b.ReportMetric(float64(len(must.Get(build.Roots()).Frames)), "functions")
	}
}
