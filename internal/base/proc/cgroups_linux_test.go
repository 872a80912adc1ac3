package proc

import (
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
)

// The caller is in the container pods/a/agent, and process 7 in pods/b/service. Links stand for mounts.
func TestAContainerSeesTheLimitsOfAnother(t *testing.T) {
	const inContainer, inPod = 400, 100
	for name, test := range map[string]struct {
		group, mount string
		seesMachine  bool
		want         int64
	}{
		"version 1":                         {"4:memory:/pods/b/service", "sys/fs/cgroup/memory", true, inPod},
		"version 1, in a cgroup namespace":  {"4:memory:/../../b/service", "sys/fs/cgroup/memory", true, inPod},
		"version 2, in a cgroup namespace":  {"0::/../../b/service", "sys/fs/cgroup", true, inPod},
		"version 1, with process 1 unknown": {"4:memory:/pods/b/service", "sys/fs/cgroup/memory", false, inContainer},
		"version 2, with process 1 unknown": {"0::/../../b/service", "sys/fs/cgroup", false, inContainer},
	} {
		root := t.TempDir()
		place := func(name string) string {
			name = filepath.Join(root, name)
			must.Succeed(t, os.MkdirAll(filepath.Dir(name), 0o700))
			return name
		}
		for name, text := range map[string]string{
			"proc/meminfo": "MemAvailable: 1024 kB\n", "proc/7/cgroup": test.group + "\n",
			"all/pods/a/agent/memory.max": "5", "all/pods/a/agent/memory.limit_in_bytes": "5",
			"all/pods/b/service/memory.max": "400", "all/pods/b/service/memory.limit_in_bytes": "400", "all/pods/b/service/cgroup.procs": "7",
			"all/pods/b/memory.max": "100", "all/pods/b/memory.limit_in_bytes": "100",
		} {
			must.Succeed(t, os.WriteFile(place(name), []byte(text), 0o600))
		}
		must.Succeed(t, os.Symlink(place("all/pods/a/agent"), place(test.mount)))
		must.Succeed(t, os.Symlink(place("all/pods/b/service"), place("proc/7/root/"+test.mount)))
		if test.seesMachine {
			must.Succeed(t, os.Symlink(place("all"), place("proc/1/root/"+test.mount)))
		}
		if got := spareMemoryOf(os.DirFS(root), "7"); got != test.want {
			t.Errorf("%s: %d bytes are spare, want %d", name, got, test.want)
		}
	}
}
