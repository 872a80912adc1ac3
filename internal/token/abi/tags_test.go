package abi

import "testing"

// The key and the message are the bytes 0 to 15, as in the reference implementation's vectors.
func TestSipHashHasItsKnownAnswer(t *testing.T) {
	const low, high = 0x0706050403020100, 0x0f0e0d0c0b0a0908
	if got := lullSipHash(LullTagKey{low, high}, low, high); got != 0x3f2acc7f57c29bdb {
		t.Errorf("got %#x", got)
	}
}

func TestMaskedTagsComeBackAndDoNotRepeat(t *testing.T) {
	key, ada, seen := LullTagKey{1, 2}, LullTagOf("ada"), map[uint32]bool{}
	for call := range uint64(1000) {
		link := LullLink{7, call}
		masked := key.Mask(ada, link)
		if seen[masked] || masked == ada || key.Mask(masked, link) != ada || (LullTagKey{1, 3}).Mask(masked, link) == ada {
			t.Fatalf("call %d has the tag %#x", call, masked)
		}
		seen[masked] = true
		if pad := masked ^ ada; key.Mask(key.Mask(pad, link), link) != pad || key.Mask(0, link) != 0 || (LullTagKey{}).Mask(ada, link) != 0 {
			t.Fatalf("call %d loses a tag, or makes one up", call)
		}
	}
}
