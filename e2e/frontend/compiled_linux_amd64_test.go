package frontend

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

const regional = `package main

import (
	"time"

	"example.test/zones"
)

const region = %q

func main() {
	for {
		println(region, zones.Name())
		time.Sleep(10 * time.Millisecond)
	}
}
`

const zones = `package zones

//go:noinline
func Name() string {
	return %q
}
`

// captureIn builds a module whose dependency is replaced by a folder, and captures a line of it. It returns what the build said, and the hit.
func captureIn(t *testing.T, location string, prepare func(u user) (flags []string)) (u user, said, hit string) {
	t.Parallel()
	fleet := rig.Start(t, fleettest.Config{Hosts: 1})
	u = user{fleet.Admin, rig.Dir(t)}
	rig.Check(t, os.Mkdir(filepath.Join(u.dir, "patched"), 0o700))
	u.write("go.mod", "module regional\ngo 1.25\nrequire example.test/zones v1.0.0\nreplace example.test/zones => ./patched\n")
	u.write("patched/go.mod", "module example.test/zones\n")
	u.write("patched/zones.go", fmt.Sprintf(zones, "north"))
	u.write("main.go", fmt.Sprintf(regional, "eu"))
	out, err := u.Command(t.Context(), append([]string{"build", "-C", u.dir, "-buildvcs=false", "-o", "regional"}, prepare(u)...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	u.Do("break", "regional", location, "--capture", "--times", "1", "--new-group")
	rig.Must(fleet.Hosts[0].Launch("regional", "regional", filepath.Join(u.dir, "regional")))
	rig.Until(t, "a hit has its stack", func() bool {
		hits := rig.Ask[api.HitList](u.User, "hits").Hits
		if len(hits) > 0 {
			hit = hits[0].ID
		}
		return hit != ""
	})
	return u, string(out), hit
}

func TestAnOverlaysConstantsAreThePrograms(t *testing.T) {
	u, said, hit := captureIn(t, "main.go:13", func(u user) []string {
		overlay := fmt.Sprintf(`{"Replace": {%q: %q}}`, u.write("main.go", fmt.Sprintf(regional, "us")), u.write("eu.txt", fmt.Sprintf(regional, "eu")))
		return []string{"-overlay", u.write("overlay.json", overlay)}
	})
	equal(t, "what the build said", said, "")
	equal(t, "region", u.Print("region", "--hit", hit), `"eu"`)
	_, stdout, stderr := u.try("", "list", "--hit", hit)
	inOrder(t, stdout+stderr, "has changed since the program was built")
}

func TestAFileThatIsSavedDuringABuildChangesNoConstant(t *testing.T) {
	u, said, hit := captureIn(t, "main.go:13", func(u user) []string {
		edited := u.write("us.txt", fmt.Sprintf(regional, "us"))
		script := fmt.Sprintf(`case "$1 $*" in */link\ *" -o "*) cp %q %q;; esac; exec "$@"`, edited, filepath.Join(u.dir, "main.go"))
		return []string{"-toolexec", "sh " + u.write("save", script)}
	})
	equal(t, "what the build said", said, "")
	equal(t, "region", u.Print("region", "--hit", hit), `"eu"`)
	_, stdout, stderr := u.try("", "list", "--hit", hit)
	inOrder(t, stdout+stderr, "has changed since the program was built")
}

func TestAReplacedDependencyHasTheSumOfItsReplacement(t *testing.T) {
	u, said, hit := captureIn(t, "zones.go:5", func(user) []string { return []string{"-trimpath"} })
	equal(t, "what the build said", said, "")
	frame := rig.Ask[api.Stack](u.User, "stack", "--hit", hit).Frames[0]
	source := rig.Must(api.GetSource.Call(t.Context(), u.API(), api.SourceRequest{Hit: hit, Process: frame.Process, File: frame.File, MarksOnly: true}))
	equal(t, "the sum", source.Marks.Sum, api.SourceSum(fmt.Sprintf(zones, "north")))
}

// With -trimpath, the program's file and those that cgo writes for package net are all named without a folder.
func TestAProgramThatIsGivenByItsFileKeepsItsConstants(t *testing.T) {
	u, said, hit := captureIn(t, "main.go:14", func(u user) []string {
		u.write("main.go", strings.Replace(fmt.Sprintf(regional, "eu"), `"time"`, "\"net\"\n\"time\"", 1)+`var _, _ = net.LookupPort("tcp", "80")`)
		return []string{"-trimpath", "main.go"}
	})
	equal(t, "what the build said", said, "")
	equal(t, "region", u.Print("region", "--hit", hit), `"eu"`)
}
