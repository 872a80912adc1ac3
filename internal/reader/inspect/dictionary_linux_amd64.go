package inspect

import (
	"go/types"
	"math"
	"regexp"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/regnum"
)

// Generic code is shared by all types of one shape. Each call is passed a dictionary of
// its types, which the optimiser drops after its last use.

// dictionaryOf returns the address of a call's dictionary, or zero.
func (s *scope) dictionaryOf(f *frame) uint64 {
	if own := f.added(dictionaryName, math.MaxInt); own != nil {
		if addr, err := s.place(own, types.Typ[types.Uintptr]).Uint(); err == nil {
			return addr
		}
	}
	if instanceOf(f.Fn) != instanceOf(f.compiled) {
		return 0
	}
	returnTo, err := s.mem.word(uint64(f.Regs.CFA) - wordSize)
	caller := s.symbols.info.PCToFunc(returnTo - 1)
	if err != nil || caller == nil {
		return 0
	}
	fn, err := s.symbols.analyse(caller)
	if err != nil || fn.code == nil || fn.code[fn.code.find(returnTo-1)].callee != f.compiled.Name {
		return 0
	}
	if addr := fn.code.constantIn(dictionaryRegister(f.compiled.Name), fn.code.find(returnTo-1)); addr != 0 {
		return s.mem.toProcess(addr)
	}
	return 0
}

var pointerMethod = regexp.MustCompile(`\]\)\.[^.\]-]+$`)

// dictionaryRegister is the first argument's, after any receiver. It is unknown for a receiver that is not a pointer.
func dictionaryRegister(function string) cell {
	switch {
	case strings.HasSuffix(function, "]"):
		return cell{register, regnum.AMD64_Rax}
	case pointerMethod.MatchString(function):
		return cell{register, regnum.AMD64_Rbx}
	}
	return cell{}
}

// constantIn returns the address of a global that the code has just put in a register before an instruction, or zero.
func (c code) constantIn(held cell, i int) uint64 {
	for first, _ := c.straightFrom(i); i > first && held.kind == register; i-- {
		if in := &c[i-1]; in.writes(held, wordSize) && in.isFixed {
			return in.global
		} else if in.writes(held, wordSize) {
			held = in.from
		}
	}
	return 0
}
