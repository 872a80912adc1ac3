package inspect

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
)

func TestAConditionDoesNotReadAFreedObject(t *testing.T) {
	t.Parallel()
	program := written("reused")
	r := &trial{T: t, build: "default", dir: t.TempDir()}
	must.Succeed(t, program.Write(r.dir))
	r.compile()
	x := r.start(t)
	x.arm(trap.Record, fmt.Sprint("main.go:", 1+slices.Index(strings.Split(program.Files["main.go"], "\n"), "\tuse(1)")), "o.id != 1")
	x.send()
	var showed error
	for hit, ok := x.next(); ok; hit, ok = x.next() {
		showed = errors.New("o.id != 1 held for an order whose id was only ever 1")
		equal(t, "the hit has its warning", hit.Marks&trap.Unsure != 0, true)
	}
	knownbug.Expect(t, "condition-reads-freed-object", showed)
}

func TestAConditionFindsAHugeKeyInALargeMap(t *testing.T) {
	t.Parallel()
	var showed error
	got := compileDoubted(t, "default").countPasses("use(1)", "byHuge[*h] == h.n")
	if got.noValue > 0 {
		showed = fmt.Errorf("%d of %d passes were not captured", got.noValue, got.letBy)
	}
	equal(t, "passes that are hits or have no value", got.met+got.noValue, 6)
	knownbug.Expect(t, "computed-key-not-captured", showed)
}

func TestANewSliceIsRefusedIfItIsTrackedAsAnotherType(t *testing.T) {
	t.Parallel()
	pool := strings.NewReplacer("STATEMENTS", "weak.Make((*int16)(unsafe.Pointer(&Bytes[0])))", `"weak"`, `"weak"; "unsafe"`).Replace(trackingPool)
	r := &trial{T: t, build: "plain", dir: t.TempDir()}
	must.Succeed(t, withDependency(trackedMain, "pool", pool).Write(r.dir))
	r.compile()
	x := r.start(t)
	x.stopAt("main.pause")
	var showed error
	if _, err := x.PlanSet(api.Place{}, "pool.Bytes", `[]byte("new")`); err == nil {
		showed = errors.New("bytes that will get a weak pointer may be put outside the heap")
	} else {
		wantError(t, err, "weak pointers")
	}
	knownbug.Expect(t, "set-slice-kills-service", showed)
}
