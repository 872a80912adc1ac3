//go:build linux

package finding

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func (f *fleet) awaitMember(group, program string) {
	rig.Must(f.Until(f.t.Context(), func(s api.Status) bool {
		return slices.ContainsFunc(s.Processes, func(p api.Process) bool { return p.Group == group && filepath.Base(p.Executable) == program })
	}))
}

func TestABreakpointWaitsForAStrippedLauncherToExec(t *testing.T) {
	f := start(t)
	signal := filepath.Join(f.Dir, "go")
	launcher := rig.Program("go", "e2e/finding/testdata/launcher", "-ldflags=-s -w")
	rig.Must(f.Hosts[0].Launch("late", "late", launcher, signal, rig.Program("go", "e2e/sharing/testdata/counter"), filepath.Join(f.Dir, "late.address")))
	f.awaitMember("late", "launcher")
	b := rig.Ask[api.Breakpoint](f.Admin, "break", "late", "main.main", "--log", "begun")
	if !b.Pending || len(b.Unarmed) != 1 || !strings.Contains(b.Unarmed[0].Reason, "without -ldflags=-s") {
		t.Errorf("the breakpoint is %+v", b)
	}
	rig.Check(t, os.WriteFile(signal, nil, 0o600))
	if hits := f.awaitListed(1).Hits; len(hits) != 1 || hits[0].Message != "begun" {
		t.Errorf("the hits are %+v", hits)
	}
}

func TestAMemberThatMayBlockTrapsUnseenIsArmedOnlyByForce(t *testing.T) {
	f := start(t)
	input := filepath.Join(f.Dir, "input")
	rig.Check(t, syscall.Mkfifo(input, 0o600))
	rig.Must(f.Hosts[0].Launch("raw", "raw", "sh", "-c", `exec "$0" <>"$1"`, rig.Program("go", "internal/inject/trap/testdata/assembly"), input))
	f.awaitMember("raw", "assembly")
	f.Admin.Refused("main.setMaskCramped has a system call", "break", "raw", "main.work", "--log", "passed")
	f.withoutAgent(func() {})
	f.Admin.Refused("add --force", "break", "raw", "main.work", "--log", "passed")
	f.Admin.Do("break", "raw", "main.work", "--log", "passed", "--force")
	rig.Check(t, os.WriteFile(input, []byte("guarded\n"), 0o600))
	if hits := f.awaitListed(1).Hits; len(hits) != 1 {
		t.Errorf("the hits are %+v", hits)
	}
}
