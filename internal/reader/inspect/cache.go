package inspect

import (
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/reader/memory"
)

// A Cache holds the symbols of builds. Past its cap it drops those that were used
// longest ago, and loads them again when asked.
type Cache struct {
	limit   int64
	loading chan struct{} // bounds the CPU and the passing memory that loads take
	rooting chan struct{} // bounds the passing memory of Roots, once the cache spills

	spillDir  string // see SpillTo
	unspilled int64
	mostLive  int64
	shedAt    int64      // the collector's cycle; used only by Trim
	spilling  sync.Mutex // held while a build's files are written

	mu      sync.Mutex  // taken after Build.loading
	recent  []*Build    // those with symbols, the most recently used last
	tidying *time.Timer // see tidySoon
}

// A Build is one binary, shared by all processes that run it.
type Build struct {
	file    *memory.File
	cache   *Cache
	loading sync.Mutex // held while its symbols load

	// Cache.mu guards the rest.
	tables      *tables
	used        time.Time
	wasUnloaded bool
}

// NewCache returns a cache that keeps about limit bytes of symbols. A build that
// is larger than that is kept alone.
func NewCache(limit int64) *Cache {
	return &Cache{
		limit:   limit,
		loading: make(chan struct{}, max(1, min(runtime.GOMAXPROCS(0)/2, 8))),
		rooting: make(chan struct{}, max(2, min(runtime.GOMAXPROCS(0)/2, 4))),
	}
}

// Open takes over the file of a binary, which must not change. It loads no symbols yet.
func (c *Cache) Open(file *os.File) (*Build, error) {
	exe, err := memory.Open(file)
	if err != nil {
		file.Close()
		return nil, err
	}
	return &Build{file: exe, cache: c}, nil
}

// Bytes estimates the memory that the loaded symbols take.
func (c *Cache) Bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes()
}

func (c *Cache) bytes() (total int64) {
	for _, b := range c.recent {
		total += b.symbolBytes()
	}
	return total
}

// symbolBytes estimates the heap that the build's symbols may come to take as more
// of their DWARF is decoded, and the collector's leastRoom.
func (b *Build) symbolBytes() int64 {
	if b.tables.isSpilled {
		return b.tables.table.DebugBytes()
	}
	return 3 * b.tables.table.DebugBytes()
}

// Unload lets go of the build's symbols. Those who are using them may go on, and Trim drops what they load again.
func (b *Build) Unload() {
	b.cache.mu.Lock()
	defer b.cache.mu.Unlock()
	b.wasUnloaded = true
	b.cache.drop(b)
	b.cache.fitCollector()
	b.cache.tidySoon()
}

func (c *Cache) drop(b *Build) {
	b.tables = nil
	c.recent = slices.DeleteFunc(c.recent, func(other *Build) bool { return other == b })
}

// load returns the build's symbols, and loads them if it must.
func (b *Build) load() (*tables, error) {
	c := b.cache
	if s := c.touch(b, nil); s != nil {
		return s, nil
	}
	b.loading.Lock()
	defer b.loading.Unlock()
	if s := c.touch(b, nil); s != nil {
		return s, nil
	}
	c.loading <- struct{}{}
	s, err := loadTables(b.file)
	<-c.loading
	if err != nil {
		return nil, err
	}
	return c.touch(b, s), nil
}

// touch marks a build as just used, and returns its symbols, if it has any.
func (c *Cache) touch(b *Build, loaded *tables) *tables {
	c.mu.Lock()
	defer c.mu.Unlock()
	if loaded != nil {
		b.tables = loaded
	}
	if b.tables == nil {
		return nil
	}
	isNewlyRecent := !slices.Contains(c.recent[max(0, len(c.recent)-mappedBuilds):], b)
	c.recent, b.used = append(slices.DeleteFunc(c.recent, func(other *Build) bool { return other == b }), b), time.Now()
	if isNewlyRecent && len(c.recent) > mappedBuilds {
		go c.release(c.recent[len(c.recent)-1-mappedBuilds])
	}
	for loaded != nil && len(c.recent) > 1 && c.bytes() > c.limit {
		c.drop(c.recent[0])
	}
	if loaded != nil {
		c.spillSoon()
		c.fitCollector()
		c.tidySoon()
	}
	return b.tables
}
