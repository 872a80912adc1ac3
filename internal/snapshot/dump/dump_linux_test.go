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
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// A disk is a host's store, with the history of one process.
type disk struct {
	*segment.Store
	History
}

func newDisk(t testing.TB) *disk { return &disk{Store: segment.Open(t.TempDir(), 0)} }

// write closes a copy.
func (d *disk) write(c *Copy) snapshot.Stored {
	defer c.Close()
	c.Arch = image.AMD64
	stored, release, err := c.Write(d.Store, &d.History, func() error { return nil })
	must.Get(0, err)
	release()
	return stored
}

func (d *disk) open(stored snapshot.Stored) *target.Copy {
	return must.Get(snapshot.File{Segments: d.Reading(stored.Segments...), Cache: new(snapshot.Cache)}.Open(stored.Image))
}

// stored closes a copy, and returns it as a store of its own has it.
func stored(t *testing.T, c *Copy) *target.Copy {
	d := newDisk(t)
	return d.open(d.write(c))
}

// noRoom returns spools that have neither memory nor a disk.
func noRoom() *Spools { return NewSpools("/proc/self/none", 1) }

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
	for name, memoryForSpools := range map[string]int{"in memory": 0, "in memory at first": 1<<20 + 1<<18, "on the disk": 1} {
		t.Run(name, func(t *testing.T) { checkSteps(t, NewSpools(t.TempDir(), memoryForSpools)) })
	}
}

func checkSteps(t *testing.T, spools *Spools) {
	memory, addr, self := area(t, 1<<20)
	random, d := rand.New(rand.NewPCG(1, 1)), newDisk(t)
	_, _ = rand.NewChaCha8([32]byte{}).Read(memory)
	var last *Copy
	var copies []*Copy
	var states [][]byte
	for step := range 12 {
		for range 40 {
			memory[random.IntN(len(memory))] = byte(random.Uint32())
		}
		if step == 3 { // as the scavenger does
			must.Get(0, unix.Madvise(memory[:len(memory)/2], unix.MADV_DONTNEED))
		}
		last = must.Get(spools.copyOf(self, layoutOf(self, addr, len(memory)), last))
		copies, states = append(copies, last), append(states, slices.Clone(memory))
	}
	spooledBytes := int64(0)
	for _, p := range last.memory.(*spooled).spools {
		spooledBytes += p.size
	}
	if spooledBytes > 4<<20 || last.Lacks != "" {
		t.Errorf("the steps' spools have %d bytes, and the last lacks %q", spooledBytes, last.Lacks)
	}
	for step, want := range states {
		written, got := d.write(copies[step]), make([]byte, len(want)-2)
		if _, err := d.open(written).ReadAt(got, addr+1); err != nil || !bytes.Equal(got, want[1:len(want)-1]) {
			t.Errorf("step %d differs (%v)", step, err)
		}
		if step > 0 && step < 8 && written.Bytes > 64<<10 {
			t.Errorf("step %d takes %d bytes", step, written.Bytes)
		}
		if _, err := d.open(written).ReadAt(make([]byte, 1), 1<<12); !errors.Is(err, target.ErrUnmapped) {
			t.Errorf("unmapped memory gives %v", err)
		}
	}
	if spools.inMemory != 0 || !errors.Is(last.Check(), ErrClosed) {
		t.Errorf("%d bytes were not given back, and a closed copy gives %v", spools.inMemory, last.Check())
	}
}

