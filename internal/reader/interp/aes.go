package interp

import "math/bits"

// The parts of AES (FIPS 197) that the processor has instructions for. The process's maps were built with those, and its ciphers' keys expanded.

// timesTwo multiplies in AES's field.
func timesTwo(b byte) byte { return b<<1 ^ b>>7*0x1b }

// sbox is AES's substitution (5.1.1): a byte's inverse in the field, and then an affine map.
var sbox, inverseBox = func() (box, inverse [256]byte) {
	const order = 255
	var logarithm [256]int
	var power [order]byte // of 3, which generates the field
	for i, p := 0, byte(1); i < order; i, p = i+1, p^timesTwo(p) {
		power[i], logarithm[p] = p, i
	}
	for b := range box {
		v := power[(order-logarithm[b])%order] * byte(bit(b != 0))
		box[b] = v ^ bits.RotateLeft8(v, 1) ^ bits.RotateLeft8(v, 2) ^ bits.RotateLeft8(v, 3) ^ bits.RotateLeft8(v, 4) ^ 0x63
		inverse[box[b]] = byte(b)
	}
	return box, inverse
}()

// substitute replaces each byte, and turns each row to the left by its number times turns.
func substitute(state xmm, box *[256]byte, turns uint8) xmm {
	return lanes(1, func(i uint8) uint64 { return uint64(box[state.lane((i+4*turns*(i%4))%xmmBytes, 1)]) })
}

func mixColumns(state xmm) xmm {
	return lanes(4, func(i uint8) uint64 {
		column := uint32(state.lane(i, 4))
		doubled := column&0x7f7f7f7f<<1 ^ column>>7&0x01010101*0x1b
		return uint64(doubled ^ bits.RotateLeft32(doubled^column, -8) ^ bits.RotateLeft32(column, -16) ^ bits.RotateLeft32(column, -24))
	})
}

// unmixColumns uses the fact that mixing four times changes nothing.
func unmixColumns(state xmm) xmm { return mixColumns(mixColumns(mixColumns(state))) }

func assistKey(_, key xmm, round uint8) xmm {
	substituted := substitute(key, &sbox, 0)
	return lanes(4, func(i uint8) uint64 {
		word := uint32(substituted.lane(i|1, 4))
		if i%2 == 1 {
			word = bits.RotateLeft32(word, -8) ^ uint32(round)
		}
		return uint64(word)
	})
}
