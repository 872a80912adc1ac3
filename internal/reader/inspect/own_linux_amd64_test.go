package inspect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/interp"
	"lull.example/lull/internal/reader/values"
)

// eachOwn runs a test against testdata/calls/own, with lull's annotations and without.
func eachOwn(t *testing.T, test func(x *subject, annotated bool)) {
	t.Parallel()
	for how, annotated := range map[string]bool{pie: true, optimised: false} {
		t.Run(fmt.Sprint("annotated=", annotated), func(t *testing.T) {
			t.Parallel()
			test(startCalls(t, "own", how, annotated), annotated)
		})
	}
}

func ownMark(file, name string) string {
	before, _, _ := strings.Cut(string(must.Get(os.ReadFile("testdata/calls/own/"+file))), "// @"+name)
	return fmt.Sprintf("own/%s:%d", file, strings.Count(before, "\n")+1)
}

// expectShown checks what print says. What starts with ! is a part of an error.
func (x *subject) expectShown(place api.Place, want map[string]string) {
	x.t.Helper()
	for source, want := range want {
		got, err := x.Eval(place, source, api.Page{})
		if part, fails := strings.CutPrefix(want, "!"); fails && (err == nil || !strings.Contains(err.Error(), part)) || !fails && got.Value != want {
			x.t.Errorf("%s is %s (%v), want %s", source, got.Value, err, want)
		}
	}
}

func TestCallsRunOnACopy(t *testing.T) {
	eachOwn(t, func(x *subject, annotated bool) {
		hit := x.stopAt(ownMark("names.go", "names"), "names")
		place := x.frames(hit)[0].Place
		x.expectShown(place, map[string]string{
			"counter.next()": "1", "counter.next()*10 + counter.next()": "12", "counter.peek().n": "0", "counter.next() > 0 || counter.next() > 0": "true",
			"count([]any{counter.next(), nil})": "2", "retry()": `(2, "card")`, "adder(5)() + callback()": "6", "retry() == 1": "!several results",
			`spread(1, 2, 3, 4, 5, 6, 7, -8, "s", [3]int32{1, 2, 3}, mixed{1, 0.5, 7 + 1i, [1]string{"d"}, struct{}{}}, 9, 3)`: `(main.mixed {A: 10, B: 0.5, C: (7 + 1i), ` +
				`D: [1]string ["d"], E: struct {} {}}, [3]int32 [1,22,3], "sd", 1.5, 7)`,
			"recovered(nil, 1)":                    `"runtime error: invalid memory address or nil pointer dereference"`,
			"recovered(&counter.n, 0)":             `"runtime error: integer divide by zero"`,
			`fmt.Sprintf("%v %d", failures[7], 5)`: `"402: payment required 5"`, "fmt.Sprint([]any{1, 2}...)": `"1 2"`, "fmt.Sprint([]any{1, 2})": `"[1 2]"`,
			`words.last("z")`: `"b"`, "tenant.Value(tenantKey{})": `interface {}(string) "north"`, "failures[0].Timeout()": "false",
			"numbers.last(7) + 1": "August (8)", `largest(words.items)`: `"b"`, "largest([]float64{1, 2.5})": "2.5", "largest[[]float64](nil)": "0", "largest([]uint8{1})": "!no instance",
			"orElse(0, 2.5)": "2.5", "orElse(0, 2)": "!no instance", "orElse(nil, item).Name": `"hat"`,
			"count(1, 2)": "!has 2 arguments", "count(1)": "!cannot use 1", "counter.nxt()": "!nxt", "keep()": "!no result", "tally{}.next()": "!not a variable",
			"errors.Is(model, errQuota)": "!does not implement", "append(words.items)": "!builtins",

			"locked.next()": "!a lock is in use", `misbehave("receive")`: "!would wait", `misbehave("sleep")`: "!would wait", `misbehave("clock")`: "!reads the clock",
			`misbehave("write")`: "!system call", `misbehave("go")`: "!starts a goroutine", `misbehave("loop")`: "!has not ended", `misbehave("recurse")`: "!stack is full",
			`misbehave("allocate")`: "!allocates over", `misbehave("panic")`: "!panic: over the quota",
		})
		x.expectShown(place, map[string]string{"firstOver(2, 1, 5, 9)": map[bool]string{true: "(5, true)", false: "!may leave out results"}[annotated]})
		for _, c := range [][3]string{
			{"counter.n", "counter.next()", "only to a copy"}, {"tree(0, nil).Name", `"x"`, "not a variable"},
			{"callback", "adder(5)", "new object"}, {"request", "tree(0, nil)", "new object"},
		} {
			_, err := x.Set(place, c[0], c[1])
			wantError(x.t, err, c[2])
		}
		equal(x.t, "a result that is stored", must.Get(x.Set(place, "item.Name", "failures[7].Error()")).Value, `"402: payment required"`)
		must.Get(x.Set(place, "counter.peek().n", "counter.n + 40"))
		x.release(hit)
		equal(x.t, "what the program saw", x.answer(), "40")
	})
}

