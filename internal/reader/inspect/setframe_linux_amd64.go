package inspect

import (
	"errors"
	"fmt"
	"go/types"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/target"
)

// Optimised code keeps copies of a variable, gives one place to variables that are equal,
// and checks an index once. An assignment reaches every copy, or is refused.

// A frameWriter gathers the writes of one assignment.
type frameWriter struct {
	*setter
	own *binding // nil if the variable is not in a frame
	typ types.Type

	slots     []span
	registers []cell
	err       error
}

// maxArgumentBytes is how far above a frame its arguments are looked for.
const maxArgumentBytes = 4096

func (w *frameWriter) toRegister(c cell, offset uint64, data target.Bytes) {
	w.change.Registers = append(w.change.Registers, target.RegisterWrite{Number: uint64(c.at), Offset: offset, Bytes: data})
	w.registers = append(w.registers, c)
}

func (w *frameWriter) toMemory(addr uint64, data target.Bytes) {
	was, written := make([]byte, len(data.Data)), span{addr, addr + uint64(len(data.Data))}
	w.err = errors.Join(w.err, w.mem.readExact(was, addr))
	w.change.Writes, w.slots = append(w.change.Writes, target.Write{Addr: addr, Was: was, Bytes: data}), append(w.slots, written)
	for _, c := range w.copiesIn(written) {
		if !slices.Contains(w.registers, c.register) {
			w.toRegister(c.register, 0, data.Part(c.start-addr, c.end-addr))
		}
	}
}

// A registerCopy holds the same as some of the stack.
type registerCopy struct {
	span
	register cell
}

// copiesIn returns the copies of some of the innermost frame that its code will read.
func (w *frameWriter) copiesIn(memory span) (copies []registerCopy) {
	st := w.still
	if st == nil || st.at.saved || st.frames[0].Current.Fn == nil {
		return nil
	}
	cfa := st.frames[0].Regs.CFA
	if !memory.overlaps(span{st.at.SP(), uint64(cfa) + maxArgumentBytes}) {
		return nil
	}
	fn, err := st.analyse(st.frames[0].Current.Fn)
	if w.err = errors.Join(w.err, err); err != nil || fn.code == nil {
		return nil
	}
	goal, seen := fn.code.find(st.at.PC()), map[span]bool{}
	for _, in := range fn.code {
		for _, c := range []cell{in.from, in.to} {
			part := span{uint64(cfa + c.at), uint64(cfa + c.at + in.size)}
			if c.kind != slot || seen[part] || in.size == 0 || part.start < memory.start || part.end > memory.end {
				continue
			}
			seen[part] = true
			for _, held := range fn.copiesOf(c, in.size, goal) {
				if held.kind == register && fn.code.willRead(held, goal) {
					copies = append(copies, registerCopy{part, held})
				}
			}
		}
	}
	return copies
}

func (w *frameWriter) finish() error {
	if len(w.registers) > 0 {
		i := slices.IndexFunc(w.process.target.Parked(), func(t target.Thread) bool {
			w.change.Hit = t.Hit
			return t.Registers.G() == w.mem.toProcess(w.still.at.g)
		})
		if i < 0 {
			return fmt.Errorf("%s is in a register of a goroutine that is not at a breakpoint", w.name)
		}
	}
	if w.err != nil || w.own == nil {
		return w.err
	}
	if why, remedy := w.obstacle(), "step, and try again"; why != "" {
		if isOptimised(w.own.frame.compiled) {
			remedy += ", or " + debugMain
		}
		return fmt.Errorf("%s cannot be set here, since %s: %s", w.name, why, remedy)
	}
	return nil
}

