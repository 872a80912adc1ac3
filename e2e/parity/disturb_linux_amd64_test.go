package parity

import (
	"context"
	"debug/elf"
	"debug/gosym"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

const (
	group = "tests"
	// batch is how many breakpoints are set at a time. Most lines run seldom.
	batch = 16
)

// A disturber does at random what an engineer would: mostly to the lines of the
// package under test, and now and then to any line of the program.
type disturber struct {
	lull      fleettest.Client
	random    *rand.Rand
	lines     *gosym.Table
	functions []gosym.Func
	found     *findings
}

func newDisturber(lull fleettest.Client, j job, found *findings) *disturber {
	exe := rig.Must(elf.Open(j.Woven))
	defer exe.Close()
	table := gosym.NewLineTable(rig.Must(exe.Section(".gopclntab").Data()), exe.Section(".text").Addr)
	d := &disturber{lull: lull, random: rand.New(rand.NewPCG(j.Seed, 0)), lines: rig.Must(gosym.NewTable(nil, table)), found: found}
	for _, f := range d.lines.Funcs {
		if pkg := strings.TrimSuffix(f.PackageName(), "_test"); pkg == j.Package || pkg == grpc+"/internal/transport" {
			d.functions = append(d.functions, f)
		}
	}
	return d
}

// start disturbs the fleet until stop, which leaves it running with nothing armed.
// The first breakpoints stay until the tests have begun.
func (d *disturber) start(begun *atomic.Bool) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	d.arm() // before the program starts, since some end within milliseconds
	running.Go(func() {
		for {
			d.watch(func() bool { return begun.Load() || ctx.Err() != nil })
			d.pause()
			if ctx.Err() != nil {
				return
			}
			d.arm()
		}
	})
	return func() {
		cancel()
		running.Wait()
		d.found.Tally.Hits = len(ask[api.HitList](d, "hits", "--last", "1000000").Hits)
	}
}

// bug matches errors that no refusal explains.
var bug = regexp.MustCompile(`runtime error|internal error|panic: `)

// try runs a command that may be refused, as when its process has just ended.
func try[Result any](d *disturber, command string, args ...string) (Result, error) {
	ctx, cancel := context.WithTimeout(context.Background(), rig.Patience)
	defer cancel()
	result, err := fleettest.Ask[Result](ctx, d.lull, command, args...)
	if ctx.Err() != nil {
		d.found.Problems = append(d.found.Problems, fmt.Sprintf("lull %s %v hung", command, args))
	} else if err != nil && bug.MatchString(err.Error()) {
		d.found.Problems = append(d.found.Problems, err.Error())
	}
	return result, err
}

// ask runs one that must work.
func ask[Result any](d *disturber, command string, args ...string) Result {
	result, err := try[Result](d, command, args...)
	if err != nil {
		d.found.Problems = append(d.found.Problems, err.Error())
	}
	return result
}

func (d *disturber) arm() {
	kinds := [][]string{nil, nil, {"--capture"}, {"--capture"}, {"--log", "passed"}, {"--hit-count", "% 7"}}
	for range batch {
		among := d.functions
		if d.random.IntN(4) == 0 {
			among = d.lines.Funcs
		}
		f := among[d.random.IntN(len(among))]
		file, line, _ := d.lines.PCToLine(f.Entry + d.random.Uint64N(f.End-f.Entry))
		args := append([]string{group, fmt.Sprintf("%s:%d", file, line)}, kinds[d.random.IntN(len(kinds))]...)
		if _, err := try[any](d, "break", args...); err != nil {
			d.found.Tally.Refused++
		} else {
			d.found.Tally.Breakpoints++
		}
	}
}

// watch waits a little for a stop, and looks round in it. Then it clears the breakpoints.
func (d *disturber) watch(begun func() bool) {
	var state api.FleetState
	for last := false; state.Hit == nil && !last; {
		last = begun()
		state, _ = try[api.FleetState](d, "wait", "--timeout", "300ms")
	}
	ask[any](d, "clear", "--all")
	if state.Hit == nil {
		return
	}
	d.found.Tally.Stops++
	_, _ = try[any](d, "stack", "--locals")
	_, _ = try[any](d, "tree")
	if d.random.IntN(3) == 0 {
		if _, err := try[any](d, "next"); err == nil {
			d.found.Tally.Steps++
		}
	}
}

// pause stops the fleet for up to half a second, and ends any stop.
func (d *disturber) pause() {
	if _, err := try[any](d, "pause"); err == nil {
		d.found.Tally.Pauses++
	}
	time.Sleep(time.Duration(d.random.IntN(1<<d.random.IntN(10))) * time.Millisecond)
	for deadline := time.Now().Add(rig.Patience); ask[api.Status](d, "status").State != api.Running; {
		if _, err := try[any](d, "continue"); time.Now().After(deadline) {
			d.found.Problems = append(d.found.Problems, fmt.Sprint("the fleet does not resume: ", err))
			return
		}
	}
}
