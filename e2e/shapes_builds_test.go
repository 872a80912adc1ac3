//go:build linux

package e2e

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/fleettest"
)

var shapesBuilds = flag.Bool("shapes.builds", false, "run TestShapesBuilds, which compiles the standard library several times")

// A shapesBuild is one way to build a copy of the test fleet.
type shapesBuild struct {
	name string
	env  string
	// fetch is a go command that needs a download. The build is skipped if it fails.
	fetch string
	// prepare is a go command that must work.
	prepare string
	flags   string
	file    string // added to the main package
}

func grpcBuild(version string) shapesBuild {
	return shapesBuild{name: "grpc-" + version, fetch: "get google.golang.org/grpc@" + version}
}

func TestShapesBuilds(t *testing.T) {
	if !*shapesBuilds {
		t.Skip("run with -shapes.builds")
	}
	lull := orFail(fleettest.BuildLull(t.Context(), t.TempDir()))(t)
	plain := filepath.Join(t.TempDir(), "plain")
	failOn(t, fleettest.Build(t.Context(), "go", "testdata/shapes", "-o", plain))
	for _, b := range []shapesBuild{
		{name: "default"},
		{name: "go1.27", env: "GOTOOLCHAIN=go1.27.3", fetch: "version"},
		grpcBuild("v1.80.0"), grpcBuild("v1.81.1"), grpcBuild("v1.82.1"), grpcBuild("v1.83.2"), grpcBuild("v1.84.0"), grpcBuild("v1.86.0"),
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
			shapesSuite{lull: lull, woven: b.build(t, lull), plain: plain, marksMayBeUnread: true}.eachShape(t)
		})
	}
}

func (b shapesBuild) build(t *testing.T, lull string) string {
	dir := t.TempDir()
	failOn(t, os.CopyFS(dir, os.DirFS("../testdata/shapes")))
	if name, value, ok := strings.Cut(b.env, "="); ok {
		t.Setenv(name, value)
	}
	if b.file != "" {
		failOn(t, os.WriteFile(filepath.Join(dir, "added.go"), []byte(b.file), 0o600))
	}
	run := func(onError func(string, ...any), tool, args string) {
		cmd := exec.CommandContext(t.Context(), tool, strings.Fields(args)...)
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil {
			onError("%s %s: %v\n%s", tool, args, err, out)
		}
	}
	if b.fetch != "" {
		run(t.Skipf, "go", b.fetch)
		run(t.Skipf, "go", "mod tidy")
	}
	if b.prepare != "" {
		run(t.Fatalf, "go", b.prepare)
	}
	before := orFail(os.ReadFile(filepath.Join(dir, "go.mod")))(t)
	run(t.Fatalf, lull, "build -o woven "+b.flags)
	if after := orFail(os.ReadFile(filepath.Join(dir, "go.mod")))(t); string(after) != string(before) {
		t.Errorf("lull build changed go.mod to:\n%s", after)
	}
	return filepath.Join(dir, "woven")
}
