package image

import (
	"encoding/binary"
	"slices"

	"lull.example/lull/internal/base/keyhash"
	"lull.example/lull/internal/inject/trap/cond"
)

// Needs say where a logpoint's message or a condition looks outside its frame, so that a
// host with no debug information can copy that. One entry of a huge map costs a few reads.
type Needs struct {
	Values []Need        `json:"values,omitempty"`
	Seeds  keyhash.Seeds `json:"seeds,omitzero"` // in the file
}

// MaxNeeds is the most Values.
const MaxNeeds = 64

// A Need is a value, and all that it reaches. Its Type is like a Root's, or 0.
type Need struct {
	Addr *cond.Expr `json:"addr"`
	Size uint64     `json:"size"`
	Type uint32     `json:"type,omitempty"`
}

// StringHasher stands for a map's hasher in a Need, if its keys are strings. Given several, it hashes their sum.
func StringHasher() *cond.Expr { return cond.Const(0) }

// PlainHasher is StringHasher for keys that are compared as bytes.
func PlainHasher(size uint64) *cond.Expr { return cond.Const(size) }

// BytesHasher is PlainHasher with none of the special cases of keyhash's Plain.
func BytesHasher(size uint64) *cond.Expr { return cond.Const(size | otherHash) }

// PointedHasher is PlainHasher for bytes that are given as a string is.
func PointedHasher() *cond.Expr { return cond.Const(otherHash) }

// otherHash, in a hasher, exchanges keyhash's Plain and Bytes.
const otherHash = 1 << 32

// Find works out where the values are at a hit. All that it reads on the way must be copied too.
// A value that cannot be found is left out, as the expression will fail there in the same way.
func (n Needs) Find(machine cond.Machine) (found []Global) {
	read := func(buf []byte, addr uint64) error {
		_, err := machine.Memory.ReadAt(buf, int64(addr))
		return err
	}
	if len(n.Values) == 0 {
		return nil
	}
	hasher, errSeeds := keyhash.New(n.Seeds, machine.Bias, read)
	machine.Hash = func(kind, seed uint64, key []uint64, load func(addr, size uint64) (uint64, error)) (uint64, error) {
		const maxKey = 1 << 16
		var data []byte
		size, hash := kind&^otherHash, hasher.Bytes
		if (size > 0) != (kind&otherHash != 0) {
			hash = hasher.Plain
		}
		switch {
		case errSeeds != nil:
			return 0, errSeeds
		case size > 0:
			for _, word := range key {
				data = binary.LittleEndian.AppendUint64(data, word)
			}
			return hash(data[:min(size, uint64(len(data)))], seed), nil
		}
		for text := range slices.Chunk(key, 2) {
			if len(text) != 2 || text[1] > uint64(maxKey-len(data)) {
				return 0, cond.TooLong
			}
			for i := range text[1] {
				b, err := load(text[0]+i, 1)
				if err != nil {
					return 0, err
				}
				data = append(data, byte(b))
			}
		}
		return hash(data, seed), nil
	}
	for _, need := range n.Values {
		if addr, err := machine.Eval(need.Addr); err == nil && addr != 0 {
			found = append(found, Global{Addr: addr - machine.Bias, Size: need.Size, Type: need.Type})
		}
	}
	return found
}
