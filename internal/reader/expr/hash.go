package expr

import (
	"encoding/binary"
	"go/types"
	"math/bits"
)

// A hasher repeats the runtime's hashes of keys, with a process's own seeds.
type hasher struct {
	im       *Image
	schedule []byte    // for AES; nil if the process does not use that
	fallback [4]uint64 // otherwise
}

// The runtime's seeds moved to another package in Go 1.27.
var (
	usesAES     = []string{"runtime.useAeshash", "internal/runtime/maps.UseAeshash"}
	aesSchedule = []string{"runtime.aeskeysched", "internal/runtime/maps.aeskeysched"}
	fallbackKey = []string{"runtime.hashkey", "internal/runtime/maps.hashkey"}
)

func (im *Image) newHasher() (*hasher, error) {
	flag, errFlag := im.Global(usesAES...)
	schedule, errSchedule := im.Global(aesSchedule...)
	key, errKey := im.Global(fallbackKey...)
	h, r := &hasher{im: im}, reading{im, firstError(errFlag, errSchedule, errKey)}
	if r.number(flag.Addr, 1) != 0 {
		h.schedule = make([]byte, 8*blockSize)
		return h, im.Read(h.schedule, schedule.Addr)
	}
	for i := range h.fallback {
		h.fallback[i] = r.word(key.Addr + uint64(i)*wordSize)
	}
	return h, r.err
}

// key hashes as the function that the compiler makes for a map's key type does.
func (h *hasher) key(v Value, seed uint64) (_ uint64, err error) {
	if h.im.isAtLeast("go1.27") {
		runs := runHasher{hasher: h, seed: seed}
		runs.add(v)
		runs.flush()
		return runs.seed, runs.err
	}
	structure, isStruct := v.Type.Underlying().(*types.Struct)
	switch {
	case v.Size() == 0:
		return seed, nil
	case h.im.isPlain(v.Type) || !isStruct && !is[*types.Array](v.Type.Underlying()):
		return h.value(v, seed)
	case !isStruct:
		for part := range v.parts {
			if seed, err = h.key(part, seed); err != nil {
				return 0, err
			}
		}
		return seed, nil
	}
	isPlain := func(i int) bool { return structure.Field(i).Name() != "_" && h.im.isPlain(structure.Field(i).Type()) }
	for i := 0; i < structure.NumFields() && err == nil; i++ {
		switch field := v.Field(i); {
		case isPlain(i): // with those that follow it closely
			end := field.Addr + field.Size()
			for ; i+1 < structure.NumFields() && isPlain(i+1) && v.Field(i+1).Addr == end; i++ {
				end += v.Field(i + 1).Size()
			}
			seed, err = h.memory(field.Addr, end-field.Addr, seed, false)
		case structure.Field(i).Name() != "_":
			seed, err = h.key(field, seed)
		}
	}
	return seed, err
}

// A runHasher hashes a key as Go 1.27 does: all plain bytes that touch are one run.
type runHasher struct {
	*hasher
	seed, start, size uint64
	err               error
}

func (r *runHasher) flush() {
	if r.size > 0 && r.err == nil {
		r.seed, r.err = r.memory(r.start, r.size, r.seed, true)
	}
	r.size = 0
}

func (r *runHasher) add(v Value) {
	switch typ := v.Type.Underlying(); {
	case v.Size() == 0:
	case r.im.isPlain(typ):
		if r.size == 0 || r.start+r.size != v.Addr {
			r.flush()
			r.start = v.Addr
		}
		r.size += v.Size()
	case is[*types.Array](typ):
		r.addArray(v)
	case is[*types.Struct](typ):
		for part := range v.parts {
			r.add(part)
		}
	default:
		if r.flush(); r.err == nil {
			r.seed, r.err = r.value(v, r.seed)
		}
	}
}

// addArray follows the compiler's unrolling of its loop, which ends a run at each turn.
func (r *runHasher) addArray(v Value) {
	const unrolledBytes = 32
	first, count, _ := v.Elements()
	unroll := max(1, int64(unrolledBytes/first.Size()))
	for i := range count {
		if count >= 2*unroll && (count-i)%unroll == 0 {
			r.flush()
		}
		r.add(first.Next(i))
	}
	if count >= 2*unroll {
		r.flush()
	}
}

// value is runtime.typehash.
func (h *hasher) value(v Value, seed uint64) (_ uint64, err error) {
	const c0, c1 = 33054211828000289, 23344194077549503
	switch typ := v.Type.Underlying(); {
	case h.im.isPlain(typ):
		return h.memory(v.Addr, v.Size(), seed, true)
	case has(typ, types.IsString):
		first, count, err := v.Elements()
		if err != nil {
			return 0, err
		}
		return h.memory(first.Addr, uint64(count), seed, false)
	case has(typ, types.IsFloat):
		if f, err := v.Float(); f == 0 || err != nil {
			return c1 * (c0 ^ seed), err
		}
		return h.memory(v.Addr, v.Size(), seed, false)
	case has(typ, types.IsComplex):
		if seed, err = h.value(v.half(0), seed); err != nil {
			return 0, err
		}
		return h.value(v.half(1), seed)
	case types.IsInterface(typ):
		inner, err := v.Dynamic()
		if err != nil || inner.Type == nil {
			return seed, err
		}
		hash, err := h.value(inner, seed^c0)
		return c1 * hash, err
	}
	for part := range v.parts {
		if seed, err = h.value(part, seed); err != nil {
			return 0, err
		}
	}
	return seed, nil
}

// memory is runtime.memhash or, if sized, its variant for four or eight bytes.
func (h *hasher) memory(addr, size, seed uint64, sized bool) (uint64, error) {
	if size > MaxTemporaries {
		return 0, errTooLarge
	}
	data := make([]byte, size)
	switch err := h.im.Read(data, addr); {
	case err != nil:
		return 0, err
	case h.schedule == nil:
		return h.withoutAES(data, seed), nil
	case sized && (size == 4 || size == wordSize):
		state := blockOf(append(binary.LittleEndian.AppendUint64(nil, seed), data...))
		for i := range 3 {
			state = state.round(blockOf(h.schedule[i*blockSize:]))
		}
		return state.low(), nil
	}
	return h.withAES(data, seed), nil
}

func (h *hasher) withAES(data []byte, seed uint64) uint64 {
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

func (h *hasher) withoutAES(data []byte, seed uint64) uint64 {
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
