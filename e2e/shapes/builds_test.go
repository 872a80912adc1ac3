//go:build linux

package shapes

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
)

var allBuilds = flag.Bool("builds", false, "run TestBuilds, which compiles the standard library several times")

// A recipe is one way to build a copy of the test fleet.
type recipe struct {
	name string
	env  string
	// fetch is a go command that needs a download.
	fetch string
	// prepare is a go command that must work.
	prepare string
	flags   string
	file    string // added to the main package
	// requires replaces all of go.mod but its first line.
	requires string
}

const oldest = `go 1.25.0
require (
	golang.org/x/net v0.17.0
	golang.org/x/sync v0.16.0
	google.golang.org/grpc v1.56.3
)
`

func withGRPC(version string) recipe {
	return recipe{name: "grpc-" + version, fetch: "get google.golang.org/grpc@" + version}
}

func TestBuilds(t *testing.T) {
	if !*allBuilds {
		t.Skip("run with -builds")
	}
	rig.Program("go", source) // before any build changes the environment
	lull := rig.Lull()
	for _, b := range []recipe{
		{name: "default"},
		{name: "go1.28", env: "GOTOOLCHAIN=go1.28rc1", fetch: "version"},
		{name: "go1.27", env: "GOTOOLCHAIN=go1.27.3", fetch: "version"},
		{name: "go1.25", env: "GOTOOLCHAIN=go1.25.5", fetch: "mod download", requires: oldest},
		withGRPC("v1.67.3"), withGRPC("v1.72.2"), withGRPC("v1.80.0"), withGRPC("v1.86.0"),
		{name: "vendor", prepare: "mod vendor"},
		{name: "workspace", prepare: "work init ."},
		{name: "trimpath", flags: "-trimpath"},
		{name: "race", flags: "-race", env: "GORACE=halt_on_error=1"},
		{name: "cover", flags: "-cover -coverpkg=.,net/http,google.golang.org/grpc/..."},
		{name: "pie", flags: "-buildmode=pie"},
		{name: "unoptimised", flags: "-gcflags=all=-N"},
		{name: "no-cgo", env: "CGO_ENABLED=0"},
		{name: "cgo", file: "package main\n\n// #include <unistd.h>\nimport \"C\"\n\nvar pid = C.getpid()\n"},
	} {
		t.Run(b.name, func(t *testing.T) {
			programs := b.run(t, lull)
			build{woven: filepath.Join(programs, "shapes"), marksMayBeUnread: true}.eachShape(t)
			startOwners(t, filepath.Join(programs, "owners")).checkStops()
			startOwners(t, filepath.Join(programs, "owners")).checkMine()
		})
	}
}

// run returns the folder of the programs.
func (b recipe) run(t *testing.T, lull string) string {
	dir := t.TempDir()
	rig.Check(t, os.CopyFS(dir, os.DirFS("../../"+source)))
	if name, value, ok := strings.Cut(b.env, "="); ok {
		t.Setenv(name, value)
	}
	if b.file != "" {
		rig.Check(t, os.WriteFile(filepath.Join(dir, "added.go"), []byte(b.file), 0o600))
	}
	if b.requires != "" {
		rig.Check(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module lull.example/shapes\n"+b.requires), 0o600))
	}
	run := func(tool, args string) {
		cmd := exec.CommandContext(t.Context(), tool, strings.Fields(args)...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil || strings.Contains(string(out), "lull: warning") {
			t.Fatalf("%s %s: %v\n%s", tool, args, err, out)
		}
	}
	if b.fetch != "" {
		run("go", b.fetch)
		run("go", "mod tidy")
	}
	if b.prepare != "" {
		run("go", b.prepare)
	}
	before := rig.Must(os.ReadFile(filepath.Join(dir, "go.mod")))
	run(lull, "build -o woven/ "+b.flags+" . ./owners")
	if after := rig.Must(os.ReadFile(filepath.Join(dir, "go.mod"))); string(after) != string(before) {
		t.Errorf("lull build changed go.mod to:\n%s", after)
	}
	return filepath.Join(dir, "woven")
}