// obstacle says what the optimiser has done that an assignment cannot undo.
func (w *frameWriter) obstacle() string {
	own := w.own
	if source := own.source; source != nil && isOptimised(own.frame.compiled) && own.frame.Line > source.Ends && (len(w.registers) > 0 || !own.isInMemory()) {
		basic, _ := w.typ.Underlying().(*types.Basic)
		_, isPointer := w.typ.Underlying().(*types.Pointer)
		_, isMap := w.typ.Underlying().(*types.Map)
		isNumber := basic != nil && basic.Kind() != types.String
		if source.Index && isNumber && basic.Info()&types.IsInteger != 0 || source.Indexed && !isNumber && !isPointer && !isMap {
			return "the optimised code may have checked its bounds or its type already"
		}
		if source.Literal && source.Timelines == nil && !own.isInMemory() {
			return "the optimiser has made it a constant"
		}
	}
	if line := w.foldedOn(); line != 0 {
		return fmt.Sprintf("the compiler has already put its value into line %d", line)
	}
	for depth, f := range w.still.frames {
		if f.Regs.CFA != own.frame.Regs.CFA || f.Call.Fn == nil {
			continue
		}
		for _, other := range w.still.scope(depth).frames[0].bindings(func(b *binding) bool { return b.found() }) {
			isOwn := other.name == own.name && other.line == own.line && instanceOf(other.frame.Fn) == instanceOf(own.frame.Fn)
			if !isOwn && w.shares(other) {
				return "the compiler keeps " + other.name + " in the same place"
			}
		}
	}
	return ""
}

// foldedOn returns a line that will use the constant which a variable was last given, and not its
// slot, or 0. The compiler does that up to the next call, even in unoptimised code.
func (w *frameWriter) foldedOn() int {
	f := w.own.frame
	fn, err := w.symbols.analyse(f.compiled)
	if f.inCall || w.own.source == nil || err != nil || fn.code == nil || len(w.slots) == 0 {
		return 0
	}
	own, size := cell{slot, int64(w.slots[0].start) - f.Regs.CFA}, int64(w.slots[0].end-w.slots[0].start)
	goal, instance := fn.code.find(f.PC), fn.instances[instanceOf(f.Fn)]
	loads := func(in instruction) bool {
		return slices.ContainsFunc([]cell{in.loads, in.from, in.exposes}, func(c cell) bool { return c.kind == slot && c.at >= own.at && c.at < own.at+size })
	}
	if !fn.holdsConstant(own, size, goal) {
		return 0
	}
	last, loaded := f.Line, map[int]bool{}
	for work, seen := []int{goal}, map[int]bool{}; len(work) > 0; work = work[1:] {
		if i, in := work[0], &fn.code[work[0]]; !seen[i] && (!in.joins || i == goal) {
			line := fn.lineAt(instance, i)
			seen[i], last = true, max(last, line)
			loaded[line] = loaded[line] || loads(*in)
			if !in.isCall {
				work = append(work, in.next...)
			}
		}
	}
	for _, line := range w.own.source.SoonUsed {
		if f.Line <= line && line <= last && !loaded[line] {
			return line
		}
	}
	return 0
}

// holdsConstant reports whether a constant was stored in a slot since the last call, on the one path to an instruction.
func (f *function) holdsConstant(own cell, size int64, goal int) bool {
	zero := cell{register, regnum.AMD64_XMM0 + 15} // which Go keeps so
	flow := f.blockFlow()
	for i := goal; i > 0 && !f.code[i].joins; {
		if block := flow.blocks[i]; i > flow.firsts[block] {
			i--
		} else if len(flow.previous[block]) == 1 {
			i = flow.last(flow.previous[block][0])
		} else {
			return false
		}
		if in := &f.code[i]; in.isCall {
			return false
		} else if in.writes(own, size) {
			return in.isFixed || in.from == zero
		}
	}
	return false
}

// isInMemory reports whether the code loads a variable afresh after each call.
func (b *binding) isInMemory() bool { return b.resident || b.inClosure != 0 }

func (w *frameWriter) shares(other *binding) bool {
	for _, p := range other.pieces {
		for _, c := range p.cells {
			memory := span{other.frame.address(c), other.frame.address(c) + uint64(p.size())}
			switch {
			case c.kind == register && slices.Contains(w.registers, c), c.kind == slot && slices.ContainsFunc(w.slots, memory.overlaps):
				return true
			case c.kind == slot && len(w.registers) > 0 &&
				slices.ContainsFunc(w.copiesIn(memory), func(c registerCopy) bool { return slices.Contains(w.registers, c.register) }):
				return true
			}
		}
	}
	return false
}
