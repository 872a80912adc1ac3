package expr

import (
	"encoding/binary"
	"errors"
	"go/types"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"

	"lull.example/lull/internal/reader/interp"
)

// This is Go's internal ABI for amd64, as cmd/compile/abi-internal.md gives it.

// spillBytes is room for a callee to store all the arguments that it gets in registers.
const spillBytes = 512

type location uint8

const (
	onStack location = iota
	inInteger
	inFloat
)

// A piece is some bytes of an argument or a result, and where a call has them.
type piece struct {
	addr, size uint64
	location
	at uint64 // an offset in the stack, or the number of a register
}

func (p piece) registerIn(frame *interp.Frame) *uint64 {
	switch p.location {
	case inInteger:
		return &frame.Integers[p.at]
	case inFloat:
		return &frame.Floats[p.at]
	}
	return nil
}

// An assigner places a call's arguments, and then its results.
type assigner struct {
	stack  uint64
	used   [inFloat + 1]uint64 // registers
	pieces []piece
}

func (a *assigner) assign(list []Value) []piece {
	a.used, a.pieces = [len(a.used)]uint64{}, nil
	for _, v := range list {
		a.place(v)
	}
	a.stack = roundUp(a.stack, wordSize)
	return a.pieces
}

// place reports whether a value goes in registers.
func (a *assigner) place(v Value) bool {
	before := *a
	if v.Size() > 0 && a.inRegisters(v) {
		return true
	}
	*a = before
	at := roundUp(a.stack, v.Image.align(v.Type))
	a.stack = at + min(v.Size(), interp.MaxFrame+1)
	a.onStack(v, at)
	return false
}

// onStack goes by a struct's fields, since a frame may lack its padding.
func (a *assigner) onStack(v Value, at uint64) {
	structure, ok := v.Type.Underlying().(*types.Struct)
	if !ok {
		a.pieces = append(a.pieces, piece{v.Addr, v.Size(), onStack, at})
		return
	}
	for i := range structure.NumFields() {
		if field := v.Field(i); field.Size() > 0 && a.stack <= interp.MaxFrame {
			a.onStack(field, at+field.Addr-v.Addr)
		}
	}
}

// inRegisters reports false if the value does not fit.
func (a *assigner) inRegisters(v Value) bool {
	switch typ := v.Type.Underlying().(type) {
	case *types.Struct:
		for i := range typ.NumFields() {
			if !a.inRegisters(v.Field(i)) {
				return false
			}
		}
		return true
	case *types.Array:
		return typ.Len() == 0 || typ.Len() == 1 && a.inRegisters(v.As(typ.Elem()))
	}
	var frame interp.Frame
	kind, size, registers := inInteger, min(v.Size(), wordSize), len(frame.Integers)
	if has(v.Type, types.IsFloat|types.IsComplex) {
		kind, registers = inFloat, len(frame.Floats)
	}
	if has(v.Type, types.IsComplex) {
		size = v.Size() / 2
	}
	for offset := uint64(0); offset < v.Size(); offset += size {
		if a.used[kind] == uint64(registers) {
			return false
		}
		a.pieces = append(a.pieces, piece{v.Addr + offset, size, kind, a.used[kind]})
		a.used[kind]++
	}
	return true
}

// A Return is the moment just after a call.
type Return struct {
	// Integer and Float return the registers for results, in the order in which they are used.
	Integer, Float func(n uint64) uint64
	// SP is the stack pointer, and ArgumentBytes the room that the callee has above it.
	SP, ArgumentBytes uint64
}

// Returned returns the results of a function that has just returned. Those on the stack
// are hidden unless the types account for all of its room there, as the DWARF can lack parameters.
func (im *Image) Returned(fn *Function, at Return) []Value {
	blanks := func(entries []godwarf.Type) (list []Value) {
		for _, entry := range entries {
			list = append(list, im.At(im.TypeOf(entry), 0))
		}
		return list
	}
	var a assigner
	var spills uint64
	for _, param := range blanks(fn.Params) {
		if a.place(param) {
			spills = roundUp(spills, im.align(param.Type)) + param.Size()
		}
	}
	a.stack, a.used = roundUp(a.stack, wordSize), [len(a.used)]uint64{}
	results, pieces := blanks(fn.Results), [][]piece{}
	for _, result := range results {
		a.pieces = nil
		a.place(result)
		pieces = append(pieces, a.pieces)
	}
	isKnown := roundUp(a.stack, wordSize)+roundUp(spills, wordSize) == at.ArgumentBytes
	for i, result := range results {
		if len(pieces[i]) > 0 && pieces[i][0].location == onStack && isKnown {
			results[i] = im.At(result.Type, at.SP+pieces[i][0].at-pieces[i][0].addr)
			continue
		}
		data := make([]byte, min(result.Size(), spillBytes))
		isOnStack := false
		for _, p := range pieces[i] {
			switch p.location {
			case onStack:
				isOnStack = true
			case inInteger:
				copy(data[p.addr:][:p.size], binary.LittleEndian.AppendUint64(nil, at.Integer(p.at)))
			case inFloat:
				copy(data[p.addr:][:p.size], binary.LittleEndian.AppendUint64(nil, at.Float(p.at)))
			}
		}
		if results[i] = im.Temporary(result.Type, data); isOnStack {
			im.Hide(results[i].Addr, result.Size(), errResultPlace)
		}
	}
	return results
}

var errResultPlace = errors.New("the build does not say where it is")
