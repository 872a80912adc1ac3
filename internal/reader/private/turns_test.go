package private

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"

	"lull.example/lull/internal/base/must"
)

// yielding reports what a yield has returned, or errWaits if it has yet to.
func yielding(t *turn) func() error { return trying(t.yield) }

func trying(wait func() error) func() error {
	done := make(chan error, 1)
	go func() { done <- wait() }()
	return func() error {
		synctest.Wait()
		select {
		case err := <-done:
			return err
		default:
			return errWaits
		}
	}
}

var errWaits = errors.New("it waits")

func TestAUsersLongCommandsRunOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all turns
		ctx, cancel := context.WithCancel(t.Context())
		first := all.begin(t.Context(), "ann")
		must.Succeed(t, first.yield())
		second, given := yielding(all.begin(t.Context(), "ann")), yielding(all.begin(ctx, "ann"))
		must.Succeed(t, first.yield())
		if cancel(); !errors.Is(second(), errWaits) || !errors.Is(given(), context.Canceled) {
			t.Fatal("a second command ran beside the first, or one that was given up still waits")
		}
		first.end()
		must.Succeed(t, second())
	})
}

func TestLongCommandsTakeSlicesInTurnOnHalfOfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all turns
		var running []*turn
		for i := range max(1, runtime.GOMAXPROCS(0)/2) {
			running = append(running, all.begin(t.Context(), fmt.Sprint(i)))
			must.Succeed(t, running[i].yield())
		}
		late := all.begin(t.Context(), "late")
		waiting := yielding(late)
		if !errors.Is(waiting(), errWaits) {
			t.Fatal("one more command has a core")
		}
		again := yielding(running[0])
		if waiting() != nil || !errors.Is(again(), errWaits) {
			t.Fatal("a command kept its core past its slice")
		}
		late.end()
		must.Succeed(t, again())
	})
}

func TestAUserHasOnlyAFewCopiesAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all turns
		var last *turn
		for range copiesEach {
			last = all.begin(t.Context(), "ann")
			must.Succeed(t, errors.Join(last.admit(), last.admit()))
		}
		more := trying(all.begin(t.Context(), "ann").admit)
		if !errors.Is(more(), errWaits) || trying(all.begin(t.Context(), "bob").admit)() != nil {
			t.Fatal("her next command has a copy too, or her colleague's has none")
		}
		last.end()
		must.Succeed(t, more())
	})
}
