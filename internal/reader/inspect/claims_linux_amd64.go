package inspect

import (
	"bytes"
	"slices"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
	"github.com/go-delve/delve/pkg/dwarf/leb128"
	"github.com/go-delve/delve/pkg/dwarf/op"
)

// A piece is a part of a variable, and the cells that hold it, the best first.
type piece struct {
	span  // of offsets in the variable
	cells []cell
}

func (p piece) size() int64 { return int64(p.end - p.start) }

// A claim is what the DWARF says of a variable for a range of addresses.
type claim struct {
	span
	pieces []piece
}

// readClaims parses a location list of the one form that Go's compiler writes.
func readClaims(list []byte, entry uint64, place func(expression []byte) []piece) (claims []claim) {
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
			pcs := span{entry + number(), entry + number()}
			if pieces := place(in.Next(int(number()))); pcs.start < pcs.end {
				claims = append(claims, claim{pcs, pieces})
			}
		default:
			return claims
		}
	}
}

// A shape is how a variable can be stored.
type shape struct {
	size uint64
	// words are the parts that the optimiser keeps apart, or nil if it stays whole.
	words []span
}

// place returns the pieces that a location expression can be trusted for.
//
// The optimiser leaves padding, and the words that it never needs, out of a
// location, so that later words seem to come earlier. Delve would show those in
// the wrong fields, and a word that it has no place for as zero.
func (s shape) place(expression []byte) (pieces []piece) {
	regs := op.DwarfRegisters{CFA: imaginedSP, FrameBase: imaginedSP}
	addr, parts, err := op.ExecuteStackProgram(regs, expression, wordSize, nil)
	if err != nil {
		return nil
	}
	if len(parts) <= 1 {
		if parts == nil {
			parts = []op.Piece{{Kind: op.AddrPiece, Val: uint64(addr)}}
		}
		if len(s.words) > 1 || parts[0].Kind == op.RegPiece && s.size > wordSize {
			return nil // one of its words, but which?
		}
		parts[0].Size = int(s.size)
	}
	var end uint64
	for _, part := range parts {
		p := piece{span: span{end, end + uint64(part.Size)}}
		switch part.Kind {
		case op.RegPiece:
			p.cells = []cell{{register, int64(part.Val)}}
		case op.AddrPiece:
			p.cells = []cell{{slot, int64(part.Val - imaginedSP)}}
		}
		pieces, end = append(pieces, p), p.end
	}
	if onlyPadding := s.words == nil && end <= s.size && s.size-end < wordSize; end != s.size && !onlyPadding {
		if !slices.EqualFunc(pieces, s.words, func(p piece, word span) bool { return p.size() == int64(word.end-word.start) }) {
			return nil
		}
		for i := range pieces {
			pieces[i].span = s.words[i]
		}
	}
	return slices.DeleteFunc(pieces, func(p piece) bool { return p.cells == nil })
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
