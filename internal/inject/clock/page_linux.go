package clock

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
)

// layoutVersion changes whenever a running stub could not read a new page.
const layoutVersion = "lull clock page 1"

// A Page is a host's clock: a file that the agent and all the host's services
// map. It outlives the agent. Only one Page has a file open at a time.
//
// All methods but Close are safe for concurrent use.
type Page struct {
	file    *os.File
	mapping []byte
	mem     *shared
	real    func() int64

	mu      sync.Mutex // the slots have one writer
	pinned  bool
	past    []point    // up to the last write; see At
	slopes  slopeRange // of the outline
	written notify.Signal
}

// OpenPage adopts the page at path, with its curve and any hold. If there is
// none, or it dates from an earlier boot, OpenPage creates one that shows the
// host's wall clock. The file should be on a tmpfs, where a write never waits.
func OpenPage(path string) (*Page, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the clock page: %w", err)
	}
	p := &Page{file: file, real: func() int64 { return kernelTime(unix.CLOCK_MONOTONIC) }}
	if err := p.load(); err != nil {
		p.Close()
		return nil, fmt.Errorf("open the clock page %s: %w", path, err)
	}
	return p, nil
}

// BorrowPage opens the page at path for a process that is not its agent, and only installs it or reads it.
func BorrowPage(path string) (*Page, error) { return borrow(path, os.O_RDWR, unix.MAP_SHARED) }

func (p *Page) load() error {
	identity, err := pageIdentity()
	if err != nil {
		return err
	}
	fd := int(p.file.Fd())
	if err := lock(fd); err != nil {
		return err
	}
	if err := p.file.Truncate(int64(pageSize)); err != nil {
		return err
	}
	// A full file system must fail here, not as a SIGBUS later.
	if err := unix.Fallocate(fd, 0, 0, int64(pageSize)); err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
		return err
	}
	p.mapping, err = unix.Mmap(fd, 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	p.mem = (*shared)(unsafe.Pointer(&p.mapping[0]))

	if p.mem.identity == identity {
		// Finish whatever the last writer was doing when it died.
		atomic.StoreUint32(&p.mem.listeners, 0)
		atomic.AndUint64(&p.mem.control, ^uint64(pending))
		p.wakeReaders(false)
		atomic.AndUint64(&p.mem.control, ^uint64(hurry))
		return nil
	}
	clear(p.mapping)
	p.Set(kernelTime(unix.CLOCK_REALTIME))
	p.mem.identity = identity
	return nil
}

// InUse reports whether any process, in whatever namespace, has the page at path open or mapped.
func InUse(path string) (bool, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK) // only a file's sole user gets this lease
	if errors.Is(err, unix.EAGAIN) {
		return true, nil
	}
	return false, err
}

// Read returns the fleet time on the page at path, for a process that is neither its agent nor a service.
func Read(path string) (fleet int64, err error) {
	err = visit(path, func(p *Page) { fleet, _ = p.Now() })
	return fleet, err
}

// Peek is Read for a process that may not write to the page.
func Peek(path string) (fleet int64, err error) {
	err = visitAs(path, os.O_RDONLY, unix.MAP_PRIVATE, func(p *Page) { fleet, _ = p.Now() })
	return fleet, err
}

// HeldUntil is Read for whether the clock is held, and when that hold runs out. A page that cannot be read holds nothing.
func HeldUntil(path string) (until time.Time, isHeld bool) {
	_ = visit(path, func(p *Page) {
		_, isHeld = p.Now()
		until = time.Now().Add(time.Duration(p.Curve().HoldUntil - p.Real()))
	})
	return until, isHeld
}

// HoldEnd returns when a hold runs out, or ran out. It does not read the clock as HeldUntil does, which would end a pinned hold.
func HoldEnd(path string) (end time.Time, err error) {
	err = visitAs(path, os.O_RDONLY, unix.MAP_PRIVATE, func(p *Page) {
		end = time.Now().Add(time.Duration(p.Curve().HoldUntil - p.Real()))
	})
	return end, err
}

