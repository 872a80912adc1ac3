package trap

import (
	"bytes"
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"errors"
	"flag"
	"go/build"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/arch/x86/x86asm"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/x86"
)

var packages = flag.String("packages", "crypto/sha512,text/template",
	"standard packages whose tests TestEveryStatement runs; try go/types,net/http,math/big,os/exec")

// TestEveryStatement runs a package's own tests with a trap on each statement of
// the test binary, the standard library included. A trap is cleared soon after
// its first hit, or the tests would take hours.
func TestEveryStatement(t *testing.T) {
	for pkg := range strings.SplitSeq(*packages, ",") {
		t.Run(pkg, func(t *testing.T) {
			t.Parallel()
			program := goBuild(t, "test", "-c", pkg)
			var total tally
			for batch := range slices.Chunk(statements(program), maxSites) {
				cmd := exec.Command(program, "-test.short")
				cmd.Dir = filepath.Join(build.Default.GOROOT, "src", pkg)
				total.run(t, cmd, batch)
			}
			t.Logf("%d statements armed, %d of them ran; %d refused for their function, %d other lines of assembly or C",
				total.armed, total.ran, total.unsafe, total.notGo)
			if total.ran < 1000 {
				t.Error("too few statements ran")
			}
		})
	}
}

type tally struct{ armed, ran, unsafe, notGo int }

func (n *tally) run(t *testing.T, cmd *exec.Cmd, statements []statement) {
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	x := must.Get(launch(t, cmd, func(x *target) {
		for id, s := range statements {
			n.count(t, s, x.Arm(Breakpoint{ID: uint32(id), Places: []Place{{PC: s.pc}}, Mode: Record}))
		}
	}))
	exited := make(chan error)
	go func() { exited <- cmd.Wait() }()
	ran := map[uint32]bool{}
	for running := true; running; {
		select {
		case err := <-exited:
			if running = false; err != nil {
				t.Errorf("the tests failed: %v\n%s", err, &output)
			}
		case <-time.After(time.Millisecond):
		}
		for _, hit := range x.fresh() {
			if !ran[hit.Breakpoint] {
				ran[hit.Breakpoint] = true
				must.Succeed(t, x.Disarm(hit.Breakpoint))
			}
		}
	}
	n.ran += len(ran)
}

func (n *tally) count(t *testing.T, s statement, err error) {
	var refused *RefusedError
	switch {
	case err == nil:
		n.armed++
	case errors.As(err, &refused) && strings.Contains(refused.Reason, "signals blocked"):
		n.unsafe++
	case refused != nil && !s.isGo: // C, a system call, or one of several BYTE lines that spell an instruction
		n.notGo++
	default:
		t.Error(err)
	}
}

type statement struct {
	pc   uint64
	isGo bool
}

// statements returns each statement in a program's line table.
func statements(program string) []statement {
	f := must.Get(elf.Open(program))
	defer f.Close()
	data := must.Get(f.DWARF())
	found := map[uint64]statement{}
	for units := data.Reader(); ; units.SkipChildren() {
		unit := must.Get(units.Next())
		if unit == nil {
			return slices.SortedFunc(maps.Values(found), func(a, b statement) int { return cmp.Compare(a.pc, b.pc) })
		}
		var row dwarf.LineEntry
		for lines := must.Get(data.LineReader(unit)); lines != nil && lines.Next(&row) == nil; {
			if row.IsStmt && !row.EndSequence {
				found[row.Address] = statement{row.Address, filepath.Ext(row.File.Name) == ".go"}
			}
		}
	}
}

// beforeFork lists what forkAndExecInChild1 calls before it blocks signals.
var beforeFork = []string{"syscall.Pipe2", "syscall.forkExecPipe", "syscall.formatIDMappings", "sync/atomic.(*Pointer[go.shape.struct { Cur uint64"}

// TestSignalPathIsRefused checks the list of refused functions against this Go
// version, by following direct calls from the code that runs with signals blocked.
func TestSignalPathIsRefused(t *testing.T) {
	for _, flags := range []string{"-gcflags=", "-gcflags=all=-N -l"} {
		exe := must.Get(os.Open(goBuild(t, "test", "-c", flags, "os/exec")))
		defer exe.Close()
		program := &codeReader{image: must.Get(readImage(exe)), exe: exe}
		var queue []*function
		for _, s := range must.Get(must.Get(elf.NewFile(exe)).Symbols()) {
			switch strings.TrimSuffix(s.Name, ".abi0") {
			case "runtime.sigtramp", "runtime.newosproc", "runtime.minit", "runtime.needm", "runtime.rt0_go", "syscall.forkAndExecInChild1":
				queue = append(queue, must.Get(program.functionAt(s.Value)))
			}
		}
		seen := map[uint64]bool{}
		for ; len(queue) > 0; queue = queue[1:] {
			for _, pc := range queue[0].callees() {
				if seen[pc] {
					continue
				}
				seen[pc] = true
				switch callee := must.Get(program.functionAt(pc)); {
				case slices.Contains(ordinaryRuntime, callee.names[0]): // the process is dying already
				case slices.ContainsFunc(beforeFork, func(s string) bool { return strings.HasPrefix(callee.names[0], s) }):
				case callee.unsafe == "":
					t.Errorf("%s: %s calls %s, which is not refused", flags, queue[0].names, callee.names[0])
				default:
					queue = append(queue, callee)
				}
			}
		}
		if len(seen) < 300 {
			t.Errorf("only %d functions were reached", len(seen))
		}
	}
}

func (f *function) callees() (targets []uint64) {
	for _, pc := range f.starts {
		inst, _ := x86.Decode(f.code[pc-f.start:])
		if rel, ok := inst.Args[0].(x86asm.Rel); ok {
			if target := pc + uint64(inst.Len) + uint64(rel); !f.holds(target) {
				targets = append(targets, target)
			}
		}
	}
	return targets
}
