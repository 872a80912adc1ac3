package clock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/x86"
)

const atSysinfoEhdr = 33 // the vDSO's key in the auxiliary vector

// A Process is stopped at exec, before it has looked for its vDSO.
// A *tracee.Tracee is one. Install calls it from its own goroutine only.
type Process interface {
	io.WriterAt
	Pid() int
	MapAnonymous(near uint64, size, prot int) (uint64, error)
	MapShared(f *os.File, offset int64, size, prot int, at uint64) (uint64, error)
	Auxv(key uint64) (uint64, bool)
	Forbidden() uint64
}

// A Stub gives addresses in a process that has the clock stub. They hold in its forks too.
//
// Other stubs may CALL the entry points, also from a signal handler. They
// return in RAX, and destroy only the flags, RAX, RCX, RDX, RSI,
// RDI and R8 to R11. They need 512 bytes of stack below RSP, in any alignment,
// and never wait for the clock.
type Stub struct {
	Page       *Page  // which it reads
	Start, End uint64 // the stub's code

	Real      uint64 // returns real time
	HoldUntil uint64 // returns the current curve's HoldUntil; RDX is 0 unless the clock is held
	Hold      uint64 // as Page.Hold; returns HoldUntil, or 0 if that has passed
	Ring      uint64 // as Page.Ring
	// Peek returns the clock whose id is in RDI, or -1 if that is not one of the
	// fleet's. RDX is its rate, from 0 while it stands to FullRate and beyond.
	Peek uint64
	// RealClockGettime is the kernel's function. It may need a page of stack.
	RealClockGettime uint64
	// Source is a word of the stub's code that says where real time comes from. It starts
	// as RealClockGettime. AskKernel does the same by a system call, with no time-stamp counter.
	Source, AskKernel uint64

	ShortPath ShortPath
}

// A ShortPath lets a program's own code do what the stub's clock_gettime does while the clock is steady.
// The fields are those of LullClock, in package token/abi.
type ShortPath struct{ Control, Closed, Real, Seconds, Nanoseconds, Slot uint64 }

func (d stubData) shortPath() ShortPath {
	first := d.page + uint64(unsafe.Offsetof(shared{}.slots))
	return ShortPath{
		Control: d.page + uint64(unsafe.Offsetof(shared{}.control)), Closed: shortPathClosed, Real: d.realClockGettime,
		Seconds: first + uint64(unsafe.Offsetof(slot{}.steadySec)), Nanoseconds: first + uint64(unsafe.Offsetof(slot{}.steadyNsec)), Slot: oneGeneration,
	}
}

// FullRate is the rate 1, as Stub.Peek gives it.
const FullRate = unitRate

// Contains reports whether pc is in the stub. The stub also calls the kernel's
// vDSO. In either, a Go thread has left its caller's PC and SP in m.vdsoPC and
// m.vdsoSP, and the frame pointer means nothing.
func (s Stub) Contains(pc uint64) bool { return s.Start <= pc && pc < s.End }

// stubData is the stub's first bytes.
type stubData struct {
	page             uint64
	realClockGettime uint64
	realGettimeofday uint64
	forbidden        uint64 // the address of the process's sandbox.Calls, or 0
}

type timespec struct{ sec, nsec int64 } //nolint:unused // the assembly uses its offsets

// routines holds addresses of the routines in stub_linux_amd64.s.
type routines struct {
	data                             *byte
	clockGettime, gettimeofday, time *byte
	realTime, holdUntil, hold, ring  *byte
	look, askKernel, end             *byte
}

// linked is set by the assembly.
var linked routines

func offsetOf(routine *byte) uint64 { return uint64(len(x86.Between(linked.data, routine))) }

// Install makes a process take its time from the page. It points the vDSO's own
// clock symbols at the stub, so it does not matter how a program finds the vDSO.
func (p *Page) Install(proc Process) (Stub, error) {
	stub, err := p.install(proc)
	if err != nil {
		return Stub{}, fmt.Errorf("install the clock stub: %w", err)
	}
	return stub, nil
}

func (p *Page) install(proc Process) (Stub, error) {
	original, _ := proc.Auxv(atSysinfoEhdr)
	if theirs := timeNamespace(proc.Pid()); theirs != "" && theirs != ownTimeNamespace() {
		return Stub{}, errors.New("the process's time namespace differs from the agent's; run an agent in that namespace")
	}
	image, err := kernelVDSO()
	if err != nil {
		return Stub{}, err
	}
	page, err := p.mapInto(proc)
	if err != nil {
		return Stub{}, err
	}
	code := slices.Clone(x86.Between(linked.data, linked.end))
	data := stubData{page, original + image.offsets["clock_gettime"], original + image.offsets["gettimeofday"], proc.Forbidden()}
	if _, err := binary.Encode(code, binary.LittleEndian, data); err != nil {
		return Stub{}, err
	}
	start, err := proc.MapAnonymous(0, len(code), unix.PROT_READ|unix.PROT_EXEC)
	if err != nil {
		return Stub{}, err
	}
	if _, err := proc.WriteAt(code, int64(start)); err != nil {
		return Stub{}, err
	}
	at := func(routine *byte) uint64 { return start + offsetOf(routine) }
	err = image.relink(proc, original, map[string]uint64{
		"clock_gettime": at(linked.clockGettime),
		"gettimeofday":  at(linked.gettimeofday),
		"time":          at(linked.time),
	})
	return Stub{
		Page: p, Start: start, End: at(linked.end),
		Real: at(linked.realTime), HoldUntil: at(linked.holdUntil), Hold: at(linked.hold), Ring: at(linked.ring),
		Peek: at(linked.look), RealClockGettime: data.realClockGettime,
		Source: start + uint64(unsafe.Offsetof(data.realClockGettime)), AskKernel: at(linked.askKernel),
		ShortPath: data.shortPath(),
	}, err
}

// mapInto opens the file anew: a mapping of our own descriptor would keep our lock after we died.
func (p *Page) mapInto(proc Process) (uint64, error) {
	file, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", p.file.Fd()), os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return proc.MapShared(file, 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, 0)
}
