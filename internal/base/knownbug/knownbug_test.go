package knownbug

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

func TestBothOutcomesAreReported(t *testing.T) {
	path := filepath.Join(t.TempDir(), "report")
	t.Setenv(ReportVariable, path)
	Expect(t, "open", errors.New("got 2\nand details"))
	Expect(t, "mended", nil)
	lines := strings.Split(string(must.Get(os.ReadFile(path))), "\n")
	if len(lines) != 3 || lines[0] != "expected failure open ("+t.Name()+"): got 2" || !strings.HasPrefix(lines[1], "did not show     mended") {
		t.Errorf("the report is %q", lines)
	}
}
