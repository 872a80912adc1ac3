package inspect

import (
	"cmp"
	"fmt"
	"go/types"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/places"
)

func TestLocalsAndExpressions(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		frames := x.frames(x.stopAt(mark("values"), "values", 42))
		top := frames[0]
		equal(t, "stack", outline(frames), "values init.func2 main")
		equal(t, "line", top.Line, lineOf("values"))
		equal(t, "the first local", top.Locals[0].Name+top.Locals[0].Value, "(n)42")
		equal(t, "it is an argument", top.Locals[0].Argument, true)
		for name, want := range map[string]string{
			"name": `"sku-42"`, "ratio": "10.5", "callback": "main.big", "pointer": "*7", "evil": `"\x1b[2J\n<b>"`, "wait": "42ns (42)",
		} {
			equal(t, name, variable(top.Locals, name).Value, want)
		}
		for expr, want := range map[string]string{
			"order.ID + 1": "43", "order.To.City": `"Oslo"`, "order.Items[0]": "42", `order.Tags["a"]`: "1",
			"order.Status": "Shipped (1)", "err.s": `"boom"`, "anything.(main.Address).Zip": "3000", "len(name) == 6": "true",
			"limit": "7", "main.region": `"north"`, "pointer == &limit": "true", "current == order": "true", "name[1:3]": `"ku"`,
		} {
			equal(t, expr, x.eval(top, expr).Value, want)
		}
		equal(t, "a global with no frame", x.eval(api.Frame{}, "current.SKU").Value, `"sku-42"`)
		equal(t, "the type of an array", x.eval(top, "stops").Type, "[2]main.stop")
		equal(t, "the type of a constant", x.eval(top, "1 < 2").Type, "bool")

		// The address of a global is the process's own, also in a position-independent build.
		address := must.Get(strconv.ParseInt(x.eval(top, "uintptr(pointer)").Value, 10, 64))
		var word [1]byte
		must.Get(x.file.ReadAt(word[:], address))
		equal(t, "the global's memory", word[0], 7)

		// Every child can be asked for by its expression.
		var visit func(v api.Variable, depth int)
		visit = func(v api.Variable, depth int) {
			if v.Expr == "" || v.Unavailable || depth == 0 {
				return
			}
			again := x.eval(top, v.Expr)
			if !v.Nested && again.Value != v.Value && !strings.HasSuffix(v.Value, "nil") {
				t.Errorf("%s is %s, but was listed as %s", v.Expr, again.Value, v.Value)
			}
			equal(t, v.Expr+" has children", len(again.Children) > 0, v.Nested)
			for _, child := range again.Children {
				visit(child, depth-1)
			}
		}
		for _, v := range must.Get(x.Locals(top.Place)) {
			visit(v, 4)
		}
	}, optimised, unoptimised, pie)
}

func TestBadExpressionsAreRefused(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	top := x.frames(x.stopAt(mark("values"), "values", 42))[0]
	for expr, want := range map[string]string{
		"ordr":                             `did you mean "order"`,
		"order.Nope":                       "no field Nope",
		"order.":                           "not a Go expression",
		"limit = 8":                        "not a Go expression",
		"pass(1, 2)":                       "pass",
		"callback(1)":                      "it has no result",
		"1 << (1 << 40)":                   "invalid shift count",
		"*(*[99999][99999]byte)(0x400000)": "at most 65536 elements",
		strings.Repeat("1+", 4000) + "1":   "limit is 4096",
		"order.Items[7]":                   "out of bounds",
		"order.Audit.Author":               "nil",
	} {
		_, err := x.Eval(top.Place, expr, api.Page{})
		wantError(t, err, want)
	}
	_, err := x.Eval(top.Place, "order.Items", api.Page{Count: MaxPage + 1})
	wantError(t, err, "at most 500")
	for _, place := range []api.Place{{Goroutine: 1 << 40}, {Goroutine: 1, Depth: 500}, {Goroutine: 1, Depth: -1}, {Goroutine: 1, G: 8}} {
		if _, err := x.Locals(place); err == nil {
			t.Errorf("%+v has locals", place)
		}
	}
	equal(t, "a wild pointer is unavailable", x.eval(top, "*(*int)(0x123456789000)").Unavailable, true)
}

