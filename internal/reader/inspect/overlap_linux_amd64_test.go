package inspect

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// everyReading has one of each kind, at a hit in the subject's request. Each opens a Process of its own, as the reader does.
func everyReading(x *subject, hit trap.Hit) map[string]func(*Process) (any, error) {
	top := x.frames(hit)[0].Place
	return map[string]func(*Process) (any, error){
		"stack":      func(p *Process) (any, error) { return p.AtHit(hit, api.Detail{Locals: true, Library: true}) },
		"goroutine":  func(p *Process) (any, error) { return p.AtGoroutine(1, api.Detail{Locals: true, Library: true}) },
		"goroutines": func(p *Process) (any, error) { return p.Goroutines() },
		"locals":     func(p *Process) (any, error) { return p.Locals(top) },
		"print":      func(p *Process) (any, error) { return p.Eval(top, "os.Args", api.Page{}) },
		"call":       func(p *Process) (any, error) { return p.Eval(top, "os.ErrNotExist.Error()", api.Page{}) },
		"logpoint":   func(p *Process) (any, error) { return p.Log(hit, "{len(os.Args)}") },
		"line":       func(p *Process) (any, error) { return p.Resolve(mark("price"), "len(os.Args) > 0") },
		"function":   func(p *Process) (any, error) { return p.Resolve("http.ServeMux.ServeHTTP", "") },
		"source":     func(p *Process) (any, error) { return p.Source(api.SourceRequest{File: "left/twin.go"}) },
		"names":      func(p *Process) (any, error) { return p.Symbols(api.SymbolsRequest{Kind: api.Types, Filter: "^main"}) },
		"roots":      func(p *Process) (any, error) { return p.build.Roots() },
		"step": func(p *Process) (any, error) {
			_, plan, err := p.PlanLeg(nil, hostapi.LegRequest{Move: hostapi.FromHit, Kind: api.StepInto}, hit)
			var pcs []string
			for _, place := range plan.Places {
				pcs = append(pcs, fmt.Sprint(must.Get(p.tables()).table.CallsAt(place.PC)[0].Func.Name, place.PC))
			}
			slices.Sort(pcs)
			return pcs, err
		},
	}
}

func (x *subject) unreadBuild() *Build {
	return must.Get(NewCache(math.MaxInt64).Open(must.Get(x.file.OpenBinary())))
}

func spelt(answer any, err error) string {
	if err != nil {
		return "failed: " + err.Error()
	}
	return string(must.Get(json.Marshal(answer)))
}

// Run it with -race too.
func TestOverlappingReadingsAgreeWithSingleOnes(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	readings := everyReading(x, x.stopAt(mark("work"), "request", 2))
	alone, shared := x.unreadBuild(), x.unreadBuild()
	want := map[string]string{}
	for name, read := range readings {
		want[name] = spelt(must.Get(read(alone.Open(x.file))), nil)
	}
	var readers sync.WaitGroup
	for name, read := range readings {
		for range 3 {
			readers.Go(func() { equal(t, name, spelt(read(shared.Open(x.file))), want[name]) })
		}
	}
	readers.Wait()
}

// A silentHost answers nothing until it is told to.
type silentHost struct {
	target.Process
	asked  func()
	answer chan struct{}
}

func (h silentHost) ReadAt(buf []byte, addr int64) (int, error) {
	h.asked()
	<-h.answer
	return h.Process.ReadAt(buf, addr)
}

func (h silentHost) Source(query target.SourceQuery) (string, error) {
	h.asked()
	<-h.answer
	return h.Process.Source(query)
}

func TestOverlappingReadingsDoNotWaitForASilentHost(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	readings := everyReading(x, x.stopAt(mark("work"), "request", 2))
	build, answer := x.unreadBuild(), make(chan struct{})
	var begun, stuck, others sync.WaitGroup
	defer stuck.Wait()
	defer close(answer)
	for _, read := range readings {
		begun.Add(1)
		host := silentHost{x.file, sync.OnceFunc(begun.Done), answer}
		stuck.Go(func() {
			defer host.asked() // some need nothing of it
			_, _ = read(build.Open(host))
		})
	}
	var done atomic.Bool
	go func() {
		begun.Wait()
		for name, read := range readings {
			others.Go(func() {
				if _, err := read(build.Open(x.file)); err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
		others.Wait()
		done.Store(true)
	}()
	must.Happen(t, "the readings of other processes to end", done.Load)
}
