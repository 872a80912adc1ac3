package inspect

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/truth"
	recorded "lull.example/lull/internal/truth/recorder"
	"lull.example/lull/internal/weave"
)

var (
	oracleSeed      = flag.Uint64("oracle.seed", 1, "the seed of the first generated program")
	oraclePrograms  = flag.Int("oracle.programs", 2, "how many programs are generated")
	oracleFunctions = flag.Int("oracle.functions", 4, "the random functions in each of their packages")
	oracleSets      = flag.Int("oracle.sets", 12, "the assignments that are tried in each build of a program")
	oracleBuilds    = flag.String("oracle.builds", "default,debug-main,plain,sourceless", "the builds that are checked")
	oraclePackages  = flag.String("oracle.packages", "encoding/csv", "the standard packages that are checked, or all")
	oracleRefusals  = flag.Bool("oracle.refusals", false, "log each variable that is refused or marked")
	oracleMarked    = flag.Bool("oracle.marked", false, "only log a wrong answer that is marked as inferred, as new seeds will have some")
)

// A verdicts counts the answers to one kind of question. Those that are marked as inferred are also among the right or the wrong.
type verdicts struct{ right, wrong, refused, marked int }

func (v verdicts) plus(more verdicts) verdicts {
	return verdicts{v.right + more.right, v.wrong + more.wrong, v.refused + more.refused, v.marked + more.marked}
}

func (v verdicts) share(count int) float64 {
	return float64(count) / float64(max(v.right+v.wrong+v.refused, 1))
}

func (v verdicts) refusedShare() float64 { return v.share(v.refused) }

// A scoreboard has verdicts by build and question.
type scoreboard struct {
	mu     sync.Mutex // guards scores
	scores map[string]verdicts
}

func (s *scoreboard) add(key string, more verdicts) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scores[key] = s.scores[key].plus(more)
}

// newScoreboard logs it when the test ends, and fails if a question had more than its share of refusals.
func newScoreboard(t *testing.T, mostRefused map[string]float64) *scoreboard {
	s := &scoreboard{scores: map[string]verdicts{}}
	t.Cleanup(func() {
		for _, key := range slices.Sorted(maps.Keys(s.scores)) {
			v := s.scores[key]
			t.Logf("%-36s %9d right %7d wrong %8d refused (%.2f%%) %8d marked (%.2f%%)", key, v.right, v.wrong, v.refused, 100*v.refusedShare(), v.marked, 100*v.share(v.marked))
			if limit, ok := mostRefused[key]; ok && v.refusedShare() > limit {
				t.Errorf("%s: over %.0f%% were refused", key, 100*limit)
			}
		}
	})
	return s
}

// A trial is one build of a program whose record is known.
type trial struct {
	*testing.T
	*truth.Record
	build, dir, binary string
	opened             *Build
	board              *scoreboard
	random             *rand.Rand
	stepsOf            [][]int // by site
	// exact has the sites whose breakpoints hit once for each of their steps.
	exact []int
}

func TestVariablesMatchTheProgramsOwnRecord(t *testing.T) {
	t.Parallel()
	board := newScoreboard(t, map[string]float64{
		"default: variables, top frame": 0.03, "default: variables, callers": 0.01, "default: conditions": 0.05, "default: set": 0.6,
		"debug-main: variables, top frame": 0.01, "debug-main: variables, callers": 0.01, "debug-main: conditions": 0.03, "debug-main: set": 0.2,
		"plain: variables, top frame": 0.7, "plain: variables, callers": 0.7,
	})
	t.Cleanup(func() {
		const enoughPrograms, mostLacking = 100, 0.01 // one program can have several times its share
		top, callers := board.scores["default: variables, top frame"], board.scores["default: variables, callers"]
		all := top.plus(callers)
		if share := all.share(all.refused + all.marked); *oraclePrograms >= enoughPrograms && share > mostLacking {
			t.Errorf("in the default build, %.2f%% of the variables were refused or marked", 100*share)
		}
	})
	for seed := *oracleSeed; seed < *oracleSeed+uint64(*oraclePrograms); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			program := truth.Generate(seed, *oracleFunctions)
			checkProgram(t, program, must.Get(program.Record(t.TempDir())), board, seed, *oracleSets)
		})
	}
}

func TestKnownTrapsMatchTheirRecord(t *testing.T) {
	t.Parallel()
	board := newScoreboard(t, map[string]float64{"default: variables, callers": 0.01, "debug-main: set": 0.01})
	checkWritten(t, "traps", board)
}

