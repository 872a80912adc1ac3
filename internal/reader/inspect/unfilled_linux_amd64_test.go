package inspect

import (
	"fmt"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/truth"
)

func TestArgumentsAndCapturesMatchTheirRecordOnEntry(t *testing.T) {
	t.Parallel()
	checkWritten(t, "layouts", newScoreboard(t, map[string]float64{
		"debug-main: variables, top frame": 0.01, "default: variables, top frame": 0.1, "default: variables, callers": 0.01,
	}))
}

func TestGeneratedLayoutsMatchTheirRecord(t *testing.T) {
	t.Parallel()
	board := newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01, "default: variables, callers": 0.01})
	for seed := *oracleSeed; seed < *oracleSeed+uint64(max(*oraclePrograms/2, 1)); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			program := truth.GenerateLayouts(seed, *oracleFunctions)
			checkProgram(t, program, must.Get(program.Record(t.TempDir())), board, seed, *oracleSets)
		})
	}
}

func TestCountersThatAreNewInEachTurnMatchTheirRecord(t *testing.T) {
	t.Parallel()
	checkWritten(t, "counters", newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01, "default: variables, top frame": 0.1}))
}

func TestHoistedLinesMatchTheirRecord(t *testing.T) {
	t.Parallel()
	checkWritten(t, "hoisted", newScoreboard(t, map[string]float64{"debug-main: variables, top frame": 0.01}))
}

// A goroutine can be preempted at any instruction, so each one has a trap. The variables are read there, and from the calls that it makes.
func TestEveryInstructionAgreesWithTheRecordedValues(t *testing.T) {
	t.Parallel()
	want := map[string]string{
		"s.first": "1001", "s.limit": "1005", "s.name": `"north"`, "t.head": "1002", "t.foot": "1003", "local.head": "1002", "local.foot": "1003",
		"bound": "1100", "price": "1099", "label.name": `"north"`, "label.first": "1001", "label.limit": "1005",
		"f.s.limit": "1005", "f.t.foot": "1003", "f.bound": "1100", // what a function value has captured
	}
	for _, build := range []string{"default", "debug-main", "plain"} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			r := &trial{T: t, build: build, dir: t.TempDir()}
			must.Succeed(t, written("unfilled").Write(r.dir))
			r.compile()
			x, shown := r.start(t), map[string]bool{}
			x.armEveryInstruction("main.literals", "main.quote", "main.rescue", "main.use", "main.run")
			r.run(x, func(_ int, hit trap.Hit) {
				for _, frame := range must.Get(x.AtHit(hit, api.Detail{})).Frames {
					for expr, value := range want {
						if got, err := x.Eval(frame.Place, expr, api.Page{}); err == nil && !got.Unavailable {
							if shown[expr] = true; got.Value != value {
								t.Errorf("at %#x, %s:%d has %s = %s, want %s", hit.PC, frame.Function, frame.Line, expr, got.Value, value)
							}
						}
					}
				}
			})
			if build != "plain" {
				for expr := range want {
					equal(t, expr+" was ever shown", shown[expr], true)
				}
			}
		})
	}
}

// armEveryInstruction takes in the functions' literals too.
func (x *subject) armEveryInstruction(names ...string) {
	s := must.Get(x.tables())
	var all []trap.Place
	for _, fn := range s.table.Funcs() {
		for _, name := range names {
			if fn.Entry != 0 && (fn.Name == name || strings.HasPrefix(fn.Name, name+".func")) {
				for _, in := range s.places.Machine.Code(fn) {
					all = append(all, trap.Place{PC: x.ToProcess(in.PC), Optional: true})
				}
			}
		}
	}
	must.Succeed(x.t, x.traps.Arm(trap.Breakpoint{ID: 1, Places: all, Mode: trap.Stop}))
}
