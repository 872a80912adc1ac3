package inspect

import (
	"go/types"
	"math"
	"regexp"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/regnum"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/symbols"
	"lull.example/lull/internal/reader/variables"
)

// Generic code is shared by all types of one shape. Each call is passed a dictionary of
// its types, which the optimiser drops after its last use.

// dictionaryOf returns the address of a call's dictionary, or zero.
func (s *scope) dictionaryOf(f *frame) uint64 {
	if own := f.added(variables.DictionaryName, math.MaxInt); own != nil {
		if addr, err := s.place(own, types.Typ[types.Uintptr]).Uint(); err == nil {
			return addr
		}
	}
	if f.Func.Offset != f.Compiled.Offset {
		return 0
	}
	returnTo, err := s.mem.Word(f.CFA - wordSize)
	if err != nil {
		return 0
	}
	return s.dictionaryPassed(f.Compiled, returnTo)
}

// dictionaryPassed returns the address of the one that a call has in its code, or zero.
func (s *scope) dictionaryPassed(callee *symbols.Func, returnTo uint64) uint64 {
	caller := s.tables.table.FuncAt(returnTo - 1)
	if caller == nil {
		return 0
	}
	code := s.tables.places.Machine.Code(caller)
	if code == nil || code[code.Find(returnTo-1)].Callee != callee.Name {
		return 0
	}
	if addr := constantIn(code, dictionaryRegister(callee.Name), code.Find(returnTo-1)); addr != 0 {
		return s.mem.ToProcess(addr)
	}
	return 0
}

var pointerMethod = regexp.MustCompile(`\]\)\.[^.\]-]+$`)

// dictionaryRegister is the first argument's, after any receiver. It is unknown for a receiver that is not a pointer.
func dictionaryRegister(function string) machine.Cell {
	switch {
	case strings.HasSuffix(function, "]"):
		return machine.Cell{Kind: machine.Register, At: regnum.AMD64_Rax}
	case pointerMethod.MatchString(function):
		return machine.Cell{Kind: machine.Register, At: regnum.AMD64_Rbx}
	}
	return machine.Cell{}
}

// constantIn returns the address of a global that the code has just put in a register before an instruction, or zero.
func constantIn(c machine.Code, held machine.Cell, i int) uint64 {
	for first, _ := c.StraightFrom(i); i > first && held.Kind == machine.Register; i-- {
		if in := &c[i-1]; in.Writes(held, wordSize) && in.IsFixed {
			return in.Global
		} else if in.Writes(held, wordSize) {
			held = in.From
		}
	}
	return 0
}
