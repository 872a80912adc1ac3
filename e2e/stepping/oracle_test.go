//go:build linux

package stepping

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/truth"
)

var (
	oraclePrograms = flag.Int("oracle.programs", 3, "how many generated programs are stepped through")
	oracleFirst    = flag.Uint64("oracle.first", 0, "the seed of the first")
	oraclePackages = flag.String("oracle.packages", "encoding/csv,text/tabwriter", "the standard packages whose examples are stepped through")
	oracleSteps    = flag.Int("oracle.steps", 250, "the most steps in one build of one program")
	oracleKeep     = flag.String("oracle.keep", "", "a folder in which to leave the programs")
	oracleBuilds   = flag.String("oracle.builds", "default,debug-main,plain", "the ways of building them")
	oracleGo       = flag.String("oracle.go", "", "the release that builds them, such as go1.25.0; run no other tests with it")
)

// useRelease builds lull first, which may need a later one.
var useRelease = sync.OnceValue(func() error {
	if *oracleGo == "" {
		return nil
	}
	rig.Lull()
	return os.Setenv("GOTOOLCHAIN", *oracleGo)
})

// Steps of every kind are taken at random through a program, and each must end where the trace of its
// twin allows: on a line that runs next, with no statement passed that the optimiser has to keep.
func TestStepsEndWhereGeneratedProgramsGo(t *testing.T) {
	t.Parallel()
	rig.Check(t, useRelease())
	var all tally
	t.Cleanup(func() { t.Log(&all) })
	for seed := *oracleFirst; seed < *oracleFirst+uint64(*oraclePrograms); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			walkProgram(t, truth.GenerateDetours(seed, 3), seed, &all)
		})
	}
}

func TestStepsEndWhereRealPackagesGo(t *testing.T) {
	t.Parallel()
	rig.Check(t, useRelease())
	var all tally
	t.Cleanup(func() { t.Log(&all) })
	for name := range strings.SplitSeq(*oraclePackages, ",") {
		t.Run(strings.ReplaceAll(name, "/", "-"), func(t *testing.T) {
			t.Parallel()
			program, err := truth.Library(name)
			rig.Check(t, err)
			walkProgram(t, program, *oracleFirst, &all)
		})
	}
}

// A tally counts steps by their build and their kind.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(what string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	t.counts[what]++
}

func (t *tally) String() string { return fmt.Sprint(t.counts) }

func walkProgram(t *testing.T, program truth.Program, seed uint64, all *tally) {
	twin, err := program.Record(t.TempDir())
	rig.Check(t, err)
	dir, record := t.TempDir(), rig.Must(twin.Steady())
	if record.Unsteady {
		t.Fatal("the program does not run the same statements each time")
	}
	if *oracleKeep != "" {
		dir = filepath.Join(*oracleKeep, path.Base(t.Name()))
	}
	rig.Check(t, program.Write(dir))
	build := func(tool string, args ...string) string {
		cmd := exec.Command(tool, append([]string{"build", "-buildvcs=false"}, args...)...)
		cmd.Dir = dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return string(out)
	}
	inlinable := map[string]bool{}
	for _, found := range canInline.FindAllStringSubmatch(build("go", "-gcflags="+truth.Module+"/...=-m", "-o", "plain"), -1) {
		inlinable[found[1]] = true
	}
	for how := range strings.SplitSeq(*oracleBuilds, ",") {
		trace := newTrace(program, record, inlinable)
		switch how {
		case "default":
			build(rig.Lull(), "-o", how)
		case "debug-main":
			build(rig.Lull(), "--debug-main", "-o", how)
			trace = newTrace(program, record, nil)
		}
		t.Run(how, func(t *testing.T) {
			w := wanderer{debugger: debug(rig.Start(t, fleettest.Config{Hosts: 1})), trace: trace, dir: dir, how: how, all: all, Rand: rand.New(rand.NewPCG(seed, 1))}
			w.run(record.Output)
		})
	}
}

var canInline = regexp.MustCompile(`(?m)^(?:\./)?(\S+\.go:\d+):\d+: can inline `)

// A wanderer steps through one run of a program.
type wanderer struct {
	debugger
	*rand.Rand
	trace    *trace
	dir, how string
	all      *tally

	// Where it may be. A line can run several times in a row, so only later steps may tell.
	positions []position
	history   []string
}

