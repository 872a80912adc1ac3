package expr

import (
	"go/types"

	"lull.example/lull/internal/base/goruntime"
	"lull.example/lull/internal/base/keyhash"
)

// A hasher repeats the runtime's hashes of keys of any type.
type hasher struct {
	*keyhash.Hasher
	im *Image
	// plan, if it is set, is told of each piece of a key at address zero, and nothing is read.
	plan func(keyPiece)
}

// A keyPiece is a string, a float, an interface or, with no type, a run of plain bytes.
type keyPiece struct {
	typ      types.Type
	at, size uint64
	sized    bool // see memory
}

// The runtime mixes these into the hashes of interfaces, and of floats that are zero.
const hashC0, hashC1 = 33054211828000289, 23344194077549503

// Seeds returns where the build's symbols have the seeds of its hashes.
func (p *Program) Seeds() keyhash.Seeds {
	find := func(name, fromGo127 string) uint64 {
		_, addr := p.build.Global("runtime." + name)
		_, moved := p.build.Global("internal/runtime/maps." + fromGo127)
		return max(addr, moved)
	}
	usesAES := max(find("useAeshash", "UseAeshash"), find("useAeshash", "MinAeshashSize"))
	return keyhash.Seeds{UsesAES: usesAES, Schedule: find("aeskeysched", "aeskeysched"), Fallback: find("hashkey", "hashkey")}
}

func (im *Image) newHasher() (*hasher, error) {
	_, inRuntime := im.build.Global("runtime.firstmoduledata")
	h, err := keyhash.New(im.Seeds(), im.toProcess(inRuntime)-inRuntime, im.Read)
	return &hasher{Hasher: h, im: im}, err
}

// key hashes as the function that the compiler makes for a map's key type does.
func (h *hasher) key(v Value, seed uint64) (_ uint64, err error) {
	if h.im.isAtLeast("go1.27") {
		runs := runHasher{hasher: h, seed: seed}
		runs.expand(v)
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

// add takes a part of the key. From Go 1.28, a large one is hashed by a function of its own.
func (r *runHasher) add(v Value) {
	const maxExpanded = 1 << 10 // types bigger than this we do not inline into an equality function
	apart := v.Size() > maxExpanded && !r.im.isPlain(v.Type) && r.im.isAtLeast("go1.28")
	if apart {
		r.flush()
		defer r.flush()
	}
	r.expand(v)
}

func (r *runHasher) expand(v Value) {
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
	switch typ := v.Type.Underlying(); {
	case h.im.isPlain(typ):
		return h.memory(v.Addr, v.Size(), seed, true)
	case h.plan != nil && (has(typ, types.IsString|types.IsFloat) || types.IsInterface(typ)):
		h.plan(keyPiece{typ: v.Type, at: v.Addr, size: v.Size()})
		return 0, nil
	case has(typ, types.IsString):
		first, count, err := v.Elements()
		if err != nil {
			return 0, err
		}
		return h.memory(first.Addr, uint64(count), seed, false)
	case has(typ, types.IsFloat):
		if f, err := v.Float(); f == 0 || err != nil {
			return hashC1 * (hashC0 ^ seed), err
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
		if h.im.isAtLeast("go1.28") {
			salt, err := h.typeHash(v)
			if err != nil {
				return 0, err
			}
			seed ^= salt
		}
		hash, err := h.value(inner, seed^hashC0)
		return hashC1 * hash, err
	}
	for part := range v.parts {
		if seed, err = h.value(part, seed); err != nil {
			return 0, err
		}
	}
	return seed, nil
}

// typeHash returns the hash that the compiler gave the type in an interface.
func (h *hasher) typeHash(v Value) (uint64, error) {
	typ, err := v.typeWord()
	if err != nil || IsTemporary(typ) { // no key has a type that the build lacks, so any hash will do
		return 0, err
	}
	return h.im.number(typ+goruntime.TypeHash, 4)
}

// memory is runtime.memhash or, if sized, its variant for four or eight bytes.
func (h *hasher) memory(addr, size, seed uint64, sized bool) (uint64, error) {
	if h.plan != nil {
		h.plan(keyPiece{at: addr, size: size, sized: sized})
		return 0, nil
	}
	if size > MaxTemporaries {
		return 0, errTooLarge
	}
	data := make([]byte, size)
	err := h.im.Read(data, addr)
	if sized {
		return h.Plain(data, seed), err
	}
	return h.Bytes(data, seed), err
}
