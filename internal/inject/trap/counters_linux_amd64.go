package trap

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/inject/tracee"
)

const (
	// maxCounters has room for a fleet's counted breakpoints, and as many that have just been cleared.
	maxCounters  = 2 * hitcount.MaxCounted
	counterBytes = int64(unsafe.Sizeof(counterSlot{}))
	countersSize = int(maxCounters * counterBytes)
)

type counterSlot struct {
	counter hitcount.Counter
	key     atomic.Uint64 // 0 while it is free
}

// Counters is the file in which all of a host's processes count passes. It outlives
// them and the agent, and stays mapped. Its methods are safe for concurrent use.
type Counters struct {
	file  *os.File
	slots *[maxCounters]counterSlot

	mu   sync.Mutex
	made int
}

// OpenCounters opens or makes the file, which should be on a tmpfs.
func OpenCounters(path string) (*Counters, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	size, errSize := f.Seek(0, io.SeekEnd)
	bytes, err := mapShared(f, countersSize)
	if err != nil || errSize != nil {
		return nil, errors.Join(err, errSize, f.Close())
	}
	return &Counters{file: f, slots: (*[maxCounters]counterSlot)(unsafe.Pointer(&bytes[0])), made: int(min(size/counterBytes, maxCounters))}, nil
}

// Get returns the counter with a key, which must not be zero. A new one starts from nothing.
func (c *Counters) Get(key uint64) (*Counter, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.find(key)
	if n == c.made {
		if n = c.find(0); n == maxCounters {
			return nil, fmt.Errorf("a host counts for at most %d breakpoints with a hit count; clear some", maxCounters)
		}
		if err := reserve(c.file, int64(n)*counterBytes, counterBytes); err != nil {
			return nil, err
		}
		c.made = max(c.made, n+1)
		c.slots[n].counter.Reset(rand.Uint64()>>11 | 1) // JSON keeps 53 bits
		c.slots[n].key.Store(key)
	}
	return &Counter{&c.slots[n].counter, uint64(int64(n) * counterBytes)}, nil
}

// Has reports whether Get would go on with a counter that is there.
func (c *Counters) Has(key uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.find(key) < c.made
}

func (c *Counters) find(key uint64) (n int) {
	for n < c.made && c.slots[n].key.Load() != key {
		n++
	}
	return n
}

// Free lets a counter be put to another use.
func (c *Counters) Free(key uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.find(key); n < c.made {
		c.slots[n].key.Store(0)
	}
}

// Share lets a process count in c. Call it after Install, at the same exec stop.
func (p *Process) Share(t *tracee.Tracee, c *Counters) (err error) {
	p.header.counters, err = t.MapShared(c.file, 0, countersSize, unix.PROT_READ|unix.PROT_WRITE, 0)
	return err
}

// Count counts a hit that the stub did not, and returns its Pass. The ring keeps
// that, so that the next agent does not count it again.
func (p *Process) Count(hit Hit, c *Counter) uint64 {
	var e *entry
	if p.use() {
		defer p.done()
		e = p.entry(hit.Seq)
	}
	if e == nil {
		return c.Passes.Add(1)
	}
	if e.pass.Load()&numberMask == 0 {
		e.pass.Or(c.Passes.Add(1))
	}
	return e.pass.Load() & numberMask
}
