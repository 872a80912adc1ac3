package dump

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"slices"
	"sort"
	"sync"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// defaultSpoolMemory is the most memory that a host's spools take.
const defaultSpoolMemory = 256 << 20

// Spools holds the copies of frozen processes until they are written. Each is in a file with no name: in memory while there is room, and otherwise on the disk.
type Spools struct {
	dir    string
	memory int64

	mu       sync.Mutex
	inMemory int64
}

// NewSpools takes the folder for those on the disk, and the most bytes for the others. Zero is the default.
func NewSpools(dir string, memory int) *Spools {
	return &Spools{dir: dir, memory: int64(cmp.Or(memory, defaultSpoolMemory))}
}

// A spool is a file of pages. A record's steps add to one, and share the pages that have not changed.
type spool struct {
	file *os.File
	// These are guarded by the Spools.
	size, charged int64
	users         int
	isOnDisk      bool
}

var errSpoolFull = errors.New("its host has no room for the rest, in memory or on its disk")

// open returns a spool with room for some more bytes: the last one, if that is not nil and will do. Release must follow.
func (s *Spools) open(last *spool, size int64) (_ *spool, err error) {
	spare := proc.RecentSpareMemoryOf(os.Getpid()) // of which the services, which may be under the same limit, keep three quarters
	s.mu.Lock()
	fits := s.inMemory+size <= min(s.memory, spare/4) && (last == nil || !last.isOnDisk) // the rest of a long record stays on the disk
	if fits {
		s.inMemory += size
	}
	s.mu.Unlock()
	p := &spool{isOnDisk: !fits}
	switch {
	case !fits && statefile.Room(s.dir) < size:
		return nil, errSpoolFull
	case last != nil && last.isOnDisk == p.isOnDisk:
		p = last
	case fits:
		p.file, err = proc.MemoryFile("snapshot")
	default:
		if p.file, err = os.CreateTemp(s.dir, "spool-"); err == nil {
			_ = os.Remove(p.file.Name()) // it has just been made
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err != nil && fits:
		s.inMemory -= size
	case fits:
		p.charged += size
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSpoolFull, err)
	}
	p.users++
	return p, nil
}

// extend returns the offset for some more bytes.
func (s *Spools) extend(p *spool, size int) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.size += int64(size)
	return p.size - int64(size)
}

// trim gives back the room that a spool has not used.
func (s *Spools) trim(p *spool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !p.isOnDisk {
		s.inMemory, p.charged = s.inMemory-p.charged+p.size, p.size
	}
}

// use reports false if some of the spools have been closed.
func (s *Spools) use(list []*spool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(list, func(p *spool) bool { return p.users == 0 }) {
		return false
	}
	for _, p := range list {
		p.users++
	}
	return true
}

func (s *Spools) release(list ...*spool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range list {
		if p.users--; p.users == 0 {
			s.inMemory -= p.charged
			go p.file.Close() // freeing its pages takes a while
		}
	}
}

// Crowded reports whether over half of the memory for spools is in use.
func (s *Spools) Crowded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return 2*s.inMemory > s.memory
}

// spooled says where the pages of one copy are.
type spooled struct {
	spools []*spool
	pages  []spooledPage // in the order of their addresses
}

type spooledPage struct {
	addr, sum uint64
	offset    int64
	spool     int // -1 if the kernel does not show the page
}

// search reads only the pages' addresses, since their other fields are filled in side by side.
func (s *spooled) search(addr uint64) (int, bool) {
	return sort.Find(len(s.pages), func(i int) int { return cmp.Compare(addr, s.pages[i].addr) })
}

// ReadAt reads by the process's addresses.
func (s *spooled) ReadAt(buf []byte, addr int64) (n int, _ error) {
	for n < len(buf) {
		at := uint64(addr) + uint64(n)
		i, found := s.search(at &^ (snapshot.PageSize - 1))
		if !found {
			return n, target.ErrNotCaptured
		}
		first, size := s.pages[i], uint64(0)
		for _, p := range s.pages[i:] {
			if p.addr != first.addr+size || p.spool != first.spool || p.offset != first.offset+int64(size) || p.addr >= uint64(addr)+uint64(len(buf)) {
				break
			}
			size += snapshot.PageSize
		}
		read, err := s.spools[first.spool].file.ReadAt(buf[n:][:min(uint64(len(buf)-n), first.addr+size-at)], first.offset+int64(at-first.addr))
		if n += read; err != nil {
			return n, err
		}
	}
	return n, nil
}

