package passlog

import (
	"maps"
	"testing"
)

func someChanges() *Log {
	l := Replay(nil)
	for number := range uint64(1000) {
		l.Wait(Key{1 << 47, 3 * number}, 1, 0)
	}
	l.Log(Key{1 << 47, 3}, 1, Write{Run: 1 << 62, First: 4, Last: 9})
	l.End(Key{1 << 47, 6})
	l.Offer(Key{1 << 47, 0})
	return l
}

func TestFramesGiveTheLogAgainInAByteForEachPass(t *testing.T) {
	l := someChanges()
	for _, frames := range [][]byte{l.Unwritten(), l.Compacted()} {
		if !maps.Equal(Replay(frames).records, l.records) || len(frames) > 1200 {
			t.Errorf("%d bytes give %d records of %d", len(frames), Replay(frames).Len(), l.Len())
		}
	}
}

func TestAnIDGivesItsKey(t *testing.T) {
	if key := (Key{0xabc, 17}); key.ID() != "000000000abc-17" || KeyOf(key.ID()) != key || KeyOf("run") != (Key{}) {
		t.Errorf("%v has the id %s", key, key.ID())
	}
}

func FuzzReplay(f *testing.F) {
	f.Add(someChanges().Unwritten())
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, frames []byte) {
		l := Replay(frames)
		l.replay(frames) // since few inputs have right checksums
		if again := Replay(l.Compacted()); !maps.Equal(again.records, l.records) || !maps.Equal(again.Gaps(), l.Gaps()) {
			t.Errorf("%v became %v", l.records, again.records)
		}
	})
}
