package copier

import "lull.example/lull/internal/image/functab"

type slot = functab.Slot

// A frameShape describes a function's frame at one address.
type frameShape struct {
	entry    uint64 // of its function, in the file
	words    int    // below the return address
	args     int
	live     []slot // at the last call
	defers   functab.Defers
	own      bool
	last     bool // it has no caller
	injected bool // a signal made its caller call it, from any instruction
}

// frameAt returns the frame that a return address leads to, or that is about to run an instruction.
// It returns nil outside Go's code.
func (c *copying) frameAt(pc uint64, atCall bool) *frameShape {
	if atCall {
		pc--
	}
	const maxFrameBytes = 1 << 30
	key := pc - c.bias
	if known, ok := c.learnt.frames.Load(key); ok {
		return known.(*frameShape)
	}
	table := c.functionTable()
	f, found := table.Find(pc)
	if !found {
		return nil
	}
	size, name := f.FrameBytes(pc), f.Name()
	if size < 0 || size > maxFrameBytes {
		return nil
	}
	frame := &frameShape{
		entry: f.Entry - c.bias, words: int(size / wordSize), args: f.ArgumentBytes() / wordSize,
		live: f.LiveSlots(pc), defers: f.Defers(), own: c.owns(name), last: name == "runtime.goexit",
		injected: name == "runtime.sigpanic" || name == "runtime.asyncPreempt",
	}
	if c.mayLearn(wordSize * len(frame.live)) {
		c.learnt.frames.Store(key, frame)
	}
	return frame
}

func (c *copying) functionTable() functab.Table {
	return functab.Table{View: c.tables.view, Header: c.functions + c.bias, Text: c.text + c.bias, FuncData: c.funcData + c.bias}
}
