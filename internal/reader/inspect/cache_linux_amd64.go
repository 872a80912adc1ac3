package inspect

import (
	"debug/elf"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
)

// DefaultCacheBytes is the default cap on symbols in memory.
const DefaultCacheBytes = 512 << 20

// A Cache holds the symbols of the builds that run on one host. Past its cap it
// drops those that were used longest ago, and loads them again when asked.
type Cache struct {
	// Brake is called before each long stretch of work, and its result after.
	// Set it before the first Open.
	Brake func() (release func())

	limit   int64
	loading chan struct{} // bounds the CPU and the passing memory that loads take

	mu      sync.Mutex
	builds  map[string]*build
	recent  []*build    // those with symbols, the most recently used last
	tidying *time.Timer // see fitCollector
}

// A build is one binary, shared by all processes that run it.
type build struct {
	*executable
	key  string
	load sync.Mutex // held while its symbols load

	// Guarded by Cache.mu.
	users   int
	copies  map[fileID]*fileCopy
	symbols *symbols
}

// NewCache returns a cache that keeps about limit bytes of symbols. A build that
// is larger than that is kept alone.
func NewCache(limit int64) *Cache {
	return &Cache{
		Brake:   func() func() { return func() {} },
		limit:   limit,
		loading: make(chan struct{}, max(1, min(runtime.GOMAXPROCS(0)/2, 8))),
		builds:  map[string]*build{},
	}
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

// symbolBytes estimates the heap that the build's symbols take once warm, which is 2.4
// times their DWARF, and the collector's leastRoom.
func (b *build) symbolBytes() int64 { return 3 * b.symbols.debugBytes }

// acquire returns the build in an open file, and takes over the file. Call leave to undo it.
func (c *Cache) acquire(file *os.File) (b *build, used *fileCopy, err error) {
	defer func() {
		if b == nil || b.file != file {
			file.Close()
		}
	}()
	headers, err := elf.NewFile(file)
	if err != nil {
		return nil, nil, ErrNotGo
	}
	key, err := identify(file, headers)
	if err != nil {
		return nil, nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if b = c.builds[key]; b == nil {
		exe, err := readExecutable(file, headers)
		if err != nil {
			return nil, nil, err
		}
		b = &build{executable: exe, key: key, copies: map[fileID]*fileCopy{}}
	}
	if used, err = b.useCopy(file); err != nil {
		return nil, nil, err
	}
	c.builds[key] = b
	b.users++
	return b, used, nil
}

func (c *Cache) leave(b *build, used *fileCopy) {
	c.mu.Lock()
	b.leaveCopy(used)
	c.mu.Unlock()
	c.release(b)
}

// maxUnused is how many builds with no process keep their symbols, in case their
// service is only restarting. Each also keeps its binary on disk.
const maxUnused = 2

func (c *Cache) release(b *build) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b.users--
	if b.symbols == nil {
		c.drop(b)
	}
	unused := slices.DeleteFunc(slices.Clone(c.recent), func(b *build) bool { return b.users > 0 })
	for _, b := range unused[:max(0, len(unused)-maxUnused)] {
		c.drop(b)
		c.fitCollector()
	}
}

// drop lets go of a build's symbols, and of the build if it has no process.
// Readers that hold the symbols may go on using them.
func (c *Cache) drop(b *build) {
	b.symbols = nil
	b.pages.Clear()
	b.pageCount.Store(0)
	c.recent = slices.DeleteFunc(c.recent, func(other *build) bool { return other == b })
	if b.users == 0 {
		delete(c.builds, b.key)
		b.file.Close()
	}
}

// symbolsOf returns a build's symbols, and loads them if it must.
func (c *Cache) symbolsOf(b *build) (*symbols, error) {
	if s := c.touch(b, nil); s != nil {
		return s, nil
	}
	b.load.Lock()
	defer b.load.Unlock()
	if s := c.touch(b, nil); s != nil {
		return s, nil
	}
	if !c.retain(b) {
		return nil, ErrExited
	}
	defer c.release(b)
	defer c.Brake()()
	c.loading <- struct{}{}
	s, err := loadSymbols(b.executable)
	<-c.loading
	if err != nil {
		return nil, err
	}
	return c.touch(b, s), nil
}

// retain keeps a build's file open, and reports whether it still was.
func (c *Cache) retain(b *build) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.builds[b.key] != b {
		return false
	}
	b.users++
	return true
}

// touch marks a build as just used, and returns its symbols, if it has any.
func (c *Cache) touch(b *build, loaded *symbols) *symbols {
	c.mu.Lock()
	defer c.mu.Unlock()
	if loaded != nil {
		b.symbols = loaded
	}
	if b.symbols == nil {
		return nil
	}
	c.recent = append(slices.DeleteFunc(c.recent, func(other *build) bool { return other == b }), b)
	for loaded != nil && len(c.recent) > 1 && c.bytes() > c.limit {
		c.drop(c.recent[0])
	}
	if loaded != nil {
		c.fitCollector()
	}
	return b.symbols
}
