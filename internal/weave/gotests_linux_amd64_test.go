package weave

import (
	"bytes"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

var goTests = flag.String("go.tests", "fixedbugs/issue51913.go fixedbugs/issue22326.go initialize.go", "patterns of programs in GOROOT/test that must print the same from lull build")

func TestGosOwnProgramsRunAsInThePlainBuild(t *testing.T) {
	root := strings.TrimSpace(string(must.Get(exec.Command("go", "env", "GOROOT").Output())))
	for pattern := range strings.FieldsSeq(*goTests) {
		for _, path := range must.Get(filepath.Glob(filepath.Join(root, "test", pattern))) { // a toolchain from the module proxy has none
			source := must.Get(os.ReadFile(path))
			if !bytes.HasPrefix(source, []byte("// run\n")) {
				continue
			}
			t.Run(filepath.Base(path), func(t *testing.T) {
				t.Parallel()
				expectAlike(t, map[string]string{"go.mod": "module program\n\ngo 1.25\n", "main.go": string(source)})
			})
		}
	}
}