func TestACopyIsWholeAgainOnceItsBaseHasGone(t *testing.T) {
	memory, addr, self := area(t, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(memory)
	d, spools := newDisk(t), NewSpools(t.TempDir(), 0)
	write := func() snapshot.Stored {
		memory[5]++
		return d.write(must.Get(spools.copyOf(self, layoutOf(self, addr, len(memory)), nil)))
	}
	first, second := write(), write()
	must.Get(d.List(t.Context(), segment.ListRequest{Fence: "a"}))
	must.Get(d.Drop(t.Context(), segment.DropRequest{Fence: "a", IDs: []segment.ID{first.Image.Segment}}))
	third, got := write(), make([]byte, len(memory))
	if _, err := d.open(third).ReadAt(got, addr); err != nil || !bytes.Equal(got, memory) || len(second.Segments) != 2 || len(third.Segments) != 1 {
		t.Errorf("the copies need %d and %d segments, and the last gives %v", len(second.Segments), len(third.Segments), err)
	}
}

func TestAPartHasJustItsRanges(t *testing.T) {
	memory, addr, self := area(t, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(memory)
	d, c := newDisk(t), must.Get(NewSpools(t.TempDir(), 0).copyOf(self, layoutOf(self, addr, len(memory)), nil))
	defer c.Close()
	c.Arch = image.AMD64
	const start, size = 70_003, 9000
	part := d.open(must.Get(c.WritePart(d.Stream(segment.Requests), []image.Range{{Addr: uint64(addr + start), Size: size}, {Addr: math.MaxUint64 - 4, Size: 100}})))
	got := make([]byte, size+100)
	if n, err := part.ReadAt(got, addr+start); n < size || n >= size+8 || !errors.Is(err, target.ErrNotCaptured) || !bytes.Equal(got[:n], memory[start:][:n]) {
		t.Errorf("it gives %d bytes (%v)", n, err)
	}
}

func TestACopyWithNoRoomFollowsPointersAndNeverLies(t *testing.T) {
	memory, addr, self := area(t, 16<<20)
	for i := range memory {
		memory[i] = 7
	}
	const far = 9<<20 + 64
	*(*int64)(unsafe.Pointer(&memory[0])) = addr + far
	c := must.Get(noRoom().copyOf(self, layoutOf(self, addr, len(memory)), nil))
	if !strings.Contains(c.Lacks, "no room") {
		t.Fatalf("the copy lacks %q", c.Lacks)
	}
	p, got, lacking := stored(t, c), make([]byte, 1), 0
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

func TestLargeSharedMemoryDoesNotCostThePrivate(t *testing.T) {
	private, addr, self := area(t, 4<<20)
	shared := must.Get(unix.Mmap(-1, 0, 40<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS))
	defer func() { must.Succeed(t, unix.Munmap(shared)) }()
	sharedAddr := uint64(uintptr(unsafe.Pointer(&shared[0])))
	copy(private, bytes.Repeat([]byte{7}, len(private)))
	copy(shared, bytes.Repeat([]byte{8}, len(shared)))
	both := image.Merge([]image.Range{{Addr: uint64(addr), Size: uint64(len(private))}, {Addr: sharedAddr, Size: uint64(len(shared))}})
	l := must.Get(readLayout(self, bestLister()))
	l.wanted, l.external = within(l.wanted, both), within(l.external, both)

	for _, room := range []int{64 << 20, 16 << 20} {
		p, got := stored(t, must.Get(NewSpools(t.TempDir(), room).copyOf(self, l, nil))), make([]byte, len(shared))
		if _, err := p.ReadAt(got[:len(private)], addr); err != nil || !bytes.Equal(got[:len(private)], private) {
			t.Errorf("with %d bytes, the private memory differs (%v)", room, err)
		}
		if _, err := p.ReadAt(got, int64(sharedAddr)); err != nil || p.Lacks != "" || !bytes.Equal(got, shared) {
			t.Errorf("with %d bytes, the shared memory gives %v and lacks %q", room, err, p.Lacks)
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
		source := Source{Memory: offsetReader{memory, base}, Roots: func() []image.Range { return []image.Range{{Addr: root, Size: rootSize}} }}
		found := copyPart(source, layout{wanted: all, globals: all}).memory.(pageSet)
		for addr, page := range found {
			if !bytes.Equal(page, memory[addr-base:][:snapshot.PageSize]) {
				t.Fatalf("the page at %#x differs", addr)
			}
		}
		if len(found)*snapshot.PageSize != size {
			t.Errorf("it copied %d pages, though the globals have all", len(found))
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
