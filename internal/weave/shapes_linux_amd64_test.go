package weave

// Helpers that run the woven test fleet with no agent.

import (
	"bufio"
	"context"
	"debug/elf"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/token"
)

const shapesModule = "../../testdata/shapes"

var (
	binDir string
	tagKey = token.TagKey{1, 2}
)

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == ToolexecCommand {
		if err := Toolexec(os.Args[2:]); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	var err error
	if binDir, err = os.MkdirTemp("", "lull-weave"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binDir)
	m.Run()
}

var buildShapes = sync.OnceValue(func() error {
	return Build(context.Background(), []string{"-C", shapesModule, "-o", binDir, "./..."}, Stdio{Err: os.Stderr})
})

func woven(t testing.TB, program string) string {
	must.Succeed(t, buildShapes())
	return filepath.Join(binDir, program)
}

func locate(t testing.TB, path string) token.Binary {
	exe, err := elf.Open(path)
	must.Succeed(t, err)
	defer exe.Close()
	b, err := token.Locate(exe)
	must.Succeed(t, err)
	return b
}

// startActive starts cmd with an incarnation, as an agent would.
func startActive(t testing.TB, cmd *exec.Cmd) {
	core := locate(t, cmd.Path).Core
	must.Succeed(t, tracee.Start(cmd, func(p *tracee.Tracee) error { return token.Activate(p, core, token.NewIncarnation(), tagKey) }))
}

type member struct {
	binary token.Binary
	mem    *os.File
	stdin  io.Writer
	stdout *bufio.Scanner
	addrs  map[string]string
	*token.Process
}

func startMember(t *testing.T, mode, dir, name string, active bool) *member {
	cmd := exec.Command(woven(t, "shapes"), mode, dir, name)
	cmd.Stderr = os.Stderr
	stdin, err := cmd.StdinPipe()
	must.Succeed(t, err)
	stdout, err := cmd.StdoutPipe()
	must.Succeed(t, err)
	if active {
		startActive(t, cmd)
	} else {
		must.Succeed(t, cmd.Start())
	}
	t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	m := &member{binary: locate(t, cmd.Path), stdin: stdin, stdout: bufio.NewScanner(stdout)}
	if !m.stdout.Scan() {
		t.Fatalf("%s did not start", name)
	}
	m.mem, err = os.OpenFile(fmt.Sprintf("/proc/%d/mem", cmd.Process.Pid), os.O_RDWR, 0)
	must.Succeed(t, err)
	t.Cleanup(func() { m.mem.Close() })
	m.Process, err = token.Open(m.mem, m.binary.Core)
	must.Succeed(t, err)

	var card struct{ Addrs map[string]string }
	text, err := os.ReadFile(filepath.Join(dir, name+".json"))
	must.Succeed(t, err)
	must.Succeed(t, json.Unmarshal(text, &card))
	m.addrs = card.Addrs
	return m
}

// publish makes addr a member that serves every protocol.
func publish(t *testing.T, dir, name, addr string) {
	card := fmt.Sprintf(`{"addrs": {"http": %[1]q, "grpc": %[1]q, "xnet": %[1]q}}`, addr)
	must.Succeed(t, os.WriteFile(filepath.Join(dir, name+".json"), []byte(card), 0o600))
}

func (m *member) send(t *testing.T, steps ...string) {
	_, err := fmt.Fprintln(m.stdin, "r 0", strings.Join(steps, " "))
	must.Succeed(t, err)
}

func (m *member) succeeds(t *testing.T) {
	t.Helper()
	if m.stdout.Scan(); m.stdout.Text() != "done r <nil>" {
		t.Fatalf("the request ended with %q", m.stdout.Text())
	}
}
