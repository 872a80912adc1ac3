package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
)

const sample = "internal/fleettest/outcomes/testdata/sample"

func TestSkipsAndFixedBugsAreFound(t *testing.T) {
	t.Chdir("../../..")
	report, events := filepath.Join(t.TempDir(), "report"), filepath.Join(t.TempDir(), "events")
	t.Setenv(knownbug.ReportVariable, report)
	t.Setenv("SAMPLE_HAS_RUN", filepath.Join(t.TempDir(), "ran"))
	output := must.Get(exec.Command("go", "test", "-json", "-count", "1", "./"+sample).Output())
	must.Succeed(t, os.WriteFile(events, output, 0o600))

	problems := must.Get(judge(report, []string{events}, true, false))
	if len(problems) != 2 || !strings.Contains(problems[0], "TestSkips/part") || !strings.Contains(problems[1], "OPEN: mended did not show") {
		t.Fatalf("the problems are %q", problems)
	}

	// The line that it asks for, or the start of that line, is what makes the skip expected.
	_, line, _ := strings.Cut(problems[0], "\n")
	skips := must.Get(readRun([]string{events})).skips
	for list, want := range map[string]int{line: 0, "# why\n\n" + sample + ": no widget\n": 0, "\n": 1, "e2e/other: no widget": 1, sample + ": no gadget": 1} {
		got := unexpectedSkips(skips, list)
		if len(got) != want {
			t.Errorf("with the list %q, the problems are %q", list, got)
		}
	}
}

func TestAPatternThatMatchesNoTestIsFound(t *testing.T) {
	t.Chdir("../../..")
	events := filepath.Join(t.TempDir(), "events")
	output := must.Get(exec.Command("go", "test", "-json", "-run", "TestThatWasRenamed", "./"+sample).Output())
	must.Succeed(t, os.WriteFile(events, output, 0o600))
	if problems := must.Get(judge(os.DevNull, []string{events}, true, false)); len(problems) > 0 {
		t.Errorf("a package that has only benchmarks would give %q", problems)
	}
	if problems := must.Get(judge(os.DevNull, []string{events}, true, true)); len(problems) != 1 || !strings.Contains(problems[0], sample) {
		t.Errorf("the problems are %q", problems)
	}
}
