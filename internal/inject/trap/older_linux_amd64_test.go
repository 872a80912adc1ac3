package trap

import (
	"errors"
	"testing"
)

func TestAnOlderReleasesBreakpointsAreSilenced(t *testing.T) {
	x := start(t)
	x.arm(Breakpoint{Places: x.entry("main.deep"), Mode: Record})
	x.header.magic = fourthMagic
	if _, err := Adopt(x.cmd.Process.Pid, x.file); !errors.Is(err, errForeign) {
		t.Fatalf("adopting it gave %v", err)
	}
	x.ask("deep", 5)
	if hits := x.fresh(); len(hits) != 0 {
		t.Errorf("it had %d hits", len(hits))
	}
}