func TestOptimisedStoresMatchTheirRecord(t *testing.T) {
	t.Parallel()
	checkWritten(t, "stores", newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01, "debug-main: set": 0.01}))
}

func TestPartlyDroppedStoresMatchTheirRecord(t *testing.T) {
	t.Parallel()
	checkWritten(t, "dropped", newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01, "plain: variables, top frame": 0.7}))
}

func TestAssignmentsThroughPointersMatchTheirRecord(t *testing.T) {
	t.Parallel()
	checkWritten(t, "pointers", newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01, "plain: variables, top frame": 0.7}))
}

func TestSetsAfterStoresMatchTheirRecord(t *testing.T) {
	t.Parallel()
	checkWritten(t, "forwarded", newScoreboard(t, map[string]float64{"debug-main: set": 0.01, "plain: set": 0.7}))
}

// In this program, the statement after an inlined call overwrites what that has stored.
func TestTheStoreOfAnInlinedCallMatchesItsRecord(t *testing.T) {
	t.Parallel()
	const seed, functions = 200068, 4
	program := truth.Generate(seed, functions)
	checkBuilds(t, "default", program, must.Get(program.Record(t.TempDir())), newScoreboard(t, map[string]float64{"default: variables, callers": 0.01}), seed, 0)
}

// In this program, the compiler marks a line's start after the line's own store.
func TestAStoreAheadOfItsLinesMarkMatchesItsRecord(t *testing.T) {
	t.Parallel()
	const seed, functions = 9448686042, 4
	program := truth.Generate(seed, functions)
	checkBuilds(t, "default", program, must.Get(program.Record(t.TempDir())), newScoreboard(t, map[string]float64{"default: variables, callers": 0.01}), seed, 0)
}

// In this program, a line's arithmetic begins before the last line has added to a local that a pointer leads to.
func TestALocalBehindAPointerMatchesItsRecord(t *testing.T) {
	t.Parallel()
	const seed, functions = 9448686287, 4
	program := truth.Generate(seed, functions)
	checkBuilds(t, "default", program, must.Get(program.Record(t.TempDir())), newScoreboard(t, map[string]float64{"default: variables, callers": 0.01}), seed, 0)
}

// The newest compiler optimises most. Each of these programs once had a wrong answer from it.
func TestThePlainBuildsOfTheNewestGoMatchTheirRecord(t *testing.T) {
	t.Setenv("GOTOOLCHAIN", releases[len(releases)-1])
	board := newScoreboard(t, map[string]float64{"plain: variables, top frame": 0.7, "plain: variables, callers": 0.7})
	const functions, sets = 4, 12
	for name, c := range map[string]struct {
		truth.Program
		seed uint64
		sets int
	}{
		"an inlined method assigns an argument":              {truth.Generate(424, functions), 424, sets},
		"a literal assigns an argument that has been copied": {truth.Generate(425, functions), 425, sets},
		"moved":                             {written("moved"), 1, writtenSets},
		"an argument has moved to the heap": {truth.Generate(415, functions), 415, sets},
		"forwarded":                         {written("forwarded"), 1, writtenSets},
		"pointers":                          {written("pointers"), 1, writtenSets},
		"stores":                            {written("stores"), 1, writtenSets},
	} {
		t.Run(name, func(t *testing.T) {
			checkBuilds(t, "plain", c.Program, must.Get(c.Record(t.TempDir())), board, c.seed, c.sets)
		})
	}
}

// written returns a program in testdata.
func written(name string) truth.Program {
	return truth.Program{Files: map[string]string{
		"go.mod": "module " + truth.Module + "\n\ngo 1.25\n", "main.go": string(must.Get(os.ReadFile(filepath.Join("testdata", name, "main.go")))),
	}}
}

const writtenSets = 80 // a few for each of such a program's lines

func checkWritten(t *testing.T, name string, board *scoreboard) {
	program := written(name)
	checkProgram(t, program, must.Get(program.Record(t.TempDir())), board, 1, writtenSets)
}

func checkProgram(t *testing.T, program truth.Program, record *truth.Record, board *scoreboard, seed uint64, sets int) {
	checkBuilds(t, *oracleBuilds, program, record, board, seed, sets)
}

func checkBuilds(t *testing.T, builds string, program truth.Program, record *truth.Record, board *scoreboard, seed uint64, sets int) {
	eachTrial(t, builds, program, record, board, seed, func(r *trial) { r.checkAll(sets) })
}

