package inspect

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/values"
)

var gallery = map[string]string{
	"wait":    "2s (2000000000)",
	"when":    "time.Time 2026-03-04T05:06:07.000000008+01:00",
	"wrapped": `error(*fmt.wrapError) "charge: i/o timeout"`,
	"joined":  `error(*errors.joinError) "charge: i/o timeout\ncontext deadline exceeded"`,
	"opened":  `error(*fs.PathError) "open /no/such/file: no such file or directory"`,
	"dialt":   `error(*net.OpError) "dial tcp 10.0.0.7:80: connect: open /no/such/file: no such file or directory"`,
	"parsed":  `error(*strconv.NumError) "strconv.Atoi: parsing \"x\": invalid syntax"`,
	"own":     "error(*main.refusal) *{Code: 402, Cause: error nil}",
	"ctx":     `context.Context(*context.timerCtx) {active, deadline: 2126-03-04T05:06:07.000000008+01:00, main.tenantKey: "north"}`,
	"ended": `context.Context(*context.cancelCtx) {ended: "context canceled", cause: "charge: i/o timeout", ` +
		`deadline: 2126-03-04T05:06:07.000000008+01:00, main.tenantKey: "north"}`,
	"link":   `*url.URL "https://kim@shop.test/a%2Fb?q=1#top"`,
	"addr":   "netip.AddrPort [::1]:8080",
	"ip":     "net.IP 10.1.2.3",
	"huge":   "*big.Int -3802951800684688204490109616128",
	"body":   `[]uint8 len: 7, cap: 7, "héllo\n"`,
	"blob":   "[]uint8 len: 2, cap: 2, [0,255]",
	"count":  "atomic.Int64 -5",
	"latest": `atomic.Pointer[main.Address] *{City: "Oslo", Zip: 150}`,
	"queue":  `chan string 2/3 closed ["c","d"]`,
	"recent": `*list.List ["zero",1]`,
	"mode":   "canRead|canRun (5)",
	"odd":    "66",
	"byPair": "map[main.pair]struct { n int } [{a: 1, b: 2}: {n: 3}]",
}

func TestLibraryValuesExplainThemselves(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		top := x.frames(x.stopAt(mark("shown"), "show", 0))[0]
		for name, want := range gallery {
			equal(t, name, x.eval(top, "gallery."+name).Value, want)
		}
		for source, want := range map[string]string{
			"%x gallery.blob": "[]uint8 len: 2, cap: 2, 00ff", "%#x -255": "-0xff", "%b gallery.mode": "101", `%X "hi"`: "6869", "%d gallery.wait": "2000000000",
			"gallery.when.wall": "8", "gallery.ctx.(data).Context": `context.Context(*context.valueCtx) {active, main.tenantKey: "north"}`,
		} {
			equal(t, source, x.eval(top, source).Value, want)
		}
		_, err := x.Eval(top.Place, "%9999999d 1", api.Page{})
		wantError(t, err, "no format")
		equal(t, "a raw field", variable(x.eval(top, "gallery.link").Children, "Host").Value, `"shop.test"`)
		equal(t, "an entry, by its expression", x.eval(top, x.eval(top, "gallery.byPair").Children[0].Expr+".n").Value, "3")
		seen := map[string]bool{}
		for start := 0; start < 400; start += 100 {
			for _, entry := range must.Get(x.Eval(top.Place, "gallery.shared", api.Page{Start: start})).Children {
				seen[entry.Name] = true
				equal(t, entry.Name, entry.Value, fmt.Sprint("interface {}(int) ", -must.Get(strconv.Atoi(entry.Name[len("[interface {}(int) "):len(entry.Name)-1]))))
			}
		}
		equal(t, "the entries of a sync.Map", len(seen), 300)
		if loop := x.eval(top, "gallery.loop"); loop.Unavailable || len(loop.Value) > maxLine {
			t.Errorf("a cycle is %s", loop.Value)
		}
	}, optimised, pie)
}

type countingMemory struct {
	expr.Memory
	bytes *int
	lacks func(addr uint64) bool
}

func (m countingMemory) Read(buf []byte, addr uint64) error {
	for i := range buf {
		if m.lacks(addr + uint64(i)) {
			return expr.ErrNotCaptured
		}
	}
	*m.bytes += len(buf)
	return m.Memory.Read(buf, addr)
}

