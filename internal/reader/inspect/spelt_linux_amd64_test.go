package inspect

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/reader/symbols"
)

func TestABreakpointTakesEachFunctionByTheNameThatIsShown(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "spelt")
	build := exec.Command("go", "build", "-C", "testdata/spelt", "-buildvcs=false", "-o", path)
	build.Stderr = os.Stderr
	must.Succeed(t, build.Run())
	x, tried := startProgram(t, path, optimised), 0
	for _, fn := range must.Get(x.tables()).table.Funcs() {
		if fn.Wrapper || fn.Entry == 0 || !strings.HasPrefix(fn.Name, "example.test/") {
			continue
		}
		tried++
		name := symbols.DisplayName(fn.Name)
		if found, err := x.Resolve(name, ""); err != nil || found.Function != name {
			t.Errorf("%s: got %+v, %v", name, found, err)
		}
	}
	equal(t, "functions", tried, 9)
	for _, name := range []string{"yaml.v3.(*Node).decode", "yaml.Node.decode", "yaml.(*Set[...]).Add", "Set[...].Len", "First[...]:0"} {
		must.Get(x.Resolve(name, ""))
	}
	_, err := x.Resolve("yaml.Marshal", "")
	wantError(t, err, "example.test/spelt.v2/other/yaml.v3.Marshal", "example.test/spelt.v2/yaml.v3.Marshal")
	_, err = x.Resolve("yaml.v3.Frist", "")
	wantError(t, err, "yaml.v3.First")
}
