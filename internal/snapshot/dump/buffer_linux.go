package dump

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/snapshot"
)

// defaultBudget is the most memory that a host lends to snapshots.
const defaultBudget = 256 << 20

// idleLife is how long the buffer stays in memory with no use in sight.
const idleLife = time.Minute

// roomPatience is how long a copy keeps the fleet waiting for room.
const roomPatience = time.Second

// checkPeriod is how often a buffer that is in use makes sure that its memory can still be spared.
const checkPeriod = time.Second

// A Buffer is the memory that copies go into. It lies outside Go's heap, and takes
// room only from Warm or the first copy until it has been idle for a while.
type Buffer struct {
	budget int
	freed  notify.Signal

	mu      sync.Mutex
	memory  []byte // nil while it is idle
	free    []int  // chunks, the lowest last
	leaving int    // chunks of copies that are being fetched
	warm    int    // bytes at its start that have been touched
	idle    *time.Timer
	checked time.Time // against the spare memory
}

// NewBuffer returns a buffer of at most budget bytes. Zero is the default.
func NewBuffer(budget int) *Buffer {
	b := &Buffer{budget: cmp.Or(budget, defaultBudget)}
	b.idle = time.AfterFunc(idleLife, b.drop)
	return b
}

// open maps the buffer. It leaves three quarters of the spare memory to the
// services, which may be under the same limit. The caller holds b.mu.
func (b *Buffer) open() (err error) {
	if b.idle.Reset(idleLife); b.memory != nil && time.Since(b.checked) > checkPeriod {
		if b.checked = time.Now(); proc.SpareMemory() < 2*int64(len(b.memory)) { // they have grown since
			b.unmapIfFree()
		}
	}
	if b.memory != nil {
		return nil
	}
	chunks := max(1, min(b.budget, int(proc.SpareMemory()/4))/snapshot.ChunkSize)
	b.memory, err = unix.Mmap(-1, 0, chunks*snapshot.ChunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	for _, advice := range []int{unix.MADV_HUGEPAGE, unix.MADV_DONTDUMP, unix.MADV_DONTFORK} {
		_ = unix.Madvise(b.memory, advice) // it works without them
	}
	for chunk := chunks - 1; chunk >= 0; chunk-- {
		b.free = append(b.free, chunk)
	}
	return nil
}

func (b *Buffer) drop() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unmapIfFree(); b.memory != nil {
		b.idle.Reset(idleLife)
	}
}

func (b *Buffer) unmapIfFree() {
	if b.memory != nil && len(b.free)*snapshot.ChunkSize == len(b.memory) {
		_ = unix.Munmap(b.memory) // it fails only for what was not mapped
		b.memory, b.free, b.warm = nil, nil, 0
	}
}

// Warm touches the first size bytes, since a copy into fresh pages takes three times as long.
// The services are running, so it rests for twice as long as it works.
func (b *Buffer) Warm(ctx context.Context, size int) {
	for began := time.Now(); ctx.Err() == nil && b.warmMore(size); began = time.Now() {
		notify.Sleep(ctx, 2*time.Since(began))
	}
}

func (b *Buffer) warmMore(size int) bool {
	const piece = 2 << 20
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open() != nil || b.warm >= min(size, len(b.memory)) {
		return false
	}
	next := b.memory[b.warm:min(b.warm+piece, len(b.memory))]
	b.warm += len(next)
	return unix.Madvise(next, unix.MADV_POPULATE_WRITE) == nil
}

// Crowded reports whether more than a third of the buffer is in use. A step needs room for a whole process, however little it has changed.
func (b *Buffer) Crowded() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return 3*len(b.free)*snapshot.ChunkSize < 2*len(b.memory)
}

// take lends room for a whole process, if that leaves some for partial ones. Otherwise it lends room for its
// private memory and some more, or for a small part, or none.
// It waits for copies that are being fetched if they are in the way, since the wait is erased and a part is for good.
func (b *Buffer) take(whole, private int) (r *room, err error) {
	const leastOfPart, mostOfPart, partsInReserve = 2 << 20 / snapshot.ChunkSize, 16 << 20 / snapshot.ChunkSize, 4
	count, least := chunksOf(whole), chunksOf(private)
	spare := func() int { return len(b.free) - len(b.memory)/snapshot.ChunkSize/8 }
	patient, cancel := context.WithTimeout(context.Background(), roomPatience)
	defer cancel()
	b.mu.Lock()
	defer b.mu.Unlock()
	for {
		if err := b.open(); err != nil {
			return nil, err
		}
		waitHelps := func(count int) bool { return count > spare() && count <= spare()+b.leaving }
		if !waitHelps(count) && !waitHelps(least) || patient.Err() != nil {
			break
		}
		freed := b.freed.Next()
		b.mu.Unlock()
		_ = notify.Await(patient, freed)
		b.mu.Lock()
	}
	switch {
	case count <= spare():
	case least <= spare():
		count = least + min(mostOfPart, (spare()-least)/partsInReserve)
	default:
		if count = min(count, mostOfPart, max(leastOfPart, len(b.free)/partsInReserve)); count > len(b.free) {
			count = 0
		}
	}
	r = &room{buffer: b, memory: b.memory, chunks: slices.Clone(b.free[len(b.free)-count:])}
	b.free = b.free[:len(b.free)-count]
	slices.Reverse(r.chunks)
	return r, nil
}

func chunksOf(size int) int { return (size + snapshot.ChunkSize - 1) / snapshot.ChunkSize }

// A room is some chunks of a buffer.
type room struct {
	buffer *Buffer
	memory []byte
	chunks []int
	leaves bool // guarded by the buffer
}

// leave says that the room will soon be given back.
func (r *room) leave() {
	r.buffer.mu.Lock()
	defer r.buffer.mu.Unlock()
	if !r.leaves {
		r.leaves, r.buffer.leaving = true, r.buffer.leaving+len(r.chunks)
	}
}

func (r *room) size() int { return len(r.chunks) * snapshot.ChunkSize }

// from returns the bytes from an offset to the end of its chunk.
func (r *room) from(offset int) []byte {
	return r.memory[r.chunks[offset/snapshot.ChunkSize]*snapshot.ChunkSize:][offset%snapshot.ChunkSize : snapshot.ChunkSize]
}

func (r *room) page(number int) []byte {
	return r.from(number * snapshot.PageSize)[:snapshot.PageSize]
}

// shrink gives back all but the chunks that hold the first size bytes.
func (r *room) shrink(size int) {
	b, kept := r.buffer, chunksOf(size)
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.freed.Broadcast()
	if r.leaves {
		b.leaving -= len(r.chunks) - kept
	}
	b.free, r.chunks = append(b.free, r.chunks[kept:]...), r.chunks[:kept]
	slices.SortFunc(b.free, func(a, b int) int { return b - a })
}
