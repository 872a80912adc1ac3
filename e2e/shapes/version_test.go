//go:build linux

package shapes

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/token/abi"
)

func TestHooksThatDoNotFitAreNoticed(t *testing.T) {
	t.Parallel()
	dir := rig.Dir(t)
	for name, text := range map[string]string{
		"go.mod":       "module newer\ngo 1.25\nrequire google.golang.org/grpc v1.999.0\nreplace google.golang.org/grpc => ./grpc\n",
		"main.go":      "package main\nimport (\"time\"; _ \"google.golang.org/grpc\")\nfunc main() { time.Sleep(time.Hour) }\n",
		"grpc/go.mod":  "module google.golang.org/grpc\ngo 1.25\n",
		"grpc/grpc.go": "package grpc\n",
	} {
		rig.Check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		rig.Check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	const want = "at calls over gRPC"
	for _, program := range []string{"first", "cached"} {
		if out, err := exec.Command(rig.Lull(), "build", "-C", dir, "-o", program).CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
			t.Fatalf("the %s build: %v: %s", program, err, out)
		}
	}
	f, program := rig.Start(t, fleettest.Config{Hosts: 1}), filepath.Join(dir, "cached")
	rig.Must(f.Hosts[0].Launch("newer", "newer", program))
	rig.Until(t, "the status says so", func() bool { return strings.Contains(f.Admin.Do("status"), want) })
	if out, _ := f.Admin.Command(t.Context(), "doctor", program).CombinedOutput(); !strings.Contains(string(out), want) {
		t.Errorf("the doctor says %s", out)
	}
}

func TestOlderBuildStopsAndIsToldToBeRebuilt(t *testing.T) {
	program, older := rig.Must(os.ReadFile(debugBuild().woven)), filepath.Join(t.TempDir(), "older")
	const lastWithOtherLayout = 8
	versioned := func(version byte) []byte { return append([]byte(abi.LullMagic), version, 0, 0, 0, 0, 0, 0, 0) }
	rig.Check(t, os.WriteFile(older, bytes.Replace(program, versioned(abi.LullVersion), versioned(lastWithOtherLayout), 1), 0o700))
	f := build{woven: older}.start(t, "m1")
	f.breakAtLeaf(false)
	f.send(requestRoute{{"direct", "grpc", "m1"}})
	f.stopped()
	if frames := f.stack(""); frames[0].Function != "main.leaf" || frames[len(frames)-1].Gap != api.GapUntraced {
		t.Errorf("the stack is:%s", describeFrames(frames))
	}
	processes := call(f, api.GetStatus, api.None{}).Processes
	if len(processes) != 2 || slices.ContainsFunc(processes, func(p api.Process) bool { return !strings.Contains(p.Note, "rebuild it") }) {
		t.Errorf("the status has %+v", processes)
	}
	f.resume()
	f.succeeded()
}
