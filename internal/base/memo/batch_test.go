package memo

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
)

func TestACrowdSharesOneReadingThatBeganAfterItCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batch Batch[string, int]
		outcomes, readings, got := make(chan error), 0, make([]int, 5)
		read := func() (int, error) {
			readings++
			return readings, <-outcomes
		}
		for i := range got {
			go func() { got[i], _ = batch.Do(t.Context(), "list", read) }()
			synctest.Wait()
		}
		ended, end := context.WithCancel(t.Context())
		end()
		if _, err := batch.Do(ended, "list", read); err == nil {
			t.Error("a caller that had given up got an answer")
		}
		for _, outcome := range []error{nil, errors.New("too late"), nil} {
			outcomes <- outcome
		}
		synctest.Wait()
		if slices.Sort(got); !slices.Equal(got, []int{1, 2, 3, 3, 3}) || len(batch.queues) > 0 {
			t.Errorf("the callers got the readings %v, and %d are kept", got, len(batch.queues))
		}
	})
}
