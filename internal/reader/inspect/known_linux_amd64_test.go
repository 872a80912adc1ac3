package inspect

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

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

func TestANewStringIsRefusedIfItsBytesAreTracked(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "sets", "default")
	hit := x.stopAt(markIn("sets", "interned"), "interned")
	if _, err := x.Set(x.frames(hit)[0].Place, "name", `"new"`); err != nil {
		wantError(t, err, "heap")
	}
	x.release(hit)
	var showed error
	if _, lives := <-x.out; !lives {
		showed = errors.New("the program died as it made a weak pointer to a new string's bytes")
	}
	knownbug.Expect(t, "set-string-kills-service", showed)
}