// IsStill is Peek for whether the clock stands still.
func IsStill(path string) (isStill bool) {
	_ = visitAs(path, os.O_RDONLY, unix.MAP_PRIVATE, func(p *Page) { // a page that cannot be read holds nothing
		_, held := p.Now()
		isStill = held || p.Curve().RateAt(p.Real()) == 0
	})
	return isStill
}

func visit(path string, read func(*Page)) error {
	return visitAs(path, os.O_RDWR, unix.MAP_SHARED, read) // whoever first reads a held clock notes when
}

func visitAs(path string, access, sharing int, read func(*Page)) error {
	p, err := borrow(path, access, sharing)
	if err != nil {
		return err
	}
	read(p)
	return p.Close()
}

func borrow(path string, access, sharing int) (*Page, error) {
	identity, err := pageIdentity()
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, access, 0)
	if err != nil {
		return nil, err
	}
	p := &Page{file: file, real: func() int64 { return kernelTime(unix.CLOCK_MONOTONIC) }}
	if _, err = file.ReadAt(make([]byte, 1), int64(pageSize-1)); err == nil { // mapping a short file would be a SIGBUS
		p.mapping, err = unix.Mmap(int(file.Fd()), 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, sharing)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	if p.mem = (*shared)(unsafe.Pointer(&p.mapping[0])); p.mem.identity != identity {
		return nil, errors.Join(errors.New("the clock page is not set up"), p.Close())
	}
	return p, nil
}

// HasAgent reports whether the page at path is known to be open as a Page.
func HasAgent(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// lock allows a moment for a previous agent to finish dying.
func lock(fd int) error {
	for range 200 {
		if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return errors.New("another agent is using it; stop that agent, or give this one its own LULL_HOME")
}

// pageIdentity names the layout, and the real clock that a page's times refer to.
func pageIdentity() ([32]byte, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return [32]byte{}, err
	}
	return sha256.Sum256(fmt.Append(nil, layoutVersion, boot, ownTimeNamespace())), nil
}

var ownTimeNamespace = sync.OnceValue(func() string { return timeNamespace(os.Getpid()) })

// timeNamespace describes how far a process's real clock is from the host's.
func timeNamespace(pid int) string {
	offsets, _ := proc.Read(pid, "timens_offsets") // absent from some kernels
	return string(offsets)
}

// Close unmaps the page and leaves the file, so services keep their clock. No
// other call may be in progress, or follow.
func (p *Page) Close() error {
	var err error
	if p.mapping != nil {
		err = unix.Munmap(p.mapping)
		p.mapping, p.mem = nil, nil
	}
	return errors.Join(err, p.file.Close())
}

// Path returns the name of the page's file.
func (p *Page) Path() string { return p.file.Name() }

// OpenPath returns a name by which other processes can open the page while the caller lives, even if it has been removed.
func (p *Page) OpenPath() string { return proc.Path(os.Getpid(), fmt.Sprint("fd/", p.file.Fd())) }

// Real returns the host's real time.
func (p *Page) Real() int64 { return p.real() }

// kernelTime makes a system call, because the caller itself may run under a stub.
func kernelTime(id uintptr) int64 {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&t)), 0) // known ids cannot fail
	return t.Nano()
}

// Monotonic returns what a process would now read from CLOCK_MONOTONIC.
func (p *Page) Monotonic() int64 {
	_, monotonic := p.Clocks()
	return monotonic
}

// Clocks returns what a process would now read from CLOCK_REALTIME and CLOCK_MONOTONIC.
func (p *Page) Clocks() (wall, monotonic int64) {
	fleet, _ := p.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	offsets := &p.slot(atomic.LoadUint64(&p.mem.control)).offsets
	return fleet + offsets[unix.CLOCK_REALTIME], fleet + offsets[unix.CLOCK_MONOTONIC]
}

// Now returns the fleet time, and whether the clock is held. It never waits for the clock.
func (p *Page) Now() (fleet int64, isHeld bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		control := atomic.LoadUint64(&p.mem.control)
		fleet, isHeld = p.valueAt(control, p.Real())
		if atomic.LoadUint64(&p.mem.control) == control {
			return fleet, isHeld
		}
	}
}

