package inspect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"github.com/go-delve/delve/pkg/dwarf/op"
	"github.com/go-delve/delve/pkg/dwarf/regnum"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/base/memo"
	"lull.example/lull/internal/reader/memory"
	"lull.example/lull/internal/reader/stack"
)

// Delve is the control in some tests. It reads the same frozen process through its public interfaces.

// A delveTarget is one build as Delve sees it.
type delveTarget struct {
	proc.ProcessInternal // left nil, since reading needs none of its other methods

	mu          sync.Mutex
	target      *proc.Target
	info        *proc.BinaryInfo
	entry       uint64
	breakpoints proc.BreakpointMap
	memory      proc.MemoryReadWriter
}

var errReadOnly = errors.New("reading may not change the program")

func (d *delveTarget) BinInfo() *proc.BinaryInfo              { return d.info }
func (d *delveTarget) EntryPoint() (uint64, error)            { return d.entry, nil }
func (d *delveTarget) Breakpoints() *proc.BreakpointMap       { return &d.breakpoints }
func (d *delveTarget) Memory() proc.MemoryReadWriter          { return d.memory }
func (d *delveTarget) ThreadList() []proc.Thread              { return nil }
func (d *delveTarget) FindThread(int) (proc.Thread, bool)     { return nil, false }
func (d *delveTarget) Valid() (bool, error)                   { return true, nil }
func (d *delveTarget) SupportsBPF() bool                      { return false }
func (d *delveTarget) WriteBreakpoint(*proc.Breakpoint) error { return nil }

var delveTargets memo.Cache[*delveTarget]

// withDelve runs f while Delve sees the still's goroutine on a thread.
func (st *still) withDelve(f func(*delveTarget, *thread) error) error {
	d, err := delveTargets.Get(st.exe, func() (d *delveTarget, err error) {
		d = &delveTarget{info: proc.NewBinaryInfo("linux", runtime.GOARCH, true), entry: st.exe.Entry, breakpoints: proc.NewBreakpointMap(), memory: delveMemory{st.mem}}
		_, add := proc.NewGroup(nil, proc.NewTargetGroupConfig{})
		file, _, _ := st.exe.Reader.Outer()
		path := fmt.Sprint("/proc/self/fd/", file.(*os.File).Fd())
		d.target, err = add(d, 0, &thread{of: d, at: delveRegisters{st.at}}, path, proc.StopAttached, "")
		return d, err
	})
	if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.memory = delveMemory{st.mem}
	d.target.ClearCaches()
	return f(d, &thread{of: d, at: delveRegisters{st.at}})
}

// delveMemory has each whole word in the addresses of the symbols.
type delveMemory struct{ *memory.View }

func (m delveMemory) WriteMemory(uint64, []byte) (int, error) { return 0, errReadOnly }

func (m delveMemory) ReadMemory(buf []byte, addr uint64) (int, error) {
	if err := m.Read(buf, addr); err != nil {
		return 0, err
	}
	for i := int(-addr % wordSize); i+wordSize <= len(buf); i += wordSize {
		binary.LittleEndian.PutUint64(buf[i:], m.ToSymbols(binary.LittleEndian.Uint64(buf[i:])))
	}
	return len(buf), nil
}

// delveRegisters implements proc.Registers.
type delveRegisters struct{ *stack.Position }

func (p delveRegisters) LR() uint64            { return 0 }
func (p delveRegisters) TLS() uint64           { return 0 }
func (p delveRegisters) GAddr() (uint64, bool) { return p.G, true }

func (p delveRegisters) Copy() (proc.Registers, error) { return p, nil }

func (p delveRegisters) Slice(floats bool) ([]proc.Register, error) {
	list := proc.AppendUint64Register(nil, "rip", p.Regs.PC)
	for i, value := range p.Regs.General {
		if !p.Saved || i == regnum.AMD64_Rsp || i == regnum.AMD64_Rbp {
			list = proc.AppendUint64Register(list, regnum.AMD64ToName(uint64(i)), value)
		}
	}
	for i := uint64(0); floats && !p.Saved && i < 16; i++ {
		list = proc.AppendBytesRegister(list, regnum.AMD64ToName(regnum.AMD64_XMM0+i), stack.Frame{Regs: &p.Regs}.Register(regnum.AMD64_XMM0+i))
	}
	return list, nil
}

// A thread stands in for whatever runs a goroutine.
type thread struct {
	of         *delveTarget
	at         delveRegisters
	common     proc.CommonThread
	breakpoint proc.BreakpointState
}

func (t *thread) Breakpoint() *proc.BreakpointState     { return &t.breakpoint }
func (t *thread) ThreadID() int                         { return 1 }
func (t *thread) Registers() (proc.Registers, error)    { return t.at, nil }
func (t *thread) RestoreRegisters(proc.Registers) error { return errReadOnly }
func (t *thread) BinInfo() *proc.BinaryInfo             { return t.of.info }
func (t *thread) ProcessMemory() proc.MemoryReadWriter  { return t.of.memory }
func (t *thread) SetCurrentBreakpoint(bool) error       { return nil }
func (t *thread) SoftExc() bool                         { return false }
func (t *thread) Common() *proc.CommonThread            { return &t.common }

func (t *thread) SetReg(uint64, *op.DwarfRegister) error { return errReadOnly }
