package snapshot

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// A File is a snapshot's bytes, and a name that no other bytes have.
type File struct {
	io.ReaderAt
	Name  string
	Cache *Cache
}

// A Cache keeps the blocks that were read last, up to twice cacheBytes. Its zero value is ready.
type Cache struct {
	mu           sync.Mutex
	young, old   map[cacheKey]any
	bytesOfYoung int
}

const cacheBytes, entryBytes = 96 << 20, 256

type cacheKey struct {
	file  string
	block Block
	kind  reflect.Type // a damaged file may name one block as two things
}

// Cached returns what load has made of a block, and keeps that with its size.
func Cached[Value any](f File, at Block, load func() (Value, int, error)) (Value, error) {
	c, key := f.Cache, cacheKey{f.Name, at, reflect.TypeFor[Value]()}
	type sized struct {
		value Value
		size  int
		err   error // damage is kept too, since finding it again may cost as much
	}
	c.mu.Lock()
	entry, isYoung := c.young[key].(sized)
	found := isYoung
	if !found {
		entry, found = c.old[key].(sized)
	}
	c.mu.Unlock()
	if isYoung {
		return entry.value, entry.err
	}
	if !found {
		entry.value, entry.size, entry.err = load()
		if entry.err != nil && !errors.Is(entry.err, ErrDamaged) {
			return entry.value, entry.err
		}
		entry.size += entryBytes
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytesOfYoung += entry.size; c.young == nil || c.bytesOfYoung > cacheBytes {
		c.old, c.young, c.bytesOfYoung = c.young, map[cacheKey]any{}, entry.size
	}
	c.young[key] = entry
	return entry.value, entry.err
}

// Source returns the kept text of a build's file, if there is one.
func (f File) Source(at Block, build, name string) (text string, found bool, err error) {
	if at.Size == 0 {
		return "", false, nil
	}
	sources, err := Cached(f, at, func() (sources Sources, size int, err error) {
		size, err = unpack(f, at, MaxBlock, &sources)
		return sources, size, err
	})
	text, found = sources[build][name]
	return text, found, err
}

// An indexed dump can say where each page is.
type indexed struct {
	Dump
	copied  []image.Range // in order
	offsets map[uint64]uint64
}

// A dump's addresses and registers do not pack this well. The limit keeps what a file can cost in step with its size.
const bestDumpRatio = 1024

func (f File) dump(at Block) (*indexed, error) {
	return Cached(f, at, func() (*indexed, int, error) {
		d := &indexed{offsets: map[uint64]uint64{}}
		weight, err := unpack(f, at, int(min(at.Size, MaxBlock/bestDumpRatio))*bestDumpRatio, &d.Dump)
		if err != nil {
			return nil, 0, err
		}
		d.copied = slices.SortedFunc(slices.Values(d.Copied), func(a, b image.Range) int { return cmp.Compare(a.Addr, b.Addr) })
		hasEarlierBase := d.Base.Size > 0 && d.Base.Offset >= 0 && d.Base.Size <= at.Offset-d.Base.Offset // so no chain of them is endless
		if !arePages(d.copied, d.Same, d.Zero, d.Mapped) || len(d.Same) > 0 && !hasEarlierBase {
			return nil, 0, ErrDamaged
		}
		var offset uint64
		for _, r := range d.Copied {
			d.offsets[r.Addr], offset = offset, offset+r.Size
		}
		const indexBytes = 64 // for each range
		return d, weight + indexBytes*len(d.Copied), nil
	})
}

// arePages reports whether each list has whole pages, in order, and none twice.
func arePages(lists ...[]image.Range) bool {
	for _, ranges := range lists {
		var end uint64
		for _, r := range ranges {
			if r.Addr < end || r.End() <= r.Addr || (r.Addr|r.Size)%PageSize != 0 {
				return false
			}
			end = r.End()
		}
	}
	return true
}

// Find returns the one of some ordered ranges that has an address.
func Find(ranges []image.Range, addr uint64) (image.Range, bool) {
	i, found := slices.BinarySearchFunc(ranges, addr, func(r image.Range, addr uint64) int { return cmp.Compare(r.Addr, addr) })
	if !found {
		i--
	}
	if i < 0 || !ranges[i].Contains(addr) {
		return image.Range{}, false
	}
	return ranges[i], true
}

// A Process is a Dump as a target.Process.
type Process struct {
	file     File
	dump     *indexed
	unstored Memory // in place of the file
	// Hit is the thread of the moment's hit, if that is in this process.
	Hit *target.Thread
	// FindSource serves Source.
	FindSource func(target.SourceQuery) (string, error)
}

// Open returns the process whose dump is in a block.
func (f File) Open(at Block) (*Process, error) {
	d, err := f.dump(at)
	return &Process{file: f, dump: d}, err
}

// A Memory reads a dump's copied pages by their addresses.
type Memory interface {
	io.ReaderAt
	Prefetch([]target.Range)
}

// OpenUnstored returns the process of a dump that is in no file yet. It cannot be of a record's later step.
func OpenUnstored(dump Dump, copied Memory) (*Process, error) {
	d := &indexed{Dump: dump, copied: image.Merge(slices.Clone(dump.Copied))}
	if len(d.Same) > 0 || !arePages(d.copied, d.Zero, d.Mapped) {
		return nil, ErrDamaged
	}
	return &Process{dump: d, unstored: copied}, nil
}

var (
	zeroPage   [PageSize]byte
	errLeftOut = fmt.Errorf("%w %w", target.ErrNotCaptured, token.ErrLeftOut)
)

// readRun fills the start of buf, as far as its bytes lie together.
func (p *Process) readRun(buf []byte, addr uint64) (_ int, err error) {
	has := func(ranges []image.Range) bool {
		_, found := Find(ranges, addr)
		return found
	}
	d := p.dump
	for steps := 0; has(d.Same); steps++ {
		if steps == api.MaxRecord {
			return 0, ErrDamaged
		}
		if d, err = p.file.dump(d.Base); err != nil {
			return 0, err
		}
	}
	r, found := Find(d.copied, addr)
	switch {
	case found && p.unstored != nil:
		n, err := p.unstored.ReadAt(buf[:min(uint64(len(buf)), r.End()-addr)], int64(addr))
		if errors.Is(err, target.ErrUnmapped) { // its host has left out the garbage since it described the dump
			err = errLeftOut
		}
		return n, err
	case found:
	case has(d.Zero):
		return copy(buf, zeroPage[addr%PageSize:]), nil
	case has(d.Mapped):
		return 0, errLeftOut
	default:
		return 0, target.Unmapped(addr)
	}
	offset := d.offsets[r.Addr] + addr - r.Addr
	if offset/ChunkSize >= uint64(len(d.Chunks)) {
		return 0, ErrDamaged
	}
	at := d.Chunks[offset/ChunkSize]
	chunk, err := Cached(p.file, at, func() ([]byte, int, error) {
		data, err := p.file.chunk(at, d.IsShrunk)
		return data, cap(data), err
	})
	start := offset % ChunkSize
	if end := start + PageSize - addr%PageSize; err == nil && end <= uint64(len(chunk)) {
		return copy(buf, chunk[start:end]), nil
	}
	return 0, cmp.Or(err, ErrDamaged)
}

// ReadAt implements target.Process.
func (p *Process) ReadAt(buf []byte, addr int64) (n int, _ error) {
	for n < len(buf) {
		more, err := p.readRun(buf[n:], uint64(addr)+uint64(n))
		if n += more; err != nil {
			return n, err
		}
	}
	return n, nil
}

// Identity implements target.Process.
func (p *Process) Identity() target.Identity { return p.dump.Identity }

// Prefetch implements target.Process.
func (p *Process) Prefetch(ranges []target.Range) {
	if p.unstored != nil {
		p.unstored.Prefetch(ranges)
	}
}

// Parked implements target.Process.
func (p *Process) Parked() []target.Thread { return p.dump.Parked }

// Frozen implements target.Process.
func (p *Process) Frozen() ([]target.Frozen, error) { return p.dump.Threads, nil }

// Thread implements target.Process.
func (p *Process) Thread(hit trap.Hit) (target.Thread, error) {
	if p.Hit != nil && p.Hit.Hit.Seq == hit.Seq {
		return *p.Hit, nil
	}
	return target.Thread{}, trap.ErrNotParked
}

// Original implements target.Process.
func (p *Process) Original(pc, sp uint64) (uint64, uint64) {
	return p.dump.Detours.Original(pc, sp)
}

// Source implements target.Process.
func (p *Process) Source(query target.SourceQuery) (string, error) { return p.FindSource(query) }
