package locations

import (
	"fmt"
	"testing"

	"lull.example/lull/internal/reader/places"
	"lull.example/lull/internal/reader/symbols"
)

func TestFilesOfAFetchedToolchainAreFoundByAnyPath(t *testing.T) {
	const goroot = "/go/pkg/mod/golang.org/toolchain@v0.0.1-go1.27.3.linux-amd64/src/"
	b := &Build{Build: &places.Build{Libraries: places.NewLibraries(goroot + "runtime/proc.go")}}
	if got := b.fixedPart(goroot + "net/http/server.go"); got != "src/net/http/server.go" {
		t.Errorf("the fixed part is %s", got)
	}
}

func TestLocationsAreSplit(t *testing.T) {
	for location, want := range map[string]string{
		"main.go:12": "main.go 12", `C:\src\main.go:12`: `C:\src\main.go 12`, "/src/main.go": "/src/main.go 0", "pkg.(*T).Run:3": "pkg.(*T).Run 3",
		"": "", "12": "", "+1": "", "*0x1000": "", "/Run/": "", "main.go:": "", "main.go:-1": "", "main.go:x": "",
	} {
		got := ""
		if name, line, ok := splitLocation(location); ok {
			got = fmt.Sprint(name, " ", line)
		}
		if got != want {
			t.Errorf("%q: got %q, want %q", location, got, want)
		}
	}
}

func TestFunctionsCanBeSpeltInPart(t *testing.T) {
	b := &Build{Build: &places.Build{Table: &symbols.Table{}}}
	const function = "gopkg.in/yaml%2ev3.(*Node).Decode"
	for name, want := range map[string]bool{
		function: true, "gopkg.in/yaml.v3.(*Node).Decode": true, "yaml.v3.Node.Decode": true, "yaml.v3.Decode": true, "(*Node).Decode": true, "Decode": true,
		"code": false, "v3.Decode": false, "Other.Decode": false, "json.Node.Decode": false,
	} {
		if b.isSpelt(function, name) != want {
			t.Errorf("%s: want %v", name, want)
		}
	}
}
