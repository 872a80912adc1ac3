package proc

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Stat is the kernel's summary of a process or of one thread.
type Stat struct {
	ID
	Command string // at most 15 bytes, chosen by the process
	State   byte   // R, S, D, T, t, Z and so on, as in ps
	Parent  int
	Threads int
	Flags   uint64 // the kernel's PF_ bits
	Stack   uint64 // the address of argc; 0 unless the caller may trace it
	// ExitStatus is a zombie's, on the same terms.
	ExitStatus unix.WaitStatus
}

// Exited reports whether nothing but the exit status is left. A main thread that
// ends before the others does not end the process.
func (s Stat) Exited() bool { return s.Zombie() && s.Threads <= 1 }

// Zombie reports whether this thread has ended.
func (s Stat) Zombie() bool { return s.State == 'Z' || s.State == 'X' }

// IsFork reports whether the process still runs the program that its parent had.
func (s Stat) IsFork() bool {
	const forkedAndNoExec = 0x40 // PF_FORKNOEXEC
	return s.Flags&forkedAndNoExec != 0
}

// IsIOWorker reports whether this is a thread of io_uring's, which never leaves the kernel.
func (s Stat) IsIOWorker() bool {
	const ioWorker = 0x10 // PF_IO_WORKER
	return s.Flags&ioWorker != 0
}

// ReadStat describes a process or a thread, or returns ErrGone.
func ReadStat(pid int) (Stat, error) {
	text, err := Read(pid, "task/"+strconv.Itoa(pid)+"/stat") // the process's own file sums over threads
	if err != nil {
		return Stat{}, err
	}
	return parseStat(pid, text)
}

// ParentOf is a quick ReadStat(pid).Parent, from Linux 6.13.
func ParentOf(pid int) (int, error) {
	fd, err := unix.PidfdOpen(pid, 0)
	if err == nil {
		var info unix.PidfdInfo
		err = unix.IoctlPidfdInfo(fd, &info)
		_ = unix.Close(fd)
		if err == nil {
			return int(info.Ppid), nil
		}
	}
	stat, err := ReadStat(pid)
	return stat.Parent, err
}

func parseStat(pid int, text []byte) (Stat, error) {
	const state, parent, flags, threads, start, stack, exit = 0, 1, 6, 17, 19, 25, 49 // fields after the command
	open, end := bytes.IndexByte(text, '('), bytes.LastIndexByte(text, ')')
	fields := strings.Fields(string(text[end+1:]))
	if open < 0 || end < open || len(fields) <= stack {
		return Stat{}, fmt.Errorf("cannot parse the stat file of process %d: %q", pid, text)
	}
	s := Stat{ID: ID{Pid: pid}, Command: string(text[open+1 : end]), State: fields[state][0]}
	var errs [5]error
	s.Parent, errs[0] = strconv.Atoi(fields[parent])
	s.Threads, errs[1] = strconv.Atoi(fields[threads])
	s.Start, errs[2] = strconv.ParseUint(fields[start], 10, 64)
	s.Stack, errs[3] = strconv.ParseUint(fields[stack], 10, 64)
	s.Flags, errs[4] = strconv.ParseUint(fields[flags], 10, 64)
	if len(fields) > exit {
		status, _ := strconv.Atoi(fields[exit])
		s.ExitStatus = unix.WaitStatus(status)
	}
	return s, errors.Join(errs[:]...)
}

// Identify returns the ID of a live process, or ErrGone.
func Identify(pid int) (ID, error) {
	for tries := 1; ; tries++ {
		s, err := ReadStat(pid)
		if !errors.Is(err, ErrGone) && (err != nil || !s.Exited()) {
			return s.ID, err
		}
		if tries == 3 || HasExited(pid) {
			return ID{}, ErrGone
		}
	}
}

// Alive reports whether the process has not yet exited.
func (id ID) Alive() bool {
	now, err := Identify(id.Pid)
	return err == nil && now == id
}