func (r *trial) checkAll(sets int) {
	r.checkValues()
	r.checkConditions()
	for i := 0; i < sets && len(r.exact) > 0; i++ {
		r.Run("set", r.checkSet)
	}
}

func eachTrial(t *testing.T, builds string, program truth.Program, record *truth.Record, board *scoreboard, seed uint64, check func(*trial)) {
	stepsOf := make([][]int, len(record.Sites))
	for i, step := range record.Steps {
		stepsOf[step.Site] = append(stepsOf[step.Site], i)
	}
	t.Cleanup(func() {
		if t.Failed() {
			must.Succeed(t, program.Write(t.ArtifactDir()))
		}
	})
	for build := range strings.SplitSeq(builds, ",") {
		t.Run(build, func(t *testing.T) {
			r := &trial{T: t, Record: record, build: build, dir: t.TempDir(), board: board, random: rand.New(rand.NewPCG(seed, 2)), stepsOf: stepsOf}
			must.Succeed(t, program.Write(r.dir))
			r.compile()
			check(r)
		})
	}
}

// compile leaves only a plain build its source.
func (r *trial) compile() {
	r.binary = filepath.Join(r.TempDir(), "program")
	args := []string{"-C", r.dir, "-buildvcs=false", "-o", r.binary}
	var complaints strings.Builder
	var err error
	switch r.build {
	case "debug-main":
		args = append(args, debugWoven)
		fallthrough
	case "default":
		if err = weave.Build(r.Context(), args, weave.Stdio{Err: &complaints}); err == nil {
			annotateBinary(r.T, r.dir, r.binary)
		}
	case "unoptimised", "sourceless-unoptimised":
		args = append(args, "-gcflags=-N -l")
		fallthrough
	default:
		command := exec.Command("go", append([]string{"build"}, args...)...)
		command.Stderr = &complaints
		err = command.Run()
	}
	if err != nil || strings.Contains(complaints.String(), "lull:") {
		r.Fatal(err, complaints.String())
	}
	if r.build != "plain" && r.build != "unoptimised" {
		must.Succeed(r.T, os.RemoveAll(r.dir))
	}
}

// start runs the program with a cache of its own, since a thousand builds would not fit in one.
func (r *trial) start(t *testing.T) *subject {
	x := startProgram(t, r.binary, strings.Join(truth.SteadyEnvironment, " "))
	if r.opened == nil {
		r.opened = must.Get(NewCache(math.MaxInt64).Open(must.Get(x.file.OpenBinary())))
	}
	x.Process = r.opened.Open(x.file)
	x.file.Shown = func(hit trap.Hit) (depth, line int) {
		found, ok := x.bound.Load(hit.Breakpoint)
		if !ok {
			return 0, 0
		}
		location := found.(*Location)
		if location.Ahead {
			line = location.Line
		}
		return location.Depths[hit.PC], line
	}
	return x
}

// arm reports false if the site takes no breakpoint, or that condition. It returns a location if another line takes it.
func (r *trial) arm(x *subject, site int, condition string) (*Location, bool) {
	found, err := x.Resolve(r.Sites[site].Location(r.dir), condition)
	if err != nil {
		return nil, false
	} else if found.Note != "" {
		return found, false
	}
	x.Bind(uint32(site+1), found)
	return found, x.traps.Arm(trap.Breakpoint{ID: uint32(site + 1), Places: found.Places, Mode: trap.Stop}) == nil
}

// run passes each hit to a function, with its site.
func (r *trial) run(x *subject, visit func(site int, hit trap.Hit)) {
	x.send()
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		visit(int(hit.Breakpoint-1), hit)
		if len(x.queue) > 0 && x.queue[0].Park == hit.Park { // two lines begin at one instruction
			x.traps.Release(hit)
		} else {
			x.release(hit)
		}
	}
}

// isComparable leaves out loops, whose lines hit on each turn, and what runs before the record begins.
func (r *trial) isComparable(site int) bool {
	s := r.Sites[site]
	return s.Alone && len(r.stepsOf[site]) > 0 && len(r.stepsOf[site]) < 300 && !slices.Contains([]string{"ForStmt", "RangeStmt", "LabeledStmt"}, s.Kind)
}

// A finding is the verdicts of one question at one hit.
type finding struct {
	question, text string
	verdicts
}

