package trap

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"weak"

	"lull.example/lull/internal/base/must"
)

func TestSymbolsAreKeptOnlyForProgramsThatRunOrHaveJustRun(t *testing.T) {
	dir := t.TempDir()
	source, path := filepath.Join(dir, "main.go"), filepath.Join(dir, "app")
	if err := os.WriteFile(source, []byte("package main\nfunc main() {}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("go", "build", "-o", path, source).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	program := must.Get(os.ReadFile(path))
	deploy := func() (*os.File, *image) {
		file := must.Get(os.CreateTemp(dir, ""))
		t.Cleanup(func() { file.Close() })
		must.Get(file.Write(program))
		return file, must.Get(imageOf(file))
	}
	runningFile, running := deploy()
	var ended []weak.Pointer[image]
	for range 12 {
		_, symbols := deploy()
		ended = append(ended, weak.Make(symbols))
	}
	runtime.GC()
	for i, symbols := range ended {
		if isKept := symbols.Value() != nil; isKept != (i >= len(ended)-4) {
			t.Errorf("the symbols of deploy %d of %d are kept: %v", i+1, len(ended), isKept)
		}
	}
	if must.Get(imageOf(runningFile)) != running {
		t.Error("the symbols of a program that still runs were read again")
	}
}
