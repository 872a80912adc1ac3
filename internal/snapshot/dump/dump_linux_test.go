package dump

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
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
	for i := range c.Sums() {
		chunks, _ := c.Chunks(i)
		c.Memory.Chunks = append(c.Memory.Chunks, f.add(snapshot.Compress(chunks[0])).Chunk(image.S2ThenZstd))
	}
	c.Memory.Base = base.Chunk(image.Zstd)
	return f.add(snapshot.Pack(&c.Image))
}

func (f *file) open(at snapshot.Block) *target.Copy {
	return must.Get(snapshot.File{ReaderAt: bytes.NewReader(f.bytes), Cache: new(snapshot.Cache)}.Open(at.Chunk(image.Zstd)))
}

// stored closes a copy, and returns it as a file of its own has it.
func stored(c *Copy) *target.Copy {
	var f file
	return f.open(f.store(c, snapshot.Block{}))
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
func layoutOf(self Source, addr int64, size int) layout {
	l := must.Get(readLayout(self, bestLister()))
	l.wanted, l.external, l.globals = within(l.wanted, []image.Range{{Addr: uint64(addr), Size: uint64(size)}}), nil, nil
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
		last = must.Get(buffer.copyOf(self, layoutOf(self, addr, len(memory)), Options{ForSteps: true, Base: last}))
		if step > 0 && len(last.Memory.Same) == 0 || last.Lacks != "" {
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

func TestOnlyChunksThatWereWrittenGetNewSums(t *testing.T) {
	memory, addr, self := area(t, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(memory)
	buffer := NewBuffer(16 << 20)
	sums := func() []snapshot.Sum {
		return must.Get(buffer.copyOf(self, layoutOf(self, addr, len(memory)), Options{})).Sums()
	}
	before := sums()
	const atRoundAddress = snapshot.ChunkSize - 1
	round := int((addr+atRoundAddress)&^atRoundAddress - addr)
	must.Succeed(t, unix.Madvise(memory[round:][:snapshot.PageSize], unix.MADV_DONTNEED)) // which would shift all later pages
	memory[round+1<<20]++
	a, b := memory[round+2<<20:][:snapshot.PageSize], memory[round+2<<20+snapshot.PageSize:][:snapshot.PageSize]
	swapped := slices.Clone(a)
	copy(a, b)
	copy(b, swapped)
	fresh := slices.DeleteFunc(sums(), func(sum snapshot.Sum) bool { return slices.Contains(before, sum) })
	if len(fresh) < 3 || len(fresh) > 4 { // the pages at odd addresses fill one or two
		t.Errorf("%d of %d chunks have new sums", len(fresh), len(before))
	}
}

func TestACopyWaitsForRoomAndIsPartialOnlyIfToldTo(t *testing.T) {
	memory, addr, self := area(t, 5<<20)
	for i := range memory {
		memory[i] = 7
	}
	buffer, l := NewBuffer(8<<20), layoutOf(self, addr, len(memory))
	first := must.Get(buffer.copyOf(self, l, Options{}))
	if _, err := buffer.copyOf(self, l, Options{Wait: time.Millisecond}); !errors.Is(err, ErrNoRoom) {
		t.Fatalf("with no room, a copy gives %v", err)
	}
	part := must.Get(buffer.copyOf(self, l, Options{TakeAnyRoom: true}))
	if part.Close(); first.Lacks != "" || !strings.Contains(part.Lacks, "could not leave") {
		t.Fatalf("the first lacks %q, and the second %q", first.Lacks, part.Lacks)
	}
	time.AfterFunc(10*time.Millisecond, first.Close)
	if next := must.Get(buffer.copyOf(self, l, Options{Wait: time.Minute})); next.Lacks != "" {
		t.Errorf("the next lacks %q", next.Lacks)
	}
	if _, err := first.ReadAt(make([]byte, 1), addr); !errors.Is(err, ErrClosed) {
		t.Errorf("a copy whose room another has taken gives %v", err)
	}
}

func TestAPartFollowsPointersAndNeverLies(t *testing.T) {
	memory, addr, self := area(t, 16<<20)
	for i := range memory {
		memory[i] = 7
	}
	const far = 9<<20 + 64
	*(*int64)(unsafe.Pointer(&memory[0])) = addr + far
	c := must.Get(NewBuffer(8<<20).copyOf(self, layoutOf(self, addr, len(memory)), Options{}))
	if c.Lacks == "" || c.Size() != 7<<20 { // all but an eighth of the buffer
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

func TestAPartHasEveryGoroutineOrSpendsNothingOnThem(t *testing.T) {
	memory, addr, self := area(t, 16<<20)
	for i := 0; i < len(memory); i += 8 { // so that the globals would fill any room
		binary.LittleEndian.PutUint64(memory[i:], uint64(addr))
	}
	l := layoutOf(self, addr, len(memory))
	l.globals = []image.Range{{Addr: uint64(addr), Size: 7 << 20}}
	for count, fits := range map[uint64]bool{200: true, 250: false} {
		records := []image.Range{{Addr: math.MaxUint64 - 15, Size: 576}}
		for i := range count { // each across two pages
			records = append(records, image.Range{Addr: uint64(addr) + 8<<20 + 3*i*snapshot.PageSize - 100, Size: 576})
		}
		self.Goroutines = func(uint64) []image.Range { return slices.Clone(records) }
		var f file
		p := f.open(f.store(must.Get(NewBuffer(8<<20).copyOf(self, l, Options{})), snapshot.Block{}))
		for _, r := range records[1:] {
			if _, err := p.ReadAt(make([]byte, r.Size), int64(r.Addr)); (err == nil) != fits {
				t.Fatalf("of %d goroutines, the one at %#x gives %v", count, r.Addr, err)
			}
		}
	}
}

func TestLargeSharedMemoryDoesNotCostThePrivate(t *testing.T) {
	private, addr, self := area(t, 4<<20)
	shared := must.Get(unix.Mmap(-1, 0, 40<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS))
	defer func() { must.Succeed(t, unix.Munmap(shared)) }()
	sharedAddr := uint64(uintptr(unsafe.Pointer(&shared[0])))
	copy(private, bytes.Repeat([]byte{7}, len(private)))
	copy(shared, bytes.Repeat([]byte{8}, len(shared)))
	const rooted = 30<<20 + 5
	self.Roots = func() []image.Range { return []image.Range{{Addr: sharedAddr + rooted, Size: 8}} }
	both := image.Merge([]image.Range{{Addr: uint64(addr), Size: uint64(len(private))}, {Addr: sharedAddr, Size: uint64(len(shared))}})
	l := must.Get(readLayout(self, bestLister()))
	l.wanted, l.external = within(l.wanted, both), within(l.external, both)

	for room, isWhole := range map[int]bool{64 << 20: true, 16 << 20: false} {
		c := must.Get(NewBuffer(room).copyOf(self, l, Options{}))
		var f file
		p, got := f.open(f.store(c, snapshot.Block{})), make([]byte, len(shared))
		if _, err := p.ReadAt(got[:len(private)], addr); err != nil || !bytes.Equal(got[:len(private)], private) {
			t.Errorf("with %d bytes, the private memory differs (%v)", room, err)
		}
		if _, err := p.ReadAt(got[:1], int64(sharedAddr+rooted)); err != nil || got[0] != 8 {
			t.Errorf("with %d bytes, the request's shared page has %d (%v)", room, got[0], err)
		}
		n, err := p.ReadAt(got, int64(sharedAddr))
		if (err == nil) != isWhole || (c.Lacks == "") != isWhole || !bytes.Equal(got[:n], shared[:n]) {
			t.Errorf("with %d bytes, the shared memory gives %v and lacks %q", room, err, c.Lacks)
		}
	}
}

func TestWithoutAndWithinAgreeWithSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	rangesOf := func(set uint64) (ranges []image.Range) {
		for addr := range uint64(64) {
			if set>>addr&1 != 0 {
				ranges = add(ranges, image.Range{Addr: addr, Size: 1})
			}
		}
		return ranges
	}
	for range 2000 {
		a, b := random.Uint64()|random.Uint64(), random.Uint64()|random.Uint64()>>random.IntN(64)
		if !slices.Equal(without(rangesOf(a), rangesOf(b)), rangesOf(a&^b)) || !slices.Equal(within(rangesOf(a), rangesOf(b)), rangesOf(a&b)) {
			t.Fatalf("wrong for %b and %b", a, b)
		}
	}
}

// FuzzReach searches memory whose words are the input's, or point among each other.
func FuzzReach(f *testing.F) {
	const base, size = 0xc000000000, 64 * snapshot.PageSize
	words := func(values ...uint64) []byte { return must.Get(binary.Append(nil, binary.LittleEndian, values)) }
	f.Add(words(base+8, math.MaxUint64-15, base, 1<<32-1), uint64(base), uint64(8))
	f.Add(words(1<<63, 0, base, 0), uint64(base), uint64(math.MaxUint64))
	f.Add(words(math.MaxUint64&^2047, 0), uint64(base), uint64(1))
	f.Add(words(2048, 2048+1<<63, 0, 0, 0, 0, 0, 4096), uint64(base), uint64(1<<62))
	f.Fuzz(func(t *testing.T, pattern []byte, root, rootSize uint64) {
		memory := make([]byte, size)
		for i := 0; len(pattern) > 0 && i < size; i += copy(memory[i:], pattern) {
		}
		for i := 0; i < size; i += 8 {
			if word := binary.LittleEndian.Uint64(memory[i:]); word%3 == 1 {
				binary.LittleEndian.PutUint64(memory[i:], base+(word+uint64(i)*977)%size)
			}
		}
		all := []image.Range{{Addr: base, Size: size}}
		r := &room{memory: make([]byte, 2*snapshot.ChunkSize), chunks: []int{1, 0}}
		source := Source{Memory: offsetReader{memory, base}, Roots: func() []image.Range { return []image.Range{{Addr: root, Size: rootSize}} }}
		number := 0
		for _, pages := range reach(source, layout{wanted: all, globals: all}, r) {
			for addr := pages.Addr; addr < pages.End(); addr, number = addr+snapshot.PageSize, number+1 {
				if !bytes.Equal(r.page(number), memory[addr-base:][:snapshot.PageSize]) {
					t.Fatalf("the page at %#x differs", addr)
				}
			}
		}
		if number*snapshot.PageSize != r.size() {
			t.Errorf("it copied %d pages, though the globals would fill its room", number)
		}
	})
}

type offsetReader struct {
	memory []byte
	base   int64
}

func (r offsetReader) ReadAt(buf []byte, addr int64) (int, error) {
	return bytes.NewReader(r.memory).ReadAt(buf, addr-r.base)
}
