package clock

import (
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

func TestSettingAnUnusedClockTakesNoMonotonicClockBack(t *testing.T) {
	p := must.Get(OpenPage(filepath.Join(t.TempDir(), "page")))
	clocks := []int{unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_BOOTTIME}
	for _, id := range clocks {
		p.slot(p.mem.control).offsets[id] += int64(time.Hour) // as after a long catch-up
	}
	read := func(id int) int64 {
		fleet, _ := p.Now()
		return fleet + p.slot(p.mem.control).offsets[id]
	}
	for _, id := range clocks {
		before := read(id)
		p.Set(time.Now().Add(-time.Minute).UnixNano())
		if step := time.Duration(read(id) - before); step < 0 {
			t.Errorf("clock %d moved by %v", id, step)
		}
	}
}
