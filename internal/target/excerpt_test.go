package target

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// patchy is memory at heapStart with one hole.
type patchy struct {
	data []byte
	hole Range
}

const heapStart = 0xc000000000

func (m patchy) ReadAt(buf []byte, addr int64) (n int, err error) {
	for ; n < len(buf); n++ {
		at := uint64(addr) + uint64(n)
		if at-heapStart >= uint64(len(m.data)) || at-m.hole.Addr < m.hole.Size {
			return n, Unmapped(at)
		}
		buf[n] = m.data[at-heapStart]
	}
	return n, nil
}

func TestExcerptReadsAsTheProcessDoes(t *testing.T) {
	const page = 4096
	memory := patchy{make([]byte, 8*page), Range{Addr: heapStart + 3*page, Size: page}}
	for i := range memory.data {
		memory.data[i] = byte(i * 7 / 3)
	}
	rapid.Check(t, func(t *rapid.T) {
		e := NewExcerpter(memory)
		for range 10 {
			addr, size := heapStart+rapid.Int64Range(-page, 9*page).Draw(t, "addr"), rapid.IntRange(1, 3*page).Draw(t, "size")
			got, want := make([]byte, size), make([]byte, size)
			_, err := e.ReadAt(got, addr)
			if _, wantErr := memory.ReadAt(want, addr); errors.Is(err, ErrUnmapped) != (wantErr != nil) || wantErr == nil && !bytes.Equal(got, want) {
				t.Fatalf("%d bytes at %#x: got %v, want %v", size, addr, err, wantErr)
			}
		}
		for i, addr := range e.Addrs {
			if slices.Index(e.Addrs, addr) != i || !bytes.Equal(e.Data[i*BlockSize:][:BlockSize], memory.data[addr-heapStart:][:BlockSize]) {
				t.Fatalf("the block at %#x is wrong, or there twice", addr)
			}
		}
	})
}

func TestFollowTakesTheNearestFirst(t *testing.T) {
	const links, apart = 20, 4 * BlockSize
	memory := patchy{data: make([]byte, links*apart)}
	for i := range links - 1 {
		binary.LittleEndian.PutUint64(memory.data[i*apart:], heapStart+uint64(i+1)*apart)
	}
	e := NewExcerpter(memory)
	e.Follow([]Range{{Addr: heapStart, Size: 8}}, 3*BlockSize)
	if want := []uint64{heapStart, heapStart + apart, heapStart + 2*apart}; !slices.Equal(e.Addrs, want) {
		t.Errorf("got %x, want %x", e.Addrs, want)
	}
}

func TestExcerptEndsAtTheTopOfMemory(t *testing.T) {
	e := NewExcerpter(bytes.NewReader(make([]byte, 4*BlockSize)))
	if err := e.Add(Range{Addr: 1<<64 - 8, Size: 1}); !errors.Is(err, ErrUnmapped) {
		t.Errorf("got %v", err)
	}
}
