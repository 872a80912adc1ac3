package manual

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

func TestTheTutorial(t *testing.T) {
	openTerminal(t, root).follow("docs/tutorial.md")
}

func TestTheRecipesForSymptoms(t *testing.T) {
	openTerminal(t, root).follow("docs/symptoms.md")
}

func TestTheRouteThroughAQueue(t *testing.T) {
	openTerminal(t, root).follow("docs/links.md")
}

func TestTheReadmesSessionIsAPartOfTheTutorial(t *testing.T) {
	rest := transcript("docs/tutorial.md")
	for _, line := range transcript("README.md") {
		i := slices.Index(rest, line)
		if i < 0 {
			t.Fatalf("the tutorial does not have this line at its place:\n%s", line)
		}
		rest = rest[i+1:]
	}
}

// The page on sharing uses the fleet that the page on adopting starts.
func TestAdoptingAndSharing(t *testing.T) {
	module := rig.Dir(t)
	rig.Check(t, os.CopyFS(module, os.DirFS("testdata/shop")))
	term := openTerminal(t, module, "PATH="+filepath.Dir(rig.Lull())+":"+os.Getenv("PATH"), "LULL_HOME="+filepath.Join(module, "admin"))

	// A reader types slowly enough for the service to have started, and for a hit to be listed.
	term.enter(`started() { until [ -s pricing.address ]; do sleep 0.05; done; }`)
	term.enter(`listed() { until "$@" | grep breakpoint; do sleep 0.05; done; }`)
	term.renames = []string{
		"lull up", "lull up --listen 127.0.0.1:0",
		"lull doctor", "started; lull doctor",
		"lull hits", "listed lull hits",
		"lull login TICKET", `ticket=$(lull invite --user ada --role debug); LULL_HOME=$PWD/ada; lull login "$ticket"`,
		"staging.example", `'"$(cat pricing.address)"'`,
	}
	term.follow("docs/adopting.md")
	term.follow("docs/sharing.md")
}

func TestEveryTranscriptHasATest(t *testing.T) {
	followed := []string{"README.md", "docs/tutorial.md", "docs/symptoms.md", "docs/links.md", "docs/adopting.md", "docs/sharing.md"}
	for _, file := range slices.Concat(rig.Must(filepath.Glob(root+"*.md")), rig.Must(filepath.Glob(root+"docs/*.md"))) {
		page := strings.TrimPrefix(file, root)
		if slices.Contains(followed, page) != (len(transcript(page)) > 0) {
			t.Errorf("%s has console blocks, or a test that follows them, but not both", page)
		}
	}
}
