package stack

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/target"
)

// A Position is where a goroutine is, in the addresses of the symbols.
type Position struct {
	G    uint64
	Regs trap.Registers
	// Saved says that the goroutine is inside a call, so that only its PC, SP and BP are known.
	Saved bool
	AtHit bool // it is at a breakpoint
}

// PC is in the instruction that is running or about to.
func (p *Position) PC() uint64 { return p.Regs.PC }

// SP is the stack pointer.
func (p *Position) SP() uint64 { return p.Regs.SP() }

// BP is the frame pointer.
func (p *Position) BP() uint64 { return p.Regs.General[regnum.AMD64_Rbp] }

// AtHit returns the position of a thread that is parked at a breakpoint.
func (r *Reader) AtHit(thread target.Thread) *Position {
	regs := r.toSymbols(thread.Registers)
	return &Position{G: regs.G(), Regs: regs, AtHit: true}
}

// ParkedAt returns the position of the g at an address if it is at a breakpoint, or nil.
func (r *Reader) ParkedAt(addr uint64) *Position {
	for _, thread := range r.Threads.Parked() {
		if r.Memory.ToSymbols(thread.Registers.G()) == addr {
			return r.AtHit(thread)
		}
	}
	return nil
}

func (r *Reader) toSymbols(regs trap.Registers) trap.Registers {
	regs.PC = r.Memory.ToSymbols(regs.PC)
	for i, value := range regs.General {
		regs.General[i] = r.Memory.ToSymbols(value)
	}
	return regs
}

// insideCall is the position of a frame whose call will return to pc.
func (r *Reader) insideCall(g Goroutine, pc, sp, bp uint64) *Position {
	pc = r.Memory.ToSymbols(pc)
	// One that has yet to run is in no call. Nor is one that has recovered from a panic: it goes on after a return.
	after, _ := r.Table.GoFrameAt(pc)
	if before, _ := r.Table.GoFrameAt(pc - 1); pc != r.Memory.ToSymbols(g.StartPC) && before.Size >= after.Size {
		pc--
	}
	p := &Position{G: g.Addr, Saved: true}
	p.Regs.PC, p.Regs.General[regnum.AMD64_Rsp], p.Regs.General[regnum.AMD64_Rbp] = pc, sp, bp
	return p
}

// Locate finds where a goroutine is on its own stack. One that is running can be
// found only at a breakpoint or in a frozen process.
func (r *Reader) Locate(g Goroutine) (*Position, error) {
	if g.Status == Running || g.Status == InSyscall {
		if at := r.ParkedAt(g.Addr); at != nil {
			return at, nil
		}
	}
	if g.Status == Running && g.M != 0 {
		if at, err := r.locateRunning(g); at != nil || err != nil {
			return at, err
		}
	}
	return r.whereItLeft(g)
}

// whereItLeft returns the position that a goroutine saved when it last left its own stack.
func (r *Reader) whereItLeft(g Goroutine) (*Position, error) {
	if g.Status == Running && g.M != 0 {
		// The runtime notes its caller before it enters the vDSO, and so the clock stub.
		if sp, _ := r.Memory.Word(g.M + r.Layout.M.VDSOSP); g.Stack.Contains(sp) {
			pc, err := r.Memory.Word(g.M + r.Layout.M.VDSOPC)
			return r.insideCall(g, pc, sp, 0), err
		}
	}
	if !g.Stack.Contains(g.SP) {
		return nil, ErrSwitching
	}
	return r.insideCall(g, g.PC, g.SP, g.BP), nil
}

// IsReadingClock reports whether a running goroutine's thread is in the vDSO, where it waits while the clock is held.
func (r *Reader) IsReadingClock(g Goroutine) bool {
	sp, _ := r.Memory.Word(g.M + r.Layout.M.VDSOSP) // zero if it has no thread
	return sp != 0
}

// ErrSwitching says that a goroutine is between two stacks, and neither says where it is.
var ErrSwitching = errors.New("the goroutine was caught while switching stacks")

