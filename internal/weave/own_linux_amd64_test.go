package weave

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
)

// ownProgram returns a module whose source no build has seen, so that none of it is cached.
func ownProgram(t *testing.T, body string) string {
	dir := t.TempDir()
	source := fmt.Sprintf("package main // %s\n\n//go:noinline\nfunc twice(n int) int {\n%s\n}\n\nfunc main() { println(twice(21)) }\n", dir, body)
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(source), 0o600))
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module own\n\ngo 1.25\n"), 0o600))
	return dir
}

func buildOwn(t *testing.T, dir string, flags ...string) (said string, err error) {
	var out strings.Builder
	err = Build(t.Context(), append([]string{"-C", dir, "-o", "program", "-ldflags=-compressdwarf=false"}, flags...), Stdio{Out: &out, Err: &out})
	return out.String(), err
}

func expectKept(t *testing.T, dir string) {
	t.Helper()
	program := filepath.Join(dir, "program")
	if !bytes.Contains(must.Get(os.ReadFile(program)), []byte("_5_sum")) {
		t.Error("the variable was not kept")
	}
	if out := must.Get(exec.Command(program).CombinedOutput()); string(out) != "42\n" {
		t.Errorf("it printed %q", out)
	}
}

// wrapCompiler returns a flag that runs some shell before each compile of the module's own package.
func wrapCompiler(t *testing.T, script string) string {
	tool := filepath.Join(t.TempDir(), "tool")
	must.Succeed(t, os.WriteFile(tool, []byte("case \"$*\" in */compile*' -p main '*) "+script+" ;; esac\nexec \"$@\"\n"), 0o600))
	return "-toolexec=/bin/sh " + tool
}

func TestAnOwnPackageIsCompiledOnce(t *testing.T) {
	t.Parallel()
	dir, log := ownProgram(t, "sum := n + n\nreturn sum"), filepath.Join(t.TempDir(), "log")
	if said, err := buildOwn(t, dir, wrapCompiler(t, "echo >>"+log)); err != nil || said != "" {
		t.Fatal(err, said)
	}
	if compiles := len(must.Get(os.ReadFile(log))); compiles != 1 {
		t.Errorf("it was compiled %d times", compiles)
	}
	expectKept(t, dir)
}

func TestACompileThatFailsByChanceFailsTheBuildAndIsNotCached(t *testing.T) {
	t.Parallel()
	for name, failure := range map[string]string{"killed": "kill -9 $$", "out of memory": "{ echo 'fatal error: out of memory' >&2; exit 2; }"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, once := ownProgram(t, "sum := n + n\nreturn sum"), filepath.Join(t.TempDir(), "once")
			flag := wrapCompiler(t, fmt.Sprintf("mkdir '%s' 2>/dev/null && %s", once, failure))
			if said, err := buildOwn(t, dir, flag); err == nil {
				t.Fatal("the build succeeded: ", said)
			}
			if said, err := buildOwn(t, dir, flag); err != nil || said != "" {
				t.Fatal(err, said)
			}
			expectKept(t, dir)
		})
	}
}

func TestAPackageThatLosesItsVariablesSaysSoInEachBuild(t *testing.T) {
	t.Parallel()
	dir := ownProgram(t, "lullRuntime := n + n\nreturn lullRuntime") // which hides what the edits import
	for range 2 {
		if said, err := buildOwn(t, dir); err != nil || !strings.Contains(said, "lull: warning: few variables of main") {
			t.Errorf("it said %q, and gave %v", said, err)
		}
		must.Succeed(t, os.Remove(filepath.Join(dir, "program")))
	}
}

func TestEditsHideNoMistake(t *testing.T) {
	t.Parallel()
	for body, want := range map[string]string{"unused := n\nreturn n": "main.go:5:1: declared and not used: unused", "return n +": "syntax error"} {
		if said, err := buildOwn(t, ownProgram(t, body)); err == nil || !strings.Contains(said, want) || strings.Contains(said, "lull: warning") {
			t.Errorf("of %q it said %q, and gave %v", body, said, err)
		}
	}
}

func TestOwnCodeIsKeptInAFolderThatLooksLikeALibrarys(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "me@vm", "vendor", "own")
	must.Succeed(t, os.CopyFS(dir, os.DirFS(ownProgram(t, "sum := n + n\nreturn sum"))))
	// From another folder, the compiler is given whole paths.
	must.Succeed(t, os.Mkdir(filepath.Join(dir, "other"), 0o700))
	if said, err := buildOwn(t, filepath.Join(dir, "other"), "-o", "../program", ".."); err != nil || said != "" {
		t.Fatal(err, said)
	}
	expectKept(t, dir)
}

func TestLibrariesAreKnownByTheirFolders(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("GOARCH", "amd64")
	t.Setenv("GOMODCACHE", filepath.Join(dir, "mod"))
	must.Succeed(t, os.MkdirAll(filepath.Join(dir, "app", "vendor"), 0o700))
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "app", "vendor", "modules.txt"), nil, 0o600))
	for file, want := range map[string]bool{"mod/a.b/c@v1.0.0/c.go": false, "app/vendor/a.b/c/c.go": false, "app/c.go": true, "models/c.go": true, "me@vm/c.go": true, "vendor/c.go": true} {
		if got := isOwn(nil, []string{filepath.Join(dir, file)}); got != want {
			t.Errorf("%s is own: %t", file, got)
		}
	}
}
