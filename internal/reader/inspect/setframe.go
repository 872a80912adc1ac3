package inspect

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/reader/variables"
	"lull.example/lull/internal/target"
)

// Optimised code keeps copies of a variable. An assignment reaches every copy, or is refused.

// A frameWriter gathers the writes of one assignment.
type frameWriter struct {
	*setter
	own        *binding             // nil if the variable is not in a frame
	assignment variables.Assignment // to that variable
	isInHand   bool                 // the code will take that variable from a register, and not from its slot

	slots     []variables.Span
	registers []machine.Cell
	err       error
}

// maxArgumentBytes is how far above a frame its arguments are looked for.
const maxArgumentBytes = 4096

func (w *frameWriter) toRegister(c machine.Cell, offset uint64, data target.Bytes) {
	w.change.Registers = append(w.change.Registers, target.RegisterWrite{Number: uint64(c.At), Offset: offset, Bytes: data})
	w.registers = append(w.registers, c)
}

func (w *frameWriter) toMemory(addr uint64, data target.Bytes) {
	was, written := make([]byte, len(data.Data)), variables.Span{Start: addr, End: addr + uint64(len(data.Data))}
	w.err = errors.Join(w.err, w.mem.Read(was, addr))
	w.change.Writes, w.slots = append(w.change.Writes, target.Write{Addr: addr, Was: was, Bytes: data}), append(w.slots, written)
	w.err = errors.Join(w.err, w.checkLoaded(written, was))
	if w.own != nil && w.own.HasOwnSlot() && !w.isInHand {
		return // a register that equals it is there for something that an earlier line made of it
	}
	copies := w.copiesIn(written)
	if w.own == nil && len(copies) > 0 {
		// A pointer has led into the frame. The register may stand for this memory, or for the variable that it was filled from.
		w.err = errors.Join(w.err, fmt.Errorf("%s cannot be set here, since the code has its value in a register that may serve another variable: step past a call, and try again", w.name))
		return
	}
	for _, c := range copies {
		if !slices.Contains(w.registers, c.register) {
			w.toRegister(c.register, 0, data.Part(c.Start-addr, c.End-addr))
		}
	}
}

