package inspect

import (
	"errors"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/op"
	"github.com/go-delve/delve/pkg/dwarf/regnum"
	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
)

// A backend is the one process that Delve sees for a build. Each reader points
// it at a real process's memory, which spares Delve's scan of the DWARF for each
// new target. It is guarded by the lock of its symbols.
type backend struct {
	// Left nil: its other methods name Delve's internal types, or serve features
	// that lull does not use.
	proc.ProcessInternal

	info        *proc.BinaryInfo
	entry       uint64
	breakpoints proc.BreakpointMap
	memory      proc.MemoryReadWriter
	threads     []proc.Thread
	planning    bool // a step, whose breakpoints stay in the table
}

var errNoTraps = errors.New("the reader of a process plants no breakpoints")

func (b *backend) BinInfo() *proc.BinaryInfo              { return b.info }
func (b *backend) EntryPoint() (uint64, error)            { return b.entry, nil }
func (b *backend) Breakpoints() *proc.BreakpointMap       { return &b.breakpoints }
func (b *backend) Memory() proc.MemoryReadWriter          { return b.memory }
func (b *backend) ThreadList() []proc.Thread              { return b.threads }
func (b *backend) Valid() (bool, error)                   { return true, nil }
func (b *backend) SupportsBPF() bool                      { return false }
func (b *backend) EraseBreakpoint(*proc.Breakpoint) error { return nil }

func (b *backend) WriteBreakpoint(*proc.Breakpoint) error {
	if b.planning {
		return nil
	}
	return errNoTraps
}

func (b *backend) FindThread(id int) (proc.Thread, bool) {
	i := slices.IndexFunc(b.threads, func(t proc.Thread) bool { return t.ThreadID() == id })
	if i < 0 {
		return nil, false
	}
	return b.threads[i], true
}

// A position is where a goroutine is on its own stack, in the addresses of the
// symbols. It implements proc.Registers.
type position struct {
	g    uint64
	regs trap.Registers
	// saved says that the goroutine is inside a call, so that only its PC, SP and
	// BP are known.
	saved bool
	atHit bool // it is at a breakpoint
}

// savedPosition is the position of a frame that waits for a call to return.
func savedPosition(g, pc, sp, bp uint64) *position {
	p := &position{g: g, saved: true, regs: trap.Registers{PC: pc}}
	p.regs.General[cond.SP], p.regs.General[regnum.AMD64_Rbp] = sp, bp
	return p
}

func (p *position) PC() uint64            { return p.regs.PC }
func (p *position) SP() uint64            { return p.regs.SP() }
func (p *position) BP() uint64            { return p.regs.General[regnum.AMD64_Rbp] }
func (p *position) LR() uint64            { return 0 }
func (p *position) TLS() uint64           { return 0 }
func (p *position) GAddr() (uint64, bool) { return p.g, true }

func (p *position) Copy() (proc.Registers, error) {
	clone := *p
	return &clone, nil
}

const floatRegisters = 16

func floatRegister(regs *trap.Registers, i uint64) []byte {
	const first, size = 160, 16
	return regs.Float[first+i*size:][:size]
}

func (p *position) Slice(floats bool) ([]proc.Register, error) {
	list := proc.AppendUint64Register(nil, "rip", p.regs.PC)
	for i, value := range p.regs.General {
		if !p.saved || i == regnum.AMD64_Rsp || i == regnum.AMD64_Rbp {
			list = proc.AppendUint64Register(list, regnum.AMD64ToName(uint64(i)), value)
		}
	}
	for i := uint64(0); floats && !p.saved && i < floatRegisters; i++ {
		list = proc.AppendBytesRegister(list, regnum.AMD64ToName(regnum.AMD64_XMM0+i), floatRegister(&p.regs, i))
	}
	return list, nil
}

// convertRegisters applies one of a relocation's conversions.
func convertRegisters(regs trap.Registers, conversion func(uint64) uint64) trap.Registers {
	regs.PC = conversion(regs.PC)
	for i, value := range regs.General {
		regs.General[i] = conversion(value)
	}
	return regs
}

// A thread stands in for whatever runs a goroutine. Delve sees every goroutine
// that lull reads as running on one, which is how it can be found by address.
type thread struct {
	backend    *backend
	id         int
	at         *position
	common     proc.CommonThread
	breakpoint proc.BreakpointState
}

func (t *thread) Breakpoint() *proc.BreakpointState     { return &t.breakpoint }
func (t *thread) ThreadID() int                         { return t.id }
func (t *thread) Registers() (proc.Registers, error)    { return t.at, nil }
func (t *thread) RestoreRegisters(proc.Registers) error { return errReadOnly }
func (t *thread) BinInfo() *proc.BinaryInfo             { return t.backend.info }
func (t *thread) ProcessMemory() proc.MemoryReadWriter  { return t.backend.memory }
func (t *thread) SetCurrentBreakpoint(bool) error       { return nil }
func (t *thread) SoftExc() bool                         { return false }
func (t *thread) Common() *proc.CommonThread            { return &t.common }

func (t *thread) SetReg(uint64, *op.DwarfRegister) error { return errReadOnly }