// Curve returns the curve that was last written, from the time of writing on.
// A hold puts the clock behind it.
func (p *Page) Curve() Curve {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.slot(atomic.LoadUint64(&p.mem.control))
	c := Curve{HoldUntil: s.holdUntil}
	for _, seg := range s.segments[:min(s.last+1, MaxSegments)] {
		c.Segments = append(c.Segments, Segment{seg.real, seg.fleet, float64(seg.rate) / unitRate})
	}
	return c
}

// Written returns a channel that is closed when the next curve is written.
func (p *Page) Written() <-chan struct{} { return p.written.Next() }

func (p *Page) slot(control uint64) *slot { return &p.mem.slots[control/oneGeneration%2].slot }

// valueAt needs p.mu, and a real time that was read after control.
func (p *Page) valueAt(control uint64, real int64) (fleet int64, isHeld bool) {
	s := p.slot(control)
	if control&held == 0 {
		return s.at(real), false
	}
	if unset := atomic.LoadInt64(&s.heldAt); unset < 0 {
		atomic.CompareAndSwapInt64(&s.heldAt, unset, real)
	}
	until := atomic.LoadInt64(&s.holdUntil)
	if p.mem.mayPin != 0 && until != atomic.LoadInt64(&s.pinned) { // the processes were thawed without us, and one has read the clock
		p.pinned = false
	}
	if p.pinned {
		real = min(real, until-1)
	} else if real >= until && until == atomic.LoadInt64(&s.pinned) { // as the stub does
		atomic.CompareAndSwapInt64(&s.holdUntil, until, real+1)
		until = atomic.LoadInt64(&s.holdUntil)
	}
	return s.heldValue(atomic.LoadInt64(&s.heldAt), real), real < until
}

// Pin says that no process can read the held clock until Unpin, as all are frozen.
// The hold then outlasts HoldUntil, however long the caller is kept from thawing them.
// If the caller dies, the hold ends with the first reading of the clock after HoldUntil.
func (p *Page) Pin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	control := atomic.LoadUint64(&p.mem.control)
	if _, isHeld := p.valueAt(control, p.Real()); isHeld {
		p.pinned = true
		p.markPin(p.slot(control))
	}
}

// markPin tells readers whether a slot's hold is pinned.
func (p *Page) markPin(s *slot) {
	var pinned int64
	if p.pinned && p.mem.mayPin != 0 {
		pinned = s.holdUntil
	}
	atomic.StoreInt64(&s.pinned, pinned)
}

// Unpin makes the clock go on from where it stood. Call it before any process can read it.
func (p *Page) Unpin() {
	p.mu.Lock()
	pinned := p.pinned
	p.mu.Unlock()
	if c := p.Curve(); pinned && p.Real() >= c.HoldUntil {
		_ = p.Update(c.Through) // the page has taken this curve before
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pinned = false
	p.markPin(p.slot(atomic.LoadUint64(&p.mem.control)))
}

// Hold stops the clock at once, until Release or the curve's HoldUntil. It does
// nothing and returns false if HoldUntil has passed.
func (p *Page) Hold() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		control := atomic.LoadUint64(&p.mem.control)
		if p.Real() >= p.slot(control).holdUntil {
			return false
		}
		// The flag comes first: no reader can then return a time later than the one recorded.
		if atomic.CompareAndSwapUint64(&p.mem.control, control, (control|held)+oneHold) {
			p.valueAt(control|held, p.Real())
			return true
		}
	}
}

// A Mark counts the holds that have been granted, to anyone.
type Mark uint32

// Mark returns the count for Release. Take it before looking for the reasons to
// keep the hold: a stub publishes its hit first, and holds the clock second.
func (p *Page) Mark() Mark { return markOf(atomic.LoadUint64(&p.mem.control)) }

func markOf(control uint64) Mark { return Mark(control / oneHold) }