func (r *trial) checkValues() {
	x, hits, marks, findings := r.start(r.T), map[int]int{}, map[int]int{}, map[int][]finding{}
	for site := range r.Sites {
		if !r.isComparable(site) {
			continue
		}
		found, ok := r.arm(x, site, "")
		if ok {
			hits[site], marks[site] = 0, marksOf(found)
		}
		if found == nil {
			r.board.add(r.build+": lines armed or moved", verdicts{refused: 1})
		} else {
			r.board.add(r.build+": lines armed or moved", verdicts{right: 1})
		}
	}
	r.run(x, func(site int, hit trap.Hit) {
		if hits[site]++; hits[site] > len(r.stepsOf[site]) {
			return
		}
		step := r.Steps[r.stepsOf[site][hits[site]-1]]
		if step.Frames == nil {
			return
		}
		for i, frame := range r.match(step, must.Get(x.AtHit(hit, api.Detail{})).Frames) {
			findings[site] = append(findings[site], r.compare(x, frame, step, i)...)
		}
	})
	for _, site := range slices.Sorted(maps.Keys(hits)) {
		if hits[site] != len(r.stepsOf[site]) { // then it is not known which step a hit was
			text := fmt.Sprintf("%s: %d hits, want %d", r.Sites[site].Location(""), hits[site], len(r.stepsOf[site]))
			r.report(r.T, finding{"lines with exact hits", text, verdicts{wrong: 1, marked: marks[site]}})
			continue
		}
		r.board.add(r.build+": lines with exact hits", verdicts{right: 1, marked: marks[site]})
		r.exact = append(r.exact, site)
		for _, f := range findings[site] {
			r.report(r.T, f)
		}
	}
	if *oracleDelve != "" {
		r.checkDelve()
	}
}

func (r *trial) report(t *testing.T, f finding) {
	r.board.add(r.build+": "+f.question, f.verdicts)
	switch {
	case f.wrong > 0 && f.marked > 0 && *oracleMarked:
		t.Log("MARKED, AND WRONG ", f.text)
	case f.wrong > 0:
		t.Error("WRONG ", f.text)
	case f.refused > 0 && *oracleRefusals && f.text != "":
		t.Log("REFUSED ", f.text)
	case f.marked > 0 && *oracleRefusals && f.text != "":
		t.Log("MARKED ", f.text)
	}
}

// match returns the frames of a stack by their indexes in a step. It leaves out a line that is twice on the stack.
func (r *trial) match(step recorded.Step, stack []api.Frame) map[int]api.Frame {
	matched := map[int]api.Frame{}
	for i, frame := range step.Frames {
		site := r.Sites[frame.Site]
		onLine := func(f api.Frame) bool { return f.File == filepath.Join(r.dir, site.File) && f.Line == site.Line }
		found := slices.DeleteFunc(slices.Clone(stack), func(f api.Frame) bool { return !onLine(f) })
		if i == 0 && onLine(stack[0]) || i > 0 && len(found) == 1 && !onLine(stack[0]) && !r.isAmbiguous(step, i) {
			matched[i] = found[0]
		}
	}
	return matched
}

// isAmbiguous reports whether another of a step's frames is on the same line.
func (r *trial) isAmbiguous(step recorded.Step, index int) bool {
	own := r.Sites[step.Frames[index].Site]
	for i, frame := range step.Frames {
		if other := r.Sites[frame.Site]; i != index && other.File == own.File && other.Line == own.Line {
			return true
		}
	}
	return false
}

// A number may be shown after the names of its constants, and a value after its dynamic type.
var decorated = regexp.MustCompile(`^[^"]* \((-?\d+)\)$`)

func sameValue(shown, want string) bool {
	if text, err := strconv.Unquote(shown); err == nil && shown[0] == '"' {
		shown = strconv.Quote(text)
	}
	return decorated.ReplaceAllString(shown, "$1") == want
}

func frameKind(index int) string {
	if index == 0 {
		return "top frame"
	}
	return "callers"
}

