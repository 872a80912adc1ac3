package tracee

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// A channel passes descriptors to the process. It is a socket pair that the
// process was made to create, and lasts until the program runs.
type channel struct {
	ours   int
	theirs [2]int32
}

// fileMessage is what the process receives into, laid out as the kernel wants.
type fileMessage struct {
	Header struct{ Name, NameLen, Iov, IovLen, Control, ControlLen, Flags uint64 }
	Rights struct {
		unix.Cmsghdr
		FD, _ int32
	}
}

// opening returns a call with which the process would open f, if it has the same path
// to it. That is quicker than sendFile, and needs no socket.
func (t *Tracee) opening(f *os.File) (Call, bool) {
	ours, err := f.Stat()
	name, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(int(f.Fd())))
	if seen, _ := os.Stat(t.proc("root") + name); err != nil || !os.SameFile(ours, seen) || len(name) >= scratchBytes {
		return nil, false
	}
	here := unix.AT_FDCWD
	_, err = t.WriteAt([]byte(name+"\x00"), int64(t.scratch()))
	return Call{unix.SYS_OPENAT, uint64(here), t.scratch(), unix.O_RDWR | unix.O_CLOEXEC}, err == nil
}

// sendFile gives the process a descriptor of f, whatever its user and mounts.
func (t *Tracee) sendFile(f *os.File) (uint64, error) {
	if err := t.openChannel(); err != nil {
		return 0, err
	}
	if err := unix.Sendmsg(t.channel.ours, nil, unix.UnixRights(int(f.Fd())), nil, 0); err != nil {
		return 0, err
	}
	var m fileMessage
	addr := t.scratch()
	m.Header.Control, m.Header.ControlLen = addr+uint64(binary.Size(m.Header)), uint64(binary.Size(m.Rights))
	if err := t.syscallWith(&m, unix.SYS_RECVMSG, uint64(t.channel.theirs[1]), addr, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC); err != nil {
		return 0, err
	}
	if m.Rights.Type != unix.SCM_RIGHTS {
		return 0, errors.New("it has no descriptor to spare; raise its limit on open files")
	}
	return uint64(m.Rights.FD), nil
}

func (t *Tracee) openChannel() (err error) {
	if t.channel != nil {
		return nil
	}
	pidfd, err := unix.PidfdOpen(t.pid, 0)
	if err != nil {
		return t.failed("open a pidfd", err)
	}
	defer func() { _ = unix.Close(pidfd) }()
	c := &channel{}
	if err := t.syscallWith(&c.theirs, unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0, t.scratch()); err != nil {
		return err
	}
	t.channel = c
	if c.ours, err = unix.PidfdGetfd(pidfd, int(c.theirs[0]), 0); err != nil {
		c.ours = -1
		t.closeChannel()
	}
	return t.failed("borrow a socket", err)
}

func (t *Tracee) closeChannel() {
	if c := t.channel; c != nil {
		t.channel = nil
		_ = unix.Close(c.ours)
		// That fails only if the process has died, which the next operation reports.
		_, _ = t.Syscalls(Call{unix.SYS_CLOSE, uint64(c.theirs[0])}, Call{unix.SYS_CLOSE, uint64(c.theirs[1])})
	}
}

// MemoryFile makes the process open a new memfd with a short name, and returns the descriptor.
func (t *Tracee) MemoryFile(name string) (uint64, error) {
	_, err := t.WriteAt([]byte(name+"\x00"), int64(t.scratch()))
	if err != nil {
		return 0, err
	}
	return t.Syscall(unix.SYS_MEMFD_CREATE, t.scratch(), unix.MFD_CLOEXEC)
}

const scratchBytes = 256

// scratch returns the address of unused stack, with room for a fileMessage or a short path.
func (t *Tracee) scratch() uint64 {
	const redZone = 128
	return (t.regs.Rsp - redZone - scratchBytes) &^ 15
}

// syscallWith runs a system call with *data at scratch, and reads *data back.
func (t *Tracee) syscallWith(data any, number uintptr, args ...uint64) error {
	addr := int64(t.scratch())
	if err := binary.Write(io.NewOffsetWriter(t, addr), binary.LittleEndian, data); err != nil {
		return err
	}
	if _, err := t.Syscall(number, args...); err != nil {
		return err
	}
	return binary.Read(io.NewSectionReader(t, addr, int64(binary.Size(data))), binary.LittleEndian, data)
}
