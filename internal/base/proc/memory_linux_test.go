package proc

import (
	"testing"
	"testing/fstest"
)

func TestSpareMemoryHeedsEveryKindOfCgroup(t *testing.T) {
	const v1, v2, unlimited = "sys/fs/cgroup/memory/", "sys/fs/cgroup/", "9223372036854771712\n"
	for name, test := range map[string]struct {
		groups string
		files  map[string]string
		want   int64
	}{
		"no limit": {"0::/a\n", map[string]string{v2 + "a/memory.max": "max\n", v2 + "a/memory.current": "5\n"}, 1 << 20},
		"version 2, above": {"0::/a/b\n", map[string]string{
			v2 + "a/memory.max": "900\n", v2 + "a/memory.current": "500\n", v2 + "a/memory.stat": "active_file 7\ninactive_file 100\n",
		}, 500},
		"version 2, high": {"0::/\n", map[string]string{v2 + "memory.max": "900\n", v2 + "memory.high": "600\n", v2 + "memory.current": "500\n"}, 100},
		"version 1, on the host": {"5:cpu:/c\n4:blkio,memory:/a\n0::/\n", map[string]string{
			v1 + "a/memory.limit_in_bytes": "900\n", v1 + "a/memory.usage_in_bytes": "500\n", v1 + "a/memory.stat": "inactive_file 1\ntotal_inactive_file 50\n",
			v1 + "memory.limit_in_bytes": unlimited, v1 + "c/memory.limit_in_bytes": "1\n",
		}, 450},
		"version 1, in a container whose pod has the limit": {"4:memory:/pod/box\n", map[string]string{
			v1 + "memory.limit_in_bytes": unlimited, v1 + "memory.usage_in_bytes": "500\n", v1 + "memory.stat": "cache 0\nhierarchical_memory_limit 700\n",
		}, 200},
		"over the limit": {"0::/\n", map[string]string{v2 + "memory.max": "100\n", v2 + "memory.current": "500\n"}, 0},
	} {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal: 9999 kB\nMemAvailable:  1024 kB\n")}, "proc/self/cgroup": {Data: []byte(test.groups)}}
		for path, text := range test.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := spareMemory(root); got != test.want {
			t.Errorf("%s: %d bytes are spare, want %d", name, got, test.want)
		}
	}
}
