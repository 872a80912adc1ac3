package check

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lull.example/fernhill/internal/record"
)

func TestEachPhaseIsJudgedByItself(t *testing.T) {
	r := newRun()
	r.store.Entries = []record.Entry{incident(11*second, record.Abort)}
	r.store.Trace[2] = record.Knot{Real: 10*second + 9*ms, Clock: 5*second + 9*ms} // it woke late
	phases, err := ParsePhases(fmt.Sprintf("%d %d the control\n%[2]d %d a pause\n%d %d too late\n", 2*second, 4*second, 14*second, 30*second, 40*second))
	if err != nil {
		t.Fatal(err)
	}
	phases.Check([]*record.Process{r.load, r.store}, Options{MaxSkew: time.Second, MaxJump: time.Second})
	var table strings.Builder
	phases.Print(&table)
	got := strings.Join(strings.Fields(table.String()), " ")
	for _, want := range []string{
		"the control 2 1.000 100 0 0 0 0.0 0 0.0, 0.0 0, 0.0, 0.0 0 ",
		"a pause 10 0.500 100 1 0 0 0.0 1 8.0, 8.0 0, 0.0, 0.0 1 ",
		"FAILED: a pause: aborts: 1",
		"FAILED: too late: the record has no steady running",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("no %q in\n%s", want, &table)
		}
	}
	if phases.Clean() || !phases[:1].Clean() {
		t.Error("only the control should be clean")
	}
}

func TestAPhaseNeedsTwoMomentsAndAName(t *testing.T) {
	for _, text := range []string{"1 2\n", "1 control\n", "\n"} {
		if _, err := ParsePhases(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
