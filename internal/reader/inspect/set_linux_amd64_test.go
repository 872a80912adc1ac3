package inspect

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/weave"
)

var (
	randomSets     = flag.Int("set.count", 240, "the random assignments")
	setSeed        = flag.Uint64("set.seed", 1, "their seed")
	withoutBarrier = flag.Bool("set.nobarrier", false, "leave out the write barrier's work, to see that the test then fails")
)

// An assignable is one kind of type: its variables, and what may be put in them. In
// both, $ stands for any world. A value may name another kind, before a colon.
type assignable struct {
	kind             string
	variables, value []string
}

const (
	stackPointer = "pointers into a stack"
	newObject    = "new objects"
)

var assignables = []assignable{
	{"numbers", []string{"$.i", "$.m[`k`]", "*$.p"}, []string{"$.i*3 - 7", "len($.text)", "-1 << 40", "int($.small)", "onStack"}},
	{"numbers", []string{"$.small"}, []string{"-128", "$.small * 77", "int8($.i)"}},
	{"numbers", []string{"$.u"}, []string{"^$.u", "1 << 31", "uint32($.i) << 20"}},
	{"numbers", []string{"$.f"}, []string{"19.99", "$.f / 7", "float64($.f32)"}},
	{"numbers", []string{"$.f32"}, []string{"0.1", "float32($.f)"}},
	{"numbers", []string{"$.c"}, []string{"1 + 2i", "complex($.f, 1)"}},
	{"numbers", []string{"$.flag", "$.rec.flag"}, []string{"true", "!$.flag", "$.n == nil"}},
	{"strings", []string{"$.text", "$.rec.text"}, []string{`"néw"`, `""`, "fresh.text", "fresh.text[2:]", `fresh.n.name + "!"`, "string($.bytes)", "stackText"}},
	{"pointers", []string{"$.n", "$.rec.n", "$.pair[1]", "$.byName[`k`]"}, []string{
		"nil:nil", "$.n", "fresh.n", "fresh.nodes[1]", "$.pair[0]", stackPointer + ":&stackNode", newObject + ":&node{1, -2, `new`}",
	}},
	{"pointers", []string{"$.p"}, []string{"&w.i", "&g.i", "fresh.p", "&fresh.i", stackPointer + ":&onStack"}},
	{"slices", []string{"$.bytes"}, []string{
		"nil:nil", "fresh.bytes[1:]", "$.bytes", newObject + `:[]byte("new")`, newObject + ":[]byte{1, 2, 3}", "[]byte{}", stackPointer + ":stackBytes",
	}},
	{"slices", []string{"$.nodes"}, []string{"nil:nil", "fresh.nodes", "fresh.pair[:]", "$.nodes", newObject + ":[]*node{fresh.n}"}},
	{"slices", []string{"$.records"}, []string{"nil:nil", "fresh.records", "$.records"}},
	{"maps", []string{"$.m"}, []string{"fresh.m", "$.m"}},
	{"maps", []string{"$.byName"}, []string{"fresh.byName", "$.byName"}},
	{"channels", []string{"$.ch"}, []string{"nil:nil", "fresh.ch", "$.ch"}},
	{"functions", []string{"$.fn"}, []string{"nil:nil", "fresh.fn", "$.fn", "one"}},
	{"interfaces", []string{"$.box"}, []string{"nil:nil", "fresh.box", "fresh.n", "$.err", "42", "2.5", "fresh.text", `"new"`, "fresh.m", newObject + ":fresh.rec"}},
	{"interfaces", []string{"$.err"}, []string{"nil:nil", "fresh.err", "fresh.n", "sentinel", `errors.New("new")`}},
	{"structs and arrays", []string{"$.rec"}, []string{"fresh.rec", "$.rec", "record{}", `record{true, fresh.n, "new"}`, "fresh.box.(record)"}},
	{"structs and arrays", []string{"$.pair"}, []string{"fresh.pair", "[2]*node{fresh.n, $.n}"}},
}

type setting struct{ kind, variable, value string }

func (s setting) needsFrame() bool {
	text := strings.ToLower(s.variable + s.value)
	return strings.Contains(text, "local") || strings.Contains(text, "stack")
}

func randomStatements(r *rand.Rand, count int) (list []setting) {
	pick := func(choices ...string) string { return choices[r.IntN(len(choices))] }
	for range count {
		a := assignables[r.IntN(len(assignables))]
		s := setting{a.kind, pick(a.variables...), pick(a.value...)}
		if kind, value, ok := strings.Cut(s.value, ":"); ok && slices.Contains([]string{"nil", stackPointer, newObject}, kind) {
			s.kind, s.value = kind, value
		}
		s.variable, s.value = strings.ReplaceAll(s.variable, "$", pick("w", "w", "g", "local")), strings.ReplaceAll(s.value, "$", pick("w", "g", "local"))
		list = append(list, s)
	}
	return list
}

