package manual

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

var (
	exampleBlock = regexp.MustCompile(`(?m)(^    lull .*\n)+`)
	examplePlace = regexp.MustCompile(`\w+\.go:\d+`)
	exampleID    = regexp.MustCompile(`(able|condition) 3\b`)
)

// Each block of commands begins with the fleet stopped in pricing, and every command must succeed.
func TestTheReferencePagesExamples(t *testing.T) {
	fleet, place := startReference(t)
	for _, page := range []string{"breakpoints", "caller-context", "expressions", "variables"} {
		for _, block := range exampleBlock.FindAllString(string(rig.Must(os.ReadFile(root+"docs/"+page+".md"))), -1) {
			fleet.Admin.Do("break", "pricing", place, "--times", "1")
			other := rig.Ask[api.Breakpoint](fleet.Admin, "break", "orders", place)
			request := script(fleet, `curl -sf -H 'Customer: cedar' "$(cat pricing)"`)
			rig.Check(t, request.Start())
			hit := fleet.Admin.Wait()

			block = examplePlace.ReplaceAllString(block, place)
			block = exampleID.ReplaceAllString(block, fmt.Sprint("$1 ", other.ID))
			output, err := script(fleet, strings.NewReplacer(
				"shipping.priceFreight", "main.priceFreight",
				"--hit ID", "--hit "+hit.ID,
				"lull wait", `lull continue; curl -s "$(cat api)/panic" >/dev/null 2>&1 & lull wait --timeout `+rig.Patience.String(),
			).Replace(block)).CombinedOutput()
			if err != nil {
				t.Fatalf("docs/%s.md: %v\n%s", page, err, output)
			}
			fleet.Admin.Finish()
			rig.Check(t, request.Wait())
		}
	}
}

// startReference returns a fleet with the groups that the examples name, and the line that stands for each place in them.
func startReference(t *testing.T) (rig.Fleet, string) {
	const folder = "e2e/manual/testdata/reference"
	groups := []string{"pricing", "orders", "contracts", "api"}
	dir, program := rig.Dir(t), rig.Program(rig.Lull(), folder, "--debug-main")
	rig.Check(t, os.CopyFS(dir, os.DirFS("testdata/shop"))) // for `lull build`
	services := "services:\n"
	for _, group := range groups {
		services += fmt.Sprintf("  - {group: %s, host: h1, command: [%q, %q]}\n", group, program, filepath.Join(dir, group))
	}
	fleetFile := filepath.Join(dir, "fleet.yaml")
	rig.Check(t, os.WriteFile(fleetFile, []byte(services), 0o600))
	fleet := rig.Start(t, fleettest.Config{Dir: dir, Hosts: 1, FleetFile: fleetFile})
	for _, group := range groups {
		rig.Until(t, group+" listens", func() bool { address, _ := os.ReadFile(filepath.Join(dir, group)); return len(address) > 0 })
	}
	rig.Must(fleet.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == len(groups) }))
	before, _, _ := strings.Cut(string(rig.Must(os.ReadFile(root+folder+"/main.go"))), "// HERE")
	return fleet, fmt.Sprint("reference/main.go:", strings.Count(before, "\n")+1)
}

func script(fleet rig.Fleet, text string) *exec.Cmd {
	shell := exec.Command("bash", "-exc", text)
	shell.Dir = fleet.Dir
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(rig.Lull())+":"+os.Getenv("PATH"), "LULL_HOME="+fleet.Admin.Home, "no_proxy=*")
	return shell
}