// The variables of split and splitArguments never change, so at every line each
// must be right or say that it is unavailable.
func TestOptimisedValuesAreRightOrUnavailable(t *testing.T) {
	truth := map[string]string{
		"n": "100", "p.flag": "true", "p.count": "101", "second.a": "102", "second.b": "103", "both.a": "104", "both.b": "105",
		"text": `"text"`, "len(text)": "4", "list[1]": "100", "len(list)": "2", "cap(list)": "2", "m.name": `"mixed"`, "m.n": "100",
		"both.a + both.b": "209",
	}
	eachBuild(t, func(t *testing.T, x *subject) {
		for line := lineOf("split"); line <= lineOf("splitEnd"); line++ {
			if location := fmt.Sprint("values.go:", line); exists(x.Resolve(location, "")) {
				x.arm(trap.Stop, location, "")
			}
		}
		right, missing := 0, 0
		judge := func(frame api.Frame, expr string, v api.Variable) {
			switch want, known := truth[expr]; {
			case !known:
			case v.Unavailable:
				missing++
				if x.how == unoptimised {
					t.Errorf("line %d: %s is %s", frame.Line, expr, v.Value)
				}
			case v.Value == want:
				right++
			default:
				t.Errorf("line %d: %s is %s, want %s", frame.Line, expr, v.Value, want)
			}
		}
		x.send("split", 100)
		for hit, ok := x.next(); ok; hit, ok = x.next() {
			for _, frame := range x.frames(hit) {
				if !strings.HasPrefix(frame.Function, "main.split") {
					continue
				}
				for _, v := range must.Get(x.Locals(frame.Place)) {
					for _, part := range append(v.Children, v) {
						judge(frame, part.Expr, part)
					}
				}
				for expr := range truth {
					if v, err := x.Eval(frame.Place, expr, api.Page{}); err == nil {
						judge(frame, expr, v)
					}
				}
			}
			x.release(hit)
		}
		t.Logf("%d right, %d unavailable", right, missing)
		if right < 150 {
			t.Errorf("%d values were right and %d unavailable", right, missing)
		}
	}, optimised, unoptimised)
}

// Expressions reach a local through its type's name, and the analysis must cope with
// whatever the compiler emits. This tries both on a sample of the libraries.
func TestEveryFunctionCanBeAnalysed(t *testing.T) {
	t.Parallel()
	path := cmp.Or(*benchProgram, buildSubject(t, optimised))
	p := open(t, NewCache(math.MaxInt64), path)
	s := must.Get(p.tables())
	found, listed, checked := 0, 0, map[godwarf.Type]bool{}
	for i, fn := range s.table.Funcs() {
		if fn.Entry == 0 || !strings.HasSuffix(fn.File(), ".go") || i%5 != 0 && *benchProgram == "" {
			continue
		}
		must.Succeed(t, guard(p.newMemory(), func() error {
			code := s.places.Machine.Code(fn)
			if code == nil {
				t.Errorf("%s cannot be decoded", fn.Name)
			}
			last := slices.IndexFunc(code[len(code)/2:], func(in machine.Instruction) bool { return in.IsCall })
			pc := code[len(code)/2+max(last, 0)].PC
			scope := p.scopeAt(s, places.Site{PC: pc, Call: s.table.CallsAt(pc)[0]})
			for _, b := range scope.bindings() {
				if listed++; b.Found() {
					found++
				}
				if b.Type == nil || checked[b.Type] {
					continue
				}
				checked[b.Type] = true
				typ := scope.typeOf(b)
				e, err := scope.typed().Check("*(*" + scope.typed().Program.TypeSource(typ) + ")(8)")
				if err != nil || !types.Identical(e.Type, typ) || scope.typed().Program.Size(typ) != uint64(b.Type.Size()) {
					t.Errorf("%s in %s: its type %s cannot be named: %v", b.Name, fn.Name, typeName(b.Type), err)
				}
			}
			return nil
		}))
	}
	t.Logf("found %d of %d variables, of %d types", found, listed, len(checked))
	if found < listed/2 {
		t.Fail()
	}
}

