package trap

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A service keeps the stub that it was started with. This is as much of the last
// release's file as it takes to leave such a service with no trap and no unread hit.

const previousMagic = 0x3270_6172_746c_6c6c

type previousFile struct {
	magic, nonce, base uint64
	_, textBytes       uint64
	_                  [12]uint64
	siteCount          uint32
	_                  [68]byte
	head               atomic.Uint64
	acked, lost        uint64
	_                  [pageBytes - 232]byte
	parks              [512]struct {
		state atomic.Uint32
		_     [28]byte
	}
	ring [1 << 17]previousEntry
	// 96,128 sites, 64 MiB of triggers, 16 copies of threads and an index of the text follow.
	sites [96_128]struct {
		pc                uint64
		triggers, readers atomic.Uint32
		original          [16]byte
	}
}

type previousEntry struct {
	seq               uint64
	real              int64
	id, _, site, park uint32
}

const previousRest = 64<<20 + 16*394_752

// convert replaces a file of the last release with one that has only its unread hits.
func convert(pid int, path string) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	var magic uint64
	if _, _ = f.ReadAt(bytesOf(&magic), 0); magic != previousMagic {
		return nil
	}
	bytes, err := mapShared(f, int(unsafe.Sizeof(previousFile{})))
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(bytes) }()
	old := (*previousFile)(unsafe.Pointer(&bytes[0]))
	if info, err := f.Stat(); err != nil || uint64(info.Size()) != uint64(len(bytes))+previousRest+4*old.textBytes {
		return errors.Join(errForeign, err)
	}
	m, err := createFile(path + ".new")
	if err != nil {
		return err
	}
	p := newProcess(pid, m)
	defer p.Close()
	m.header.nonce, m.header.base, m.header.outdated = old.nonce, old.base, true
	if p.memory, err = openMemory(pid); p.alive() {
		err = old.disarm(p)
	}
	if err == nil || errors.Is(err, ErrExited) {
		err = old.moveHits(m)
	}
	if err != nil {
		return errors.Join(err, os.Remove(path+".new"))
	}
	return os.Rename(path+".new", path)
}

func (old *previousFile) disarm(p *Process) error {
	sites := old.sites[:min(old.siteCount, uint32(len(old.sites)))]
	for i := range sites {
		sites[i].triggers.Store(0)
		if err := p.write(sites[i].original[:1], sites[i].pc); err != nil {
			return err
		}
	}
	// Wait for threads that were in the stub, unless they are frozen.
	for began, busy := time.Now(), len(sites) > 0; busy && time.Since(began) < 100*time.Millisecond; time.Sleep(time.Millisecond) {
		head := old.head.Load()
		busy = head > old.acked && old.ring[head%uint64(len(old.ring))].seq != head
		for i := range sites {
			busy = busy || sites[i].readers.Load() != 0
		}
		for i := range old.parks {
			busy = old.parks[i].state.Swap(0) != 0 || busy // its thread looks every 20 ms
		}
	}
	return nil
}

func (old *previousFile) moveHits(m *mapping) error {
	head := min(old.head.Load(), old.acked+largestWindow)
	m.header.acked.Store(old.acked)
	m.header.head.Store(head)
	if m.header.lost.Store(old.lost); old.lost > 0 { // it did not say whose they were
		m.header.lostBy[0].id.Store(old.ring[head%uint64(len(old.ring))].id)
		m.header.lostBy[0].count.Store(uint32(old.lost))
	}
	length := uint32(head-old.acked) + 1
	at, err := m.grow(length*entryBytes + uint32(unsafe.Sizeof(site{})))
	if err != nil {
		return err
	}
	r := &m.header.rings[0]
	r.at, r.length = at, length
	r.window.Store(uint64(length))
	for seq := old.acked + 1; seq <= head; seq++ {
		if from, to := &old.ring[seq%uint64(len(old.ring))], inHeap[entry](m, r.offset(seq)); from.seq == seq {
			to.site, to.real, to.id = at+length*entryBytes|uint32(Recorded), from.real, from.id // a blank site
			to.seq.Store(uint32(seq))
		}
	}
	return nil
}
