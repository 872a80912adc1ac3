package spill

import (
	"bytes"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lull.example/lull/internal/base/must"
)

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	return data
}

func TestMovedBytesStayGoodUntilTheLastPointerGoes(t *testing.T) {
	const size = 8<<20 + 100
	dir := must.Get(os.MkdirTemp("/var/tmp", "spill")) // /tmp may be in memory
	defer os.Remove(dir)
	isMapped := func() bool { return strings.Contains(string(must.Get(os.ReadFile("/proc/self/maps"))), dir) }
	data, want := noise(size), noise(size)
	var reading sync.WaitGroup
	var isMoved atomic.Bool
	reading.Go(func() {
		for isLast := false; !isLast; {
			if isLast = isMoved.Load(); !bytes.Equal(data, want) {
				t.Error("a reader saw other bytes")
			}
		}
	})
	Release(must.Get(Move(data, dir)))
	isMoved.Store(true)
	reading.Wait()

	inner := data[1<<20:][:100]
	data = nil
	for range 3 {
		runtime.GC()
	}
	if !isMapped() || Bytes() != 8<<20 || !bytes.Equal(inner, want[1<<20:][:100]) {
		t.Errorf("with a pointer into it, %d bytes are in files", Bytes())
	}
	runtime.KeepAlive(inner)
	for Bytes() > 0 {
		runtime.GC()
	}
	if isMapped() {
		t.Error("the file outlives its bytes")
	}
}

func TestBytesStayInTheHeapIfNoFileCanBeMade(t *testing.T) {
	data := noise(1 << 20)
	if moved, err := Move(data, "/nowhere"); err == nil || moved != nil || !bytes.Equal(data, noise(1<<20)) {
		t.Errorf("%d bytes were moved: %v", len(moved), err)
	}
}