func exists[T any](_ T, err error) bool { return err == nil }

func TestLargeValuesComeWholeOrInPages(t *testing.T) {
	t.Parallel()
	const entries = 1_000_000
	x := start(t, optimised)
	top := x.frames(x.stopAt(mark("big"), "big", entries))[0]
	for _, v := range top.Locals {
		if len(v.Value) > maxLocalLine+50 || len(v.Children) > 16 {
			t.Errorf("the local %s has %d bytes and %d children", v.Name, len(v.Value), len(v.Children))
		}
	}
	if text := x.eval(top, "text"); text.Value != strconv.Quote(strings.Repeat("0123456789abcdef", 1<<16)) {
		t.Errorf("the string came with %d of its %d bytes", len(text.Value), text.Len)
	}
	equal(t, "children of a huge range", len(x.eval(top, "list[0:1000000]").Children), DefaultPage)

	equal(t, "an entry by its key", x.eval(top, "table[999999]").Value, "-999999")

	keys := map[string]bool{}
	for _, start := range []int{0, 300, 600, entries / 2, entries - 100, entries} {
		page := api.Page{Start: start, Count: 300}
		table, list := must.Get(x.Eval(top.Place, "table", page)), must.Get(x.Eval(top.Place, "list", page))
		equal(t, "entries", table.Len, entries)
		equal(t, "entries in the page", len(table.Children), min(page.Count, entries-start))
		equal(t, "elements in the page", len(list.Children), len(table.Children))
		for i, entry := range table.Children {
			key := must.Get(strconv.Atoi(strings.Trim(entry.Name, "[]")))
			if entry.Value != strconv.Itoa(-key) || keys[entry.Name] || i == 0 && x.eval(top, entry.Expr).Value != entry.Value {
				t.Fatalf("entry %+v is wrong or repeated", entry)
			}
			keys[entry.Name] = true
			equal(t, "element", list.Children[i].Name+list.Children[i].Value, fmt.Sprintf("[%d]%d", start+i, start+i))
		}
	}
}

func TestRangeBodySeesOuterVariables(t *testing.T) {
	for _, at := range []string{"loop", "inLoop"} {
		t.Run(at, func(t *testing.T) {
			eachBuild(t, func(t *testing.T, x *subject) {
				x.arm(trap.Stop, mark(at), "i == 2")
				x.send("loop", 4)
				hit, _ := x.next()
				body := frameOf(t, x.frames(hit), "main.loop-range1")
				for name, want := range map[string]string{"outer": `"outer"`, "sum": "10", "i": "2"} {
					equal(t, name, variable(body.Locals, name).Value, want)
					equal(t, name, x.eval(body, name).Value, want)
				}
			}, woven, unoptimised)
		})
	}
}

// A plain optimised build has no record of which call made the body, so it refuses the variables that the body has not captured.
func TestRangeBodyOfAPlainBuildSeesWhatItCaptured(t *testing.T) {
	t.Parallel()
	for _, at := range []string{"loop", "inLoop"} {
		x := start(t, optimised)
		x.arm(trap.Stop, mark(at), "i == 2")
		x.send("loop", 4)
		hit, _ := x.next()
		body := frameOf(t, x.frames(hit), "main.loop-range1")
		x.expectShown(body.Place, map[string]string{"i": "2", "sum": "10", "outer": "!outer is optimised away"})
		equal(t, "i", variable(body.Locals, "i").Value, "2")
		equal(t, "sum", variable(body.Locals, "sum").Value, "10")
		equal(t, "variables", len(body.Locals), 2)
	}
}