// locateRunning returns nil if the goroutine's thread is on its system stack, in
// which case the goroutine has saved its position.
func (r *Reader) locateRunning(g Goroutine) (*Position, error) {
	threads, err := r.Threads.Frozen()
	if err != nil {
		return nil, err
	}
	// Threads are matched by stack, as their IDs differ between PID namespaces.
	signalStack := r.SignalStack(g.M)
	i := slices.IndexFunc(threads, func(t target.Frozen) bool {
		return g.Stack.Contains(t.Registers.NextPush()) || signalStack.Contains(t.Registers.NextPush())
	})
	if i >= 0 {
		regs, inKernel := threads[i].Registers, threads[i].InKernel
		if signalStack.Contains(regs.NextPush()) {
			if regs, err = r.interruptedBy(r.Memory.ToSymbols(regs.PC), signalStack); err != nil {
				return nil, err
			}
		}
		regs.PC, regs.General[regnum.AMD64_Rsp] = r.Threads.Original(regs.PC, regs.SP())
		regs = r.toSymbols(regs)
		if g.Stack.Contains(regs.SP()) && r.isIn(regs.PC, "gogo") { // it has its stack back, and is about to jump
			return r.insideCall(g, g.PC, regs.SP(), 0), nil
		}
		if _, isGo := r.Table.GoFrameAt(regs.PC); isGo && g.Stack.Contains(regs.SP()) {
			return &Position{G: g.Addr, Regs: regs, Saved: inKernel}, nil
		}
	}
	systemStack := r.goroutineIn(g.M, r.Layout.M.SystemG).Stack
	if slices.ContainsFunc(threads, func(t target.Frozen) bool {
		return systemStack.Contains(t.Registers.NextPush()) && r.isIn(r.Memory.ToSymbols(t.Registers.PC), "runtime.recovery")
	}) {
		return nil, ErrSwitching // its saved position is being rewritten
	}
	isSeen := i >= 0 || slices.ContainsFunc(threads, func(t target.Frozen) bool { return systemStack.Contains(t.Registers.NextPush()) })
	if !isSeen && slices.ContainsFunc(threads, func(t target.Frozen) bool { return t.Unseen }) {
		return nil, target.ErrRunning
	}
	return nil, nil
}

func (r *Reader) isIn(pc uint64, function string) bool {
	return slices.ContainsFunc(r.Table.CallsAt(pc), func(call symbols.Call) bool { return call.Func.Name == function })
}

// interruptedBy is Interrupted for a handler that is at an address. One that injects a call pushes
// where the code will go on, and only then changes the PC. In between, the push is taken back.
func (r *Reader) interruptedBy(handler uint64, stack Span) (trap.Registers, error) {
	regs, err := r.Interrupted(stack)
	if err != nil || !r.isIn(handler, "runtime.(*sigctxt).pushCall") {
		return regs, err
	}
	pushed, err := r.Memory.Word(regs.SP())
	if fn := r.Table.FuncAt(r.Memory.ToSymbols(regs.PC)); fn != nil && r.Table.FuncAt(pushed) == fn {
		regs.General[regnum.AMD64_Rsp] += wordSize
	}
	return regs, err
}

// maxSignalFrame bounds what the kernel pushes for a signal.
const maxSignalFrame = 32 << 10

// Interrupted reads the registers that the kernel put near the top of a signal stack, as
// the process has them. Their ucontext is known by its description of that same stack.
func (r *Reader) Interrupted(stack Span) (regs trap.Registers, err error) {
	// Words of a ucontext, and the order of its general registers by DWARF number.
	const stackStart, stackSize, general, pc, floats = 2, 4, 5, 21, 28
	order := [...]int{13, 12, 14, 11, 9, 8, 10, 15, 0, 1, 2, 3, 4, 5, 6, 7}

	top := make([]byte, min(stack.Size(), maxSignalFrame))
	if _, err := r.Memory.ReadAt(top, int64(stack.End)-int64(len(top))); err != nil {
		return regs, err
	}
	for at := len(top) - (floats+1)*wordSize; at >= 0; at -= wordSize {
		word := func(i int) uint64 { return binary.LittleEndian.Uint64(top[at+i*wordSize:]) }
		if word(stackStart) != stack.Start || word(stackSize) != stack.Size() || !stack.Contains(word(floats)) {
			continue
		}
		for number, i := range order {
			regs.General[number] = word(general + i)
		}
		regs.PC = word(pc)
		_, err = r.Memory.ReadAt(regs.Float[:], int64(word(floats)))
		return regs, err
	}
	return regs, errors.New("the goroutine was caught in a signal handler whose frame cannot be found")
}
