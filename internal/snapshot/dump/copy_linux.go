package dump

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
)

// A Source is a frozen process.
type Source struct {
	PID int
	// Memory reads it, as /proc/PID/mem does.
	Memory io.ReaderAt
	// Roots says what matters most, if it does not all fit.
	Roots func() []image.Range
}

// A Copy is a process's memory in a buffer.
type Copy struct {
	snapshot.Dump

	sums map[uint64]uint64 // of each page that it has, or is the same in

	mu   sync.RWMutex
	room *room // nil once it is closed
}

// Copy copies a process. With forSteps, the copy can be a base, even once it is closed. Pages
// that are as they were in the base are left out.
func (b *Buffer) Copy(from Source, forSteps bool, base *Copy) (*Copy, error) {
	l, err := readLayout(from.PID)
	if err != nil {
		return nil, err
	}
	return b.copyOf(from, l, forSteps, base)
}

func (b *Buffer) copyOf(from Source, l layout, forSteps bool, base *Copy) (*Copy, error) {
	size := int(snapshot.SizeOf(l.wanted))
	r, err := b.take(size)
	if err != nil {
		return nil, err
	}
	c := &Copy{room: r, Dump: snapshot.Dump{Copied: l.wanted, Zero: l.zero, Mapped: l.mapped}}
	switch {
	case r.size() >= size:
		err = c.readAll(from)
	case r.size() == 0:
		err = errors.New("its host's memory for snapshots is full")
	default:
		c.Copied = reach(from, l, r)
		c.Lacks = fmt.Sprintf("only the %.1f MiB nearest to its stacks and globals were copied, of %d MiB, since its host lends snapshots %d MiB at a time",
			float64(c.Size())/(1<<20), size>>20, len(r.memory)>>20)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	if forSteps {
		c.keepChanges(base)
	}
	r.shrink(c.Size())
	return c, nil
}

// threads is how many copy at once. More gain little, since they share the memory bus.
var threads = min(4, runtime.GOMAXPROCS(0))

func (c *Copy) readAll(from Source) error {
	const batchBytes = 512 << 10 // so few pages that one call can take them
	var reads errgroup.Group
	reads.SetLimit(threads)
	var local []unix.Iovec
	var remote []unix.RemoteIovec
	offset, total := 0, c.Size()
	for _, r := range c.Copied {
		for addr := r.Addr; addr < r.End(); {
			into := c.room.from(offset)
			size := min(len(into), int(r.End()-addr))
			local, remote = append(local, unix.Iovec{Base: &into[0]}), append(remote, unix.RemoteIovec{Base: uintptr(addr), Len: size})
			local[len(local)-1].SetLen(size)
			if addr, offset = addr+uint64(size), offset+size; offset%batchBytes == 0 || offset == total {
				into, out, size := local, remote, (offset-1)%batchBytes+1
				reads.Go(func() error {
					n, err := unix.ProcessVMReadv(from.PID, into, out, 0)
					if err == nil && n < size {
						err = io.ErrUnexpectedEOF
					}
					return err
				})
				local, remote = nil, nil
			}
		}
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("reading its memory: %w", err)
	}
	return nil
}

var seed = maphash.MakeSeed()

// keepChanges compares sums, so that the base need not stay in the buffer.
func (c *Copy) keepChanges(base *Copy) {
	sums := make([]uint64, c.Size()/snapshot.PageSize)
	var summing sync.WaitGroup
	for t := range threads {
		summing.Go(func() {
			for i := len(sums) * t / threads; i < len(sums)*(t+1)/threads; i++ {
				sums[i] = maphash.Bytes(seed, c.room.page(i))
			}
		})
	}
	summing.Wait()
	var before map[uint64]uint64
	if base != nil {
		before = base.sums
	}
	all, number, kept := c.Copied, 0, 0
	c.Copied, c.sums = nil, make(map[uint64]uint64, len(sums))
	for _, r := range all {
		for addr := r.Addr; addr < r.End(); addr, number = addr+snapshot.PageSize, number+1 {
			c.sums[addr] = sums[number]
			if old, known := before[addr]; known && old == sums[number] {
				c.Same = add(c.Same, pageAt(addr))
				continue
			}
			if kept != number {
				copy(c.room.page(kept), c.room.page(number))
			}
			c.Copied, kept = add(c.Copied, pageAt(addr)), kept+1
		}
	}
	c.Same = image.Merge(c.Same)
}

// Chunks returns some of the copy's chunks. It reports false if the copy does not have them.
func (c *Copy) Chunks(first, count int) ([]byte, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.room == nil || first < 0 || count <= 0 || count > len(c.room.chunks)-first {
		return nil, false
	}
	c.room.leave()
	chunks := make([][]byte, count)
	for i := range chunks {
		chunks[i] = c.room.from((first + i) * snapshot.ChunkSize)
	}
	data := slices.Concat(chunks...)
	return data[:min(len(data), c.Size()-first*snapshot.ChunkSize)], true
}

// Close gives the copy's room back. A second call does nothing.
func (c *Copy) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.room != nil {
		c.room.shrink(0)
		c.room = nil
	}
}
