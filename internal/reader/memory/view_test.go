package memory

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/target"
)

// zeroes is a process whose every address can be read.
type zeroes struct{ target.Process }

func (zeroes) ReadAt(buf []byte, _ int64) (int, error) { return len(buf), nil }

func readWords(m *View) error {
	for range 5000 {
		if _, err := m.Word(pageSize); err != nil {
			return err
		}
	}
	return nil
}

func TestAReadingThatOnlyWaitsGetsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewView(zeroes{}, new(File), Relocation{})
		must.Succeed(t, readWords(m))
		time.Sleep(13 * time.Second)
		must.Succeed(t, readWords(m))
		time.Sleep(30 * time.Second)
		if err := readWords(m); !errors.Is(err, errTooSlow) {
			t.Errorf("after 43 s it gave %v", err)
		}
	})
}

func TestAReadingThatWorksForTooLongEnds(t *testing.T) {
	defer func(usual time.Duration) { MaxReadTime = usual }(MaxReadTime)
	MaxReadTime = 20 * time.Millisecond
	synctest.Test(t, func(t *testing.T) { // whose clock stands while it works, so the longer limit is never reached
		m := NewView(zeroes{}, new(File), Relocation{})
		time.Sleep(2 * MaxReadTime)
		const tooMany = 1 << 18
		for range tooMany {
			if errors.Is(readWords(m), errTooSlow) {
				return
			}
		}
		t.Error("it never ended")
	})
}
