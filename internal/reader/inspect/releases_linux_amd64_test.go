package inspect

import (
	"bufio"
	"debug/elf"
	"fmt"
	goversions "go/version"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/target"
)

// releases has one of each that lull reads.
var releases = []string{"go1.25.5", "go1.26.8", "go1.27.3", "go1.28rc1"}

// The program is the least that can wait, so it has no more of the runtime than every program does.
func TestEachReleaseHasTheDescribedRuntime(t *testing.T) {
	t.Parallel()
	equal(t, "the oldest", goversions.Lang(releases[0]), target.OldestGo)
	equal(t, "the newest", goversions.Lang(releases[len(releases)-1]), target.NewestGo)
	for _, release := range releases {
		for _, mode := range []string{"exe", "pie"} {
			t.Run(release+"/"+mode, func(t *testing.T) {
				t.Parallel()
				checkRuntime(t, buildWith(t, release, mode))
			})
		}
	}
}

func buildWith(t *testing.T, release, mode string) string {
	dir := t.TempDir()
	source := "package main\nimport \"syscall\"\nfunc main() { syscall.Write(1, []byte(\"\\n\")); syscall.Read(0, make([]byte, 1)) }\n"
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "least.go"), []byte(source), 0o600))
	build := exec.Command("go", "build", "-buildmode="+mode, "least.go")
	build.Dir, build.Env = dir, append(os.Environ(), "GOTOOLCHAIN="+release)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return filepath.Join(dir, "least")
}

func checkRuntime(t *testing.T, program string) {
	cmd := exec.Command(program)
	must.Get(cmd.StdinPipe())
	ready := bufio.NewReader(must.Get(cmd.StdoutPipe()))
	must.Succeed(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	must.Get(ready.ReadByte())
	local := must.Get(target.Open(cmd.Process.Pid, 0, nil, nil))
	defer local.Close()

	// This checks the constants' offsets.
	s, err := must.Get(testCache.Open(must.Get(local.OpenBinary()))).Open(local).tables()
	must.Succeed(t, err)
	layout := must.Get(s.table.ReadLayout())

	for name, want := range map[string]int64{
		"runtime._Gidle": goruntime.StatusIdle, "runtime._Grunnable": goruntime.StatusRunnable, "runtime._Grunning": goruntime.StatusRunning,
		"runtime._Gsyscall": goruntime.StatusSyscall, "runtime._Gwaiting": goruntime.StatusWaiting, "runtime._Gdead": goruntime.StatusDead,
		"runtime._Gpreempted": goruntime.StatusPreempted, "runtime._Gscan": goruntime.StatusScanBit,
		"runtime.mSpanInUse": goruntime.SpanInUse, "runtime.mSpanManual": goruntime.SpanManual,
		"runtime.logHeapArenaBytes": goruntime.ArenaShift, "runtime.heapAddrBits": goruntime.AddressBits + 1, "runtime.pageSize": 1 << goruntime.PageShift,
		"internal/abi.TFlagExtraStar": goruntime.ExtraStarFlag,
	} {
		if got := s.table.Constant(symbols.PackageOf(name), symbols.BaseName(name)); got == nil || got.Value != want {
			t.Errorf("%s is %v, and not %d", name, got, want)
		}
	}

	file := must.Get(elf.Open(program))
	defer file.Close()
	all := must.Get(file.Symbols())
	symbol := func(name string) elf.Symbol {
		return all[slices.IndexFunc(all, func(s elf.Symbol) bool { return s.Name == name })]
	}
	allocator, bias := symbol(goruntime.GAllocator), local.Bias()
	g, err := goruntime.ReadG(local, allocator.Value+bias, allocator.Value+allocator.Size+bias, symbol("runtime.types").Value+bias)
	must.Succeed(t, err)
	equal(t, "a goroutine by its descriptor", fmt.Sprint(g), fmt.Sprint(layout.G))
}