// Status returns the values on one line of a thread's status file, such as
// "TracerPid" or "NSpid".
func Status(tid int, key string) ([]string, error) {
	text, err := Read(tid, "status")
	if err != nil {
		return nil, err
	}
	_, rest, _ := strings.Cut(string(text), "\n"+key+":")
	line, _, _ := strings.Cut(rest, "\n")
	if values := strings.Fields(line); len(values) > 0 {
		return values, nil
	}
	return nil, fmt.Errorf("the status of process %d has no %s", tid, key)
}

// InnerID returns a thread's ID in its own PID namespace, or 0 if it has ended.
func InnerID(tid int) int {
	ids, err := Status(tid, "NSpid")
	if err != nil {
		return 0
	}
	inner, _ := strconv.Atoi(ids[len(ids)-1])
	return inner
}

// FindThread translates the ID of a process's thread from the process's PID
// namespace to the caller's.
func FindThread(pid, inner int) (int, error) {
	if inner == pid && InnerID(pid) == pid {
		return pid, nil
	}
	tids, err := Threads(pid)
	if err != nil {
		return 0, err
	}
	if slices.Contains(tids, inner) && InnerID(inner) == inner {
		return inner, nil
	}
	if i := slices.IndexFunc(tids, func(tid int) bool { return InnerID(tid) == inner }); i >= 0 {
		return tids[i], nil
	}
	return 0, fmt.Errorf("process %d has no thread %d", pid, inner)
}

// All lists the processes that the caller can see.
func All() ([]int, error) { return numbered("/proc") }

// Threads lists the threads of a process, the main one first.
func Threads(pid int) ([]int, error) { return numbered(Path(pid, "task")) }

// numbered lists the entries of a folder that are numbers. It is on the path of
// every pause, so it avoids the system calls with which os.Open tries the poller.
func numbered(dir string) ([]int, error) {
	fd, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, goneOr(err)
	}
	defer func() { _ = unix.Close(fd) }()
	var numbers []int
	var buf [4096]byte
	for {
		size, err := unix.ReadDirent(fd, buf[:])
		if size <= 0 {
			return numbers, goneOr(err)
		}
		_, _, names := unix.ParseDirent(buf[:size], -1, nil)
		for _, name := range names {
			if n, err := strconv.Atoi(name); err == nil {
				numbers = append(numbers, n)
			}
		}
	}
}

// ThreadCount is a quick len(Threads(pid)), taken at one instant.
func ThreadCount(pid int) (int, error) {
	var st unix.Stat_t
	err := unix.Stat(Path(pid, "task"), &st)
	return int(st.Nlink) - 2, goneOr(err)
}

// Path returns the path of a file that the kernel keeps for a process or thread.
func Path(pid int, name string) string { return "/proc/" + strconv.Itoa(pid) + "/" + name }

// Read returns such a file's contents, or ErrGone. Like numbered, it keeps clear of the poller.
func Read(pid int, name string) ([]byte, error) {
	path := Path(pid, name)
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, goneOr(&fs.PathError{Op: "open", Path: path, Err: err})
	}
	defer func() { _ = unix.Close(fd) }()
	for text := make([]byte, 0, 2048); ; text = slices.Grow(text, 512) {
		n, err := unix.Read(fd, text[len(text):cap(text)])
		if err != nil {
			return nil, goneOr(&fs.PathError{Op: "read", Path: path, Err: err})
		}
		if text = text[:len(text)+n]; n == 0 {
			return text, nil
		}
	}
}

func goneOr(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return ErrGone
	}
	return err
}

// IsDumpingCore reports whether a process has crashed, and the kernel is still writing its core file.
func IsDumpingCore(pid int) bool {
	dumping, err := Status(pid, "CoreDumping")
	return err == nil && dumping[0] == "1"
}

// IsAsleep reports whether a thread waits for something other than a core or a disk.
func IsAsleep(pid, tid int) bool {
	text, _ := Read(pid, "task/"+strconv.Itoa(tid)+"/stat") // which, unlike its own folder's, adds up no other threads
	stat, err := parseStat(tid, text)
	return err == nil && stat.State == 'S'
}