// compare checks print and locals in one frame. A variable is refused if any of its values is.
func (r *trial) compare(x *subject, frame api.Frame, step recorded.Step, index int) (findings []finding) {
	listed, locals := map[string]string{}, must.Get(x.Locals(frame.Place))
	flatten(locals, listed)
	where := fmt.Sprintf("%s:%d in %s (%s of %s)", filepath.Base(frame.File), frame.Line, frame.Function, frameKind(index), r.Sites[step.Site].Location(""))
	byVariable := map[string]finding{}
	for _, want := range step.Frames[index].Values {
		got, err := x.Eval(frame.Place, want.Expr, api.Page{})
		inList, isListed := listed[want.Expr]
		f, known := byVariable[want.Variable]
		wasWrong := f.wrong > 0
		switch {
		case wasWrong:
		case isListed && !strings.HasSuffix(inList, "more") && !sameValue(inList, want.Text):
			f.verdicts, f.text = verdicts{wrong: 1}, fmt.Sprintf("%s: locals has %s = %s, want %s", where, want.Expr, inList, want.Text)
		case err != nil || got.Unavailable:
			f.verdicts, f.text = verdicts{refused: 1}, fmt.Sprintf("%s: %s: %s %v", where, want.Expr, got.Value, err)
		case !sameValue(got.Value, want.Text):
			f.verdicts, f.text = verdicts{wrong: 1}, fmt.Sprintf("%s: %s is %s, want %s", where, want.Expr, got.Value, want.Text)
		case !known:
			f.right = 1
		}
		switch isListedPlain := isListed && !markedIn(locals, want.Expr); {
		case wasWrong:
		case f.wrong > 0 && got.Inferred && !isListedPlain:
			f.marked = 1
		case f.right > 0 && got.Inferred:
			f.marked, f.text = 1, fmt.Sprintf("%s: %s", where, want.Expr)
		}
		f.question = "variables, " + frameKind(index)
		if err != nil && strings.Contains(err.Error(), errNotInFrame.Error()) {
			f.question = "not captured by a literal"
		}
		byVariable[want.Variable] = f
	}
	for _, name := range slices.Sorted(maps.Keys(byVariable)) {
		findings = append(findings, byVariable[name])
	}
	return findings
}

// markedIn reports whether a list has an expression's value as inferred.
func markedIn(list []api.Variable, expr string) bool {
	return slices.ContainsFunc(list, func(v api.Variable) bool { return v.Expr == expr && v.Inferred || markedIn(v.Children, expr) })
}

// marksOf is 1 if a breakpoint says that it rests on inference.
func marksOf(found *Location) int { return strings.Count(found.Warning, "inferred") }

// checkConditions puts one on each site whose every step has its values recorded, and counts the hits.
func (r *trial) checkConditions() {
	type expectation struct {
		*Location
		condition string
		hits      int
	}
	x, expected, hits := r.start(r.T), map[int]expectation{}, map[int]int{}
	for _, site := range r.exact {
		steps := r.stepsOf[site]
		if last := r.Steps[steps[len(steps)-1]]; last.Frames == nil || len(last.Frames[0].Values) == 0 {
			continue
		}
		values := r.Steps[steps[len(steps)-1]].Frames[0].Values
		chosen, operator, e := values[r.random.IntN(len(values))], []string{"==", "!="}[r.random.IntN(2)], expectation{}
		e.condition = fmt.Sprintf("(%s) %s %s", chosen.Expr, operator, chosen.Text)
		known := 0
		for _, step := range steps {
			for _, v := range r.Steps[step].Frames[0].Values {
				if v.Expr == chosen.Expr {
					if known++; v.Text == chosen.Text == (operator == "==") {
						e.hits++
					}
				}
			}
		}
		if known < len(steps) {
			continue
		}
		var ok bool
		if e.Location, ok = r.arm(x, site, e.condition); ok {
			expected[site] = e
		} else if _, err := x.Resolve(r.Sites[site].Location(r.dir), e.condition); err == nil || !strings.Contains(err.Error(), errNotInFrame.Error()) {
			r.report(r.T, finding{"conditions", fmt.Sprint(r.Sites[site].Location(""), " if ", e.condition, ": ", err), verdicts{refused: 1}})
		}
	}
	failures := map[int]error{}
	r.run(x, func(site int, hit trap.Hit) {
		if met, err := x.Test(expected[site].Location, hit); err != nil {
			failures[site] = err
		} else if met {
			hits[site]++
		}
	})
	for _, site := range slices.Sorted(maps.Keys(expected)) {
		e := expected[site]
		f := finding{"conditions", fmt.Sprintf("%s if %s: %d hits, want %d (%v)", r.Sites[site].Location(""), e.condition, hits[site], e.hits, failures[site]), verdicts{right: 1}}
		if failures[site] != nil {
			f.verdicts = verdicts{refused: 1}
		} else if hits[site] != e.hits {
			f.verdicts = verdicts{wrong: 1}
		}
		if f.refused == 0 {
			f.marked = marksOf(e.Location)
		}
		r.report(r.T, f)
	}
}

func (r *trial) checkSet(t *testing.T) {
	r.checkSetAt(t, r.exact[r.random.IntN(len(r.exact))], func(settings []recorded.Setting) recorded.Setting {
		return settings[r.random.IntN(len(settings))]
	})
}

