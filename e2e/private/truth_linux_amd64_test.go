package private

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/truth"
	"lull.example/lull/internal/truth/recorder"
)

var (
	truthPrograms = flag.Int("truth.programs", 2, "how many generated programs are stepped through")
	truthFirst    = flag.Uint64("truth.first", 0, "the seed of the first")
)

// A generated program runs alone, so a copy would get all of it right. Each is therefore given a world: a number that it begins to add
// to its own after a while. The twin that makes the record has another world than the snapshot, as if some goroutine had changed that since.
// These are the ways in which it reads the world. With the last, it never does.
var worldReadings = []string{
	"int(atomic.LoadInt64(&world))",
	"locked()",
	"len(channel)",
	"int(box.Load())",
	"int(func(load func(*int64) int64) int64 { return load(&world) }(atomic.LoadInt64))",
	"0",
}

// hiddenReading compiles to the same instruction as the first of those. To lull it is as that would be to a rule which missed bare loads.
const hiddenReading = "int(world)"

const worldSource = `package model

import (
	"sync"
	"sync/atomic"
)

var (
	world    int64 = %d
	lock     sync.Mutex
	channel  = make(chan int, 1)
	box      atomic.Int64
	meetings int
)

func init() {
	box.Store(world)
	for range world {
		channel <- 0
	}
}

func Sprint(parts ...any) string { return Word(len(parts)) }

func locked() int {
	lock.Lock()
	defer lock.Unlock()
	return int(world)
}

func meet() int {
	meetings++
	if meetings < %d {
		return 0
	}
	return %s
}
`

func inWorld(seed uint64, world int, reading string) truth.Program {
	const number = "return (n&0xffff)*7%1000 + 2"
	p := truth.GenerateDetours(seed, 2)
	if reading != "0" { // then no library may be an edge first, as fmt, protobuf and those of the detours are
		p = truth.Generate(seed, 2)
		for name, text := range p.Files {
			p.Files[name] = strings.NewReplacer("fmt.Sprint(", "model.Sprint(", ".GetSeconds()", ".Seconds").Replace(text)
		}
	}
	if !strings.Contains(p.Files["model/model.go"], number) {
		panic("the model has changed")
	}
	p.Files["model/model.go"] = strings.Replace(p.Files["model/model.go"], number, number+" + meet()", 1)
	p.Files["model/world.go"] = fmt.Sprintf(worldSource, world, 3+(seed*5+7)%12, reading)
	return p
}

func TestWhatHappenedIsInTheProgramsOwnRecord(t *testing.T) {
	t.Parallel()
	var all tally
	t.Cleanup(func() {
		if t.Log(&all); all.counts["values happened, right"] == 0 || all.counts["values predicted, wrong"] == 0 {
			t.Error("the programs have tested nothing: some values must happen, and some predictions must fail")
		}
	})
	for seed := *truthFirst; seed < *truthFirst+uint64(*truthPrograms); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			reading := worldReadings[seed%uint64(len(worldReadings))]
			for _, wrong := range judge(t, seed, reading, &all, "", "--debug-main") {
				if wrong.basis == api.Happened || reading == "0" {
					t.Error(wrong.what)
				}
			}
		})
	}
}

func TestARuleThatMissedBareLoadsWouldBeCaught(t *testing.T) {
	t.Parallel()
	if !slices.ContainsFunc(judge(t, 0, hiddenReading, new(tally), ""), func(wrong mistake) bool { return wrong.basis == api.Happened }) {
		t.Error("nothing that happened was found to be wrong")
	}
}

// A tally counts lines and values by their basis, and by whether the record has them.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func (t *tally) add(what string, basis api.Basis, isRight bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]int{}
	}
	t.counts[fmt.Sprintf("%s %s, %s", what, basis, map[bool]string{true: "right", false: "wrong"}[isRight])]++
}

func (t *tally) String() (text string) {
	for _, key := range slices.Sorted(maps.Keys(t.counts)) {
		text += fmt.Sprintf("\n%8d %s", t.counts[key], key)
	}
	return text
}

// A mistake is a line or a value that the record does not have.
type mistake struct {
	basis api.Basis
	what  string
}

