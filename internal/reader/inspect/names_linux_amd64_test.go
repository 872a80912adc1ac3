package inspect

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/source"
)

// startNames runs testdata/names, built with some flags, and with lull's annotations or without.
func startNames(t *testing.T, annotated bool, flags ...string) *subject {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "names")
	build := exec.Command("go", slices.Concat([]string{"build", "-C", "testdata/names", "-buildvcs=false", "-o", path}, flags)...)
	build.Stderr = os.Stderr
	must.Succeed(t, build.Run())
	if annotated {
		annotateBinary(t, "testdata/names", path)
	}
	return startProgram(t, path, optimised)
}

func namesMark(file, name string) string {
	text := string(must.Get(os.ReadFile(filepath.Join("testdata/names", file))))
	before, _, _ := strings.Cut(text, "// @"+name)
	return fmt.Sprintf("%s:%d", file, strings.Count(before, "\n")+1)
}

// expectAt checks values at a place. One that starts with ! is a part of an error.
func (x *subject) expectAt(location string, want map[string]string) {
	x.t.Helper()
	hit := x.stopAt(location, "go")
	place := x.frames(hit)[0].Place
	for source, want := range want {
		got, err := x.spellValue(place, source)
		if part, fails := strings.CutPrefix(want, "!"); fails {
			wantError(x.t, err, part)
		} else if _, value, _ := strings.Cut(got, " = "); value != want && got != want {
			x.t.Errorf("%s is %s (%v), want %s", source, got, err, want)
		}
	}
	must.Succeed(x.t, x.traps.Disarm(hit.Breakpoint))
	x.release(hit)
	x.answer()
}

const unoptimisedNames = "-gcflags=example.test/names=-N"

// Names that the source gives the meaning of, whether lull build recorded that or the host has the files.
var namesBySource = map[string]string{
	"config.Region": `"b"`, "config.OnlyA": "!no variable config.OnlyA", `"example.test/names/a/config".Region`: `"a"`, "Region": `"main"`, "main.Region": `"main"`,
	"Dotted": `"dot"`, "tools.Count": "4", "yaml.Root.Line": "3", `"example.test/names/yaml.v3".Root.Line`: "3",
	"main.limit": "100", "sides / 2.0": "float64 = 0x1.4p+01", "unused": "!linker has dropped it",
	"node.(*yaml.Node).Line": "3", "pairs.(pair[string, *yaml.Node]).value.Line": "3", `pairs.(main.pair[string, *"example.test/names/yaml.v3".Node]).key`: `"k"`,
	"boxed.(entry).n": "3", "send == (chan<- int)(nil)": "true", "call.(func(s string, rest ...int) error) != nil": "true", "call.(func(string, []int) error)": "panic",
	`shape.(map[string]struct{ x, Y uint8 })["k"].Y`: "2", "any(state).(bounds.State) == state": "true", "interface{}(1).(int)": "1", "[]rune(state)[0]": "int32 = 112",
	`(*"example.test/names/yaml.v3.Node")(node.(data)).Line`: "3", "time.Second": "1000000000", "node.Line": "3",
}

func TestNamesMeanWhatTheirFileSays(t *testing.T) {
	x := startNames(t, true, "-trimpath", unoptimisedNames)
	x.expectAt(namesMark("main.go", "visit"), namesBySource)
	x.expectAt(namesMark("main.go", "visit"), map[string]string{
		"state == bounds.Paid": "true", "bounds.Rate * 2": "0x1p-01", "bounds.Most / 2.0": "0x1.4p+01", "bounds.Typed / 2.0": "int = 2", "bounds.Millis(1)": "int64 = 1",
		"limit": "3", "limit / 2.0": "float64 = 0x1.8p+00", "limits.Most": "5", "bounds.Wait": "time.Duration = 5000000000", "os.ModeDir == os.FileMode(1<<31)": "true", "T(1) + bounds.Typed": "!mismatched types",
	})
	x.expectAt(namesMark("a/config/config.go", "literal"), map[string]string{"Region": `"a"`, "OnlyA": "1", "config.Region": "!ambiguous", "config.OnlyA": "1"})
	x.expectAt(namesMark("main.go", "generic"), map[string]string{"T(300)": "!type parameter", "v + w": "int = 14"})
}

func TestNamesInAPlainBuildWithItsSource(t *testing.T) {
	x := startNames(t, false, unoptimisedNames)
	x.expectAt(namesMark("main.go", "visit"), namesBySource)
	x.expectAt(namesMark("main.go", "visit"), map[string]string{"limit": "!may have changed", "math.Pi > 3": "true"})
}

func TestAmbiguousNamesAreRefusedWithNoSource(t *testing.T) {
	x := startNames(t, false, "-trimpath", unoptimisedNames)
	x.expectAt(namesMark("main.go", "visit"), map[string]string{
		"config.Region": "!ambiguous", "config.OnlyA": `!write "example.test/names/a/config".OnlyA`, "config.OnlyB": `!write "example.test/names/b/config".OnlyB`, `"example.test/names/b/config".Region`: `"b"`, "tools.Count": "4", "yaml.Root.Line": "3",
		"time.Second": "1000000000", "main.sides / 2": "2", "entries": "!may be optimised away", "main.sides / 2.0": "!convert it",
	})
	for _, condition := range []string{"limit == 3", "sides == 5"} { // the function's constant hides the first
		_, err := x.Resolve(namesMark("main.go", "visit"), condition)
		wantError(t, err, "may be a constant of this function", "write main."+strings.Fields(condition)[0])
		must.Get(x.Resolve(namesMark("main.go", "visit"), "main."+condition))
	}
	_, err := x.Resolve(namesMark("main.go", "uses"), "limit == 100") // another block could still declare it
	wantError(t, err, "write main.limit")
	_, err = x.Resolve(namesMark("main.go", "visit"), `config.Region == "b"`)
	wantError(t, err, "ambiguous", `"example.test/names/a/config".Region`)
}

