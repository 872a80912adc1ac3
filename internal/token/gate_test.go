package token

import (
	"maps"
	"math/rand/v2"
	"testing"

	"lull.example/lull/internal/token/abi"
)

func TestAGateHasJustItsKeysAndNoneMoves(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var old []uint64
	for range 500 {
		keys := Gated{}
		for range random.IntN(12) {
			keys[Selector{Owner: 1 + Tag(random.IntN(8)), Trace: TraceID{0, random.Uint64N(3)}}.GateKey()] = random.IntN(2) == 0
		}
		entries, got := placeKeys(old, keys), Gated{}
		for _, entry := range entries {
			got[GateKey(entry&^abi.LullEarlyKey)] = entry&abi.LullEarlyKey == 0
		}
		if delete(got, 0); !maps.Equal(got, keys) || len(entries) > 10 {
			t.Fatalf("%x has not just the keys %v", entries, keys)
		}
		for i, entry := range old {
			if _, stays := keys[GateKey(entry&^abi.LullEarlyKey)]; stays && entries[i]|abi.LullEarlyKey != entry|abi.LullEarlyKey {
				t.Fatalf("a key has moved from %x to %x", old, entries)
			}
		}
		old = entries
	}
}
