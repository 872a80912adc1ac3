package main

import (
	"io/fs"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

// untestedBugs are the known issues that no test can show on demand.
var untestedBugs = []string{
	"breakpoint-delays-command", // only a benchmark shows it
}

// provenLimits are expected to fail for good. The reason is in docs/limits.md, and someone other than its author has checked it.
var provenLimits = []string{"old-founder-confirms-and-loses", "restore-admits-revoked"}

// markedBugs returns the bugs that some test expects to show.
func markedBugs(t *testing.T) (bugs []string) {
	must.Succeed(t, fs.WalkDir(repository, ".", func(file string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "testdata" {
			return fs.SkipDir
		}
		if strings.HasSuffix(file, "_test.go") {
			bugs = append(bugs, matches(`knownbug\.Expect\w*\([\w.]+, "([\w-]+)"`, string(must.Get(fs.ReadFile(repository, file))))...)
		}
		return err
	}))
	return bugs
}

// A fix removes its bug's expected failure. This finds the lists that still have the bug.
func TestKnownIssuesAreTheBugsThatTestsExpect(t *testing.T) {
	texts := pages("docs/known-issues.md", "docs/limits.md", "journal/README.md")
	_, open, _ := strings.Cut(texts["journal/README.md"], "\n### Open\n")
	open, _, _ = strings.Cut(open, "\n#")
	rows := strings.Join(matches(`(?m)^(\|.*)`, texts["docs/known-issues.md"]), "\n")
	marked, limits := markedBugs(t), matches(`bugs/([\w-]+)\.md`, texts["docs/limits.md"])
	for place, text := range map[string]string{"docs/known-issues.md": rows, "the open bugs in journal/README.md": open} {
		listed := matches(`bugs/([\w-]+)\.md`, text)
		for _, bug := range listed {
			if !slices.Contains(marked, bug) && !slices.Contains(untestedBugs, bug) {
				t.Errorf("no test expects %s to fail. If it is fixed, remove it from %s.", bug, place)
			}
		}
		for _, bug := range marked {
			isLimit := slices.Contains(provenLimits, bug) && slices.Contains(limits, bug)
			if !slices.Contains(listed, bug) && !isLimit {
				t.Errorf("a test expects %s to fail. Add it to %s, or make that an ordinary test.", bug, place)
			}
		}
	}
}
