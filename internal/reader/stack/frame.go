// Package stack finds a process's goroutines and unwinds them. It takes each frame's size from the
// runtime's own table, and keeps no state between calls, so any number may read one build at once.
//
// A process's memory is arbitrary input: every walk here has a limit. Addresses of code
// are those of the symbols.
package stack

import (
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/reader/symbols"
)

const wordSize = 8

// A Frame is one call that is under way. The calls that are inlined in one compiled function differ only in their Call.
type Frame struct {
	// Call has no Func if the address is in no function that the build describes.
	symbols.Call
	// Compiled is the function that has the code.
	Compiled *symbols.Func
	// PC is where the frame goes on, which for a caller is a return address.
	PC uint64
	// At is in the instruction that is running or about to. Look lines and variables up by this.
	At uint64
	// SP is the stack pointer, and CFA is what that was before the call.
	SP, CFA uint64
	// Regs is nil unless the frame is the innermost and not in a call.
	Regs *trap.Registers
	// System says that the frame is on a stack of the thread's, and not the goroutine's.
	System bool
	// Missing says that this stands for frames that could not be read.
	Missing bool

	top uint64 // of the goroutine's stack, or zero on another
}

// Inlined reports whether the frame is that of an inlined call.
func (f Frame) Inlined() bool { return f.Func != f.Compiled }

// Offset is the CFA from the top of the goroutine's stack, so it is negative, and stays the same when the stack moves.
func (f Frame) Offset() int64 { return int64(f.CFA - f.top) }

// Depth is how much of its stack the goroutine uses while the frame is the innermost.
func (f Frame) Depth() uint64 { return f.top - f.SP }

// ImaginedSP is the stack pointer of the frames that FramesAt returns. No process can have memory there.
const ImaginedSP = 0x5ac << 48

// FramesAt returns the frames that a goroutine would have in one compiled function, if it were
// at an address with its stack pointer at ImaginedSP. It returns nil if there is no function.
func FramesAt(table *symbols.Table, pc uint64) []Frame {
	if table.CallsAt(pc) == nil {
		return nil
	}
	own, _ := table.GoFrameAt(pc)
	return appendCalls(nil, table, Frame{PC: pc, At: pc, SP: ImaginedSP, CFA: ImaginedSP + own.Size + wordSize})
}

// appendCalls adds a frame for each of the calls at f.At, or just f if there are none.
func appendCalls(frames []Frame, table *symbols.Table, f Frame) []Frame {
	calls := table.CallsAt(f.At)
	if calls == nil {
		return append(frames, f)
	}
	f.Compiled = calls[len(calls)-1].Func
	for _, f.Call = range calls {
		frames = append(frames, f)
	}
	return frames
}