func (w *wanderer) run(output string) {
	cmd := w.fleet.Hosts[0].Command(w.T.Context(), "run", "--group", "subject", "--", filepath.Join(w.dir, w.how))
	input, printed := rig.Must(cmd.StdinPipe()), new(strings.Builder)
	cmd.Stdout, cmd.Env = printed, append(cmd.Environ(), truth.SteadyEnvironment...)
	rig.Check(w.T, cmd.Start())
	rig.Must(w.fleet.Until(w.T.Context(), func(s api.Status) bool { return len(s.Processes) == 1 }))

	first := w.trace.events[0]
	w.Do("break", "subject", first.Location(w.dir), "--times", "1")
	rig.Must(io.WriteString(input, "\n"))
	w.Wait()
	w.positions = []position{{0, first.call}}
	for range *oracleSteps {
		// The last statement of main is followed by the program's end.
		if slices.ContainsFunc(w.positions, func(at position) bool { return at.event >= first.call.last() }) {
			break
		}
		w.stepAtRandom()
	}
	w.Finish()
	if err := cmd.Wait(); err != nil || strings.TrimSpace(printed.String()) != output {
		w.T.Errorf("after its steps the program printed %q and ended with %v, and its twin printed %q", printed, err, output)
	}
}

func (w *wanderer) stepAtRandom() {
	depth := slices.MinFunc(w.positions, func(a, b position) int { return a.call.depth - b.call.depth }).call.depth
	switch n := w.IntN(100); { // near main, most of the program would be passed over
	case n >= 85 && w.how != "plain":
		w.until()
	case n < min(2*(depth-2), 12):
		w.check(api.StepOut, w.step(api.StepOut))
	case n < min(15*(depth-1), 45):
		w.check(api.StepOver, w.step(api.StepOver))
	default:
		w.check(api.StepInto, w.step(api.StepInto))
	}
}

func (w *wanderer) check(kind api.StepKind, hit *api.Hit) {
	w.moveTo(kind, hit, func(from position, file string) []position { return w.trace.after(from, kind, file, hit.Line) })
}

func (w *wanderer) moveTo(kind api.StepKind, hit *api.Hit, after func(from position, file string) []position) {
	file := strings.TrimPrefix(hit.File, w.dir+"/")
	what := fmt.Sprintf("%s to %s:%d in %s: %s", kind, file, hit.Line, hit.Function, w.trace.text(file, hit.Line))
	var found []position
	for _, from := range w.positions {
		found = append(found, after(from, file)...)
	}
	if len(found) == 0 {
		w.fail(what)
	}
	w.history = append(w.history, what)
	w.all.add(w.how + " " + string(kind))
	slices.SortFunc(found, func(a, b position) int { return cmp.Or(a.event-b.event, b.call.depth-a.call.depth) })
	w.positions = slices.Compact(found)
}

func (w *wanderer) fail(what string) {
	const shown = 7
	w.all.add("WRONG")
	w.T.Fatalf("in %s, the last of these steps is wrong:\n%s\n%s\nThe program ran:%s", w.T.Name(),
		strings.Join(w.history[max(0, len(w.history)-shown):], "\n"), what, w.trace.describe(w.positions[len(w.positions)-1]))
}

// until runs to a statement that is a little way ahead. A program that serves nobody is followed only until it comes round to the stop's line.
func (w *wanderer) until() {
	events, earliest, latest := w.trace.events, w.positions[0], w.positions[len(w.positions)-1]
	goal := latest.event + 2 + w.IntN(30)
	if goal >= len(events) || !events[goal].Alone || !events[goal].isDue || events[goal].Kind == "func" || events[goal].Line != events[goal].Last {
		return
	}
	for i := earliest.event; i < goal; i++ {
		for _, at := range w.positions {
			here := events[at.call.at(at.event)]
			if events[i].Site == events[goal].Site || i > at.event && events[i].File == here.File && events[i].Function == here.Function {
				return
			}
		}
	}
	state, err := api.Step.Call(w.T.Context(), w.client, api.StepRequest{Kind: api.StepUntil, Group: "subject", Location: events[goal].Location(w.dir)})
	if err != nil && !strings.Contains(err.Error(), "the step did not finish") { // it has no exact place, and nothing has moved
		w.all.add(w.how + " until refused")
		return
	}
	if err != nil {
		w.fail(fmt.Sprintf("until %s: %v", events[goal].Location(""), err))
	}
	w.moveTo(api.StepUntil, state.Hit, func(_ position, file string) (found []position) {
		// It may have given way to a statement of the same straight run.
		for _, i := range events[goal].call.events {
			if e := events[i]; i > earliest.event && e.File == file && e.Line == state.Hit.Line && (i == goal || e.Line != events[goal].Line) {
				return []position{{i, e.call}}
			}
		}
		return nil
	})
}
