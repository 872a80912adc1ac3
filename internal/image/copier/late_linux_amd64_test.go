package copier

import (
	"debug/elf"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/token"
)

func TestALateCopyTakesNoRequestFromTheProcess(t *testing.T) {
	program := filepath.Join(t.TempDir(), "served")
	if out, err := exec.Command("go", "run", "../../../cmd/lull", "build", "-o", program, "./testdata/served").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	child, exe := exec.Command(program), must.Get(elf.Open(program))
	defer exe.Close()
	input := must.Get(child.StdinPipe())
	x := stopOnceReady(t, child, func(output io.Reader) {
		must.Get(output.Read(make([]byte, 1))) // Start may return before the kernel has mapped the program
		memory := must.Get(os.OpenFile(proc.Path(child.Process.Pid, "mem"), os.O_WRONLY, 0))
		must.Succeed(t, errors.Join(token.Activate(memory, must.Get(token.Locate(exe)).Core, 1, token.TagKey{}), memory.Close(), input.Close()))
	})
	allBut := func(lacking uint64) pages {
		return func(page *[pageSize]byte, addr uint64) bool {
			_, err := x.mem.ReadAt(page[:], int64(addr))
			return err == nil && addr != lacking&^(pageSize-1)
		}
	}
	for _, options := range []Options{{}, {Alone: true}, {StacksOnly: true}} {
		whole := must.Get(x.copyThread(x.thread, allBut(0), options, always))
		if whole.Chain.Inbound == 0 || whole.Chain.Trace.IsZero() {
			t.Fatalf("with %+v, a whole copy has the chain %+v", options, whole.Chain)
		}
		if m, err := x.copyThread(x.thread, allBut(whole.Chain.Inbound), options, always); err == nil && !m.Chain.Trace.IsZero() {
			t.Errorf("with %+v, the trace id is whichever the process has by now", options)
		}
	}
}
