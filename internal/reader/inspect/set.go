package inspect

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/values"
	"lull.example/lull/internal/reader/variables"
	"lull.example/lull/internal/target"
)

// PlanSet works out what the statement variable = value would change in a frozen process.
func (p *Process) PlanSet(place api.Place, variable, value string) (change target.Change, err error) {
	_, errVariable := expr.Parse(variable)
	_, errValue := expr.Parse(value)
	if err := errors.Join(errVariable, errValue); err != nil {
		return change, err
	}
	threads, err := p.target.Frozen()
	if err != nil {
		return change, target.ErrNotPaused
	}
	err = p.inScope(place, func(s *scope) error {
		x := setter{scope: s, heap: heap{&s.tables.layout.Heap, s.mem}, threads: threads, name: strings.TrimSpace(variable)}
		err := x.plan(value)
		change = x.change
		return err
	})
	return change, err
}

// A setter works out one assignment.
type setter struct {
	*scope
	heap    heap
	threads []target.Frozen
	name    string
	change  target.Change
}

func (x *setter) plan(value string) error {
	ending, err := values.IsEndingMarking(x.image())
	if err != nil {
		return err
	}
	if x.lifetimes != nil {
		x.lifetimes.onlyInUse = ending
	}
	e, to, err := x.evaluate(x.name, nil)
	switch {
	case err != nil:
		return err
	case !e.IsAssignable():
		return fmt.Errorf("%s is not a variable, so it cannot be set", x.name)
	case to.Absent:
		return fmt.Errorf("%s is not in its map, and lull runs no code in the service, so it cannot add a key", x.name)
	case x.mem.File.IsConstant(x.mem.ToSymbols(to.Addr)):
		return fmt.Errorf("%s is a constant of the program", x.name)
	case x.MayBeString(to.Addr, to.Size()):
		return fmt.Errorf("cannot set %s: %w", x.name, values.ErrMayBeString)
	case expr.IsShape(to.Type) && len(values.PointerWords(x.image().Program, to.Type, values.MaxNew)) > 0 && strings.TrimSpace(value) != "nil":
		return x.missingValue("the type of "+x.name, errOptimised)
	}
	source, from, err := x.evaluate(value, to.Type)
	if err != nil {
		return err
	}
	if name := cmp.Or(e.FirstInferred(), source.FirstInferred()); name != "" {
		return fmt.Errorf("%s cannot be set here, since lull can only infer where the optimised code keeps %s: %s", x.name, name, x.frames[0].advice())
	}
	assignment, err := values.Assign(x, to, from)
	if errors.Is(err, errOptimised) {
		return x.missingValue(value, errOptimised)
	} else if err != nil {
		return fmt.Errorf("cannot set %s to %s: %w", x.name, value, err)
	}
	if len(assignment.Shaded) > 0 {
		if x.change.Writes, err = values.Barrier(x.image(), assignment.Shaded, x.usesBuffer); err != nil {
			return err
		}
	}
	x.change.Kept = assignment.Kept
	return x.store(to, assignment.Value)
}

// missingValue also serves a scope with no frame, in which a global may be of generic code.
func (x *setter) missingValue(name string, why error) error {
	if len(x.frames) == 0 {
		return fmt.Errorf("%s is %w", name, why)
	}
	return x.frames[0].missingValue(name, why)
}

// Region implements values.Space.
func (x *setter) Region(addr uint64) (values.Region, error) {
	state, err := x.heap.stateOf(addr)
	if errors.Is(err, image.ErrNotCaptured) { // a checkpoint has one stack, and none of the collector's records
		switch err = nil; {
		case x.lifetimes != nil && x.lifetimes.owner.Stack.Contains(addr):
			state = inStack
		case addr != 0 && !x.IsInBinary(addr):
			state = survivor
		}
	}
	switch state {
	case outsideHeap:
		return values.Elsewhere, err
	case inStack:
		return values.Stack, err
	case free:
		return values.Freed, err
	}
	return values.Heap, err
}

// IsInBinary reports whether an address is that of a global or a constant.
func (x *setter) IsInBinary(addr uint64) bool {
	addr = x.mem.ToSymbols(addr)
	return x.mem.File.At(addr).Image.Contains(addr)
}

// Outlives implements values.Space. Only unoptimised code keeps each variable in a slot of its own.
func (x *setter) Outlives(variable, other uint64) bool {
	if len(x.frames) == 0 || x.frames[0].Compiled.Unit.Optimised {
		return false
	}
	own := variables.Span{Start: x.frames[0].SP, End: x.frames[0].CFA}
	if !own.Contains(variable) || !own.Contains(other) {
		return false
	}
	// Each turn of a loop has variables and objects of its own, but they all take the same slots.
	depth := x.depthOf(variable)
	return !x.tables.variables.IsInLoop(x.frames[0].withSource()) || depth > 0 && depth <= max(x.depthOf(other), 1)
}

