package inspect

import (
	"errors"
	"fmt"
	"testing"

	"lull.example/lull/internal/base/knownbug"
)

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

func TestANewErrorIsRefusedIfItGetsAFinalizer(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "sets", "default")
	hit := x.stopAt(markIn("sets", "finalized"), "finalized")
	if _, err := x.Set(x.frames(hit)[0].Place, "err", `errors.New("new")`); err != nil {
		wantError(t, err, "heap")
	}
	x.release(hit)
	var showed error
	if _, lives := <-x.out; !lives {
		showed = errors.New("the program died as it gave a new error a finalizer")
	}
	knownbug.Expect(t, "set-string-kills-service", showed)
}
