package dump

import (
	"cmp"
	"context"
	"errors"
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

// checkPeriod is how often a buffer that is in use makes sure that its memory can still be spared.
const checkPeriod = time.Second

// A Buffer is the memory that copies go into. It lies outside Go's heap, and takes
// room only from Warm or the first copy until it has been idle for a while.
type Buffer struct {
	budget int
	freed  notify.Signal

	mu        sync.Mutex
	memory    []byte         // nil while it is idle
	free      []int          // chunks, the lowest last
	byRequest map[string]int // the chunks that are lent
	warm      int            // bytes at its start that have been touched
	idle      *time.Timer
	checked   time.Time // against the spare memory
}

// NewBuffer returns a buffer of at most budget bytes. Zero is the default.
func NewBuffer(budget int) *Buffer {
	b := &Buffer{budget: cmp.Or(budget, defaultBudget), byRequest: map[string]int{}}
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

// size returns the most that one copy can have.
func (b *Buffer) size() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	_ = b.open() // or else it has no memory
	return len(b.memory)
}

// Crowded reports whether more than a third of the buffer is in use. A step needs room for a whole process, however little it has changed.
func (b *Buffer) Crowded() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return 3*len(b.free)*snapshot.ChunkSize < 2*len(b.memory)
}

// ErrNoRoom says that a copy must wait until others have left the buffer.
var ErrNoRoom = errors.New("its host's memory for snapshots is full")

// take lends room for a process of some size. One that is larger than the buffer gets all but an eighth of what its
// request's other copies have left, or more if its private memory then fits. So the fleet does not wait for a request's own parts.
func (b *Buffer) take(size, private int, options Options) (*room, error) {
	const leastPart, partOfFree = 2 << 20 / snapshot.ChunkSize, 4
	patient, cancel := context.WithTimeout(context.Background(), options.Wait)
	defer cancel()
	b.mu.Lock()
	defer b.mu.Unlock()
	var count int
	for {
		if err := b.open(); err != nil {
			return nil, err
		}
		total := len(b.memory) / snapshot.ChunkSize
		left := total - b.byRequest[options.Request]
		switch count = max(left-left/8, total/16, 1); {
		case chunksOf(size) <= total:
			count = chunksOf(size)
		case chunksOf(private) <= total:
			count = max(count, chunksOf(private))
		}
		if count <= len(b.free) || patient.Err() != nil {
			break
		}
		freed := b.freed.Next()
		b.mu.Unlock()
		_ = notify.Await(patient, freed)
		b.mu.Lock()
	}
	isCramped := count > len(b.free)
	if isCramped && options.TakeAnyRoom {
		count = max(leastPart, len(b.free)/partOfFree)
	}
	if count > len(b.free) {
		return nil, ErrNoRoom
	}
	r := &room{buffer: b, memory: b.memory, chunks: slices.Clone(b.free[len(b.free)-count:]), request: options.Request, isCramped: isCramped}
	b.byRequest[r.request] += count
	b.free = b.free[:len(b.free)-count]
	slices.Reverse(r.chunks)
	return r, nil
}

func chunksOf(size int) int { return (size + snapshot.ChunkSize - 1) / snapshot.ChunkSize }

// A room is some chunks of a buffer.
type room struct {
	buffer  *Buffer
	memory  []byte
	chunks  []int
	request string
	// isCramped says that it is smaller than it should be, because other copies were in the way.
	isCramped bool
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
	if b.byRequest[r.request] -= len(r.chunks) - kept; b.byRequest[r.request] == 0 {
		delete(b.byRequest, r.request)
	}
	b.free, r.chunks = append(b.free, r.chunks[kept:]...), r.chunks[:kept]
	slices.SortFunc(b.free, func(a, b int) int { return b - a })
}
