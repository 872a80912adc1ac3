package variables

import (
	"strings"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
)

// Code may also have in hand what is outside its frame: fields, elements and globals. No list of their uses is to be had.

// RecentStores returns those that code may have made outside its frame since its last call. In place of a load
// from there, it may use what it stored: as a constant, from a copy, or in what it has worked out.
func (f *Finder) RecentStores(compiled *symbols.Func, pc uint64) (stores []Access) {
	fn := f.function(compiled)
	if fn == nil || fn.code == nil {
		return nil
	}
	// Unoptimised code from lull build loads each pointer afresh, so it cannot tell that two are the same.
	onlyGlobals := !fn.isOptimised() && fn.isKept(compiled)
	goal, n := fn.code.Find(pc), fn.number(wordSize, nil)
	for _, in := range fn.sinceLastCall(goal) {
		i := fn.code.Find(in.PC)
		if !in.Stores || fn.isBarrier(fn.blocks.Of[i]) || onlyGlobals && in.Global == 0 {
			continue
		}
		stores = append(stores, n.accessAt(in, i, goal))
	}
	return stores
}

// accessAt takes a numbering that may be nil.
func (n *numbering) accessAt(in *machine.Instruction, i, goal int) Access {
	hasChanged := func(c machine.Cell) bool {
		return c.Kind == machine.Register && (n == nil || n.before(i) == nil || n.before(goal) == nil || n.before(i)[c.At] != n.before(goal)[c.At])
	}
	return Access{in, hasChanged(in.Operand.Base) || hasChanged(in.Operand.Index)}
}

// RecentLoads returns the reads outside its frame that optimised code may have made since its last call. It may use what it
// read again, or what a comparison proved of it.
func (f *Finder) RecentLoads(pc uint64) (loads []Access) {
	fn := f.optimisedAt(pc)
	if fn == nil {
		return nil
	}
	goal, n := fn.code.Find(pc), fn.number(wordSize, nil)
	for _, in := range fn.sinceLastCall(goal) {
		i := fn.code.Find(in.PC)
		isNilCheck := in.SetsFlags && in.Size == 1 && strings.IndexByte(in.Comparison[:2], testByte) >= 0
		if (in.Operand != machine.Operand{} || in.Global != 0) && in.Size > 0 && !in.Operand.IsResult && !in.Stores && !isNilCheck && !fn.isBarrier(fn.blocks.Of[i]) {
			loads = append(loads, n.accessAt(in, i, goal))
		}
	}
	return loads
}

// testByte is the opcode of TESTB with a register, which follows any one prefix.
const testByte = 0x84

// LoadedCells returns those in which optimised code has what it has loaded from outside its frame since its
// last call. It may use them in place of that memory.
func (f *Finder) LoadedCells(pc uint64) (cells []machine.Cell) {
	fn := f.optimisedAt(pc)
	if fn == nil {
		return nil
	}
	goal, n := fn.code.Find(pc), fn.number(1, fn.allSlots(nil))
	if n == nil || n.before(goal) == nil {
		return nil
	}
	state := n.before(goal)
	for _, in := range fn.sinceLastCall(goal) {
		if in.Operand == (machine.Operand{}) || in.Operand.IsResult || in.To.Kind != machine.Register {
			continue
		}
		cells = append(cells, n.cellsOf(datum{int64(fn.code.Find(in.PC)), int32(in.To.At), produced}, state)...)
	}
	return cells
}