// depthOf counts the blocks around the frame's variable that has an address. It is zero if no variable in scope has.
func (x *setter) depthOf(addr uint64) int {
	for _, b := range x.frames[0].bindings(func(b *binding) bool { return b.Found() && !b.Escaped }) {
		if start, ok := b.inOneSlot(); ok && addr-start < uint64(b.Type.Size()) {
			return max(b.Depth, 1)
		}
	}
	return 0
}

// usesBuffer reports whether a thread was frozen in a write barrier, with a register that points into a P.
func (x *setter) usesBuffer(start, end uint64) bool {
	signalStacks := x.signalStacks()
	return slices.ContainsFunc(x.threads, func(t target.Frozen) bool {
		regs := t.Registers
		if i := slices.IndexFunc(signalStacks, func(s stack.Span) bool { return s.Contains(regs.NextPush()) }); i >= 0 {
			var err error
			if regs, err = x.process.stacks(x.tables, x.mem).Interrupted(signalStacks[i]); err != nil {
				return true
			}
		} else if t.InKernel {
			return false
		}
		return slices.ContainsFunc(regs.General[:], variables.Span{Start: start, End: end}.Contains) && x.tables.touchesBuffer(x.mem.ToSymbols(regs.PC))
	})
}

func (x *setter) signalStacks() (stacks []stack.Span) {
	const maxThreads = 10_000
	m, err := x.image().Global("runtime.allm")
	for err == nil && len(stacks) < maxThreads {
		if m, err = m.Deref(); err == nil {
			stacks = append(stacks, x.process.stacks(x.tables, x.mem).SignalStack(m.Addr))
			m, err = m.Member("alllink")
		}
	}
	return stacks
}

// touchesBuffer reports whether a function has the barrier's code in it. All such code may call for the buffer to be emptied.
func (s *tables) touchesBuffer(pc uint64) bool {
	compiled := s.table.FuncAt(pc)
	if compiled == nil {
		return false
	}
	code := s.places.Machine.Code(compiled)
	return code == nil || strings.Contains(compiled.Name, "wbBuf") || slices.ContainsFunc(code, func(in machine.Instruction) bool { return strings.HasPrefix(in.Callee, "runtime.wbBufFlush") })
}

// store adds the writes that put bytes in a variable.
func (x *setter) store(to expr.Value, data target.Bytes) error {
	var own *binding
	var offset uint64
	for b, v := range x.located {
		if !b.Escaped && to.Addr-v.Addr < v.Size() {
			own, offset = b, to.Addr-v.Addr
		}
	}
	if why := x.missingFrom(to); why != nil {
		return x.missingValue(x.name, why)
	}
	if own == nil && expr.IsTemporary(to.Addr) && to.Size() > 0 {
		return fmt.Errorf("%s cannot be set here, since it is not known where the code keeps it", x.name)
	}
	if err := x.checkStack(to.Addr, own != nil); err != nil {
		return err
	}
	w := frameWriter{setter: x, own: own}
	if own != nil {
		w.assignment = variables.Assignment{Variable: own.Variable, Span: variables.Span{Start: offset, End: offset + to.Size()}, ChangesCode: changesCode(to, data)}
		w.isInHand = x.tables.variables.IsInHand(own.frame.withSource(), w.assignment)
	}
	if !expr.IsTemporary(to.Addr) {
		w.toMemory(to.Addr, data)
		return w.finish()
	}
	if own == nil {
		return w.finish()
	}
	for _, p := range x.tables.variables.WithSpills(own.frame.withSource(), own.Variable) {
		start, end := max(p.Start, offset), min(p.End, offset+to.Size())
		for j := 0; j < len(p.Cells) && start < end; j++ {
			if c, part := p.Cells[j], data.Part(start-offset, end-offset); c.Kind == machine.Slot {
				w.toMemory(own.frame.address(c)+start-p.Start, part)
			} else {
				w.toRegister(c, start-p.Start, part)
			}
		}
	}
	return w.finish()
}

// changesCode reports whether an assignment gives an interface another type, or a variable another function.
func changesCode(to expr.Value, data target.Bytes) bool {
	if _, isFunction := to.Type.Underlying().(*types.Signature); !isFunction && !types.IsInterface(to.Type) {
		return false
	}
	first, err := to.Word(0)
	return err != nil || first != binary.LittleEndian.Uint64(data.Data)
}

// missingFrom returns why a variable cannot be written whole. A slice needs no capacity that its code never uses.
func (x *setter) missingFrom(v expr.Value) error {
	size := v.Size()
	switch typ := v.Type.Underlying().(type) {
	case *types.Slice:
		size = 2 * wordSize
	case *types.Struct:
		for i := range typ.NumFields() {
			if err := x.missingFrom(v.Field(i)); err != nil {
				return err
			}
		}
		return nil
	}
	if why := v.Image.Hidden(v.Addr, size); !errors.Is(why, errStale) {
		return why
	}
	return nil
}

// checkStack refuses to write to a stack that the runtime is scanning or moving.
func (x *setter) checkStack(addr uint64, isLocal bool) error {
	if l := x.lifetimes; l != nil && l.owner.IsHeld && (isLocal || l.owner.Stack.Contains(addr)) {
		return errors.New("the collector was paused in that goroutine's stack: step, or pause again, and retry")
	}
	return nil
}
