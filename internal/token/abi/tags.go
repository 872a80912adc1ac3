package abi

// LullTagOf hashes a user's name (FNV-1a). Only the empty name gives zero.
func LullTagOf(name string) uint32 {
	if name == "" {
		return 0
	}
	hash := uint32(2166136261)
	for i := 0; i < len(name); i++ {
		hash = (hash ^ uint32(name[i])) * 16777619
	}
	return max(hash, 1)
}

// A LullTagKey is a fleet's secret. A tag is a short hash of a name, so whoever saw one could guess the name.
type LullTagKey [2]uint64

// Mask hides a tag for one call, or shows a hidden one. No tag stays none, and with no key there is none.
func (key LullTagKey) Mask(tag uint32, call LullLink) uint32 {
	if tag == 0 || key == (LullTagKey{}) {
		return 0
	}
	// Zero is taken, so the tag that would give it goes as it is.
	if pad := uint32(lullSipHash(key, call.Incarnation, call.Call)); pad != tag {
		return tag ^ pad
	}
	return tag
}

// lullSipHash is SipHash-2-4 of two words. The runtime can import no library.
func lullSipHash(key LullTagKey, first, second uint64) uint64 {
	v0, v1, v2, v3 := key[0]^0x736f6d6570736575, key[1]^0x646f72616e646f6d, key[0]^0x6c7967656e657261, key[1]^0x7465646279746573
	rounds := func(count int) {
		for range count {
			v0, v2 = v0+v1, v2+v3
			v1, v3 = (v1<<13|v1>>51)^v0, (v3<<16|v3>>48)^v2
			v0, v2 = (v0<<32|v0>>32)+v3, v2+v1
			v1, v3 = (v1<<17|v1>>47)^v2, (v3<<21|v3>>43)^v0
			v2 = v2<<32 | v2>>32
		}
	}
	for _, word := range [...]uint64{first, second, 16 << 56} {
		v3 ^= word
		rounds(2)
		v0 ^= word
	}
	v2 ^= 0xff
	rounds(4)
	return v0 ^ v1 ^ v2 ^ v3
}
