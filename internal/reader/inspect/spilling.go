package inspect

import (
	"log/slog"
	"slices"
	"time"

	"lull.example/lull/internal/base/spill"
)

// Most of a build's symbols are its inflated DWARF, of which a reading touches a few pages. A reader with many builds
// moves that to files. It does so after each load, so no command waits for the disk, and a small fleet's reader never uses one.

// unspilledBytes is how much DWARF a cache holds before it begins to spill.
const unspilledBytes = 128 << 20

// mappedBuilds is how many of the most recently used builds keep the pages that they have mapped, until the next Trim.
const mappedBuilds = 6

// Past mostLiveBytes of heap, spilled builds forget what they have decoded. Each does so at most once in shedPeriod, since the heap may be full of other things.
const mostLiveBytes, shedPeriod = 900 << 20, time.Minute

// SpillTo gives the cache a folder for its files. Call it before the first Open, and then call Trim every few seconds.
func (c *Cache) SpillTo(dir string) {
	c.spillDir, c.unspilled, c.mostLive = dir, unspilledBytes, mostLiveBytes
}

// Spills reports whether the cache has so many builds that it keeps them in files.
func (c *Cache) Spills() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.spills()
}

func (c *Cache) spills() bool {
	var total int64
	for _, b := range c.recent {
		total += b.tables.table.DebugBytes()
	}
	return c.spillDir != "" && total > c.unspilled
}

// spillSoon follows a load. It needs c.mu.
func (c *Cache) spillSoon() {
	if !c.spills() {
		return
	}
	for _, b := range c.recent {
		if s := b.tables; !s.spillBegun {
			s.spillBegun = true
			go c.spill(s)
		}
	}
}

func (c *Cache) spill(s *tables) {
	c.spilling.Lock() // a stalled disk then holds only one thread
	defer c.spilling.Unlock()
	for _, section := range s.table.Sections() {
		moved, err := spill.Move(section, c.spillDir)
		if err != nil {
			slog.Warn("a build's symbols stay in memory", "error", err)
			return
		}
		c.mu.Lock()
		s.spilled = append(s.spilled, moved)
		c.mu.Unlock()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.isSpilled = true
	c.fitCollector()
}

// Trim gives back the mapped pages that readings have touched, once the cache spills. They stay in the kernel's page cache.
// It also keeps the heap to its limit. It is for one goroutine.
func (c *Cache) Trim() {
	const unloadedLife = 5 * time.Second
	c.mu.Lock()
	for _, b := range slices.Clone(c.recent) {
		if b.wasUnloaded && time.Since(b.used) > unloadedLife {
			c.drop(b)
		}
	}
	builds := slices.Clone(c.recent)
	c.fitCollector()
	c.mu.Unlock()
	for _, b := range builds {
		c.release(b)
	}
	if cycle := readMetric("/gc/cycles/total:gc-cycles"); cycle != c.shedAt && liveBytes() > c.mostLive {
		c.shedAt = cycle // only the next one will show the gain
		c.shed(builds)
	}
}

// shed gives fresh tables to the first few of some builds that are due. Their next breakpoints index the DWARF again.
func (c *Cache) shed(builds []*Build) {
	left := 4
	for _, b := range builds {
		c.mu.Lock()
		old := b.tables
		isDue := old != nil && old.isSpilled && time.Since(old.made) > shedPeriod
		c.mu.Unlock()
		if !isDue || left == 0 {
			continue
		}
		left--
		fresh, err := old.fresh()
		c.mu.Lock()
		if err == nil && b.tables == old {
			fresh.spillBegun, fresh.isSpilled, fresh.spilled = true, true, old.spilled
			b.tables = fresh
		}
		c.mu.Unlock()
	}
}

// release gives back a build's mapped pages, if the cache has begun to spill it.
func (c *Cache) release(b *Build) {
	c.mu.Lock()
	s := b.tables
	if s == nil || !s.spillBegun {
		c.mu.Unlock()
		return
	}
	spilled := s.spilled
	c.mu.Unlock()
	for _, pages := range spilled {
		spill.Release(pages)
	}
	b.file.Release()
}
