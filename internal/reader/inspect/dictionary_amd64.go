package inspect

import (
	"go/types"
	"math"
	"slices"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
	"lull.example/lull/internal/reader/variables"
)

// Generic code is shared by all types of one shape. Each call is passed a dictionary of
// its types, which the optimiser drops after its last use.

// dictionaryOf returns the address of a call's dictionary, or zero.
func (s *scope) dictionaryOf(f *frame) uint64 {
	const maxCallers = 16
	return s.dictionaryWithin(f, maxCallers)
}

// dictionaryWithin asks a number of callers at most. Generic code passes on a part of its own dictionary.
func (s *scope) dictionaryWithin(f *frame, callers int) uint64 {
	if own := f.added(variables.DictionaryName, math.MaxInt); own != nil {
		if addr, err := s.place(own, types.Typ[types.Uintptr]).Uint(); err == nil {
			return addr
		}
	}
	if f.Func.Offset != f.Compiled.Offset || callers == 0 {
		return 0
	}
	returnTo, err := s.mem.Word(f.CFA - wordSize)
	caller := s.tables.table.FuncAt(returnTo - 1)
	if err != nil || caller == nil {
		return 0
	}
	code, held := s.tables.places.Machine.Code(caller), s.tables.variables.DictionaryRegister(f.Compiled)
	if code == nil || code[code.Find(returnTo-1)].Callee != f.Compiled.Name || held.Kind != machine.Register {
		return 0
	}
	frames := stack.FramesAt(s.tables.table, returnTo-1)
	outer := frames[len(frames)-1]
	outer.PC, outer.SP, outer.CFA = returnTo, f.CFA, f.CFA+outer.CFA-outer.SP
	return s.constantIn(s.process.newScope(s.tables, outer).frames[0], held, code.Find(returnTo-1), callers-1)
}

// constantIn returns what the code has just put in a cell before an instruction, or zero. That must be
// the address of a global, the function's own dictionary, a word that a slot still has, or a constant word that one of those leads to.
func (s *scope) constantIn(f *frame, held machine.Cell, i, callers int) uint64 {
	c, own := s.tables.places.Machine.Code(f.Compiled), s.tables.variables.DictionaryRegister(f.Compiled)
	if own.Kind == machine.Register && c.HoldsArgument(held, own, i) {
		if addr := s.dictionaryWithin(f, callers); addr != 0 {
			return addr
		}
	}
	for first, _ := c.StraightFrom(i); i > first && held.Kind == machine.Register; i-- {
		switch in := &c[i-1]; {
		case !in.Writes(held, wordSize):
		case in.To != held:
			return 0
		case in.IsFixed && in.Global != 0:
			return s.mem.ToProcess(in.Global)
		case in.Operand.IsLoaded && in.Operand.Index == machine.Cell{}:
			addr := s.constantIn(f, in.Operand.Base, i-1, callers) + uint64(in.Operand.Offset)
			if word, err := s.image().Word(addr); err == nil && s.mem.File.IsConstant(s.mem.ToSymbols(addr)) {
				return word
			}
			return 0
		case in.From.Kind == machine.Slot: // where a literal keeps the dictionary that its closure has
			word, err := s.image().Word(f.address(in.From))
			if err != nil || slices.ContainsFunc(c[i:c.Find(f.At)], func(later machine.Instruction) bool { return later.Writes(in.From, wordSize) }) {
				return 0
			}
			return word
		default:
			held = in.From
		}
	}
	return 0
}
