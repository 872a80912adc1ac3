// Package keyhash repeats the Go runtime's hash of a map key's bytes on amd64, with
// another process's seeds, so that a key can be found in that process's maps.
package keyhash

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Seeds has the addresses of the runtime's variables that its hashes depend on. UsesAES is
// a bool, or from Go 1.28 the least size that is hashed with AES, which is 9 or else all ones.
type Seeds struct {
	_                           struct{} `cbor:",toarray"`
	UsesAES, Schedule, Fallback uint64
}

// A Hasher is one process's hash.
type Hasher struct {
	leastForAES int
	schedule    []byte
	fallback    [4]uint64 // for less than that
}

// New reads the seeds of a process, whose addresses are greater by shift.
func New(at Seeds, shift uint64, read func(buf []byte, addr uint64) error) (*Hasher, error) {
	h, data := &Hasher{schedule: make([]byte, 8*blockSize)}, make([]byte, 8*4)
	if err := read(data[:1], at.UsesAES+shift); err != nil {
		return nil, err
	}
	switch data[0] {
	case 0, math.MaxUint8:
		h.leastForAES = math.MaxInt
	case 1:
	default:
		h.leastForAES = int(data[0])
	}
	if h.leastForAES > 0 {
		if err := read(data, at.Fallback+shift); err != nil {
			return nil, err
		}
		for i := range h.fallback {
			h.fallback[i] = binary.LittleEndian.Uint64(data[8*i:])
		}
	}
	if h.leastForAES == math.MaxInt {
		return h, nil
	}
	return h, read(h.schedule, at.Schedule+shift)
}

// Bytes is runtime.memhash, as for a string.
func (h *Hasher) Bytes(data []byte, seed uint64) uint64 {
	if len(data) < h.leastForAES {
		return h.withoutAES(data, seed)
	}
	return h.withAES(data, seed)
}

// Plain is the hash of a type that is compared as bytes. Four and eight have their own.
func (h *Hasher) Plain(data []byte, seed uint64) uint64 {
	if len(data) < h.leastForAES || len(data) != 4 && len(data) != 8 {
		return h.Bytes(data, seed)
	}
	state := blockOf(append(binary.LittleEndian.AppendUint64(nil, seed), data...))
	for i := range 3 {
		state = state.round(blockOf(h.schedule[i*blockSize:]))
	}
	return state.low()
}

func (h *Hasher) withAES(data []byte, seed uint64) uint64 {
	size := len(data)
	start := blockOf(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, seed), lengthWord(size)))
	laneSeed := func(i int) block { return start.xor(blockOf(h.schedule[i*blockSize:])).scramble() }
	if size == 0 {
		return laneSeed(0).scramble().low()
	}
	lanes := min(1<<bits.Len(uint(size-1)/blockSize), 8)
	var sum block
	for i := range lanes {
		at := i * blockSize // half of the lanes cover the start, and half the end
		if lanes > 1 && (i >= lanes/2 || size > 8*blockSize) {
			at = size - (lanes-i)*blockSize
		}
		state := blockOf(data[at:]).xor(laneSeed(i))
		for turn := range (size - 1) / (8 * blockSize) {
			state = state.scramble().round(blockOf(data[(8*turn+i)*blockSize:]))
		}
		sum = sum.xor(state.scramble().scramble().scramble())
	}
	return sum.low()
}

// lengthWord is what the hash puts beside its seed: a length's low 16 bits, four times.
func lengthWord(size int) uint64 { return uint64(uint16(size)) * 0x0001_0001_0001_0001 }

func (h *Hasher) withoutAES(data []byte, seed uint64) uint64 {
	const m5 = 0x1d8e4e27c47d124f
	mix := func(a, b uint64) uint64 {
		high, low := bits.Mul64(a, b)
		return high ^ low
	}
	word := func(at int) uint64 { return binary.LittleEndian.Uint64(data[at:]) }
	size, key := len(data), h.fallback
	seed ^= key[0]
	var a, b uint64
	switch {
	case size == 0:
		return seed
	case size < 4:
		a = uint64(data[0]) | uint64(data[size/2])<<8 | uint64(data[size-1])<<16
	case size < 8:
		a, b = uint64(binary.LittleEndian.Uint32(data)), uint64(binary.LittleEndian.Uint32(data[size-4:]))
	case size <= 16:
		a, b = word(0), word(size-8)
	default:
		at, second, third := 0, seed, seed
		for ; size-at > 48; at += 48 {
			seed = mix(word(at)^key[1], word(at+8)^seed)
			second = mix(word(at+16)^key[2], word(at+24)^second)
			third = mix(word(at+32)^key[3], word(at+40)^third)
		}
		for seed ^= second ^ third; size-at > 16; at += 16 {
			seed = mix(word(at)^key[1], word(at+8)^seed)
		}
		a, b = word(size-16), word(size-8)
	}
	return mix(m5^uint64(size), mix(a^key[1], b^seed))
}

const blockSize = 16

// A block is the state of AES. crypto/aes does not offer single rounds.
type block [blockSize]byte

func blockOf(data []byte) (b block) {
	copy(b[:], data)
	return b
}

func (b block) low() uint64 { return binary.LittleEndian.Uint64(b[:]) }

func (b block) xor(other block) block {
	for i := range b {
		b[i] ^= other[i]
	}
	return b
}

func (b block) scramble() block { return b.round(b) }

// round is the instruction AESENC.
func (b block) round(key block) (out block) {
	for column := range 4 {
		var in [4]byte
		for row := range in {
			in[row] = substitutes[b[(column+row)%4*4+row]]
		}
		for row := range in {
			out[column*4+row] = double(in[row]^in[(row+1)%4]) ^ in[(row+1)%4] ^ in[(row+2)%4] ^ in[(row+3)%4]
		}
	}
	return out.xor(key)
}

func double(b byte) byte { return b<<1 ^ b>>7*0x1b }

// substitutes is AES's S-box: an affine map of each byte's inverse.
var substitutes = func() (box [256]byte) {
	var powers [255]byte // of 3, which generates the field
	for i, p := 0, byte(1); i < len(powers); i, p = i+1, p^double(p) {
		powers[i] = p
	}
	box[0] = 0x63
	for i, p := range powers {
		q := powers[(255-i)%255]
		box[p] = q ^ bits.RotateLeft8(q, 1) ^ bits.RotateLeft8(q, 2) ^ bits.RotateLeft8(q, 3) ^ bits.RotateLeft8(q, 4) ^ 0x63
	}
	return box
}()