func TestNamesOfOtherPackagesAndFunctions(t *testing.T) {
	eachOwn(t, func(x *subject, _ bool) {
		x.arm(trap.Stop, ownMark("names.go", "generic"), "")
		hit := x.stopAt(ownMark("names.go", "names"), "names")
		place := x.frames(hit)[0].Place
		x.expectShown(place, map[string]string{
			"placed.id": "222", "placed.kind()": `"main"`, "placed.Model.id": "111", "placed.Model.kind()": `"lib"`, "placed.only": "7", "twice.id": "333",
			"model.(kinded)": "!missing method kind", "own.kind()": `"main"`, "mask.Name()": `"method"`, "mask.Name": "!is a method", "mask.Item.Name": `"field"`,
			"item": `*v1.Item {Name: "hat"}`, "(*v1.Item)(uintptr(item)).Name": `"hat"`,
			"node.Kind": "ScalarNode (8)", "node.Kind == yaml.ScalarNode": "true", "node.ShortTag()": `"!!int"`, `(*"gopkg.in/yaml.v3".Node)(node).Value`: `"7"`,
			"node.Content": "[]*yaml.Node len: 0, cap: 0, nil", "failures[10].(*yaml.TypeError).Errors[0][:6]": `"line 1"`,
			"earlier()": "!no code", "sealed == secret{4}": "true", "retry.attempts": "3", "retry.tried": "0", "retry.label": `"card"`, "retry.atempts": `!did you mean "attempts"`,
		})
		for _, kind := range []api.SymbolKind{api.Functions, api.Globals, api.Types} {
			listed := must.Get(x.Symbols(api.SymbolsRequest{Kind: kind, Filter: `^gopkg\.in/yaml\.v3\.`}))
			equal(x.t, fmt.Sprint("some ", kind, " are listed by their path"), len(listed.Names) > 0, true)
		}
		equal(x.t, "the type", must.Get(x.Eval(place, "node", api.Page{})).Type, "*gopkg.in/yaml.v3.Node")
		equal(x.t, "what a function has captured", len(must.Get(x.Eval(place, "retry", api.Page{})).Children), 3)
		x.release(hit)
		hit, _ = x.next()
		x.expectShown(x.frames(hit)[0].Place, map[string]string{"mark{3}": "!generic code"})
	})
}

func TestALocalTypeIsItsOwnFunctions(t *testing.T) {
	t.Parallel()
	x := startCalls(t, "own", "-gcflags=-N -l", true)
	x.expectShown(x.frames(x.stopAt(ownMark("names.go", "names"), "names"))[0].Place, map[string]string{"v == mark{3}": "true", "other == mark{3}": "false"})
}

func TestTimesContextsAndMessagesSayWhatTheirMethodsDo(t *testing.T) {
	eachOwn(t, func(x *subject, _ bool) {
		want := map[string]string{
			"tenant":  `context.Context(*context.valueCtx) {active, main.tenantKey: "north", codes.Code(OK (0)): []string len: 1, cap: 1, ["a"]}`,
			"wrapped": `context.Context(struct { context.Context }) {active, main.tenantKey: "north", codes.Code(OK (0)): []string len: 1, cap: 1, ["a"]}`,
			"hidden":  `context.Context(main.hiding) {ended: "over the quota", codes.Code(OK (0)): []string len: 1, cap: 1, ["a"]}`,
		}
		want["*undecoded"] = `main.lazy {xxx_hidden_Item: *v1.Item {Name: "hat"}, xxx_hidden_Other: *v1.Item nil}`
		x.send("moments")
		for i := range 18 {
			want[fmt.Sprintf("moments[%d]", i)] = "time.Time " + x.answer()
		}
		x.expectShown(x.frames(x.stopAt(ownMark("names.go", "names"), "names"))[0].Place, want)
	})
}