var pageSeed = maphash.MakeSeed()

// Copy copies a frozen process. Base, if it is not nil, is an earlier copy of the process, whose pages are shared where they are the same.
// If the host has no room at all, the copy has only what is nearest to the source's roots, and says so.
func (s *Spools) Copy(from Source, base *Copy) (*Copy, error) {
	l, err := readLayout(from, bestLister())
	if err != nil {
		return nil, err
	}
	return s.copyOf(from, l, base)
}

func (s *Spools) copyOf(from Source, l layout, base *Copy) (*Copy, error) {
	var earlier spooled
	if base != nil {
		if last, isSpooled := base.memory.(*spooled); isSpooled && s.use(last.spools) {
			earlier = *last
		}
	}
	c, held := newCopy(l, from, image.InPause), &spooled{spools: slices.Clone(earlier.spools)}
	c.memory, c.release = held, func() { s.release(held.spools...) }
	err := s.spool(held, &earlier, from, l)
	if err != nil {
		c.Close()
	}
	if errors.Is(err, errSpoolFull) {
		return copyPart(from, l), nil
	} else if err != nil {
		return nil, err
	}
	c.Memory.Ranges, held.pages = nil, slices.DeleteFunc(held.pages, func(p spooledPage) bool { return p.spool < 0 })
	for _, p := range held.pages {
		c.Memory.Ranges = add(c.Memory.Ranges, pageAt(p.addr))
	}
	return c, nil
}

// spool reads a process's pages into one more spool, but for those that an earlier copy has.
func (s *Spools) spool(held, earlier *spooled, from Source, l layout) error {
	var last *spool
	if len(held.spools) > 0 {
		last = held.spools[len(held.spools)-1]
	}
	p, err := s.open(last, int64(image.SizeOf(l.wanted)))
	if err != nil {
		return err
	}
	defer s.trim(p)
	if p == last {
		s.release(p) // which the copy uses already
	} else {
		held.spools = append(held.spools, p)
	}
	held.pages = make([]spooledPage, 0, image.SizeOf(l.wanted)/snapshot.PageSize)
	for _, r := range l.wanted {
		eachPage(r, func(addr uint64) { held.pages = append(held.pages, spooledPage{addr: addr, spool: -1}) })
	}
	return readPages(from, l.wanted, l.away, func(addrs []uint64, data []byte) error {
		var fresh []*spooledPage
		for n, addr := range addrs {
			i, _ := held.search(addr)
			page, contents := &held.pages[i], data[n*snapshot.PageSize:][:snapshot.PageSize]
			page.sum = maphash.Bytes(pageSeed, contents)
			if j, found := earlier.search(addr); found && earlier.pages[j].sum == page.sum {
				page.spool, page.offset = earlier.pages[j].spool, earlier.pages[j].offset
				continue
			}
			if len(fresh) != n {
				copy(data[len(fresh)*snapshot.PageSize:], contents)
			}
			fresh = append(fresh, page)
		}
		offset := s.extend(p, len(fresh)*snapshot.PageSize)
		for n, page := range fresh {
			page.spool, page.offset = len(held.spools)-1, offset+int64(n)*snapshot.PageSize
		}
		if _, err := p.file.WriteAt(data[:len(fresh)*snapshot.PageSize], offset); err != nil {
			return fmt.Errorf("%w: %w", errSpoolFull, err)
		}
		return nil
	})
}

// copyPart copies what is nearest to the request, and then to the globals.
func copyPart(from Source, l layout) *Copy {
	const pages = 16 << 20 / snapshot.PageSize
	s := newSearch(from.Memory, l.wanted)
	s.follow(from.Roots(), pages/2)
	for _, p := range s.pages { // what they point to has left the queue
		p.searched = 0
	}
	s.follow(l.globals, pages)
	c, found := newCopy(l, from, image.InPause), s.found()
	c.memory, c.Memory.Ranges, c.runtime.Arenas = found, found.ranges(), 0
	c.Lacks = lacksAllBut(c.Memory.Ranges, errSpoolFull)
	return c
}

func lacksAllBut(copied []image.Range, why error) string {
	return fmt.Sprintf("only the %.1f MiB that matter most to its request were copied, since %v", float64(image.SizeOf(copied))/(1<<20), why)
}
