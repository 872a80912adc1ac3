// Package knownbug marks a test as an expected failure. Such a test runs, and shows a bug that docs/known-issues.md describes.
package knownbug

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// reportVariable names a file to which each outcome is added, since `go test` hides the output of tests that pass. scripts/test prints it.
const reportVariable = "LULL_KNOWN_BUGS"

// Expect reports how a check of an open bug came out. The error says how the bug showed, and is nil if it did not.
// Neither fails the test, since some bugs show only by chance.
func Expect(t testing.TB, bug string, showed error) {
	t.Helper()
	line := fmt.Sprintf("UNEXPECTED PASS  %s (%s): if it is fixed, make this an ordinary test", bug, t.Name())
	if showed != nil {
		how, _, _ := strings.Cut(showed.Error(), "\n")
		line = fmt.Sprintf("expected failure %s (%s): %s", bug, t.Name(), how)
	}
	t.Log(line)
	if path := os.Getenv(reportVariable); path != "" {
		if err := appendLine(path, line); err != nil {
			t.Error(err)
		}
	}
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
