package trap

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/tracee"
	"lull.example/lull/internal/inject/trap/reloc"
	"lull.example/lull/internal/inject/x86"
)

func stubStart() *byte

// machineCode returns the code of the stub or the guard, which ends at a marker.
func machineCode(start *byte) []byte {
	for n := 8; ; n++ {
		if code := unsafe.Slice(start, n); binary.LittleEndian.Uint64(code[n-8:]) == fileMagic {
			return code[:n-8]
		}
	}
}

// Install puts the stub in a process, which already has the clock's stub, and
// replaces any file at path with the one that it shares with the process. That
// should be on a tmpfs. After any error the process can run, with no breakpoints.
func Install(t *tracee.Tracee, path string, hostClock clock.Stub) (*Process, error) {
	exe, err := t.OpenExecutable()
	if err != nil {
		return nil, err
	}
	defer exe.Close()
	img, err := imageOf(exe)
	if err != nil {
		return nil, err
	}
	entry, _ := t.Auxv(tracee.AtEntry)
	bias := entry - img.entry

	m, err := createFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; then restart the service", err)
	}
	p := newProcess(t.Pid(), m)
	p.image, p.unguarded = img, img.unguarded
	h := &p.header
	h.clockNow, h.clockHoldUntil, h.clockHold, h.clockRing = hostClock.Real, hostClock.HoldUntil, hostClock.Hold, hostClock.Ring
	h.text, h.textBytes, h.gAt = img.text.Addr+bias, img.text.Size, img.gAt
	if img.stepEntry != 0 {
		h.stepEntry = img.stepEntry + bias
	}
	if img.ownTrap != 0 {
		h.ownTrap = img.ownTrap + bias
	}
	if err := p.inject(t, img, bias); err != nil {
		return nil, errors.Join(fmt.Errorf("install the trap stub: %w", err), p.Close(), os.Remove(path))
	}
	return p, nil
}

// share maps the file and the scratch in the process.
func (p *Process) share(t *tracee.Tracee) (err error) {
	const readWrite = unix.PROT_READ | unix.PROT_WRITE
	h := &p.header
	if p.memory, err = openMemory(p.pid); err != nil {
		return err
	}
	ids := namespaceIDs(proc.Path(p.pid, "."))
	if len(ids) == 0 {
		return ErrExited
	}
	h.pid, _ = strconv.ParseUint(string(ids[len(ids)-1]), 10, 64) // the kernel wrote it
	if h.base, err = t.MapShared(p.file, 0, fileLimit, readWrite, 0); err != nil {
		return err
	}
	h.forbidden = cmp.Or(t.Forbidden(), h.base+uint64(unsafe.Offsetof(h.nothing)))
	return p.makeScratch(t)
}

// makeScratch maps a file with no path, which the agent can read after the process
// has ended. A sandbox may allow only plain memory, which goes with the process.
func (p *Process) makeScratch(t *tracee.Tracee) (err error) {
	const size, readWrite = uint64(unsafe.Sizeof(scratch{})), unix.PROT_READ | unix.PROT_WRITE
	if fd, err := t.MemoryFile("lull-copies"); err == nil { // by that name, a snapshot knows that it is not the program's
		// The agent sets the size: past its own limit on files, the process would die of SIGXFSZ.
		if path := proc.Path(p.pid, fmt.Sprint("fd/", fd)); os.Truncate(path, int64(size)) == nil {
			p.scratch, _ = os.Open(path) // or else it is read in the process
			results, err := t.Syscalls(tracee.Call{unix.SYS_MMAP, 0, size, readWrite, unix.MAP_SHARED, fd}, tracee.Call{unix.SYS_CLOSE, fd})
			p.header.scratch = results[0]
			return err
		}
		_, _ = t.Syscall(unix.SYS_CLOSE, fd) // if it has died, the next call says so
	}
	p.header.scratch, err = t.MapAnonymous(0, int(size), readWrite)
	return err
}

