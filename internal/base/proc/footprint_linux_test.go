package proc

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"testing/fstest"

	"lull.example/lull/internal/base/must"
)

func TestWhoMayDieForAFork(t *testing.T) {
	for _, test := range []struct {
		group, killsAll, score string
		want                   bool
	}{{"a", "0", "0", false}, {"a", "0", "-997", false}, {"a", "1", "-997", true}, {"a", "0", "999", true}, {"a.service", "0", "0", true}} {
		root := fstest.MapFS{
			"proc/7/cgroup": {Data: []byte("0::/" + test.group + "\n")}, "proc/7/oom_score_adj": {Data: []byte(test.score)},
			"sys/fs/cgroup/" + test.group + "/memory.oom.group": {Data: []byte(test.killsAll)},
		}
		if mayDieForItsFork(root, "7") != test.want {
			t.Errorf("wrong for %+v", test)
		}
	}
}

func TestSpareTasksAreWithinTheUsersLimit(t *testing.T) {
	child := exec.CommandContext(t.Context(), "bash", "-c", "ulimit -u 40; echo; read")
	if os.Getuid() == 0 {
		child.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 54321}}
	}
	input, output := must.Get(child.StdinPipe()), must.Get(child.StdoutPipe())
	must.Succeed(t, child.Start())
	defer child.Wait() //nolint:errcheck // its read fails
	defer input.Close()
	must.Get(output.Read(make([]byte, 1)))
	if spare := SpareTasksOf(child.Process.Pid); spare > 39 {
		t.Errorf("it may start %d more", spare)
	}
}
