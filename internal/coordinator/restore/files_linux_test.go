package restore

import (
	"archive/tar"
	"bytes"
	"os"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/home"
)

// An earlier release's snapshot has its age and its size only in these.
func TestARestoredFileKeepsItsTimeAndItsHoles(t *testing.T) {
	from, to, made := home.Home(t.TempDir()), home.Home(t.TempDir()), time.Now().Add(-time.Hour).Truncate(time.Microsecond)
	data := make([]byte, 3<<20+7)
	copy(data[1<<20-2:], "memory")
	must.Succeed(t, os.WriteFile(from.Path("a"), data, 0o600))
	must.Succeed(t, os.Chtimes(from.Path("a"), made, made))
	var packed bytes.Buffer
	a := archive{Writer: tar.NewWriter(&packed), home: from, at: time.Now(), check: func(string) error { return nil }}
	must.Succeed(t, a.copyFile(from.Path("a")))
	must.Succeed(t, a.Close())
	must.Succeed(t, unpack(tar.NewReader(&packed), to))
	info := must.Get(os.Stat(to.Path("a")))
	if room := info.Sys().(*syscall.Stat_t).Blocks * 512; room > 1<<20 || !info.ModTime().Equal(made) || !bytes.Equal(must.Get(os.ReadFile(to.Path("a"))), data) {
		t.Errorf("it takes %d bytes and is of %v, or has other contents", room, info.ModTime())
	}
}