func TestSet(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		hit := x.stopAt(mark("double"), "change", 5)
		frames := x.frames(hit)
		for _, c := range []struct {
			frame               int
			target, value, want string
		}{
			{0, "n", "n + 5", "10"}, {0, "f", "2.5", "2.5"}, {1, "order.ID", "9", "9"}, {1, "order.SKU", "region", `"north"`},
			{1, "order.Rush", "true", "true"}, {1, "limit", "-1", "-1"}, {1, "order.SKU", `"néw"`, `"néw"`},
			{1, "order.SKU", `order.SKU + "-" + region`, `"néw-north"`},
		} {
			v, err := x.Set(frames[c.frame].Place, c.target, c.value)
			must.Succeed(t, err)
			equal(t, c.target, v.Value, c.want)
		}
		for _, c := range [][3]string{
			{"order.Small", "300", "overflows"}, {"order.ID", "true", "cannot use true"}, {"maxCount", "1", "not a variable"},
			{"left.Twin()", `"x"`, "not a variable"}, {"region[0]", "65", "not a variable"},
		} {
			_, err := x.Set(frames[1].Place, c[0], c[1])
			wantError(t, err, c[2])
		}
		x.thaw()
		_, err := x.Set(frames[1].Place, "limit", "1")
		wantError(t, err, "paused")
		x.release(hit)
		equal(t, "what the program saw", x.answer(), "50 9 néw-north true -1")
	}, unoptimised, debugWoven)
}

func TestOptimisedCodeAllowsSettingOnlyGlobalsAndArgumentsOnEntry(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		x.arm(trap.Stop, mark("double"), "")
		hit := x.stopAt("main.change", "change", 5)
		equal(t, "an argument", must.Get(x.Set(x.frames(hit)[0].Place, "n", "n + 5")).Value, "10")
		x.release(hit)
		hit, _ = x.next()
		x.freeze()
		caller := x.frames(hit)[1].Place
		_, err := x.Set(caller, "order.ID", "9")
		wantError(t, err, "can only infer where the optimised code keeps order")
		for _, c := range [][3]string{{"current.ID", "9", "9"}, {"limit", "-1", "-1"}, {"current.SKU", `"néw-" + region`, `"néw-north"`}} {
			equal(t, c[0], must.Get(x.Set(caller, c[0], c[1])).Value, c[2])
		}
		x.release(hit)
		equal(t, "what the program saw", x.answer(), "30 9 néw-north false -1")
	}, optimised, pie)
}

// Between lines, the code keeps copies of i and total in registers.
func TestSetReachesCopiesInRegisters(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		hit := x.stopAt(mark("tally"), "tally", 1)
		place := x.frames(hit)[0].Place
		for target, value := range map[string]string{"i": "7", "total": "1000"} {
			_, err := x.Set(place, target, value)
			must.Succeed(t, err)
		}
		x.release(hit)
		equal(t, "what the program saw", x.answer(), "1007")
	}, unoptimised)
}

// The optimised code has total in a register, from the comparison before. Of its counter, lull has only a copy.
func TestSetInKeptCodeRefusesWhatIsInRegisters(t *testing.T) {
	t.Parallel()
	x := start(t, woven)
	hit := x.stopAt(mark("tally"), "tally", 1)
	place := x.frames(hit)[0].Place
	_, err := x.Set(place, "i", "7")
	wantError(t, err, "only a copy", "--debug-main")
	_, err = x.Set(place, "total", "1000")
	wantError(t, err, "may have put its value into line")
	x.release(hit)
	equal(t, "what the program saw", x.answer(), "5")
}

func TestLog(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	hit := x.stopAt(mark("values"), "values", 42)
	equal(t, "message", must.Get(x.Log(hit, "{{id} {order.ID} to {order.To.City}: {nope.x}")).Text(),
		`{id} 42 to Oslo: (unavailable: there is no variable nope.x here; did you mean "name"?)`)
}

// The DWARF's addresses for a block leave out the calls that are inlined in it.
func TestBlocksKeepTheirVariablesInAnInlinedCall(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		caller := x.frames(x.stopAt(mark("indexOf"), "lines", 0))[1]
		equal(t, "the inner word", x.eval(caller, "word").Value, `"cats"`)
	}, optimised, unoptimised)
}