// buildWoven is lull build, for a folder with a main.go.
func buildWoven(t testing.TB, dir string, flags ...string) string {
	program := filepath.Join(t.TempDir(), "program")
	var warnings strings.Builder
	err := weave.Build(context.Background(), slices.Concat([]string{"-C", dir, "-o", program}, flags, []string{"main.go"}), weave.Stdio{Err: &warnings})
	if err != nil || warnings.Len() > 0 {
		t.Fatal(err, warnings.String())
	}
	annotate(t, program)
	return program
}

// writeAssigner returns its folder, and the location of its stop.
func writeAssigner(t *testing.T, statements []setting) (dir, location string) {
	var cases strings.Builder
	for i, s := range statements {
		if s.kind != stackPointer { // which would no longer be one
			fmt.Fprintf(&cases, "case %d: %s = %s\n", i, s.variable, strings.Replace(s.value, "stackText", "strings.Clone(stackText)", 1))
		}
	}
	source, dir := string(must.Get(os.ReadFile("testdata/assign/main.go"))), t.TempDir()
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(strings.Replace(source, "// @statements", cases.String(), 1)), 0o600))
	before, _, _ := strings.Cut(source, "// @stop")
	return dir, fmt.Sprint("main.go:", strings.Count(before, "\n")+1)
}

// Each assignment is made at a breakpoint, or in a pause that finds the threads anywhere.
func TestRandomAssignmentsAgreeWithGo(t *testing.T) {
	t.Parallel()
	outcomes := &tally{counts: map[string]int{}}
	t.Cleanup(func() {
		for _, outcome := range slices.Sorted(maps.Keys(outcomes.counts)) {
			t.Logf("%5d %s", outcomes.counts[outcome], outcome)
		}
		if outcomes.counts["told the collector"] == 0 {
			t.Error("no pointer was written during a collection")
		}
	})
	runs := []struct{ flag, environment string }{{"", "GOMAXPROCS=1"}, {"--debug-main", "GOMAXPROCS=3"}}
	if *randomSets > 1000 {
		runs = append(runs, runs[0], runs[1])
		runs[2].flag, runs[3].flag = "--debug-main", pie
	}
	for i, run := range runs {
		t.Run(run.flag+","+run.environment, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(*setSeed, uint64(i)))
			statements := randomStatements(r, min(*randomSets/len(runs), 1000))
			dir, location := writeAssigner(t, statements)
			program := buildWoven(t, dir, strings.Fields(run.flag)...)
			x := startProgram(t, program, run.environment+" GODEBUG=gccheckmark=1,clobberfree=1,invalidptr=1")
			x.arm(trap.Stop, location, "")
			for round := range *randomSets / len(runs) {
				x.assignAtRandom(round, round%len(statements), statements[round%len(statements)], r, outcomes)
			}
		})
	}
}

func (x *subject) assignAtRandom(round, number int, s setting, r *rand.Rand, outcomes *tally) {
	var place api.Place
	var hit trap.Hit
	atHit := s.needsFrame() || r.IntN(2) == 0
	if atHit {
		x.send("stop", round)
		hit, _ = x.next()
		x.freeze()
		place = must.Get(x.AtHit(hit, api.Detail{})).Frames[0].Place
	} else {
		x.run("expose", round)
		time.Sleep(time.Duration(r.IntN(2000)) * time.Microsecond)
		x.freeze()
	}
	change, err := x.PlanSet(place, s.variable, s.value)
	for !atHit && errors.Is(err, values.ErrBarrierInUse) { // as it says
		outcomes.add("had to pause again")
		x.thaw()
		time.Sleep(time.Millisecond)
		x.freeze()
		change, err = x.PlanSet(place, s.variable, s.value)
	}
	if err == nil {
		if len(change.Writes) > 2 && len(change.Writes[0].Data) == 0 {
			if outcomes.add("told the collector"); *withoutBarrier {
				change.Writes = change.Writes[len(change.Writes)-1:]
			}
		}
		err = x.file.Apply(change)
	}
	switch mustRefuse := s.kind == stackPointer || s.kind == newObject; {
	case err == nil && s.kind == stackPointer, err != nil && !mustRefuse:
		x.t.Errorf("%s = %s (at a hit: %v): %v", s.variable, s.value, atHit, err)
	}
	if outcomes.add(s.kind); err != nil {
		outcomes.add(s.kind + ", refused")
		number = -1
	}
	if x.thaw(); atHit {
		x.release(hit)
		x.answer()
	}
	x.send("compare", round, number)
	if answer := x.answer(); answer != "ok" {
		x.t.Fatalf("after %s = %s: %s", s.variable, s.value, answer)
	}
}