// checkLoaded applies checkLoadedBy to the goroutine of the place, and to all that are at breakpoints. The engineer
// has seen those at the start of a line. For any other, the assignment might as well have come a moment later.
func (w *frameWriter) checkLoaded(memory variables.Span, was []byte) error {
	if w.still != nil {
		if err := w.checkLoadedBy(w.still.frames[0], memory, was); err != nil || w.own != nil {
			return err
		}
	}
	region, err := w.Region(memory.Start)
	if err != nil {
		return err
	}
	for _, thread := range w.process.target.Parked() {
		st := w.process.newStill(w.tables)
		st.at = st.stacks.AtHit(thread)
		err := st.read(1, func() error {
			if region == values.Stack && !st.owner.Stack.Contains(memory.Start) {
				return nil
			}
			return w.checkLoadedBy(st.frames[0], memory, was)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// checkLoadedBy fails if an innermost frame may go on using what it has stored in some memory, or loaded from there. A store
// or a comparison counts unless it is known to have gone elsewhere. If a load's address is not known any more, it counts if it has the same value.
func (w *frameWriter) checkLoadedBy(top stack.Frame, memory variables.Span, was []byte) error {
	if top.Regs == nil || top.Compiled == nil {
		return nil
	}
	if w.own != nil && memory.Overlaps(variables.Span{Start: top.SP, End: top.CFA}) {
		return nil // the uses of a variable are known, and obstacle judges by them
	}
	for _, store := range w.tables.variables.RecentStores(top.Compiled, top.At) {
		if addr, ok := w.addressOf(store, top); !ok || memory.Overlaps(variables.Span{Start: addr, End: addr + uint64(store.Size)}) {
			return fmt.Errorf("%s cannot be set here, since the code may go on using a value that it has just stored: step past a call, and try again", w.name)
		}
	}
	errLoaded := fmt.Errorf("%s cannot be set here, since the optimised code may go on using the value that it has just read: step past a call, and try again, or %s", w.name, w.tables.places.Unoptimise(top.Compiled))
	if w.own == nil && w.tables.variables.HasUsedSlots(top.At, int64(memory.Start-top.CFA), int64(memory.End-top.CFA)) {
		return errLoaded
	}
	for _, load := range w.tables.variables.RecentLoads(top.At) {
		if addr, ok := w.addressOf(load, top); ok && memory.Overlaps(variables.Span{Start: addr, End: addr + uint64(load.Size)}) || !ok && load.SetsFlags {
			return errLoaded
		}
	}
	for _, c := range w.tables.variables.LoadedCells(top.At) {
		held := make([]byte, wordSize)
		if c.Kind == machine.Register {
			held = top.Register(uint64(c.At))
		} else if err := w.mem.Read(held, top.CFA+uint64(c.At)); err != nil {
			return err
		}
		for word := range slices.Chunk(was, wordSize) {
			if bytes.HasPrefix(held, word) {
				return errLoaded
			}
		}
	}
	return nil
}

// A registerCopy holds the same as some of the stack.
type registerCopy struct {
	variables.Span
	register machine.Cell
}

// copiesIn returns the copies of some of the innermost frame that its code will read.
func (w *frameWriter) copiesIn(memory variables.Span) (copies []registerCopy) {
	st := w.still
	if st == nil || st.at.Saved || st.frames[0].Compiled == nil {
		return nil
	}
	cfa := int64(st.frames[0].CFA)
	if !memory.Overlaps(variables.Span{Start: st.at.SP(), End: uint64(cfa) + maxArgumentBytes}) {
		return nil
	}
	for _, c := range st.variables.RegisterCopies(st.frames[0].Compiled, st.at.PC(), int64(memory.Start)-cfa, int64(memory.End)-cfa, w.isInHand) {
		copies = append(copies, registerCopy{variables.Span{Start: uint64(cfa + c.At), End: uint64(cfa + c.At + c.Size)}, c.Register})
	}
	return copies
}

func (w *frameWriter) finish() error {
	if len(w.registers) > 0 {
		i := slices.IndexFunc(w.process.target.Parked(), func(t target.Thread) bool {
			w.change.Hit = t.Hit
			return t.Registers.G() == w.mem.ToProcess(w.still.at.G)
		})
		if i < 0 {
			return fmt.Errorf("%s is in a register of a goroutine that is not at a breakpoint", w.name)
		}
	}
	if w.err != nil || w.own == nil {
		return w.err
	}
	if why, remedy := w.obstacle(), "step, and try again"; why != "" {
		if w.own.frame.Compiled.Unit.Optimised || !w.own.IsPinned() {
			remedy += ", or " + w.own.frame.advice()
		}
		return fmt.Errorf("%s cannot be set here, since %s: %s", w.name, why, remedy)
	}
	return nil
}

// obstacle says what the optimiser has done that an assignment cannot undo.
func (w *frameWriter) obstacle() string {
	own := w.own
	for depth, f := range w.still.frames {
		if f.CFA != own.frame.CFA || f.Func == nil {
			continue
		}
		for _, other := range w.still.scope(depth).frames[0].bindings(func(b *binding) bool { return b.Found() }) {
			isOwn := other.Name == own.Name && other.Line == own.Line && other.frame.Func.Offset == own.frame.Func.Offset
			if !isOwn && w.shares(other) {
				return "the compiler keeps " + other.Name + " in the same place"
			}
		}
	}
	return w.tables.variables.Obstacle(own.frame.withSource(), w.assignment)
}

func (w *frameWriter) shares(other *binding) bool {
	for _, p := range other.Pieces {
		for _, c := range p.Cells {
			memory := variables.Span{Start: other.frame.address(c), End: other.frame.address(c) + uint64(p.Size())}
			switch {
			case c.Kind == machine.Register && slices.Contains(w.registers, c), c.Kind == machine.Slot && slices.ContainsFunc(w.slots, memory.Overlaps):
				return true
			case c.Kind == machine.Slot && len(w.registers) > 0 &&
				slices.ContainsFunc(w.copiesIn(memory), func(c registerCopy) bool { return slices.Contains(w.registers, c.register) }):
				return true
			}
		}
	}
	return false
}
