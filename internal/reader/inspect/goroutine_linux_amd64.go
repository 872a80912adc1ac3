package inspect

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-delve/delve/pkg/proc"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/inject/trap/cond"
	"lull.example/lull/internal/target"
)

// Values of runtime.g.atomicstatus that Delve does not name.
const (
	statusLeaked    = 10
	statusDeadExtra = 11
	statusScanBit   = 0x1000
)

// A goroutine is a copy of the parts of a runtime.g that say where it is. While
// two copies are equal and it is not running, its stack stays as it is.
type goroutine struct {
	addr, m, startPC uint64
	id               int64
	status           uint64
	isHeld           bool // by the runtime, which scans or moves its stack
	waitReason       uint8
	waitSince        uint64
	stack            span
	pc, sp, bp       uint64 // where it last left its own stack
}

func (g goroutine) alive() bool {
	return g.status != proc.Gidle && g.status != proc.Gdead && g.status != statusDeadExtra
}

// readGoroutine reads the g at an address. Its PCs are the process's.
func (l *layout) readGoroutine(mem io.ReaderAt, addr uint64) (goroutine, error) {
	data := make([]byte, l.gSize)
	if _, err := mem.ReadAt(data, int64(addr)); err != nil {
		return goroutine{}, err
	}
	word := func(offset uint64) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }
	g := goroutine{
		addr: addr, m: word(l.g.m), startPC: word(l.g.startPC), id: int64(word(l.g.id)),
		status:     uint64(binary.LittleEndian.Uint32(data[l.g.status:]) &^ statusScanBit),
		waitReason: data[l.g.waitReason], waitSince: word(l.g.waitSince),
		stack: span{word(l.g.lo), word(l.g.hi)},
		pc:    word(l.g.pc), sp: word(l.g.sp), bp: word(l.g.bp),
	}
	g.isHeld = g.status == proc.Gcopystack || g.status != proc.Grunning && binary.LittleEndian.Uint32(data[l.g.status:])&statusScanBit != 0
	if g.status == proc.Gsyscall {
		g.pc, g.sp, g.bp = word(l.g.syscallPC), word(l.g.syscallSP), word(l.g.syscallBP)
	}
	return g, nil
}

// maxGoroutines bounds the work on a table of goroutines that makes no sense.
const maxGoroutines = 1 << 22

// eachGoroutine visits the live goroutines until visit returns false.
func (l *layout) eachGoroutine(mem *memory, visit func(goroutine) bool) error {
	table, err := mem.word(l.allGs)
	if err != nil {
		return err
	}
	count, err := mem.word(l.allGs + wordSize)
	if err != nil {
		return err
	}
	addrs := make([]target.Range, min(count, maxGoroutines))
	mem.target.Prefetch([]target.Range{{Addr: mem.toProcess(table), Size: uint64(len(addrs)) * wordSize}})
	for i := range addrs {
		addrs[i].Size = l.gSize
		if addrs[i].Addr, err = mem.word(table + uint64(i)*wordSize); err != nil {
			return err
		}
	}
	mem.target.Prefetch(addrs)
	for _, r := range addrs {
		addr := r.Addr
		g, err := l.readGoroutine(mem, addr)
		if err != nil {
			return err
		}
		if g.alive() && !visit(g) {
			break
		}
	}
	return nil
}

func (l *layout) findGoroutine(mem *memory, id int64) (addr uint64, err error) {
	err = l.eachGoroutine(mem, func(g goroutine) bool {
		if g.id == id {
			addr = g.addr
		}
		return addr == 0
	})
	if err == nil && addr == 0 {
		err = noGoroutine(id)
	}
	return addr, err
}

type noGoroutine int64

func (id noGoroutine) Error() string {
	return fmt.Sprintf("the process has no goroutine %d: list its goroutines to see their numbers", int64(id))
}

// stackOf returns the stack of the g that a field of an m points to.
func (l *layout) stackOf(mem *memory, field uint64) span {
	addr, _ := mem.word(field)
	g, _ := l.readGoroutine(mem, addr) // a missing g has an empty stack
	return g.stack
}

// hitPosition returns the position of a thread that is parked at a breakpoint.
func (p *Process) hitPosition(thread target.Thread) *position {
	regs := convertRegisters(thread.Registers, p.toSymbols)
	return &position{g: regs.G(), regs: regs, atHit: true}
}

