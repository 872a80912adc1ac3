// Package knownbug marks a test as an expected failure. Such a test runs, and shows a bug that docs/known-issues.md lists.
package knownbug

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

// ReportVariable names a file to which each outcome is added, since `go test` hides the output of tests that pass. scripts/test prints it.
const ReportVariable = "LULL_KNOWN_BUGS"

// Expect reports how a check of an open bug came out. The error says how the bug showed, and is nil if it did not.
// Neither fails the test. `scripts/test strict` fails if the bug shows in none of its tests, though they are repeated.
func Expect(t testing.TB, bug string, showed error) {
	t.Helper()
	line := fmt.Sprintf("did not show     %s (%s): chance, or a fix", bug, t.Name())
	if showed != nil {
		how, _, _ := strings.Cut(showed.Error(), "\n")
		line = fmt.Sprintf("expected failure %s (%s): %s", bug, t.Name(), how)
	}
	t.Log(line)
	if path := os.Getenv(ReportVariable); path != "" {
		if err := appendLine(path, line); err != nil {
			t.Error(err)
		}
	}
}

// ExpectSometimes is [Expect] for a bug that shows in under half of all runs, so that a run without it proves nothing.
func ExpectSometimes(t testing.TB, bug string, showed error) {
	t.Helper()
	if showed != nil {
		Expect(t, bug, showed)
	}
}

var reportLine = regexp.MustCompile(`(?m)^(did not show|expected failure) +(\S+) \((\S+)\): `)

// Absent reads a report, and returns a test of each bug that was expected and has not shown in any.
func Absent(report string) (tests map[string]string, err error) {
	text, err := os.ReadFile(report)
	tests = map[string]string{}
	var showed []string
	for _, line := range reportLine.FindAllStringSubmatch(string(text), -1) {
		outcome, bug, test := line[1], line[2], line[3]
		tests[bug] = test
		if outcome == "expected failure" {
			showed = append(showed, bug)
		}
	}
	for _, bug := range showed {
		delete(tests, bug)
	}
	return tests, err
}

func appendLine(path, line string) error {
	report, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer report.Close()
	_, err = fmt.Fprintln(report, line)
	return err
}
