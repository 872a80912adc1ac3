package trap

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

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

	_ = os.Remove(path) // an earlier process may still have it mapped
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	p, err := create(t.Pid(), f, img.text.Addr+bias, img.text.Size)
	if err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	h := &p.header
	h.clockNow, h.clockHoldUntil, h.clockHold, h.clockRing = hostClock.Real, hostClock.HoldUntil, hostClock.Hold, hostClock.Ring
	h.gAt = img.gAt
	if img.stepEntry != 0 {
		h.stepEntry = img.stepEntry + bias
	}
	if err := p.inject(t, f, img.sigtramp+bias); err != nil {
		return nil, errors.Join(fmt.Errorf("install the trap stub: %w", err), p.Close(), os.Remove(path))
	}
	return p, nil
}

func create(pid int, f *os.File, text, textBytes uint64) (*Process, error) {
	if err := f.Truncate(int64(fileBytes(textBytes))); err != nil {
		return nil, err
	}
	m, err := mapFile(f, fileBytes(textBytes))
	if err != nil {
		return nil, err
	}
	p := newProcess(pid, m)
	if err := m.reserve(unsafe.Pointer(&m.header), unsafe.Sizeof(m.header)); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	if p.memory, err = openMemory(pid); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	var nonce [8]byte
	_, _ = rand.Read(nonce[:]) // it never fails
	h := &m.header
	h.magic, h.nonce = fileMagic, binary.LittleEndian.Uint64(nonce[:])
	h.text, h.textBytes = text, textBytes
	h.parkLimit.Store(int64(DefaultParkLimit))
	return p, nil
}

// The code mapping holds the entry, then the start of runtime.sigtramp, which the
// jump to the entry overwrites, then the stub. The slots follow on the next page.
const (
	goHandlerAt = 32
	stubAt      = 128
)

func (p *Process) inject(t *tracee.Tracee, f *os.File, sigtramp uint64) (err error) {
	h := &p.header
	if h.base, err = t.MapShared(f, 0, len(p.bytes), unix.PROT_READ|unix.PROT_WRITE, 0); err != nil {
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
