package inspect

import (
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/trap"
)

func TestAPointerToALocalWithALateStoreIsRightOrMarked(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "untimely", "default")
	top := x.frames(x.stopAt(markIn("untimely", "filled")))[0]
	if got := x.eval(top, "p.level"); got.Value != "30" && !got.Inferred {
		t.Errorf("p.level is %s with no mark, want 30", got.Value)
	}
	if got := x.eval(top, "p.peak"); got.Value != "2" || got.Inferred {
		t.Errorf("p.peak is %+v, want 2 with no mark", got)
	}
}

func TestAnInlinedLiteralIsNotHitBeforeTheLinesAboveIt(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "untimely", "default")
	if found, err := x.Resolve(markIn("untimely", "literal"), ""); err != nil {
		wantError(t, err, "has been moved")
		return
	} else if found.Warning != "" {
		return
	}
	first, _ := x.arm(trap.Stop, markIn("untimely", "doubled"), "")
	equal(t, "the first breakpoint to be hit", x.stopAt(markIn("untimely", "literal")).Breakpoint, first)
}

func TestAStatementOfSeveralLinesWarnsIfItsSourceIsMissing(t *testing.T) {
	t.Parallel()
	x := startWritten(t, "untimely", "sourceless")
	for mark, warns := range map[string]bool{"operands": true, "alone": false} {
		equal(t, "the warning at "+mark, strings.Contains(must.Get(x.Resolve(markIn("untimely", mark), "")).Warning, "operands"), warns)
	}
}