func (x *subject) showWithout(source string, lacks func(addr uint64) bool) (v api.Variable, bytes int, err error) {
	err = x.inScope(api.Place{}, func(s *scope) (err error) {
		s.im = expr.NewImage(s.tables.programFor(s.process), countingMemory{s.mem, &bytes, lacks})
		v, err = s.show(source, values.Limits{Width: maxLine, Text: MaxString, Nest: 2, Depth: 1, Page: api.Page{Count: MaxPage}})
		return err
	})
	return v, bytes, err
}

func TestAPageCostsLittleWhateverItsValueHolds(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	x.stopAt(mark("shown"), "show", 0)
	cube, bytes, err := x.showWithout("gallery.cube", func(uint64) bool { return false })
	if err != nil || len(cube.Children) != MaxPage || bytes > 1<<20 {
		t.Errorf("%d children of 8 GB took reads of %d bytes: %v", len(cube.Children), bytes, err)
	}
}

// With memory missing at random, a line is the true one, says what it lacks, or falls back to raw fields.
func TestMissingMemoryIsNeverShownAsNothing(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	x.stopAt(mark("shown"), "show", 0)
	missed := 0
	for name, want := range gallery {
		for salt := uint64(1); salt <= 40; salt++ {
			v, _, err := x.showWithout("gallery."+name, func(addr uint64) bool { return (addr/wordSize+salt)*(2*salt+1)*0x9e3779b97f4a7c15>>60 == 0 })
			isRaw := strings.Contains(v.Value, "{") && strings.Count(v.Value, "{") > strings.Count(want, "{") || strings.Contains(v.Value, "{Context: ") || strings.Contains(v.Value, "{cancelCtx: ")
			switch inUTC := strings.Replace(v.Value, "T04:06:07.000000008Z", "T05:06:07.000000008+01:00", 1); {
			case errors.Is(err, expr.ErrNotCaptured), strings.Contains(v.Value, "not captured"), strings.Contains(v.Value, "?,"), strings.Contains(v.Value, "/? "), strings.Contains(v.Value, "with a cause"):
				missed++
			case inUTC != want && !isRaw:
				t.Errorf("%s is %s (%v), want %s", name, v.Value, err, want)
			}
		}
	}
	if missed < len(gallery) {
		t.Errorf("only %d values lacked anything", missed)
	}
}

func TestAVariableHasItsValueOrSaysWhyNot(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		for _, name := range []string{"literal", "generic"} {
			x.arm(trap.Stop, mark(name), "")
		}
		hit := x.stopAt(mark("later"), "unfinished", 3)
		caller := x.frames(hit)[1]
		_, err := x.Eval(caller.Place, "total", api.Page{})
		wantError(t, err, "total is declared here, and has no value")
		equal(t, "an unfinished declaration", variable(caller.Locals, "total").Value, "(not listed)")
		equal(t, "a constant among the variables", variable(caller.Locals, "scale").Value, "(not listed)")
		if x.how == woven {
			equal(t, "a constant", x.eval(caller, "scale").Value, "3")
		} else { // a plain build has neither its value nor a hash of its file
			_, err := x.Eval(caller.Place, "scale", api.Page{})
			wantError(t, err, "scale is only in the source, which may have changed since the build")
		}
		// A global has this name too.
		if limit := x.eval(caller, "limit").Value; limit != "4" && (x.how != optimised || !strings.Contains(limit, "optimised away")) {
			t.Errorf("a variable that is never used is %s", limit)
		}
		x.release(hit)

		hit, _ = x.next()
		_, err = x.Eval(x.frames(hit)[0].Place, "limit", api.Page{})
		wantError(t, err, "not used by this function literal")
		x.release(hit)

		hit, _ = x.next()
		top := x.frames(hit)[0]
		first := x.eval(top, "first").Value
		if first != `*main.Address {City: "Bern", Zip: 3000}` && (x.how == unoptimised || !strings.HasPrefix(first, "unsafe.Pointer(0x")) {
			t.Errorf("a pointer in generic code is %s", first)
		}
		for _, v := range top.Locals {
			equal(t, v.Name+" is in the source", v.Name == "items" || v.Name == "first", true)
		}
	}, optimised, unoptimised, woven)
}