// A condition is tested on a copy that has only the frame, what it leads to, and what the condition is known to need.
func TestErrorsAndConditionsOnThemWorkOnACopy(t *testing.T) {
	const failures = 11
	eachOwn(t, func(x *subject, _ bool) {
		var truths []string
		for x.send("fail"); len(truths) < failures; {
			truths = append(truths, x.answer())
		}
		at := ownMark("main.go", "visit")
		x.arm(trap.Capture, at, "")
		x.send("fail")
		for i, truth := range truths {
			var hit trap.Hit
			for ok := false; !ok; {
				hit, ok = x.next()
			}
			end := strings.LastIndex(truth, `"`) + 1
			message, answers := truth[:end], strings.Fields(truth[end:])
			const needsItsMap = 7
			if got := x.copyHit(hit, copier.Options{}).print("main.visit", "err"); !strings.HasSuffix(got, ") "+message) && i != needsItsMap {
				x.t.Errorf("in a capture, err is %s, want %s", got, message)
			}
			for condition, want := range map[string]string{
				"err.Error() == " + message: "true", "errors.Is(err, fs.ErrNotExist)": answers[0], "errors.Is(err, errQuota)": answers[1], "errors.Is(err, io.EOF)": answers[2],
				"isMissing(err)": answers[0], "len(fmt.Sprint(err)) == len(" + message + ")": "true",
			} {
				found := must.Get(x.Resolve(at, condition))
				met, err := x.copyHit(hit, copier.Options{Needs: found.Needs[hit.PC], Alone: true}).process.Test(found, trap.Hit{})
				if fmt.Sprint(met) != want || err != nil {
					x.t.Errorf("of %s, %s is %v (%v)", message, condition, met, err)
				}
			}
			x.release(hit)
		}
		for condition, why := range map[string]string{
			"err.Error() == 5": "mismatched types", "counter.nxt() == 1": "nxt", "earlier() != nil": "no code", `count("a") == 1`: "cannot use",
		} {
			_, err := x.Resolve(at, condition)
			wantError(x.t, err, why)
		}
	})
}

func TestAValueUnfoldsWholeOrToADepth(t *testing.T) {
	t.Parallel()
	x := startCalls(t, "own", optimised, true)
	place := x.frames(x.stopAt(ownMark("names.go", "names"), "names"))[0].Place
	var leaves func(v api.Variable) string
	leaves = func(v api.Variable) (text string) {
		for _, child := range v.Children {
			text += leaves(child)
		}
		if len(v.Children) == 0 {
			return v.Value
		}
		return text
	}
	for depth, want := range map[int][5]int{api.Whole: {18, 18, 9, 3, 1}, 1: {0, 0, 0, 0, 1}, 3: {0, 0, 9, 3, 1}} {
		text := leaves(must.Get(x.Eval(place, "request", api.Page{Depth: depth})))
		for level, want := range want {
			equal(t, fmt.Sprintf("at depth %d, the parts of level %d", depth, level), strings.Count(text, fmt.Sprintf(`level %d"`, level)), want)
		}
	}
	_, err := x.Eval(place, "request", api.Page{Depth: api.MaxDepth + 1})
	wantError(t, err, "at most")
}

func TestNoExpressionTakesUnboundedWork(t *testing.T) {
	t.Parallel()
	x := startCalls(t, "own", optimised, true)
	place := x.frames(x.stopAt(ownMark("names.go", "names"), "names"))[0].Place
	nested := func(depth int, before, after string) string {
		return strings.Repeat(before, depth) + "int" + strings.Repeat(after, depth)
	}
	equal(t, "a deep type", must.Get(x.Eval(place, "unsafe.Sizeof("+nested(200, "struct{a ", "}")+"{})", api.Page{})).Value, "8")
	const empty = "[65536]struct{a [65536]struct{a [65536]struct{_ [0]float64}}}{}"
	equal(t, "many parts with no size", must.Get(x.Eval(place, empty+" == "+empty, api.Page{Depth: api.Whole})).Value, "true")
	must.Get(x.Eval(place, empty, api.Page{Depth: api.Whole}))
	for _, source := range []string{
		nested(60, "struct{a, b ", "}") + "{}", "(" + nested(60, "func(a, b ", ")") + ")(nil)",
		strings.Repeat(`misbehave("loop") + `, 100) + "1", `len(strings.Repeat("ab", 1<<40))`,
		strings.Repeat("orElse(", 300) + "1" + strings.Repeat(", 2)", 300), strings.Repeat("fmt.Sprint(", 300) + "nothing" + strings.Repeat(")", 300),
	} {
		if _, err := x.Eval(place, source, api.Page{}); err == nil || errors.Is(err, errPanicked) || errors.As(err, new(*expr.Panic)) {
			t.Errorf("%.50s gives %v", source, err)
		}
	}
}

