//go:build linux

package shapes

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/token/abi"
)

func TestOlderBuildStopsAndIsToldToBeRebuilt(t *testing.T) {
	program, older := rig.Must(os.ReadFile(debugBuild().woven)), filepath.Join(t.TempDir(), "older")
	versioned := func(version byte) []byte { return append([]byte(abi.LullMagic), version, 0, 0, 0, 0, 0, 0, 0) }
	rig.Check(t, os.WriteFile(older, bytes.Replace(program, versioned(abi.LullVersion), versioned(abi.LullVersion-1), 1), 0o700))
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
