package variables

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/leb128"
	"github.com/go-delve/delve/pkg/dwarf/op"

	"lull.example/lull/internal/reader/machine"
	"lull.example/lull/internal/reader/stack"
)

// A Piece is a part of a variable, and the cells that hold it, the best first.
type Piece struct {
	Span  // of offsets in the variable
	Cells []machine.Cell
}

// Size is in bytes.
func (p Piece) Size() int64 { return int64(p.End - p.Start) }

// A Span is a range of offsets or addresses, without its end.
type Span struct{ Start, End uint64 }

// Contains reports whether an offset or an address is in the span.
func (s Span) Contains(at uint64) bool { return s.Start <= at && at < s.End }

// Overlaps reports whether two spans have a byte in common.
func (s Span) Overlaps(t Span) bool { return s.Start < t.End && t.Start < s.End }

// A claim is what the DWARF says of a variable for a range of addresses.
type claim struct {
	Span
	pieces []Piece
}

// readClaims parses a location list of the one form that Go's compiler writes.
func readClaims(list []byte, entry uint64, place func(expression []byte) []Piece) (claims []claim) {
	const baseAddress, offsetPair = 1, 4
	in := bytes.NewBuffer(list)
	number := func() uint64 {
		n, _ := leb128.DecodeUnsigned(in)
		return n
	}
	for {
		switch kind, _ := in.ReadByte(); kind {
		case baseAddress: // always the function's entry
			number()
		case offsetPair:
			pcs := Span{entry + number(), entry + number()}
			if pieces := place(in.Next(int(number()))); pcs.Start < pcs.End {
				claims = append(claims, claim{pcs, pieces})
			}
		default:
			return claims
		}
	}
}

// readOlderClaims is readClaims for DWARF 4, which Go writes under GOEXPERIMENT=nodwarf5.
func readOlderClaims(list []byte, entry uint64, place func(expression []byte) []Piece) (claims []claim) {
	const baseAddress, lengthSize = math.MaxUint64, 2
	for in := bytes.NewBuffer(list); in.Len() >= 2*wordSize+lengthSize; {
		start, end := binary.LittleEndian.Uint64(in.Next(wordSize)), binary.LittleEndian.Uint64(in.Next(wordSize))
		if start == 0 && end == 0 {
			break
		}
		if start == baseAddress { // always the function's entry
			continue
		}
		expression := in.Next(int(binary.LittleEndian.Uint16(in.Next(lengthSize))))
		if start < end {
			claims = append(claims, claim{Span{entry + start, entry + end}, place(expression)})
		}
	}
	return claims
}

// A shape is how a variable can be stored.
type shape struct {
	size uint64
	// words are the parts that the optimiser keeps apart, or nil if it stays whole.
	words []Span
	// fields are the parts in which registers pass it, even if it stays whole.
	fields []Span
}

// place returns the pieces that a location expression can be trusted for.
//
// The optimiser leaves padding, and the words that it never needs, out of a
// location, so that later words seem to come earlier. Delve would show those in
// the wrong fields, and a word that it has no place for as zero.
func (s shape) place(expression []byte) (pieces []Piece) {
	regs := op.DwarfRegisters{CFA: stack.ImaginedSP, FrameBase: stack.ImaginedSP}
	addr, parts, err := op.ExecuteStackProgram(regs, expression, wordSize, nil)
	if err != nil {
		return nil
	}
	if len(parts) <= 1 {
		if parts == nil {
			parts = []op.Piece{{Kind: op.AddrPiece, Val: uint64(addr)}}
		}
		if len(s.words) > 1 || parts[0].Kind == op.RegPiece && (s.size > wordSize || len(s.fields) > 1) {
			return nil // one of its words, but which?
		}
		parts[0].Size = int(s.size)
	}
	var end uint64
	for _, part := range parts {
		p := Piece{Span: Span{end, end + uint64(part.Size)}}
		switch part.Kind {
		case op.RegPiece:
			p.Cells = []machine.Cell{{Kind: machine.Register, At: int64(part.Val)}}
		case op.AddrPiece:
			p.Cells = []machine.Cell{{Kind: machine.Slot, At: int64(part.Val - stack.ImaginedSP)}}
		}
		pieces, end = append(pieces, p), p.End
	}
	isNowhere := func(p Piece) bool { return p.Cells == nil }
	if len(pieces) > 1 && !s.layOut(pieces) {
		// Unoptimised code has a piece for the padding between fields, and none for that at the end.
		if pieces = slices.DeleteFunc(pieces, isNowhere); !s.layOut(pieces) && end != s.size {
			return nil
		}
	}
	return slices.DeleteFunc(pieces, isNowhere)
}

// layOut gives pieces the offsets of the fields, if there is one for each.
func (s shape) layOut(pieces []Piece) bool {
	if !slices.EqualFunc(pieces, s.fields, func(p Piece, field Span) bool { return p.Size() == int64(field.End-field.Start) }) {
		return false
	}
	for i := range pieces {
		pieces[i].Span = s.fields[i]
	}
	return true
}

// splitWords returns the parts that the compiler can split a type into, or nil
// if it keeps the type whole.
func splitWords(typ godwarf.Type, offset uint64) (words []Span) {
	const maxSplitSize, maxSplitFields = 4 * wordSize, 4
	if typ.Size() > maxSplitSize {
		return nil
	}
	switch typ := underlying(typ).(type) {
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
	return fieldsOf(typ, offset)
}

// fieldsOf returns the numbers and pointers that a type is made of, and so none of its padding. Of an array it takes only the two ends.
func fieldsOf(typ godwarf.Type, offset uint64) (fields []Span) {
	size := uint64(typ.Size())
	step := size
	switch typ := underlying(typ).(type) {
	case *godwarf.StringType, *godwarf.SliceType, *godwarf.InterfaceType:
		step = wordSize
	case *godwarf.ComplexType:
		step = size / 2
	case *godwarf.ArrayType:
		if typ.Count > 0 {
			fields = fieldsOf(typ.Type, offset)
		}
		if typ.Count > 1 {
			fields = append(fields, fieldsOf(typ.Type, offset+size-size/uint64(typ.Count))...)
		}
		return fields
	case *godwarf.StructType:
		for _, field := range typ.Field {
			fields = append(fields, fieldsOf(field.Type, offset+uint64(field.ByteOffset))...)
		}
		return fields
	}
	for at := offset; at < offset+size; at += step {
		fields = append(fields, Span{at, at + step})
	}
	return fields
}
