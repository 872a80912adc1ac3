package trap

import (
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/tracee"
)

func TestCodeIsWritableOnlyWhereTheKernelNeedsThat(t *testing.T) {
	probe := kernelForcesWrites
	defer func() { kernelForcesWrites = probe }()
	for _, forces := range []bool{probe(), false} {
		kernelForcesWrites = func() bool { return forces }
		x := start(t)
		x.arm(Breakpoint{Places: x.entry("main.work"), Mode: Record})
		if x.ask("work", 1, 1); len(x.fresh()) != 1 {
			t.Errorf("forced writes %v: no hit", forces)
		}
		mappings := must.Get(tracee.Mappings(x.pid))
		for _, addr := range []uint64{x.header.text, x.header.text + x.header.textBytes - 1, x.header.slots, x.header.slots + maxSites*slotBytes - 1} {
			m := mappings[slices.IndexFunc(mappings, func(m tracee.Mapping) bool { return addr < m.End })]
			if strings.Contains(m.Perms, "w") == forces {
				t.Errorf("forced writes %v: %#x is in %+v", forces, addr, m)
			}
		}
	}
}