func TestTypesAreShownAsGoSpellsThem(t *testing.T) {
	x := startNames(t, true, unoptimisedNames)
	top := x.frames(x.stopAt(namesMark("main.go", "visit"), "go"))[0]
	for source, want := range map[string]string{
		"yaml.Root": "*example.test/names/yaml.v3.Node", "boxed.(data)": "main.entry", "send": "chan<- int", "call.(data)": "func(string, ...int) error",
		"shape.(data)": "map[string]struct { x uint8; Y uint8 }", "pairs.(data)": "main.pair[string,*example.test/names/yaml.v3.Node]", "[2]T{}": "[2]main.T",
	} {
		must.Succeed(t, x.inScope(top.Place, func(s *scope) error {
			_, v, err := s.evaluate(source, nil)
			if err == nil {
				equal(t, source, expr.TypeName(v.Type), want)
			}
			return err
		}))
	}
}

// Each copy of generic code has its own types, and some are known only from its dictionary.
func TestConditionsInGenericCode(t *testing.T) {
	x := startNames(t, true, unoptimisedNames)
	for condition, want := range map[string]int{"v == w": 1, "v != w": 2, "v == 7": 1, `any(v) == "s"`: 1, "v.Line == 3": 1} {
		found, err := x.Resolve(namesMark("main.go", "generic"), condition)
		if err != nil {
			t.Errorf("%s: %v", condition, err)
			continue
		}
		id, _ := x.arm(trap.Stop, namesMark("main.go", "generic"), condition)
		x.send("go")
		got := 0
		for hit, ok := x.next(); ok; hit, ok = x.next() {
			met, err := x.Test(found, hit)
			if met {
				got++
			} else if errors.Is(err, errPanicked) {
				t.Error(err)
			}
			x.release(hit)
		}
		equal(t, condition, got, want)
		must.Succeed(t, x.traps.Disarm(id))
	}
}

func TestDeclarationsAreRecordedHoweverAProgramIsNamed(t *testing.T) {
	t.Parallel()
	for _, command := range [][]string{{"build", "main.go", "other.go"}, {"test", "-c", "-ldflags=-w=0", "./limits"}} {
		path := filepath.Join(t.TempDir(), "names")
		build := exec.Command("go", slices.Concat(command[:1], []string{"-C", "testdata/names", "-o", path}, command[1:])...)
		build.Stderr = os.Stderr
		must.Succeed(t, build.Run())
		annotateBinary(t, "testdata/names", path)
		built := must.Get(os.ReadFile(path))
		annotations := source.OpenAnnotations(io.NewSectionReader(bytes.NewReader(built), 0, int64(len(built))))
		if files, ok := annotations.Package("example.test/names/limits"); !ok || len(files) == 0 {
			t.Errorf("go %v has no declarations", command)
		}
	}
}

// Optimised code has dropped its dictionary by then.
func TestGenericCodeHasItsTypesFromItsCaller(t *testing.T) {
	x := startNames(t, true, "-buildmode=pie")
	x.expectAt(namesMark("main.go", "put"), map[string]string{"item.Line": "3", "any(item).(*yaml.Node) == yaml.Root": "true"})
}

func TestAnAddressIsShownAsOne(t *testing.T) {
	x := startNames(t, true, unoptimisedNames)
	place := x.frames(x.stopAt(namesMark("main.go", "visit"), "go"))[0].Place
	addr := must.Get(x.Eval(place, "uintptr(&main.limit)", api.Page{})).Value
	equal(t, "&main.limit", must.Get(x.Eval(place, "&main.limit", api.Page{})).Value, fmt.Sprintf("(*int)(%#x)", must.Get(strconv.Atoi(addr))))
}

func TestCommonLibraryGetters(t *testing.T) {
	x := startNames(t, false, unoptimisedNames)
	x.expectAt(namesMark("main.go", "serve"), map[string]string{
		`header.Get("x-id")`: `"7"`, `header.Get("other")`: `""`, `http.Header(nil).Get("a")`: `""`, "header.Get(Region)": "!must be a constant",
		`query.Get("q")`: `"hat"`, `query.Get("Q")`: `""`, "current.Load().Line": "3", "err.(*os.PathError).Op": `"open"`,
	})
	const condition = `header.Get("x-id") == "7" && current.Load().Line == 3`
	_, found := x.arm(trap.Stop, namesMark("main.go", "serve"), condition)
	equal(t, "whether a reader tests it", found.AgentTests, false)
	x.send("go")
	_, hit := x.next()
	equal(t, condition, hit, true)
}

func TestAMethodsWholeNameIsNotAmbiguous(t *testing.T) {
	x := startNames(t, true)
	_, err := x.Resolve("sync.Mutex.Lock", "") // internal/sync has one too
	_, errPointer := x.Resolve("sync.(*Mutex).Lock", "")
	equal(t, "the outcome", fmt.Sprint(err), fmt.Sprint(errPointer))
}

func TestACopyHasAStringAtAnotherVariablesAddress(t *testing.T) {
	x := startNames(t, true)
	copied := x.copyHit(x.parkAt(namesMark("main.go", "label"), "go"), copier.Options{Alone: true})
	equal(t, "text", copied.print("main.label", "text"), `"order 100"`)
}