// Places in the code mapping, before its slots.
const (
	entryAt     = 0 // from runtime.sigtramp
	frontAt     = 32
	restorerAt  = 48
	goHandlerAt = 64 // the start of runtime.sigtramp, which the jump to the entry overwrites
	detoursAt   = 128
	guardAt     = 512 // an agent finds the mapping by it
	keptAt      = 1536
	stubAt      = keptAt + keptBytes
)

func (p *Process) inject(t *tracee.Tracee, img *image, bias uint64) (err error) {
	h, sigtramp := &p.header, img.sigtramp+bias
	if err := p.share(t); err != nil {
		return err
	}
	at, err := t.MapAnonymous(h.text, codeBytes, unix.PROT_READ|unix.PROT_EXEC)
	if err != nil {
		return err
	}
	stub := machineCode(stubStart())
	h.goHandler, h.stub, h.stubBytes, h.slots = at+goHandlerAt, at+stubAt, uint64(len(stub)), at+slotsAt
	if err := p.allowArming(t); err != nil {
		return err
	}

	prologue, err := displacePrologue(t, sigtramp, h.goHandler)
	if err != nil {
		return err
	}
	h.guard, h.front, h.restorer = at+guardAt, at+frontAt, at+restorerAt
	entry := loadWord([]byte{0x89, 0xFF}, 8, h.base)  // MOVL DI, DI
	front := []byte{0x48, 0x0F, 0xBA, 0xEF, frontBit} // BTSQ $frontBit, DI
	code := make([]byte, stubAt, slotsAt)
	copy(code[entryAt:], append(entry, x86.Jump(at+entryAt+uint64(len(entry)), h.stub)...))
	copy(code[frontAt:], append(front, x86.Jump(h.front+uint64(len(front)), at+entryAt+2)...))
	copy(code[restorerAt:], []byte{0x48, 0xC7, 0xC0, unix.SYS_RT_SIGRETURN, 0, 0, 0, 0x0F, 0x05}) // as unwinders know it
	copy(code[goHandlerAt:], prologue)
	copy(code[guardAt:], machineCode(guardStart()))
	if _, err := t.WriteAt(append(code, stub...), int64(at)); err != nil {
		return err
	}
	if _, err := t.WriteAt(x86.Jump(sigtramp, at+entryAt), int64(sigtramp)); err != nil {
		return err
	}
	if img.syscall6 != 0 {
		h.syscallEntry = img.syscall6 + bias
		if err := p.guard(t, h.syscallEntry, anyFromGo, at+detoursAt); err != nil {
			return err
		}
	}
	if img.crosscall != 0 {
		if err := p.guard(t, img.crosscall+bias, enterGo, at+detoursAt+detourBytes); err != nil {
			return err
		}
	}
	return errors.Join(p.guardC(t, img.guarded, bias), p.guardOwnCalls(t, img.ownCalls, bias))
}

// displacePrologue returns code for address to that stands in for the first
// bytes of a function, which a jump overwrites.
func displacePrologue(t *tracee.Tracee, function, to uint64) ([]byte, error) {
	code := make([]byte, x86.JumpSize+x86.MaxLen)
	if _, err := t.ReadAt(code, int64(function)); err != nil {
		return nil, err
	}
	for n := 0; ; {
		inst, err := x86.Decode(code[n:])
		if bytes.HasPrefix(code[n:], []byte{0xF3, 0x0F, 0x1E, 0xFA}) { // ENDBR64
			inst, err = x86.Inst{Len: 4}, nil
		}
		var last reloc.Slot
		switch {
		case err != nil:
		case n+inst.Len >= x86.JumpSize:
			if last, err = reloc.Relocate(code[n:], function+uint64(n), to+uint64(n)); err == nil {
				return append(code[:n], last.Code...), nil
			}
		case inst.PCRel != 0:
			err = errors.New("it begins with a relative address")
		}
		if n += inst.Len; err != nil {
			return nil, fmt.Errorf("the function at %#x cannot be diverted: %w", function, err)
		}
	}
}
