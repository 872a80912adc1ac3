package family

import (
	"bytes"
	"encoding/hex"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"lull.example/lull/internal/inject/tracee"
)

func TestFindSites(t *testing.T) {
	for _, c := range []struct {
		name, code string
		isGo       bool
		want       int
	}{
		{"execve", "b83b000000 0f05", false, 1},
		{"an argument in between", "b842010000 4989ca 0f05", false, 1},
		{"a semicolon", "b83b000000 c3 0f05", false, 0},
		{"into R8", "41b83b000000 0f05", false, 0},
		{"another call's number follows", "b83b000000 b801000000 0f05", false, 0},
		{"Go's RawSyscall", "b83b000000 e801000000 c3 55 0f05", true, 1},
		{"a call in C", "b83b000000 e801000000 c3 55 0f05", false, 0},
		{"a Go function with a stack check", "b83b000000 e801000000 c3 493b6610 7602 0f05", true, 0},
		{"Go's thread creation", "b838000000 0f05", true, 0},
	} {
		code, _ := hex.DecodeString(strings.ReplaceAll(c.code, " ", ""))
		if got := findSites(code, c.isGo); len(got) != c.want {
			t.Errorf("%s: found %v", c.name, got)
		}
	}
}

func FuzzFindSites(f *testing.F) {
	f.Add([]byte("\xb8\x3b\x00\x00\x00\xe8\xf0\xff\xff\xff\x0f\x05"), true)
	f.Fuzz(func(t *testing.T, code []byte, isGo bool) {
		for _, s := range findSites(code, isGo) {
			if !bytes.HasPrefix(code[s.offset:], s.bytes()) {
				t.Fatalf("no such instruction at %d", s.offset)
			}
		}
	})
}

func TestPartsFit(t *testing.T) {
	if unsafe.Sizeof(shared{}) > pageSize || len(hookCode()) > pageSize || max(len(detour(site{number: 56}, 0, 0)), len(detour(site{number: anyCall}, 0, 0))) > maxDetour {
		t.Fatal("the gate, the hook or a detour has outgrown its room")
	}
}

// Forks are hooked only under Yama, so this forces it.
func TestHookedForksStillWork(t *testing.T) {
	g, err := Open(filepath.Join(t.TempDir(), "gate"))
	if err != nil {
		t.Fatal(err)
	}
	g.page.yama.Store(1)
	g.Shut()
	var out bytes.Buffer
	cmd := exec.Command("bash", "-c", `(echo forked); echo $(/bin/echo piped)`)
	cmd.Stdout, cmd.Stderr = &out, os.Stderr
	err = tracee.Start(cmd, func(p *tracee.Tracee) error {
		if err := g.Enrol(p, Family{Group: "db"}); err != nil {
			return err
		}
		return g.Hook(p)
	})
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil || out.String() != "forked\npiped\n" {
		t.Fatalf("output %q, error %v", &out, err)
	}
}
