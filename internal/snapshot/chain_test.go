package snapshot

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/image"
)

const chainBase = 0xc000000000

// A chainedFile has the blocks of some copies of a few windows.
type chainedFile struct {
	Chain
	bytes []byte
}

func (f *chainedFile) add(windows []Window) (m *image.Memory, size int) {
	before := len(f.bytes)
	w := f.Begin(func(block []byte) (image.Chunk, error) {
		f.bytes = append(f.bytes, block...)
		return image.Chunk{Offset: int64(len(f.bytes) - len(block)), Size: int64(len(block))}, nil
	})
	for i, window := range windows {
		if window.Live != (WordMask{}) {
			must.Get(0, w.Add(chainBase+uint64(i)*WindowSize, &window))
		}
	}
	m = &image.Memory{Ranges: []image.Range{{Addr: chainBase, Size: uint64(len(windows)) * WindowSize}}}
	must.Get(0, errors.Join(w.Finish(m), m.Index()))
	return m, len(f.bytes) - before
}

func (f *chainedFile) check(t *testing.T, m *image.Memory, windows []Window, random *rand.Rand) {
	t.Helper()
	file := File{ReaderAt: bytes.NewReader(f.bytes), Cache: new(Cache)}
	for at := 0; at < len(windows)*WindowSize; {
		got := make([]byte, min(1+random.IntN(1<<random.IntN(14)), len(windows)*WindowSize-at))
		var want []byte
		for i := at; i < at+len(got); i++ {
			if window, word := &windows[i/WindowSize], i%WindowSize/wordSize; window.Live[word/64]>>(word%64)&1 != 0 {
				want = append(want, window.Data[i%WindowSize])
			} else {
				break
			}
		}
		n, err := m.ReadFrom(file, got, chainBase+uint64(at))
		if !bytes.Equal(got[:n], want) || (n < len(got)) != errors.Is(err, image.ErrLeftOut) {
			t.Fatalf("%d bytes at %#x give %d (%v), and %d live", len(got), at, n, err, len(want))
		}
		at += max(n, wordSize-at%wordSize)
	}
}

func TestEveryCopyOfAChainReadsAsItWas(t *testing.T) {
	for seed := range uint64(2) {
		random := rand.New(rand.NewPCG(seed, 0))
		windows := make([]Window, 5)
		var f chainedFile
		var copies []*image.Memory
		var states [][]Window
		for step := range 40 {
			for range []int{200, 0, 1, 3, 8}[min(step, 1+random.IntN(4))] {
				window, start := &windows[random.IntN(len(windows))], random.Uint64N(WindowSize)
				end := min(WindowSize, start+random.Uint64N(1<<random.IntN(15)))
				switch random.IntN(40) / 8 {
				case 0:
					window.Live.Clear(start, end)
				case 1:
					window.Live.Set(start, end)
				case 2:
					clear(window.Data[start:end])
				default:
					window.Live.Set(start, end)
					for i := start; i < end; i++ {
						window.Data[i] = byte(random.Uint32())
					}
				}
			}
			if random.IntN(10) == 0 {
				windows[random.IntN(len(windows))].Live = WordMask{}
			}
			m, _ := f.add(windows)
			if copies, states = append(copies, m), append(states, slices.Clone(windows)); len(m.Layers) > maxLayers {
				t.Fatalf("a copy has %d layers", len(m.Layers))
			}
		}
		for step, m := range copies {
			f.check(t, m, states[step], random)
		}
	}
}

func TestACopyCostsOnlyItsLiveChanges(t *testing.T) {
	random, windows := rand.NewChaCha8([32]byte{}), make([]Window, 32)
	for i := range windows {
		_, _ = random.Read(windows[i].Data[:])
		windows[i].Live.Set(0, WindowSize/2)
	}
	var f chainedFile
	_, first := f.add(windows)
	later := 0
	const copies = 50
	for step := range copies {
		for i := range windows {
			_, _ = random.Read(windows[i].Data[WindowSize/2:]) // garbage
		}
		windows[step%len(windows)].Data[step*lineSize]++
		_, size := f.add(windows)
		later += size
	}
	if live := len(windows) * WindowSize / 2; first > live+live/20 || later > copies*6*lineSize {
		t.Errorf("of %d live bytes the first copy takes %d, and %d changes of one byte take %d", live, first, copies, later)
	}
}

func FuzzLayerChunk(f *testing.F) {
	f.Add([]byte{5, 3, 0, 0, 0, 1, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8})
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := parseLayerChunk(data)
		for i := 0; err == nil && i < len(c.pages); i++ {
			if lacking := c.fill(new(pageView), c.pages[i].number, ^uint32(0)); lacking != ^c.pages[i].lines {
				t.Errorf("page %d lacks the lines %b, and has %b", i, lacking, c.pages[i].lines)
			}
		}
	})
}
