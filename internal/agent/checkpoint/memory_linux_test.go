package checkpoint

import (
	"encoding/binary"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image"
)

// A writer counts up in two words that are far apart, the first before the second. No moment has the second ahead, or behind by two.
func TestWordsThatACopyTrustsAreOfOneMoment(t *testing.T) {
	const size = 1 << 20
	mapped := must.Get(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	first, second := (*atomic.Uint64)(unsafe.Pointer(&mapped[0])), (*atomic.Uint64)(unsafe.Pointer(&mapped[size-wordSize]))
	whole, unmapped := image.Range{Addr: uint64(uintptr(unsafe.Pointer(first))), Size: size}, image.Range{Addr: 4096, Size: blockSize}
	process := must.Get(os.Open("/proc/self/mem"))
	defer process.Close()
	for turn := range 200 {
		done := make(chan bool)
		go func() {
			defer close(done)
			for range turn * 200 {
				second.Store(first.Add(1))
			}
		}()
		m := copyAtOnce(os.Getpid(), process, []image.Range{unmapped, whole})
		if <-done; !slices.Equal(m.Ranges, []image.Range{whole}) {
			t.Fatalf("it has copied %v", m.Ranges)
		}
		if a, b := binary.LittleEndian.Uint64(m.Bytes), binary.LittleEndian.Uint64(m.Bytes[size-wordSize:]); len(m.Changed) == 0 && a-b > 1 {
			t.Fatalf("it trusts %d and %d", a, b)
		}
	}
}