// A scrambled memory has some words replaced: by noise, by small numbers, by other words, and by their own addresses.
type scrambled struct {
	expr.Memory
	seed   uint64
	rarity uint8
}

func (m scrambled) Read(buf []byte, addr uint64) error {
	err := m.Memory.Read(buf, addr)
	for at := addr &^ (wordSize - 1); at < addr+uint64(len(buf)) && err == nil; at += wordSize {
		noise := rand.NewPCG(m.seed, at).Uint64()
		if noise>>32%(1<<(m.rarity%10)) != 0 {
			continue
		}
		var word [wordSize]byte
		_ = m.Memory.Read(word[:], at+noise>>8%16*wordSize-8*wordSize) // or else it is zero
		old := binary.LittleEndian.Uint64(word[:])
		binary.LittleEndian.PutUint64(word[:], [...]uint64{noise, noise >> 20, noise >> 58, old, old, old + noise>>58, at, at - noise>>61*wordSize}[noise%8])
		start := max(at, addr)
		copy(buf[start-addr:], word[start-at:])
	}
	return err
}

// Whatever the memory holds, an expression and its value's text end, and nothing panics.
func FuzzMemory(f *testing.F) {
	sources := []string{
		"failures", "failures[3].Error()", "errors.Is(failures[6], errQuota)", "failures[3] == failures[5]", "reasons", "reasons[402]", "moments", "hidden", "wrapped",
		"tenant.Value(model)", "request", "retry", "retry()", "retry.label", "callback()", "node", "node.ShortTag()", "model.(data)", "own.kind()", "empty", "os.Stdout",
		`fmt.Sprintf("%#v", failures)`, "(*any)(&failures)", "*(*[40]any)(request)", "*(*[9]error)(node)", "*(*[9]context.Context)(&failures[0])", "*(*sync.Map)(request)",
		"*(*map[int]string)(request)", "*(*chan int)(request)", "(*[9]func() int)(request)[1]()", "time.Local", "runtime.curg",
	}
	for i := range 3 * len(sources) {
		f.Add(uint8(i), uint64(i), uint8(i/len(sources)*3+1))
	}
	x := startCalls(f, "own", optimised, true)
	place := x.frames(x.stopAt(ownMark("names.go", "names"), "names"))[0].Place
	f.Fuzz(func(t *testing.T, which uint8, seed uint64, rarity uint8) {
		source := sources[int(which)%len(sources)]
		err := x.inScope(place, func(s *scope) error {
			s.im = expr.NewImage(s.tables.programFor(s.process), scrambled{s.mem, seed, rarity})
			_, err := s.show(source, values.Limits{Width: maxLine, Text: MaxString, Nest: 2, Depth: 1, Page: api.Page{Count: DefaultPage, Depth: api.Whole}})
			return err
		})
		if errors.Is(err, errPanicked) {
			t.Fatalf("%s: %v", source, err)
		}
	})
}

// BenchmarkCall measures a whole print, with the process's memory at hand.
func BenchmarkCall(b *testing.B) {
	x := startCalls(b, "libraries", optimised, true)
	x.send(1, 0)
	place := x.frames(x.stopAt("main.ready", "idle"))[1].Place
	for name, source := range map[string]string{
		"getter": "samples.message.GetStructValue() != nil", "error": "samples.err.Error()", "context": "samples.ctx.Err()", "time": "samples.at.String()",
		"protobuf": "samples.message.String()", "json": `"encoding/json".Marshal(samples.at)`, "shown": "samples.err",
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must.Get(x.Eval(place, source, api.Page{}))
			}
		})
	}
}

// BenchmarkFirstCall measures what a reader does once for a build, before it can run any of it.
func BenchmarkFirstCall(b *testing.B) {
	binary := must.Get(os.Open(startCalls(b, "libraries", optimised, true).cmd.Path))
	defer binary.Close()
	for b.Loop() {
		must.Get(interp.Open(nil, binary))
	}
}
