package trap

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"lull.example/lull/internal/base/must"
)

// The offsets are those that the last release's compiler gave. e2e/release has a test with its binary.
func TestLastReleasesFileIsConverted(t *testing.T) {
	t.Parallel()
	x := start(t)
	pc, original := x.symbol("main.work").Value, make([]byte, 1)
	must.Succeed(t, x.read(original, pc))
	must.Succeed(t, x.write([]byte{int3}, pc))
	f := must.Get(os.Create(filepath.Join(t.TempDir(), "old")))
	defer f.Close()
	const textBytes, ring, sites, index = 1000, 20480, 4214784, 80715776
	must.Succeed(t, f.Truncate(index+4*textBytes))
	for at, words := range map[int64][]uint64{
		0: {previousMagic, x.header.nonce, x.header.base, 0, textBytes}, 136: {1}, 208: {9, 7, 3},
		ring + 8*32: {8, 800, 4}, ring + 9*32: {9, 900, 5}, sites: {pc, 1, uint64(original[0])},
	} {
		must.Get(f.WriteAt(unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), 8*len(words)), at))
	}
	for range 2 { // the second agent finds it converted
		p := must.Get(Adopt(x.pid, f.Name()))
		hits := p.Hits(0)
		if len(hits) != 2 || hits[0] != (Hit{Seq: 8, Breakpoint: 4, Real: 800}) || hits[1] != (Hit{Seq: 9, Breakpoint: 5, Real: 900}) || p.Lost() != 3 {
			t.Errorf("the hits are %+v, and %d are lost", hits, p.Lost())
		}
		if err := p.Arm(Breakpoint{Places: x.entry("main.work")}); !errors.Is(err, ErrOutdated) || !p.Outdated() {
			t.Errorf("arming gave %v", err)
		}
		must.Succeed(t, p.Close())
	}
	if got := x.ask("work", 1, 1); got != "1" {
		t.Errorf("got %s", got)
	}
}
