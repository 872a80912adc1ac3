package stack

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/target"
)

// builds are the ways in which the subject is built: cgo's setting, and then flags.
var builds = map[string][]string{
	"optimised":   {"0"},
	"unoptimised": {"0", "-gcflags=-N -l"},
	"cgo":         {"1"},
	"cgo-pie":     {"1", "-buildmode=pie"},
}

func build(t testing.TB, how string) string {
	path := filepath.Join(t.TempDir(), "stacks")
	cmd := exec.Command("go", append([]string{"build", "-C", "testdata/stacks", "-buildvcs=false", "-o", path}, builds[how][1:]...)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "CGO_ENABLED="+builds[how][0]), os.Stderr
	must.Succeed(t, cmd.Run())
	return path
}

func eachBuild(t *testing.T, argument string, test func(*testing.T, *subject)) {
	t.Parallel()
	for how := range builds {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			test(t, start(t, how, argument))
		})
	}
}

// A report is what runtime.Callers has said of a goroutine, above the function that it stays in.
type report struct {
	ID      int64
	Callers []caller
}

type caller struct {
	Function, File string
	Line           int
}

// A subject is a process of testdata/stacks.
type subject struct {
	*Reader
	t       testing.TB
	pid     int
	hasC    bool
	reports []report
}

var freezer = sync.OnceValue(freeze.New)

func start(t testing.TB, how, argument string) *subject {
	cmd := exec.Command(build(t, how), argument)
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=3"), os.Stderr
	must.Get(cmd.StdinPipe())
	out := json.NewDecoder(must.Get(cmd.StdoutPipe()))
	must.Succeed(t, cmd.Start())
	x := &subject{t: t, pid: cmd.Process.Pid, hasC: builds[how][0] == "1"}
	t.Cleanup(func() {
		x.thaw()
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	for {
		var next report
		if must.Succeed(t, out.Decode(&next)); next.ID == 0 {
			break
		}
		x.reports = append(x.reports, next)
	}
	process := must.Get(target.Open(x.pid, 0, nil, freezer()))
	t.Cleanup(process.Close)
	table := must.Get(symbols.Load(symbols.Image{Data: must.Get(os.ReadFile(cmd.Path)), Bias: process.Bias()}))
	x.Reader = &Reader{Table: table, Layout: must.Get(table.ReadLayout()), Memory: plainMemory{process}, Threads: process}
	return x
}

func (x *subject) freeze() { must.Succeed(x.t, freezer().Freeze(context.Background(), x.pid)) }
func (x *subject) thaw()   { freezer().Thaw(x.pid) }

// plainMemory is that of a process whose symbols were loaded at its own addresses.
type plainMemory struct{ io.ReaderAt }

func (plainMemory) ToSymbols(addr uint64) uint64 { return addr }
func (plainMemory) Renew()                       {}
func (plainMemory) Prefetch([]target.Range)      {}

func (m plainMemory) Word(addr uint64) (uint64, error) {
	var word [wordSize]byte
	_, err := m.ReadAt(word[:], int64(addr))
	return binary.LittleEndian.Uint64(word[:]), err
}

func names(frames []Frame) string {
	var text bytes.Buffer
	for _, f := range frames {
		switch {
		case f.Missing:
			text.WriteString("(missing) ")
		case f.Func == nil:
			text.WriteString("(unknown) ")
		default:
			text.WriteString(f.Func.Name + " ")
		}
	}
	return text.String()
}
