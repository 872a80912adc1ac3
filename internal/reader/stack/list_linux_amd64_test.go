package stack

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/target"
)

var idle = flag.Int("goroutines", 20_000, "how many TestGoroutinesAreReadInBatches and BenchmarkGroups park")

const listedFrames = 64

// batchedMemory counts the reads that no Prefetch has announced, which would each be a trip to the process's host.
type batchedMemory struct {
	Memory
	blocks            map[uint64]bool
	trips, mostBlocks int
}

func (m *batchedMemory) Renew() { clear(m.blocks) }

func (m *batchedMemory) Prefetch(ranges []target.Range) {
	m.trips++
	for _, r := range ranges {
		for addr := r.Addr; addr < r.Addr+r.Size; addr += wordSize {
			m.blocks[addr/target.BlockSize] = true
		}
	}
	m.mostBlocks = max(m.mostBlocks, len(m.blocks))
}

func (m *batchedMemory) ReadAt(buf []byte, addr int64) (int, error) {
	if !m.blocks[uint64(addr)/target.BlockSize] {
		m.trips++
	}
	return m.Memory.ReadAt(buf, addr)
}

func (m *batchedMemory) Word(addr uint64) (uint64, error) { return plainMemory{m}.Word(addr) }

func (x *subject) parkedGroups() (groups []*Group) {
	must.Happen(x.t, "the goroutines to park", func() bool {
		x.thaw()
		x.freeze()
		groups = must.Get(x.Groups(listedFrames))
		return slices.ContainsFunc(groups, func(g *Group) bool { return len(g.IDs) == *idle })
	})
	return groups
}

func TestGoroutinesAreReadInBatches(t *testing.T) {
	t.Parallel()
	x := start(t, "optimised", fmt.Sprint(*idle))
	ids := map[int64]bool{}
	for _, group := range x.parkedGroups() {
		for _, id := range group.IDs {
			ids[id] = true
		}
		if got := x.State(group.First) + ": " + names(group.Frames); len(group.IDs) == *idle && !strings.HasPrefix(got, "chan receive: runtime.gopark ") {
			t.Errorf("the commonest stack is %s", got)
		}
	}
	for _, want := range x.reports {
		if !ids[want.ID] {
			t.Errorf("goroutine %d is not listed", want.ID)
		}
	}
	memory := &batchedMemory{Memory: x.Memory, blocks: map[uint64]bool{}}
	x.Memory = memory
	must.Get(x.Groups(listedFrames))
	if memory.trips > 50+*idle/500 || memory.mostBlocks > 4*batchSize {
		t.Errorf("it took %d trips, and needed %d blocks at once", memory.trips, memory.mostBlocks)
	}
}

// partialMemory is a copy that lacks the reads that begin at some addresses.
type partialMemory struct {
	io.ReaderAt
	lacks []uint64
}

func (m partialMemory) ReadAt(buf []byte, addr int64) (int, error) {
	if slices.Contains(m.lacks, uint64(addr)) {
		return 0, target.ErrNotCaptured
	}
	return m.ReaderAt.ReadAt(buf, addr)
}

func TestAPartialCopyListsWhatItHas(t *testing.T) {
	t.Parallel()
	x := start(t, "optimised", fmt.Sprint(*idle))
	count := func(groups []*Group) (listed, lacking int) {
		for _, group := range groups {
			listed, lacking = listed+len(group.IDs), lacking+group.Lacking
		}
		return listed, lacking
	}
	all, _ := count(x.parkedGroups())
	first, table := must.Get(x.Find(1)), must.Get(x.Memory.Word(x.Layout.AllGs))
	x.Memory = plainMemory{partialMemory{x.Memory, []uint64{first.Addr, table + 2*batchSize*wordSize}}}
	if listed, lacking := count(must.Get(x.Groups(listedFrames))); lacking != 1+batchSize || listed+lacking != all {
		t.Errorf("of %d, it lists %d and lacks %d", all, listed, lacking)
	}
	if _, err := x.Find(1); !errors.Is(err, target.ErrNotCaptured) {
		t.Errorf("finding one that it lacks: %v", err)
	}
}

