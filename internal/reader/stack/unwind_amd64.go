package stack

import (
	"errors"

	"github.com/go-delve/delve/pkg/dwarf/frame"
	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// A Stack is an unwound goroutine.
type Stack struct {
	// Owner is the goroutine, even if the innermost frames are on its thread's stack. Its ID is zero if there is none.
	Owner  Goroutine
	Frames []Frame // innermost first
}

// A cursor is a compiled function's frame that has yet to be described.
type cursor struct {
	pc, at, sp uint64
	bp         uint64 // kept up only on a thread's stack, since C may need it
	regs       *trap.Registers
}

// An unwinder walks one stack.
type unwinder struct {
	*Reader
	Stack
	thread uint64 // its runtime.m
	limit  int
	// callback is where the innermost call from C that has yet to be described is on the thread's stack.
	callback uint64
	leftVDSO bool
}

// Unwind returns the frames from a position on, and stops as soon as it has more than limit.
// What cannot be unwound becomes a Missing frame, but it fails if a copy lacks the goroutine's own stack.
func (r *Reader) Unwind(at *Position, limit int) (Stack, error) {
	g, err := r.Goroutine(at.G) // C and some assembly have no g
	if errors.Is(err, target.ErrNotCaptured) {
		return Stack{}, err
	}
	const usualFrames = 32
	return r.unwindInto(make([]Frame, 0, min(limit+1, usualFrames)), g, at, limit)
}

func (r *Reader) unwindInto(frames []Frame, g Goroutine, at *Position, limit int) (_ Stack, err error) {
	u := unwinder{Reader: r, Stack: Stack{r.OwnerOf(g), frames}, thread: g.M, limit: limit}
	c := cursor{pc: at.PC(), at: at.PC(), sp: at.SP(), bp: at.BP()}
	if !at.Saved {
		c.regs = &at.Regs
	}
	if u.Owner.ID == 0 {
		u.Owner.Stack = Span{}
	}
	if !u.Owner.Stack.Contains(c.sp) {
		c = u.onSignalStack(c)
		if c, err = u.onThread(c); err != nil {
			u.skip()
		}
		if !u.Owner.Stack.Contains(c.sp) {
			left, err := r.whereItLeft(u.Owner)
			if err != nil {
				if u.Owner.ID != 0 {
					u.skip()
				}
				return u.Stack, nil
			}
			c = cursor{pc: left.PC() + 1, at: left.PC(), sp: left.SP()}
		}
	}
	switch err := u.onGoroutine(c); {
	case errors.Is(err, target.ErrNotCaptured):
		return Stack{}, err
	case err != nil:
		u.skip()
	}
	return u.Stack, nil
}

var errLost = errors.New("the frame's caller cannot be found")

func (u *unwinder) isFull() bool { return len(u.Frames) > u.limit }

// skip notes that some frames could not be read.
func (u *unwinder) skip() {
	if len(u.Frames) == 0 || !u.Frames[len(u.Frames)-1].Missing {
		u.Frames = append(u.Frames, Frame{Missing: true})
	}
}

// describe adds a cursor's frames, and returns the name of their compiled function.
func (u *unwinder) describe(c cursor, cfa uint64) (name string) {
	f := Frame{PC: c.pc, At: c.at, SP: c.sp, CFA: cfa, Regs: c.regs, System: true}
	if u.Owner.Stack.Contains(c.sp) {
		f.System, f.top = false, u.Owner.Stack.End
	}
	u.Frames = appendCalls(u.Frames, u.Table, f)
	if fn := u.Frames[len(u.Frames)-1].Compiled; fn != nil {
		return fn.Name
	}
	return ""
}

// callerOf reads the return address of a function's frame.
func (u *unwinder) callerOf(name string, cfa uint64) (cursor, error) {
	pc, err := u.Memory.Word(cfa - wordSize)
	switch name {
	case "runtime.sigpanic", "runtime.sigpanic0", "runtime.asyncPreempt", "runtime.debugCallV2":
		// A signal handler has made it seem to be called, by an instruction that has yet to run.
		return cursor{pc: pc, at: pc, sp: cfa}, err
	}
	return cursor{pc: pc, at: pc - 1, sp: cfa}, err
}

// onGoroutine walks the goroutine's own stack, which has only Go.
func (u *unwinder) onGoroutine(c cursor) (err error) {
	for !u.isFull() {
		own, isGo := u.Table.GoFrameAt(c.at)
		cfa := c.sp + own.Size + wordSize
		if !isGo || !u.Owner.Stack.Contains(c.sp) || cfa > u.Owner.Stack.End && !own.Outermost {
			if len(u.Frames) == 0 {
				u.describe(c, 0)
			}
			return errLost
		}
		name := u.describe(c, cfa)
		if own.Outermost {
			return nil
		}
		if name == "runtime.cgocallback" {
			u.throughC(own.Size)
		}
		if c, err = u.callerOf(name, cfa); err != nil {
			return err
		}
	}
	return nil
}

// throughC adds the C that has called back into Go. cgocallback has a frame of one size on each stack.
// That on the thread's is where the thread last left its own, and begins with the place before.
func (u *unwinder) throughC(size uint64) {
	if u.callback == 0 {
		u.callback = u.goroutineIn(u.thread, u.Layout.M.SystemG).SP
	}
	sp := u.callback
	c, err := u.callerOf("", sp+size+wordSize)
	if err == nil {
		u.callback, err = u.Memory.Word(sp)
	}
	if err == nil {
		_, err = u.onThread(c)
	}
	if err != nil {
		u.skip()
	}
}

// onSignalStack walks a signal handler, if the thread is in one, and returns where the signal came.
func (u *unwinder) onSignalStack(c cursor) cursor {
	own := u.SignalStack(u.thread)
	if !own.Contains(c.sp) {
		return c
	}
	_, errHandler := u.onThread(c)
	regs, err := u.interruptedBy(c.at, own)
	if errHandler != nil || err != nil {
		u.skip()
	}
	if err != nil {
		return cursor{}
	}
	pc, sp := u.Threads.Original(regs.PC, regs.SP())
	return cursor{pc: u.Memory.ToSymbols(pc), at: u.Memory.ToSymbols(pc), sp: sp, bp: regs.General[regnum.AMD64_Rbp]}
}

// onThread walks a thread's own stack, or its signal stack, up to where that was entered.
// If that leads straight to a frame of the goroutine's, it returns which.
func (u *unwinder) onThread(c cursor) (_ cursor, err error) {
	for c.sp != 0 && !u.isFull() && !u.Owner.Stack.Contains(c.sp) {
		own, isGo := u.Table.GoFrameAt(c.at)
		cfa, savedBP := c.sp+own.Size+wordSize, uint64(0)
		if !isGo {
			cfa, savedBP, own.Outermost = u.frameOfC(c)
		} else if own.Size > 0 {
			savedBP = cfa - 2*wordSize
		}
		name := u.describe(c, cfa)
		switch name {
		case "runtime.systemstack", "runtime.morestack", "runtime.mcall", "runtime.asmcgocall", "runtime.cgoSigtramp", "runtime.sigreturn__sigaction":
			return cursor{}, nil
		case "runtime.sigtramp":
			c = u.belowHandler(cfa)
			continue
		case "time.now", "runtime.nanotime1", "runtime.walltime", "runtime.vgetrandom1":
			// These move the stack pointer for the vDSO, having noted their caller. A signal handler's note hides an earlier one.
			sp, _ := u.Memory.Word(u.thread + u.Layout.M.VDSOSP)
			pc, err := u.Memory.Word(u.thread + u.Layout.M.VDSOPC)
			if sp == 0 || u.leftVDSO || err != nil {
				return cursor{}, errLost
			}
			c, u.leftVDSO = cursor{pc: pc, at: pc - 1, sp: sp}, true
			continue
		}
		if own.Outermost {
			return cursor{}, nil
		}
		if cfa <= c.sp {
			return cursor{}, errLost
		}
		bp := c.bp
		if savedBP != 0 {
			bp, _ = u.Memory.Word(savedBP) // zero leads nowhere
		}
		if c, err = u.callerOf(name, cfa); err != nil || c.pc == 0 {
			return cursor{}, err
		}
		c.bp = bp
	}
	return c, nil
}

// belowHandler returns where a signal came to a thread that has no signal stack, as one that C has started may not. The kernel has
// then put a ucontext just above the handler's frame, on the same stack. The cursor is zero in any other case.
func (u *unwinder) belowHandler(cfa uint64) cursor {
	const link, bp, sp, pc = 1, 15, 20, 21 // words of a ucontext
	var words [pc + 1]uint64
	for i := range words {
		var err error
		if words[i], err = u.Memory.Word(cfa + uint64(i)*wordSize); err != nil {
			return cursor{}
		}
	}
	if u.SignalStack(u.thread).Contains(cfa) || words[link] != 0 || words[sp] <= cfa || words[sp]-cfa > maxSignalFrame {
		return cursor{}
	}
	at := u.Memory.ToSymbols(words[pc])
	return cursor{pc: at, at: at, sp: words[sp], bp: words[bp]}
}

// frameOfC returns a frame's CFA, or zero, and where it has saved its caller's frame pointer, if it has.
// Code that the build does not describe, such as a shared library's, is taken to keep a frame pointer.
func (u *unwinder) frameOfC(c cursor) (cfa, savedBP uint64, outermost bool) {
	const largestFrame = 8 << 20
	rules := u.Table.CFrameAt(c.at)
	switch {
	case rules == nil && c.bp-c.sp < largestFrame:
		return c.bp + 2*wordSize, c.bp, false
	case rules == nil || rules.CFA.Rule != frame.RuleCFA:
		return 0, 0, false
	case rules.CFA.Reg == regnum.AMD64_Rsp:
		cfa = c.sp + uint64(rules.CFA.Offset)
	case rules.CFA.Reg == regnum.AMD64_Rbp:
		cfa = c.bp + uint64(rules.CFA.Offset)
	}
	if rule := rules.Regs[regnum.AMD64_Rbp]; rule.Rule == frame.RuleOffset {
		savedBP = cfa + uint64(rule.Offset)
	}
	return cfa, savedBP, rules.Regs[rules.RetAddrReg].Rule == frame.RuleUndefined
}
