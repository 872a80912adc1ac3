package inspect

import (
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/op"
	"github.com/go-delve/delve/pkg/proc"
)

// The optimiser splits a small value into its words, and keeps only those that
// it still needs. Delve shows the others as zero. The compiler also leaves
// padding and unused words out of a location, so that later words seem to come
// earlier. This file finds such holes, so that they show as unavailable.

var errOptimised = errors.New("optimised away")

const unoptimiseHint = "build with `lull build -gcflags='-N -l'` to keep every variable"

// unknownCap marks a slice whose capacity alone is missing.
const unknownCap = math.MinInt64

// A piece is a part of a variable, and where it is.
type piece struct {
	span // of offsets in the variable
	op.Piece
}

func (p piece) inMemory() bool { return p.Kind == op.AddrPiece }

// piecesOf returns the parts of a local variable that can be trusted. For one
// that has escaped to the heap, they are those of the pointer to it.
func piecesOf(scope *proc.EvalScope, v *proc.Variable) []piece {
	expression, fromList := locationOf(v)
	addr, parts, err := op.ExecuteStackProgram(scope.Regs, expression, wordSize, scope.Mem.ReadMemory)
	if err != nil {
		return nil
	}
	size, words := uint64(wordSize), []span{{0, wordSize}}
	if v.Flags&proc.VariableEscaped == 0 {
		size, words = uint64(v.RealType.Size()), splitWords(v.RealType, 0)
	}
	if len(parts) <= 1 {
		inRegister := len(parts) == 1 && parts[0].Kind == op.RegPiece
		if len(words) > 1 && (inRegister || fromList && isOptimised(scope.Fn)) {
			return nil // one of its words, but which?
		}
		if parts == nil {
			parts = []op.Piece{{Kind: op.AddrPiece, Val: uint64(addr)}}
		}
		parts[0].Size = int(size)
	}
	var pieces []piece
	var end uint64
	for _, part := range parts {
		pieces = append(pieces, piece{span{end, end + uint64(part.Size)}, part})
		end += uint64(part.Size)
	}
	if end != size {
		if len(pieces) != len(words) {
			return nil
		}
		for i := range pieces {
			if pieces[i].span != words[i] {
				pieces = pieces[:i]
				break
			}
		}
	}
	return slices.DeleteFunc(pieces, func(p piece) bool { return p.Kind == op.ImmPiece })
}

// splitWords returns the parts that the compiler can split a type into, or nil
// if it keeps the type whole.
func splitWords(typ godwarf.Type, offset uint64) (words []span) {
	const maxSplitSize, maxSplitFields = 4 * wordSize, 4
	size := uint64(typ.Size())
	if size > maxSplitSize {
		return nil
	}
	step := size
	switch typ := godwarf.ResolveTypedef(typ).(type) {
	case *godwarf.StringType, *godwarf.SliceType, *godwarf.InterfaceType:
		step = wordSize
	case *godwarf.ComplexType:
		step = size / 2
	case *godwarf.ArrayType:
		if typ.Count != 1 {
			return nil
		}
		return splitWords(typ.Type, offset)
	case *godwarf.StructType:
		for _, field := range typ.Field {
			more := splitWords(field.Type, offset+uint64(field.ByteOffset))
			if len(typ.Field) > maxSplitFields || more == nil && field.Type.Size() > 0 {
				return nil
			}
			words = append(words, more...)
		}
		return words
	}
	for at := offset; at < offset+size; at += step {
		words = append(words, span{at, at + step})
	}
	return words
}

// wordOf returns the word at an offset of a variable that is in the given pieces.
func (s *scope) wordOf(pieces []piece, offset uint64) (word uint64, ok bool) {
	for _, p := range pieces {
		switch {
		case !p.contains(offset):
		case p.inMemory():
			word, err := s.mem.word(p.Val + offset - p.start)
			return word, err == nil
		default:
			return s.Regs.Uint64Val(p.Val), s.Regs.Reg(p.Val) != nil
		}
	}
	return 0, false
}

// A hole is a range of a variable's addresses, as Delve sees them, that holds
// nothing of use.
type hole struct {
	span
	why error
}

type holes []hole

func (s *scope) holesOf(v *proc.Variable) (h holes) {
	if v.LocationExpr == nil || v.Addr == 0 {
		return nil
	}
	pieces, size := piecesOf(s.EvalScope, v), uint64(v.RealType.Size())
	stale := func(offset uint64) bool {
		if s.heap == nil {
			return false
		}
		pointer, ok := s.wordOf(pieces, offset)
		return ok && s.heap.isStale(pointer)
	}
	if v.Flags&proc.VariableEscaped != 0 {
		if stale(0) {
			return holes{{span{v.Addr, v.Addr + size}, errStale}}
		}
		return nil
	}
	var known uint64
	for _, p := range append(pieces, piece{span: span{size, size}}) {
		if p.start > known {
			h = append(h, hole{span{v.Addr + known, v.Addr + p.start}, errOptimised})
		}
		known = p.end
	}
	for _, offset := range pointerWords(v.RealType, 0) {
		if stale(offset) {
			h = append(h, hole{span{v.Addr + offset, v.Addr + offset + wordSize}, errStale})
		}
	}
	return h
}

// why returns the reason that some of a range is missing, or nil.
func (h holes) why(addr, size uint64) error {
	for _, hole := range h {
		if hole.overlaps(span{addr, addr + size}) {
			return hole.why
		}
	}
	return nil
}

func (h holes) overlap(addr, size uint64) bool { return h.why(addr, size) != nil }

// touch reports whether any of a value, padding apart, is missing.
func (h holes) touch(addr uint64, typ godwarf.Type) bool {
	if !h.overlap(addr, uint64(typ.Size())) {
		return false
	}
	if s, ok := godwarf.ResolveTypedef(typ).(*godwarf.StructType); ok {
		return slices.ContainsFunc(s.Field, func(f *godwarf.StructField) bool { return h.touch(addr+uint64(f.ByteOffset), f.Type) })
	}
	return true
}

func (h holes) onlyCap(v *proc.Variable) bool {
	return v.Kind == reflect.Slice && !h.overlap(v.Addr, 2*wordSize)
}

// mask marks what is missing from a loaded variable.
func (h holes) mask(v *proc.Variable) {
	switch {
	case v.RealType == nil || !h.touch(v.Addr, v.RealType):
	case h.onlyCap(v):
		v.Cap = unknownCap
	case v.Kind == reflect.Struct && v.Value == nil && len(v.Children) > 0 && !h.cover(v):
		for i := range v.Children {
			h.mask(&v.Children[i])
		}
	default:
		v.Unreadable = h.why(v.Addr, uint64(v.RealType.Size()))
	}
}

func (h holes) cover(v *proc.Variable) bool {
	return slices.ContainsFunc(h, func(s hole) bool { return s.start <= v.Addr && v.Addr+uint64(v.RealType.Size()) <= s.end })
}

// explain puts Delve's ways of saying that a value has no location into one.
func explain(err error) error {
	for _, sign := range []string{"loclist entry", "no location attribute", "empty OP stack", "from register", "read out of bounds", errOptimised.Error()} {
		if strings.Contains(err.Error(), sign) {
			return errOptimised
		}
	}
	return err
}
