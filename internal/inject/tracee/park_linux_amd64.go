package tracee

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"golang.org/x/sys/unix"
)

// A tracee never depends on its tracer to stay alive. Wherever it is stopped, all
// that it would do on its own is to park: to sleep until Recover comes for it.
//
// The code for that, and for injected calls, is written over the first two section
// headers of the kernel's vDSO. They are executable, in every process, and unused until it runs.
var parkingCode = []byte{
	// trap ends some injected calls. SIGTRAP's handler is park.
	0xcc,       // INT3
	0xeb, 0x02, // JMP park
	// callAndPark:
	0x0f, 0x05, // SYSCALL
	// park: let the next agent in under Yama,
	0xbf, 0x61, 0x6d, 0x61, 0x59, // MOVL $PR_SET_PTRACER, DI
	0x48, 0x83, 0xce, 0xff, // ORQ $-1, SI
	0xb8, unix.SYS_PRCTL, 0, 0, 0, // MOVL $SYS_prctl, AX
	0x0f, 0x05, // SYSCALL
	// let signals end the wait,
	0x31, 0xd2, // XORL DX, DX
	0x8d, 0x7a, unix.SIG_SETMASK, // LEAL SIG_SETMASK(DX), DI
	0x44, 0x8d, 0x52, 8, // LEAL 8(DX), R10
	0x8d, 0x42, unix.SYS_RT_SIGPROCMASK, // LEAL SYS_rt_sigprocmask(DX), AX
	0x48, 0x8d, 0x35, 8, 0, 0, 0, // LEAQ mask(IP), SI
	0x0f, 0x05, // SYSCALL
	// and sleep.
	0xb0, unix.SYS_PAUSE, // MOVB $SYS_pause, AL
	0x0f, 0x05, // SYSCALL
	0xeb, 0xd5, // JMP park
}

// callingCode makes each call of a table on the stack, and puts its result in its last
// word. BP is FirstResult, and so is BX until there is one.
var callingCode = []byte{
	0x58,             // next: POPQ AX
	0x48, 0x85, 0xc0, // TESTQ AX, AX
	0x78, 0x100 - (calling + 6), // JMI trap
	0x5f, 0x5e, 0x5a, 0x41, 0x5a, 0x41, 0x58, 0x41, 0x59, // POPQ DI, SI, DX, R10, R8, R9
	0x48, 0x39, 0xef, 0x48, 0x0f, 0x44, 0xfb, // CMPQ DI, BP; CMOVQEQ BX, DI
	0x49, 0x39, 0xe8, 0x4c, 0x0f, 0x44, 0xc3, // CMPQ R8, BP; CMOVQEQ BX, R8
	0x0f, 0x05, // SYSCALL
	0x48, 0x39, 0xeb, 0x48, 0x0f, 0x44, 0xd8, // CMPQ BX, BP; CMOVQEQ AX, BX
	0x59, 0x50, 0x59, // POPQ CX; PUSHQ AX; POPQ CX
	0xeb, 0x100 - 43, // JMP next
}

// Offsets from the start of parkingCode, which two variables and callingCode follow.
const (
	afterTrap    = 1
	callAndPark  = 3
	park         = 5
	unfinishedAt = 56 // after the program's signal mask: a byte that is 1 until Detach
	calling      = 64
	parkingBytes = 128
)

const (
	trapBit    = 1 << (unix.SIGTRAP - 1)
	allSignals = ^uint64(0) &^ (1<<(unix.SIGKILL-1) | 1<<(unix.SIGSTOP-1))
)

// sigaction is the kernel's struct.
type sigaction struct{ Handler, Flags, Restorer, Mask uint64 }

// findParking works out where the parking code goes.
func (t *Tracee) findParking(vdso uint64) error {
	if vdso == 0 {
		return errors.New("the kernel gives processes no vDSO; boot it without vdso=0")
	}
	var header elf.Header64
	if err := binary.Read(io.NewSectionReader(t, int64(vdso), pageSize), binary.LittleEndian, &header); err != nil {
		return err
	}
	if header.Shoff == 0 {
		return errors.New("the kernel's vDSO has no section headers")
	}
	t.parking = vdso + header.Shoff
	return nil
}

// secure makes the process park if its tracer goes, and blocks its signals, which
// then stay pending while system calls are injected.
func (t *Tracee) secure() error {
	image := slices.Concat(parkingCode, binary.LittleEndian.AppendUint64(nil, t.mask), []byte{1}, make([]byte, calling-unfinishedAt-1), callingCode)
	if _, err := t.ReadAt(t.displaced[:], int64(t.parking)); err != nil {
		return err
	}
	if _, err := t.WriteAt(image, int64(t.parking)); err != nil {
		return err
	}
	if err := t.setMask(allSignals &^ trapBit); err != nil {
		return err
	}
	const hasRestorer = 0x04000000 // SA_RESTORER, which the kernel insists on
	actions := [2]sigaction{{Handler: t.parking + park, Flags: hasRestorer}}
	err := t.syscallWith(&actions, unix.SYS_RT_SIGACTION, uint64(unix.SIGTRAP), t.scratch(), t.scratch()+uint64(binary.Size(actions[0])), 8)
	t.trapAction = actions[1]
	return t.failed("catch SIGTRAP", err)
}

// commit undoes secure. The process is free to run from one step: setting its registers.
func (t *Tracee) commit() error {
	t.closeChannel()
	if err := binary.Write(io.NewOffsetWriter(t, int64(t.scratch())), binary.LittleEndian, t.trapAction); err != nil {
		return err
	}
	if err := t.aim(callAndPark, unix.SYS_RT_SIGACTION, uint64(unix.SIGTRAP), t.scratch(), 0, 8); err != nil {
		return err
	}
	for range 2 { // into the call, and out of it
		if err := t.nextSyscallStop(); err != nil {
			return err
		}
	}
	if _, err := t.WriteAt([]byte{0}, int64(t.parking+unfinishedAt)); err != nil {
		return err
	}
	if err := t.resumeWith(t.mask); err != nil {
		return err
	}
	_, err := t.WriteAt(t.displaced[:], int64(t.parking))
	return err
}

// isUnfinished reports whether some tracer secured the process and did not commit.
func (t *Tracee) isUnfinished() bool {
	var flag [1]byte
	_, _ = t.ReadAt(flag[:], int64(t.parking+unfinishedAt))
	return flag[0] == 1 || t.regs.Rip-t.parking < parkingBytes
}