func TestLullBuildKeepsVariablesButNotTheirObjects(t *testing.T) {
	t.Parallel()
	x := start(t, woven)
	x.arm(trap.Stop, mark("released"), "")
	hit := x.stopAt(mark("forgetful"), "forgetful", 7)
	top := x.frames(hit)[0]
	var listed []string
	for _, v := range top.Locals {
		listed = append(listed, v.Name+"="+v.Value)
	}
	equal(t, "the variables", strings.Join(listed, "\n"), `id=7
label="parcel"
to=*main.Address {City: "fresh", Zip: 7}
onStack=[4]int [1,2,3,4]
weight=2.5
first=8
second=9
tags=[]string len: 1, cap: 1, ["fragile"]
local=main.Address {City: "", Zip: 9}
near=*main.Address {City: "", Zip: 9}
decoded=main.Address {City: "Bern", Zip: 0}
captured="captured"
(err)=error(*errors.errorString) "outer"
item=5
err=10`)
	must.Get(x.Set(top.Place, "id", "3000"))
	x.arm(trap.Stop, "main.grow", "n == 0")
	x.release(hit)

	hit, _ = x.next()
	_, err := x.Eval(api.Place{Goroutine: 1, Depth: MaxFrames - 1}, "n", api.Page{})
	must.Succeed(t, err) // so the recursion saw the new id
	x.release(hit)
	x.answer()

	hit = x.stopAt(mark("captures"), "capturing", 4)
	top = x.frames(hit)[0]
	equal(t, "what a closure captured", variable(top.Locals, "label").Value+variable(top.Locals, "n").Value, `"kept"4`)
	x.release(hit)
	x.answer()

	x.send("release")
	hit, _ = x.next()
	top = x.frames(hit)[0]
	equal(t, "the object was freed", x.eval(top, "freed").Value, "true")
	equal(t, "its pointer", x.eval(top, "large").Value, values.Unavailable(errStale))
}

func TestSetRefusesWhatOptimisedCodeReliesOn(t *testing.T) {
	t.Parallel()
	x := start(t, optimised)
	place := x.frames(x.stopAt(mark("bound"), "bound", 5))[0].Place
	for _, c := range [][3]string{{"i", "1000", "can only infer"}, {"cells", "nil", "cells"}, {"n", "0", "can only infer"}} {
		_, err := x.Set(place, c[0], c[1])
		wantError(t, err, c[2], "--debug-main")
	}
}

func TestAVariableIsInUseWhileACalleeHasItsAddress(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		lender := frameOf(t, x.frames(x.stopAt(mark("churned"), "lender")), "main.lender")
		equal(t, "what is lent", x.eval(lender, "lent.To.Zip").Value, "1")
		equal(t, "what was", x.eval(lender, "dropped.To").Value, values.Unavailable(errStale))
	}, unoptimised, woven)
}

func TestVariablesThatTheCompilerDisguises(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		frames := x.frames(x.stopAt(mark("disguised"), "disguised", 3))
		outer := frameOf(t, frames, "main.disguised")
		var names []string
		for _, v := range outer.Locals {
			names = append(names, v.Name)
		}
		equal(t, "the variables", strings.Join(names, " "), "n result grown label shape")
		for source, want := range map[string]string{"grown": "main.pair {a: 3, b: 0}", "shape": "main.pair {a: 1, b: 2}", "result": "0"} {
			if v := x.eval(outer, source); v.Value != want && (!strings.Contains(v.Value, "unavailable") || x.how == unoptimised || x.how == woven && source != "grown") {
				t.Errorf("%s is %s, want %s", source, v.Value, want)
			}
		}
		if x.how == woven {
			equal(t, "in an inlined literal", x.eval(frames[0], "label").Value, `"outer"`)
		}
	}, optimised, unoptimised, woven)
}

func TestSetIsRefusedIfItWouldHaveNoEffect(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		hit := x.stopAt(mark("folded"), "folded", 2)
		place := x.frames(hit)[0].Place
		want := "14 8"
		if _, err := x.Set(place, "early", "7"); err != nil {
			want = "10 8"
		}
		must.Get(x.Set(place, "late", "8"))
		x.release(hit)
		equal(t, "what the program saw", x.answer(), want)
	}, woven, debugWoven)
}

func TestNoOuterNamesakeOrFarPointerPassesForAValue(t *testing.T) {
	eachBuild(t, func(t *testing.T, x *subject) {
		frame := frameOf(t, x.frames(x.stopAt(mark("churned"), "tested", 999)), "main.tested")
		equal(t, "a name that its line declares again", x.eval(frame, "n").Value, values.Unavailable(errNotAssigned))
		equal(t, "the end of a large array", x.eval(frame, "many[999]").Value, values.Unavailable(errStale))
	}, unoptimised, woven)
}
