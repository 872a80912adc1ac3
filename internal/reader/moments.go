package reader

import (
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
)

const (
	// keptBlocks is about the most that one moment holds.
	keptBlocks = 32 << 20 / target.BlockSize
	// momentLife is how long it is kept after the last reading.
	momentLife = 30 * time.Second
)

// moments keeps what has been fetched of each process, while that stays as it is.
// Its zero value is ready.
type moments struct {
	mu        sync.Mutex
	byProcess map[uint64]*moment
}

// A moment is the known part of a process's memory. It only grows: whoever finds it full begins another.
type moment struct {
	hostapi.Moment
	expiry  *time.Timer
	objects atomic.Pointer[image.Memory] // those of the latest view that had any

	mu     sync.RWMutex
	blocks map[uint64][]byte // nil for one that is unmapped
}

func newMoment(at hostapi.Moment) *moment { return &moment{Moment: at, blocks: map[uint64][]byte{}} }

func (m *moment) isFull() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return len(m.blocks) > keptBlocks
}

func (t *moments) get(at hostapi.Moment) *moment {
	t.mu.Lock()
	defer t.mu.Unlock()
	if m := t.byProcess[at.Incarnation]; m != nil && m.expiry.Stop() && m.Moment == at && !m.isFull() {
		m.expiry.Reset(momentLife)
		return m
	}
	m := newMoment(at)
	m.expiry = time.AfterFunc(momentLife, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.byProcess[at.Incarnation] == m {
			delete(t.byProcess, at.Incarnation)
		}
	})
	if t.byProcess == nil {
		t.byProcess = map[uint64]*moment{}
	}
	t.byProcess[at.Incarnation] = m
	return m
}

// addView takes what a host has sent ahead.
func (m *moment) addView(view hostapi.View) {
	m.add(view.Memory)
	if view.Objects != nil && view.Objects.Index() == nil {
		m.objects.Store(view.Objects)
	}
}

func (m *moment) add(excerpt target.Excerpt) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, addr := range excerpt.Addrs[:min(len(excerpt.Addrs), len(excerpt.Data)/target.BlockSize)] {
		m.blocks[addr] = excerpt.Data[i*target.BlockSize:][:target.BlockSize]
	}
	for _, addr := range excerpt.Unmapped {
		m.blocks[addr] = nil
	}
}

// read fills as much of buf as it has. It fails only at memory that is known to be unmapped.
func (m *moment) read(buf []byte, addr uint64) (n int, err error) {
	n, err = m.readBlocks(buf, addr)
	objects := m.objects.Load()
	if n == len(buf) || err != nil || objects == nil {
		return n, err
	}
	more, _ := objects.ReadAt(buf[n:], int64(addr)+int64(n)) // what they lack is fetched
	return n + more, nil
}

func (m *moment) readBlocks(buf []byte, addr uint64) (n int, err error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for n < len(buf) {
		at := addr + uint64(n)
		switch block, known := m.blocks[at&^(target.BlockSize-1)]; {
		case !known:
			return n, nil
		case block == nil:
			return n, target.Unmapped(at)
		default:
			n += copy(buf[n:], block[at%target.BlockSize:])
		}
	}
	return n, nil
}

// lacks reports whether some of a range has yet to be fetched.
func (m *moment) lacks(r target.Range) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for addr := r.Addr &^ (target.BlockSize - 1); addr < r.Addr+r.Size; addr += target.BlockSize {
		if _, known := m.blocks[addr]; !known {
			return true
		}
	}
	return false
}
