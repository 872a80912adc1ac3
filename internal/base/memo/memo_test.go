package memo

import (
	"io"
	"testing"
)

func TestValuesAreKeptAndFailuresAreNot(t *testing.T) {
	var cache Cache[int]
	for i, step := range []struct {
		fault error
		want  int
	}{{io.ErrUnexpectedEOF, 0}, {nil, 1}, {nil, 1}} {
		if got, err := cache.Get("key", func() (int, error) { return i, step.fault }); got != step.want || (err != nil) != (step.fault != nil) {
			t.Errorf("call %d gave %d, %v", i, got, err)
		}
	}
}