// checkSetAt makes one assignment, and compares what the program then prints with a twin that made the same.
func (r *trial) checkSetAt(t *testing.T, site int, choose func(possible []recorded.Setting) recorded.Setting) {
	x, index := r.start(t), r.stepsOf[site][0]
	r.arm(x, site, "")
	x.send()
	hit, _ := x.next()
	x.freeze()
	step := r.Steps[index]
	frames := r.match(step, must.Get(x.AtHit(hit, api.Detail{})).Frames)
	var settings []recorded.Setting
	for _, i := range slices.Sorted(maps.Keys(frames)) {
		if i == 0 || r.Sites[step.Frames[i].Site].Function != "main" {
			settings = append(settings, r.settings(index, i, must.Get(x.Locals(frames[i].Place)))...)
		}
	}
	if len(settings) == 0 {
		return
	}
	set := choose(settings)
	frame := frames[set.Frame]
	f := finding{question: "set", text: fmt.Sprintf("%s:%d (%s of %s): %s = %s", filepath.Base(frame.File), frame.Line, frameKind(set.Frame), r.Sites[site].Location(""), set.Target, set.Source)}
	place, name := frame.Place, set.Target
	if name == truth.Global { // as with --process, which names no frame
		place, name = api.Place{}, strings.TrimSuffix(filepath.Base(frame.File), "go")+name
	}
	_, refusal := x.Set(place, name, set.Source)
	want := r.Output
	if f.right = 1; refusal != nil {
		f.verdicts, f.text = verdicts{refused: 1}, f.text+": "+refusal.Error()
	} else {
		want = must.Get(r.With(set)).Output
	}
	must.Succeed(t, x.traps.Disarm(hit.Breakpoint))
	x.release(hit)
	if got := <-x.out; got != want {
		f.verdicts, f.text = verdicts{wrong: 1}, fmt.Sprintf("%s: it printed %q, want %s", f.text, got, want)
	}
	r.report(t, f)
}

// settings lists assignments to a frame's variables: a literal to a part of one, or one interface to another.
func (r *trial) settings(step, frame int, locals []api.Variable) (list []recorded.Setting) {
	add := func(target, source string) {
		list = append(list, recorded.Setting{Step: step, Frame: frame, Target: target, Source: source})
	}
	values := r.Steps[step].Frames[frame].Values
	for _, v := range values {
		own := variable(locals, v.Variable)
		switch isShape := strings.HasSuffix(own.Type, ".Shape"); {
		case own.Name == "" || own.Unavailable:
		case isShape:
			for _, other := range values {
				if other.Variable != v.Variable && variable(locals, other.Variable).Type == own.Type {
					add(v.Variable, other.Variable)
				}
			}
		case strings.ContainsAny(v.Expr, "( "):
		case v.Text == "true" || v.Text == "false":
			add(v.Expr, fmt.Sprint(v.Text == "false"))
		case v.Text[0] == '"':
			add(v.Expr, `"set"`)
		default:
			add(v.Expr, fmt.Sprint(1+r.random.IntN(2)))
		}
	}
	return list
}

// realPackages are the standard ones that package truth can copy, and whose examples do enough. Those of log
// see their own file's path, which is not the twin's.
const realPackages = "archive/tar,bufio,compress/flate,compress/gzip,compress/zlib,container/heap,container/list,container/ring," +
	"encoding/base32,encoding/base64,encoding/binary,encoding/csv,encoding/gob,encoding/hex,encoding/json,encoding/pem,encoding/xml," +
	"flag,go/constant,go/doc,go/scanner,html,html/template,index/suffixarray,mime,mime/multipart,mime/quotedprintable,net/mail,net/url," +
	"path,regexp,slices,strconv,text/scanner,text/tabwriter,text/template,unicode/utf8"

// Each package is compiled as a program's own code, and runs its examples.
func TestVariablesOfRealPackagesMatchTheirRecord(t *testing.T) {
	t.Parallel()
	board := newScoreboard(t, map[string]float64{"default: variables, callers": 0.15, "debug-main: variables, callers": 0.02})
	for name := range strings.SplitSeq(strings.Replace(*oraclePackages, "all", realPackages, 1), ",") {
		t.Run(strings.ReplaceAll(name, "/", "-"), func(t *testing.T) {
			t.Parallel()
			program := must.Get(truth.Library(name))
			checkProgram(t, program, must.Get(must.Get(program.Record(t.TempDir())).Steady()), board, 0, 0)
		})
	}
}