// judge takes a snapshot as each build of a program begins. It runs the copy to the first passes of every statement, and compares those with the record.
func judge(t *testing.T, seed uint64, reading string, all *tally, buildFlags ...string) (mistakes []mistake) {
	record, dir := rig.Must(inWorld(seed, 1, reading).Record(t.TempDir())), t.TempDir()
	rig.Check(t, inWorld(seed, 0, reading).Write(dir))
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	for i, flag := range buildFlags {
		group := fmt.Sprint("build", i)
		build := exec.Command(rig.Lull(), slices.Concat([]string{"build", "-buildvcs=false", "-o", group}, strings.Fields(flag))...)
		build.Dir = dir
		if out, err := build.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		run := fleet.Hosts[0].Command(t.Context(), "run", "--group", group, "--", filepath.Join(dir, group))
		input := rig.Must(run.StdinPipe())
		rig.Check(t, run.Start())
		rig.Must(fleet.Until(t.Context(), func(s api.Status) bool {
			return slices.ContainsFunc(s.Processes, func(p api.Process) bool { return p.Group == group })
		}))
		fleet.Admin.Do("break", group, record.Sites[record.Steps[0].Site].Location(dir), "--times", "1")
		rig.Must(io.WriteString(input, "\n"))
		fleet.Admin.Wait()
		j := judging{T: t, Record: record, c: fleet.Admin.API(), dir: dir, all: all, start: *rig.Ask[api.FleetState](fleet.Admin, "continue", "--keep").Kept}
		rig.Check(t, run.Wait())
		for site := range record.Sites {
			j.judgeSite(site)
		}
		mistakes = append(mistakes, j.mistakes...)
	}
	return mistakes
}

type judging struct {
	*testing.T
	*truth.Record
	c        *rpc.Client
	dir      string
	all      *tally
	start    api.Hit
	mistakes []mistake
}

func (j *judging) note(what string, basis api.Basis, isRight bool, format string, args ...any) {
	if j.all.add(what, basis, isRight); !isRight {
		j.mistakes = append(j.mistakes, mistake{basis, j.start.Group + ": " + fmt.Sprintf(format, args...) + ", which is " + string(basis)})
	}
}

// judgeSite leaves out loops, whose lines are passed on each turn, and lines that the optimiser has left no place of their own.
func (j *judging) judgeSite(number int) {
	site := j.Sites[number]
	if !site.Alone || number == j.Steps[0].Site || slices.Contains([]string{"ForStmt", "RangeStmt", "LabeledStmt"}, site.Kind) {
		return
	}
	passes := slices.DeleteFunc(slices.Clone(j.Steps), func(step recorder.Step) bool { return step.Site != number })
	from := j.start
	for pass := range min(len(passes)+1, 2) {
		request := api.CopyStepRequest{Scope: api.Scope{Hit: from.ID}, Kind: api.StepUntil, Group: from.Group, Location: site.Location(j.dir)}
		step, err := api.StepCopy.Call(j.Context(), j.c, request)
		if err != nil && strings.Contains(err.Error(), "the process") && pass < len(passes) { // it has come to its exit
			j.note("lines", api.Predicted, false, "pass %d of %s is never reached", pass, site.Location(""))
		}
		if from = step.Hit; err != nil || from.Note != "" || from.LineInferred {
			return
		}
		if j.note("lines", from.Basis, pass < len(passes), "pass %d of %s did not happen", pass, site.Location("")); pass == len(passes) {
			return
		}
		for _, want := range passes[pass].Frames[0].Values {
			got, err := api.Eval.Call(j.Context(), j.c, api.EvalRequest{Scope: api.Scope{Hit: from.ID}, Expr: want.Expr})
			if err == nil && !got.Unavailable && !got.Inferred {
				j.note("values", got.Basis, plain(got.Value) == want.Text, "in pass %d of %s, %s is %s and not %s", pass, site.Location(""), want.Expr, got.Value, want.Text)
			}
		}
	}
}

// A number may be shown after the names of its constants.
var named = regexp.MustCompile(`^[^"]* \((-?\d+)\)$`)

// plain spells a value as the record does.
func plain(shown string) string {
	if text, err := strconv.Unquote(shown); err == nil && shown[0] == '"' {
		return strconv.Quote(text)
	}
	return named.ReplaceAllString(shown, "$1")
}
