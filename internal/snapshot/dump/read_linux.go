package dump

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// threads is how many copy at once. More gain little, since they share the memory bus.
var threads = min(4, runtime.GOMAXPROCS(0))

// A piece is some neighbouring pages, and their place in a room.
type piece struct {
	addr uint64
	into []byte
}

// A reading copies pages with process_vm_readv, which is the quickest way. But that refuses pages that the process has
// closed, and for one that is away it may wait for a userfaultfd's frozen handler. Source.Memory does neither.
type reading struct {
	from Source

	mu         sync.Mutex
	unreadable []image.Range
}

// readPages adds to the pages that a room had, and returns all that it has. It leaves out those that the kernel does not show, such as a memfd_secret's.
func readPages(from Source, had, pages, away []image.Range, r *room) ([]image.Range, error) {
	const batchBytes = 512 << 10 // so few pages that one call can take them
	reader := &reading{from: from}
	var reads errgroup.Group
	reads.SetLimit(threads)
	if from.isBesideServices {
		reads.SetLimit(1)
	}
	offset := int(image.SizeOf(had))
	start := func(ranges []image.Range, read func([]piece) error) {
		var batch []piece
		for i, part := range ranges {
			for addr := part.Addr; addr < part.End(); {
				into := r.from(offset)
				into = into[:min(uint64(len(into)), part.End()-addr)]
				batch, addr, offset = append(batch, piece{addr, into}), addr+uint64(len(into)), offset+len(into)
				if offset%batchBytes == 0 || i == len(ranges)-1 && addr == part.End() {
					full := batch
					reads.Go(func() error { return read(full) })
					batch = nil
				}
			}
		}
	}
	present, absent := without(pages, away), within(pages, away)
	start(present, reader.readQuickly)
	start(absent, reader.readSurely)
	if err := reads.Wait(); err != nil {
		return nil, fmt.Errorf("reading its memory: %w", err)
	}
	all, unreadable := slices.Concat(had, present, absent), image.Merge(reader.unreadable)
	if len(unreadable) == 0 {
		return all, nil
	}
	return r.keep(all, func(addr uint64, _ int) bool {
		_, lacks := image.Find(unreadable, addr)
		return !lacks
	}), nil
}

func (r *reading) readQuickly(batch []piece) error {
	local, remote := make([]unix.Iovec, len(batch)), make([]unix.RemoteIovec, len(batch))
	for i, p := range batch {
		local[i].Base, remote[i] = &p.into[0], unix.RemoteIovec{Base: uintptr(p.addr), Len: len(p.into)}
		local[i].SetLen(len(p.into))
	}
	done, _ := unix.ProcessVMReadv(r.from.PID, local, remote, 0) // the other way finds out why
	for len(batch) > 0 && done >= len(batch[0].into) {
		done, batch = done-len(batch[0].into), batch[1:]
	}
	return r.readSurely(batch)
}

func (r *reading) readSurely(batch []piece) error {
	for _, p := range batch {
		for done := 0; done < len(p.into); done += snapshot.PageSize {
			n, err := r.from.Memory.ReadAt(p.into[done:], int64(p.addr)+int64(done))
			if err == nil {
				break
			}
			if errors.Is(err, io.EOF) || errors.Is(err, target.ErrExited) {
				return err
			}
			done += n &^ (snapshot.PageSize - 1)
			r.mu.Lock()
			r.unreadable = add(r.unreadable, pageAt(p.addr+uint64(done)))
			r.mu.Unlock()
		}
	}
	return nil
}

// keep moves some of the room's pages to its start, and returns them.
func (r *room) keep(all []image.Range, keeps func(addr uint64, number int) bool) (kept []image.Range) {
	number, count := 0, 0
	for _, pages := range all {
		for addr := pages.Addr; addr < pages.End(); addr, number = addr+snapshot.PageSize, number+1 {
			if !keeps(addr, number) {
				continue
			}
			if count != number {
				copy(r.page(count), r.page(number))
			}
			kept, count = add(kept, pageAt(addr)), count+1
		}
	}
	return kept
}
