package weave

import (
	"debug/dwarf"
	"debug/elf"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"lull.example/lull/internal/base/must"
)

func TestStrippingBuildBesideAnotherTool(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must.Succeed(t, os.CopyFS(dir, fstest.MapFS{
		"go.mod":  {Data: []byte("module small\n")},
		"main.go": {Data: []byte("package main\nfunc main() {}\n")},
		"a tool":  {Data: []byte("#!/bin/sh\necho \"$@\" >>\"$0.log\"\nexec \"$@\"\n"), Mode: 0o700},
	}))
	var said strings.Builder
	must.Succeed(t, Build(t.Context(), []string{"-C", dir, "-toolexec", `"` + dir + `/a tool"`, "-ldflags=-s -w", "."}, Stdio{Err: &said}))
	if log := string(must.Get(os.ReadFile(dir + "/a tool.log"))); !strings.Contains(log, "-p main") || !strings.Contains(log, "/link -o") {
		t.Errorf("the other tool ran only:\n%s", log)
	}
	program := filepath.Join(dir, "small")
	locate(t, program)
	exe := must.Get(elf.Open(program))
	defer exe.Close()
	if exe.Section(".symtab") == nil || exe.Section(".debug_info") == nil || !strings.Contains(said.String(), "keeping the symbols") {
		t.Errorf("the program was stripped, or nothing said that it was not: %s", &said)
	}
}

// The go command is a stand-in, since a first build for another machine takes long.
func TestABuildThatNoAgentCanRunSaysSo(t *testing.T) {
	dir := t.TempDir()
	script := fmt.Sprintf("#!/bin/sh\n[ $1 = build ] || exec '%s' \"$@\"\n", must.Get(exec.LookPath("go")))
	must.Succeed(t, os.CopyFS(dir, fstest.MapFS{"go": {Data: []byte(script), Mode: 0o700}}))
	t.Setenv("PATH", dir+":"+os.Getenv("PATH"))
	for target, warns := range map[string]bool{"linux/amd64": false, "linux/arm64": true, "darwin/amd64": true} {
		system, machine, _ := strings.Cut(target, "/")
		t.Setenv("GOOS", system)
		t.Setenv("GOARCH", machine)
		var said strings.Builder
		must.Succeed(t, Build(t.Context(), nil, Stdio{Err: &said}))
		if strings.Contains(said.String(), "this builds for "+target) != warns || strings.Contains(said.String(), "No agent can run") != warns {
			t.Errorf("for %s it said %q", target, &said)
		}
	}
}

// An object of over 512 bytes has a header, and takes the collector's slower path.
func TestGoroutineStaysSmall(t *testing.T) {
	exe := must.Get(elf.Open(woven(t, "echo")))
	defer exe.Close()
	for entries := must.Get(exe.DWARF()).Reader(); ; {
		if entry := must.Get(entries.Next()); entry.Tag == dwarf.TagStructType && entry.Val(dwarf.AttrName) == "runtime.g" {
			if size := entry.Val(dwarf.AttrByteSize).(int64); size > 512 {
				t.Errorf("a g has %d bytes", size)
			}
			return
		}
	}
}

// Orchestrion builds the packages that it brings in with a go command of its own, under itself alone. It gives that flag twice.
func TestASecondToolsOwnGoCommandCompilesWithTheHooks(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	const tool = `#!/bin/sh
case "$*" in *" -p main "*) go list -C "${0%/*}" -toolexec="$0" -export -toolexec="$0" -f '{{.Export}}' runtime >"$0.export" || exit ;; esac
exec "$@"
`
	must.Succeed(t, os.CopyFS(dir, fstest.MapFS{
		"go.mod":  {Data: []byte("module small\n")},
		"main.go": {Data: []byte("package main\nfunc main() {}\n")},
		"tool":    {Data: []byte(tool), Mode: 0o700},
	}))
	must.Succeed(t, Build(t.Context(), []string{"-C", dir, "-toolexec", dir + "/tool", "."}, Stdio{Err: os.Stderr}))
	archive := strings.TrimSpace(string(must.Get(os.ReadFile(dir + "/tool.export"))))
	if !strings.Contains(string(must.Get(os.ReadFile(archive))), "lullCycles") {
		t.Error("the runtime that the tool's go command gave has no hooks")
	}
}
