package dump

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// A file is a snapshot's, in memory.
type file struct{ bytes []byte }

func (f *file) add(block []byte) snapshot.Block {
	f.bytes = append(f.bytes, block...)
	return snapshot.Block{Offset: int64(len(f.bytes) - len(block)), Size: int64(len(block))}
}

func (f *file) store(c *Copy, base snapshot.Block) snapshot.Block {
	defer c.Close()
	for i := range c.ChunkCount() {
		chunk, _ := c.Chunks(i, 1)
		c.Dump.Chunks = append(c.Dump.Chunks, f.add(snapshot.Compress(chunk)))
	}
	c.Base = base
	return f.add(snapshot.Pack(&c.Dump))
}

func (f *file) open(at snapshot.Block) *snapshot.Process {
	return must.Get(snapshot.File{ReaderAt: bytes.NewReader(f.bytes), Cache: new(snapshot.Cache)}.Open(at))
}

// area maps some memory that only the test writes, and returns this process as a source.
func area(t *testing.T, size int) (memory []byte, addr int64, self Source) {
	memory = must.Get(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	mem := must.Get(os.Open("/proc/self/mem"))
	t.Cleanup(func() { _ = errors.Join(unix.Munmap(memory), mem.Close()) })
	addr = int64(uintptr(unsafe.Pointer(&memory[0])))
	return memory, addr, Source{PID: os.Getpid(), Memory: mem, Roots: func() []image.Range { return []image.Range{{Addr: uint64(addr), Size: 8}} }}
}

// layoutOf wants only an area, since the rest of this process is not frozen.
func layoutOf(addr int64, size int) layout {
	l := must.Get(readLayout(os.Getpid()))
	all := l.wanted
	l.wanted, l.globals = nil, nil
	for _, r := range all {
		if start, end := max(r.Addr, uint64(addr)), min(r.End(), uint64(addr)+uint64(size)); start < end {
			l.wanted = add(l.wanted, image.Range{Addr: start, Size: end - start})
		}
	}
	return l
}

func TestEachStepReadsAsItWas(t *testing.T) {
	memory, addr, self := area(t, 1<<20)
	buffer, random := NewBuffer(4<<20), rand.New(rand.NewPCG(1, 1))
	var f file
	var last *Copy
	var states [][]byte
	blocks := []snapshot.Block{{}}
	for step := range 5 {
		for range 40 {
			memory[random.IntN(len(memory))] = byte(random.Uint32())
		}
		if step == 3 { // as the scavenger does
			must.Get(0, unix.Madvise(memory[:len(memory)/2], unix.MADV_DONTNEED))
		}
		last = must.Get(buffer.copyOf(self, layoutOf(addr, len(memory)), true, last))
		if step > 0 && len(last.Same) == 0 || last.Lacks != "" {
			t.Fatalf("step %d shares nothing with the last, or lacks %q", step, last.Lacks)
		}
		blocks, states = append(blocks, f.store(last, blocks[step])), append(states, slices.Clone(memory))
	}
	for step, want := range states {
		got := make([]byte, len(want)-2)
		if _, err := f.open(blocks[step+1]).ReadAt(got, addr+1); err != nil || !bytes.Equal(got, want[1:len(want)-1]) {
			t.Errorf("step %d differs (%v)", step, err)
		}
	}
	if _, err := f.open(blocks[1]).ReadAt(make([]byte, 1), 1<<12); !errors.Is(err, target.ErrUnmapped) {
		t.Errorf("unmapped memory gives %v", err)
	}
	if len(buffer.free)*snapshot.ChunkSize != len(buffer.memory) {
		t.Error("some of the buffer was not given back")
	}
}

func TestACopyWaitsForOneThatIsBeingFetched(t *testing.T) {
	memory, addr, self := area(t, 5<<20)
	for i := range memory {
		memory[i] = 7
	}
	buffer, l := NewBuffer(8<<20), layoutOf(addr, len(memory))
	first := must.Get(buffer.copyOf(self, l, false, nil))
	part := must.Get(buffer.copyOf(self, l, false, nil))
	if part.Close(); first.Lacks != "" || part.Lacks == "" {
		t.Fatalf("the first lacks %q, and the second %q", first.Lacks, part.Lacks)
	}
	first.Chunks(0, 1)
	time.AfterFunc(10*time.Millisecond, first.Close)
	if next := must.Get(buffer.copyOf(self, l, false, nil)); next.Lacks != "" {
		t.Errorf("the next lacks %q", next.Lacks)
	}
}

func TestAPartFollowsPointersAndNeverLies(t *testing.T) {
	memory, addr, self := area(t, 16<<20)
	for i := range memory {
		memory[i] = 7
	}
	const far = 9<<20 + 64
	*(*int64)(unsafe.Pointer(&memory[0])) = addr + far
	c := must.Get(NewBuffer(8<<20).copyOf(self, layoutOf(addr, len(memory)), false, nil))
	if c.Lacks == "" || c.Size() > 2<<20 {
		t.Fatalf("the copy has %d bytes, and lacks %q", c.Size(), c.Lacks)
	}
	var f file
	p, got, lacking := f.open(f.store(c, snapshot.Block{})), make([]byte, 1), 0
	for offset := int64(64); offset < int64(len(memory)); offset += snapshot.PageSize {
		if _, err := p.ReadAt(got, addr+offset); errors.Is(err, target.ErrNotCaptured) && offset != far {
			lacking++
		} else if err != nil || got[0] != 7 {
			t.Fatalf("at %#x it has %d (%v)", offset, got[0], err)
		}
	}
	if lacking == 0 {
		t.Error("it lacks nothing")
	}
}
