package launch

import (
	"bytes"
	"debug/elf"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/tracee"
)

const (
	// restartPatience is how long Exec waits for an agent that has been here.
	restartPatience = 10 * time.Second
	// startPatience is how long it waits where no agent has ever listened. One
	// that was started at the same moment must first sync its disk.
	startPatience = 5 * time.Second
	retryInterval = 10 * time.Millisecond
)

// Exec replaces the calling process with a service, in the fleet of the agent at
// socket. While the fleet is paused, it waits. On failure it calls exit, perhaps
// from another goroutine, which must end the process; ExitCode gives the code.
//
// The caller should not be catching signals, so that they can end the wait. It
// should be on the main thread, which alone keeps Yama's consent across an exec.
func Exec(socket string, request Request, argv []string, exit func(error)) {
	exit(awaitExec(socket, request, argv, exit))
}

func awaitExec(socket string, request Request, argv []string, exit func(error)) error {
	if len(argv) == 0 {
		return errors.New("no command given; put it after --")
	}
	path, err := findCommand(argv[0])
	if err != nil {
		return err
	}
	absolute, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	switch head := readHead(path); {
	case bytes.HasPrefix(head, []byte(elf.ELFMAG+"\x01")):
		return commandError{fmt.Errorf("cannot run %s: %w", path, tracee.ErrNotAMD64)}
	case head != nil && !bytes.HasPrefix(head, []byte("#!")) && !bytes.Contains(head, []byte{0}):
		path, argv = "/bin/sh", append([]string{"sh", path}, argv[1:]...)
	}
	runtime.LockOSThread() // the agent traces this thread alone
	if err := restoreInheritedState(); err != nil {
		return fmt.Errorf("restore signal settings: %w", err)
	}
	dropMark(request.Group)
	// Without Yama this fails, and is not needed.
	_ = unix.Prctl(unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY, 0, 0, 0)
	// A failed exec is the one way to undo Go's raising of the limit on open files.
	_ = syscall.Exec("", nil, nil)
	err = placeholder(path, argv, func(mask uint64) {
		h := hello{Version: protocolVersion, Request: request, Thread: unix.Gettid(), Executable: absolute, Mask: mask}
		go func() { exit(askToBeTraced(socket, h)) }()
	})
	if errors.Is(err, unix.ENOENT) {
		err = fmt.Errorf("its interpreter or loader is missing: %w", err)
	}
	return commandError{fmt.Errorf("cannot run %s: %w", path, err)}
}

// placeholder sleeps until an agent turns the sleep into an exec, and returns why
// that failed. It first calls announce with the signals that were blocked.
func placeholder(path string, argv []string, announce func(mask uint64)) error {
	var vectors [3][]*byte
	for i, words := range [][]string{{path}, argv, os.Environ()} {
		var err error
		if vectors[i], err = syscall.SlicePtrFromStrings(words); err != nil {
			return err
		}
	}
	var all, old unix.Sigset_t
	all.Val[0] = math.MaxUint64
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &old); err != nil {
		return err
	}
	announce(old.Val[0])
	_, _, errno := unix.Syscall(tracee.Placeholder, uintptr(unsafe.Pointer(vectors[0][0])), uintptr(unsafe.Pointer(&vectors[1][0])), uintptr(unsafe.Pointer(&vectors[2][0])))
	return errno
}

func findCommand(name string) (string, error) {
	path, err := exec.LookPath(name)
	switch {
	case err == nil, errors.Is(err, exec.ErrDot): // the user's own PATH chose it
		return path, nil
	case errors.Is(err, exec.ErrNotFound):
		err = fmt.Errorf("command %q not found: %w; give its path, such as ./%s", name, exec.ErrNotFound, name)
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("command %q not found: %w; build it, or correct the path", name, fs.ErrNotExist)
	default:
		err = fmt.Errorf("cannot run %q: %w; it must be an executable file", name, errors.Unwrap(err))
	}
	return "", commandError{err}
}

// readHead returns a file's first bytes, which tell a script with no #! line from
// a program, or nil if it is unreadable.
func readHead(path string) []byte {
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer func() { _ = f.Close() }()
	head := make([]byte, 80)
	n, _ := f.Read(head)
	return head[:n]
}

// CheckKernel reports whether this kernel has the system calls that an agent uses.
func CheckKernel() error {
	if _, err := unix.PidfdGetfd(-1, 0, 0); !errors.Is(err, unix.EBADF) {
		return fmt.Errorf("pidfd_getfd is not available (%w); an agent needs Linux 5.6 or later, and in a container the SYS_PTRACE capability", err)
	}
	return nil
}

// awaitRefusal returns nothing if the agent goes away.
func awaitRefusal(conn io.ReadWriter, h hello) (why string) {
	if json.NewEncoder(conn).Encode(h) != nil {
		return ""
	}
	for replies := json.NewDecoder(conn); ; {
		var v refusal
		if replies.Decode(&v) != nil || v.Waits == "" {
			return v.Error
		}
		fmt.Fprintf(os.Stderr, "lull: this service waits to start, because %s\n", v.Waits)
	}
}

// askToBeTraced returns only why the service cannot start. If the agent goes
// away, it asks the next one.
func askToBeTraced(socket string, h hello) error {
	for lastSeen := time.Now(); ; time.Sleep(retryInterval) {
		conn, err := Dial(socket)
		if err == nil {
			refused := awaitRefusal(conn, h)
			_ = conn.Close()
			if refused != "" {
				return errors.New(refused)
			}
			lastSeen = time.Now()
			continue
		}
		patience := restartPatience
		switch {
		case errors.Is(err, fs.ErrPermission):
			return fmt.Errorf("user %d may not reach the agent at %s; run as the agent's user, or let this one into the socket's folder", os.Geteuid(), socket)
		case errors.Is(err, fs.ErrNotExist):
			patience = startPatience
		case errors.Is(err, unix.EAGAIN): // its queue is full, so it is there
			lastSeen = time.Now()
		}
		if time.Since(lastSeen) > patience {
			return fmt.Errorf("no agent is running at %s; start one with `lull up` or `lull agent --join TICKET`, or set LULL_HOME to the home of one", socket)
		}
	}
}
