package trap

import (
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
	"lull.example/lull/internal/inject/x86"
)

func stubStart() *byte

// stubCode returns the stub's machine code, which ends at a marker.
func stubCode() []byte {
	start := stubStart()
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
		return nil, err
	}
	p := newProcess(t.Pid(), m)
	h := &p.header
	h.clockNow, h.clockHoldUntil, h.clockHold, h.clockRing = hostClock.Real, hostClock.HoldUntil, hostClock.Hold, hostClock.Ring
	h.text, h.textBytes, h.gAt = img.text.Addr+bias, img.text.Size, img.gAt
	if img.stepEntry != 0 {
		h.stepEntry = img.stepEntry + bias
	}
	if img.ownTrap != 0 {
		h.ownTrap = img.ownTrap + bias
	}
	if err := p.inject(t, img.sigtramp+bias); err != nil {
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
	fd, err := unix.MemfdCreate("lull-copies", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	p.scratch = os.NewFile(uintptr(fd), "lull-copies")
	if err := p.scratch.Truncate(int64(unsafe.Sizeof(scratch{}))); err != nil {
		return err
	}
	h.scratch, err = t.MapShared(p.scratch, 0, int(unsafe.Sizeof(scratch{})), readWrite, 0)
	return err
}

// The code mapping holds the entry, then the start of runtime.sigtramp, which the
// jump to the entry overwrites, then the stub. The slots follow on the next page.
const (
	goHandlerAt = 32
	stubAt      = 128
)

func (p *Process) inject(t *tracee.Tracee, sigtramp uint64) (err error) {
	h := &p.header
	if err := p.share(t); err != nil {
		return err
	}
	at, err := t.MapAnonymous(h.text, codeBytes, unix.PROT_READ|unix.PROT_EXEC)
	if err != nil {
		return err
	}
	stub := stubCode()
	h.goHandler, h.stub, h.stubBytes, h.slots = at+goHandlerAt, at+stubAt, uint64(len(stub)), at+slotsAt
	if err := p.allowArming(t); err != nil {
		return err
	}

	prologue, err := displacePrologue(t, sigtramp, h.goHandler)
	if err != nil {
		return err
	}
	entry := binary.LittleEndian.AppendUint64([]byte{0x49, 0xB8}, h.base) // MOVQ $base, R8
	code := make([]byte, stubAt, slotsAt)
	copy(code, append(entry, x86.Jump(at+uint64(len(entry)), h.stub)...))
	copy(code[goHandlerAt:], prologue)
	_, errCode := t.WriteAt(append(code, stub...), int64(at))
	if errCode != nil {
		return errCode
	}
	_, err = t.WriteAt(x86.Jump(sigtramp, at), int64(sigtramp))
	return err
}

// displacePrologue returns code for address to that stands in for the first
// bytes of a function, which a jump overwrites.
func displacePrologue(t *tracee.Tracee, function, to uint64) ([]byte, error) {
	code := make([]byte, x86.JumpSize+x86.MaxLen)
	if _, err := t.ReadAt(code, int64(function)); err != nil {
		return nil, err
	}
	n := 0
	for n < x86.JumpSize {
		inst, err := x86.Decode(code[n:])
		if err != nil || inst.PCRel != 0 {
			return nil, fmt.Errorf("runtime.sigtramp of this Go version is not supported: %w",
				cmp.Or(err, errors.New("it begins with a relative address")))
		}
		n += inst.Len
	}
	return append(code[:n], x86.Jump(to+uint64(n), function+uint64(n))...), nil
}