func BenchmarkGroups(b *testing.B) {
	x := start(b, "optimised", fmt.Sprint(*idle))
	x.parkedGroups()
	for b.Loop() {
		must.Get(x.Groups(listedFrames))
	}
}

// patchedMemory is a process's, with some words changed. It notes the words that are read.
type patchedMemory struct {
	io.ReaderAt
	patches, seen map[uint64]uint64
	reads         int
}

func (m *patchedMemory) ReadAt(buf []byte, addr int64) (int, error) {
	m.reads++
	n, err := m.ReaderAt.ReadAt(buf, addr)
	for i := 0; i+wordSize <= n; i += wordSize {
		at := uint64(addr) + uint64(i)
		if word, ok := m.patches[at]; ok {
			binary.LittleEndian.PutUint64(buf[i:], word)
		}
		if word := binary.LittleEndian.Uint64(buf[i:]); m.seen != nil && word != 0 {
			m.seen[at] = word
		}
	}
	return n, err
}

// FuzzDamagedMemory changes the words that a walk reads, to other such words and to numbers near them.
func FuzzDamagedMemory(f *testing.F) {
	x := start(f, "cgo", "0")
	x.freeze()
	whole := &patchedMemory{ReaderAt: x.Memory, seen: map[uint64]uint64{}}
	x.Memory = plainMemory{whole}
	must.Get(x.Groups(allFrames))
	addrs := slices.Sorted(maps.Keys(whole.seen))
	for seed := range uint64(300) {
		f.Add(seed, uint16(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint64, changes uint16) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func() uint64 { return addrs[random.IntN(len(addrs))] }
		memory := &patchedMemory{ReaderAt: whole.ReaderAt, patches: map[uint64]uint64{}}
		for range changes {
			at := pick()
			near := whole.seen[at] + uint64(random.IntN(33)-16)*wordSize
			memory.patches[at] = []uint64{0, 1 << random.IntN(64), -uint64(random.IntN(64)), pick(), whole.seen[pick()], near}[random.IntN(6)]
		}
		r := *x.Reader
		r.Memory = plainMemory{memory}
		groups, _ := r.Groups(listedFrames)
		listed := 0
		for _, group := range groups {
			listed += len(group.IDs)
			r.State(group.First)
		}
		// Any g may be taken for a thread's, from any place.
		thread := &Position{G: pick(), Saved: true}
		thread.Regs.PC, thread.Regs.General[7], thread.Regs.General[6] = whole.seen[pick()], pick(), pick()
		unwound, _ := r.Unwind(thread, listedFrames)
		const readsOfAFrame, inlined = 8, 32
		count, _ := r.Memory.Word(r.Layout.AllGs + wordSize)
		if len(unwound.Frames) > listedFrames+inlined || memory.reads > int(min(count, MaxGoroutines))+(listed+batchSize)*listedFrames*readsOfAFrame {
			t.Errorf("it took %d reads for %d goroutines, and a stack has %d frames", memory.reads, listed, len(unwound.Frames))
		}
	})
}

// Here each goroutine seems to have begun in another function.
func TestEndlessVarietyIsCut(t *testing.T) {
	t.Parallel()
	x := start(t, "optimised", fmt.Sprint(2*MaxGroups))
	x.freeze()
	memory := &patchedMemory{ReaderAt: x.Memory, patches: map[uint64]uint64{}}
	alive := 0
	must.Get(x.eachBatch(func(batch []Goroutine) (bool, error) {
		for _, g := range batch {
			alive, memory.patches[g.Addr+x.Layout.G.StartPC] = alive+1, g.Addr
		}
		return true, nil
	}))
	x.Memory = plainMemory{memory}
	groups := must.Get(x.Groups(listedFrames))
	for _, group := range groups {
		alive -= len(group.IDs)
	}
	if alive != 0 || len(groups) > MaxGroups+10 || names(groups[MaxGroups].Frames) != "(missing) " {
		t.Errorf("there are %d groups, which leave out %d goroutines", len(groups), alive)
	}

	memory.patches[x.Layout.AllGs+wordSize] = MaxGoroutines + 1
	if _, err := x.Find(-1); err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Errorf("with too many goroutines: %v", err)
	}
}