// parkedAt returns the position of the goroutine at addr if it is at a breakpoint.
func (p *Process) parkedAt(addr uint64) *position {
	for _, thread := range p.target.Parked() {
		if at := p.hitPosition(thread); at.g == addr {
			return at
		}
	}
	return nil
}

// insideCall is the position of a frame whose call will return to pc. It is put
// inside the call instruction, because Delve takes a top frame's PC as exact.
func (p *Process) insideCall(g goroutine, pc, sp, bp uint64) *position {
	if pc != g.startPC {
		pc--
	}
	return savedPosition(g.addr, p.toSymbols(pc), sp, bp)
}

// locate finds where a goroutine is on its own stack. One that is running can be
// found only at a breakpoint or in a frozen process.
func (p *Process) locate(l *layout, mem *memory, g goroutine) (*position, error) {
	if g.status == proc.Grunning || g.status == proc.Gsyscall {
		if at := p.parkedAt(g.addr); at != nil {
			return at, nil
		}
	}
	if g.status == proc.Grunning && g.m != 0 {
		if at, err := p.locateRunning(l, mem, g); at != nil || err != nil {
			return at, err
		}
	}
	if !g.stack.contains(g.sp) {
		return nil, errors.New("the goroutine was caught while switching stacks")
	}
	return p.insideCall(g, g.pc, g.sp, g.bp), nil
}

// locateRunning returns nil if the goroutine's thread is on its system stack, in
// which case the goroutine has saved its position.
func (p *Process) locateRunning(l *layout, mem *memory, g goroutine) (*position, error) {
	threads, err := p.target.Frozen()
	if err != nil {
		return nil, err
	}
	// Threads are matched by stack, as their IDs differ between PID namespaces.
	signalStack := l.stackOf(mem, g.m+l.m.signalG)
	i := slices.IndexFunc(threads, func(t target.Frozen) bool {
		return g.stack.contains(t.Registers.SP()) || signalStack.contains(t.Registers.SP())
	})
	var regs trap.Registers
	if i >= 0 {
		if regs = threads[i].Registers; signalStack.contains(regs.SP()) {
			if regs, err = interruptedRegisters(mem, signalStack); err != nil {
				return nil, err
			}
		}
		regs.PC, regs.General[cond.SP] = p.target.Original(regs.PC, regs.SP())
		regs = convertRegisters(regs, p.toSymbols)
	}
	if g.stack.contains(regs.SP()) && p.build.isCode(regs.PC) {
		return &position{g: g.addr, regs: regs, saved: threads[i].InKernel}, nil
	}
	// The runtime notes its caller before it enters the vDSO, and so the clock stub.
	if sp, _ := mem.word(g.m + l.m.vdsoSP); g.stack.contains(sp) {
		pc, err := mem.word(g.m + l.m.vdsoPC)
		return p.insideCall(g, pc, sp, 0), err
	}
	return nil, nil
}

// interruptedRegisters reads the ucontext that the kernel put near the top of a
// signal stack. It is known by its description of that same stack.
func interruptedRegisters(mem *memory, stack span) (regs trap.Registers, err error) {
	// Words of a ucontext, and the order of its general registers by DWARF number.
	const stackStart, stackSize, general, pc, floats = 2, 4, 5, 21, 28
	order := [...]int{13, 12, 14, 11, 9, 8, 10, 15, 0, 1, 2, 3, 4, 5, 6, 7}
	const maxFrame = 32 << 10

	top := make([]byte, min(stack.end-stack.start, maxFrame))
	if err := mem.readExact(top, stack.end-uint64(len(top))); err != nil {
		return regs, err
	}
	for at := len(top) - (floats+1)*wordSize; at >= 0; at -= wordSize {
		word := func(i int) uint64 { return binary.LittleEndian.Uint64(top[at+i*wordSize:]) }
		if word(stackStart) != stack.start || word(stackSize) != stack.end-stack.start || !stack.contains(word(floats)) {
			continue
		}
		for number, i := range order {
			regs.General[number] = word(general + i)
		}
		regs.PC = word(pc)
		return regs, mem.readExact(regs.Float[:], word(floats))
	}
	return regs, errors.New("the goroutine was caught in a signal handler whose frame cannot be found")
}
