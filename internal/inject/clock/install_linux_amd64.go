package clock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/x86"
)

const atSysinfoEhdr = 33 // the vDSO's key in the auxiliary vector

// A Process is stopped at exec, before it has looked for its vDSO.
// A *tracee.Tracee is one. Install calls it from its own goroutine only.
type Process interface {
	io.ReaderAt
	io.WriterAt
	Pid() int
	MapAnonymous(near uint64, size, prot int) (uint64, error)
	MapShared(f *os.File, offset int64, size, prot int, at uint64) (uint64, error)
	Auxv(key uint64) (uint64, bool)
	SetAuxv(key, value uint64) error
}

// A Stub gives addresses in a process that has the clock stub. They hold in its forks too.
//
// Other stubs may CALL the entry points, also from a signal handler. They
// return in RAX, and destroy only the flags, RAX, RCX, RDX, RSI,
// RDI and R8 to R11. They need 512 bytes of stack below RSP, in any alignment,
// and never wait for the clock.
type Stub struct {
	Start, End uint64 // the stub's code

	Real      uint64 // returns real time
	HoldUntil uint64 // returns the current curve's HoldUntil
	Hold      uint64 // as Page.Hold; returns HoldUntil, or 0 if that has passed
	Ring      uint64 // as Page.Ring
	// Peek returns the clock whose id is in RDI, or -1 if that is not one of the
	// fleet's. RDX is its rate, from 0 while it stands to FullRate and beyond.
	Peek uint64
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
}

type timespec struct{ sec, nsec int64 } //nolint:unused // the assembly uses its offsets

// routines holds addresses of the routines in stub_linux_amd64.s.
type routines struct {
	data                             *byte
	clockGettime, gettimeofday, time *byte
	realTime, holdUntil, hold, ring  *byte
	look, end                        *byte
}

// linked is set by the assembly.
var linked routines

func offsetOf(routine *byte) uint64 { return uint64(len(x86.Between(linked.data, routine))) }

// Install makes a process take its time from the page. It maps a copy of the
// vDSO whose clock symbols lead to the stub, and points the auxiliary vector at it.
func (p *Page) Install(proc Process) (Stub, error) {
	stub, err := p.install(proc)
	if err != nil {
		return Stub{}, fmt.Errorf("install the clock stub: %w", err)
	}
	return stub, nil
}

func (p *Page) install(proc Process) (Stub, error) {
	original, _ := proc.Auxv(atSysinfoEhdr)
	if original == 0 {
		return Stub{}, errors.New("the kernel gives processes no vDSO; boot it without vdso=0")
	}
	if theirs := timeNamespace(strconv.Itoa(proc.Pid())); theirs != "" && theirs != timeNamespace("self") {
		return Stub{}, errors.New("the process's time namespace differs from the agent's; run an agent in that namespace")
	}
	image, err := readVDSO(proc, original)
	if err != nil {
		return Stub{}, err
	}
	page, err := p.mapInto(proc)
	if err != nil {
		return Stub{}, err
	}
	code := slices.Clone(x86.Between(linked.data, linked.end))
	binary.LittleEndian.PutUint64(code[unsafe.Offsetof(stubData{}.page):], page)
	binary.LittleEndian.PutUint64(code[unsafe.Offsetof(stubData{}.realClockGettime):], image.clockGettime)

	base, err := proc.MapAnonymous(0, len(image.bytes)+len(code), unix.PROT_READ|unix.PROT_EXEC)
	if err != nil {
		return Stub{}, err
	}
	start := base + uint64(len(image.bytes))
	at := func(routine *byte) uint64 { return start + offsetOf(routine) }
	image.relink(base, map[string]uint64{
		"clock_gettime": at(linked.clockGettime),
		"gettimeofday":  at(linked.gettimeofday),
		"time":          at(linked.time),
	})
	if _, err := proc.WriteAt(append(image.bytes, code...), int64(base)); err != nil {
		return Stub{}, err
	}
	return Stub{
		Start: start, End: at(linked.end),
		Real: at(linked.realTime), HoldUntil: at(linked.holdUntil), Hold: at(linked.hold), Ring: at(linked.ring),
		Peek: at(linked.look),
	}, proc.SetAuxv(atSysinfoEhdr, base)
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
