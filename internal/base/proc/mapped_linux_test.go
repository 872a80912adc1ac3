package proc

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
)

func TestAMappedFileIsNotWhateverItsPathLeadsTo(t *testing.T) {
	dir := t.TempDir()
	library, secret := filepath.Join(dir, "library"), filepath.Join(dir, "secret")
	must.Succeed(t, os.WriteFile(library, []byte("library"), 0o644))
	must.Succeed(t, os.WriteFile(secret, []byte("secret"), 0o600))
	file := must.Get(os.Open(library))
	defer file.Close()
	page := must.Get(unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE))
	defer func() { _ = unix.Munmap(page) }()
	m := MappedFile{Path: library} // with no addresses, only its path can lead to it
	for line := range strings.Lines(string(must.Get(os.ReadFile("/proc/self/maps")))) {
		if fields := strings.Fields(line); strings.HasSuffix(line, "/library\n") {
			m.Device, m.Inode = fields[3], fields[4]
		}
	}
	read := func() string {
		opened, err := m.Open(os.Getpid())
		if err != nil {
			return "refused"
		}
		defer opened.Close()
		return string(must.Get(io.ReadAll(opened)))
	}
	if got := read(); got != "library" || !m.isMappedLike(int(file.Fd())) {
		t.Fatalf("the file itself is not known: %q", got)
	}
	for kind, replace := range map[string]func() error{
		"link": func() error { return os.Symlink(secret, library) },
		"pipe": func() error { return unix.Mkfifo(library, 0o644) },
	} {
		must.Succeed(t, os.Remove(library))
		must.Succeed(t, replace())
		if got := read(); got != "refused" {
			t.Errorf("a %s in its place gives %q", kind, got)
		}
	}
}
