package dump

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// threads is how many copy at once. More gain little, since they share the memory bus.
var threads = min(4, runtime.GOMAXPROCS(0))

// batchBytes are so few pages that one call can take them, and that they stay in the core's cache.
const batchBytes = 256 << 10

var batches = sync.Pool{New: func() any { return new([batchBytes]byte) }}

// readPages reads a frozen process, and gives each few pages to take, on several goroutines. Take may change the data, and must not keep it.
// It leaves out the pages that the kernel does not show, such as a memfd_secret's.
//
// The quickest way is process_vm_readv. But that refuses pages that the process has closed, and
// for one that is away it may wait for a userfaultfd's frozen handler. Source.Memory does neither.
func readPages(from Source, pages, away []image.Range, take func(addrs []uint64, data []byte) error) error {
	var reads errgroup.Group
	reads.SetLimit(threads)
	start := func(ranges []image.Range, arePresent bool) {
		for len(ranges) > 0 {
			room := uint64(batchBytes)
			batch := first(ranges, &room)
			if ranges = ranges[len(batch)-1:]; ranges[0] == batch[len(batch)-1] {
				ranges = ranges[1:]
			} else {
				ranges[0] = image.Range{Addr: batch[len(batch)-1].End(), Size: ranges[0].Size - batch[len(batch)-1].Size}
			}
			reads.Go(func() error { return readBatch(from, batch, arePresent, take) })
		}
	}
	start(without(pages, away), true)
	start(within(pages, away), false)
	return reads.Wait()
}

func readBatch(from Source, batch []image.Range, arePresent bool, take func(addrs []uint64, data []byte) error) error {
	data := batches.Get().(*[batchBytes]byte)
	defer batches.Put(data)
	var all []uint64
	var remote []unix.RemoteIovec
	for _, r := range batch {
		remote = append(remote, unix.RemoteIovec{Base: uintptr(r.Addr), Len: int(r.Size)})
		eachPage(r, func(addr uint64) { all = append(all, addr) })
	}
	done := 0
	if arePresent {
		done, _ = unix.ProcessVMReadv(from.PID, []unix.Iovec{{Base: &data[0], Len: batchBytes}}, remote, 0) // the other way finds out why
		done = max(0, done) / snapshot.PageSize
	}
	addrs := all[:done]
	for _, addr := range all[done:] {
		_, err := from.Memory.ReadAt(data[len(addrs)*snapshot.PageSize:][:snapshot.PageSize], int64(addr))
		if errors.Is(err, io.EOF) || errors.Is(err, target.ErrExited) {
			return fmt.Errorf("reading its memory: %w", err)
		} else if err == nil {
			addrs = append(addrs, addr)
		}
	}
	return take(addrs, data[:len(addrs)*snapshot.PageSize])
}
