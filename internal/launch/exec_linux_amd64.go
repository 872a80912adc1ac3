package launch

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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
// socket. While the fleet is paused, it waits. It returns only on failure, after
// which the caller must exit; ExitCode gives the code. The caller should not be
// catching signals, so that they can end the wait.
func Exec(socket string, request Request, argv []string) error {
	if len(argv) == 0 {
		return errors.New("no command given; put it after --")
	}
	path, err := findCommand(argv[0])
	if err != nil {
		return err
	}
	if err := CheckKernel(); err != nil {
		return err
	}
	absolute, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	runtime.LockOSThread() // the agent traces this thread alone
	if err := restoreInheritedState(); err != nil {
		return fmt.Errorf("restore signal settings: %w", err)
	}
	// Without Yama this fails, and is not needed.
	_ = unix.Prctl(unix.PR_SET_PTRACER, unix.PR_SET_PTRACER_ANY, 0, 0, 0)
	if err := askToBeTraced(socket, hello{protocolVersion, request, unix.Gettid(), absolute}); err != nil {
		return err
	}
	err = syscall.Exec(path, argv, os.Environ())
	if errors.Is(err, unix.ENOEXEC) && isText(path) { // a script with no #! line
		err = syscall.Exec("/bin/sh", append([]string{"sh", path}, argv[1:]...), os.Environ())
	}
	if errors.Is(err, unix.ENOENT) {
		err = fmt.Errorf("its interpreter or loader is missing: %w", err)
	}
	return commandError{fmt.Errorf("cannot run %s: %w", path, err)}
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

func isText(path string) bool {
	f, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = f.Close() }()
	var head [80]byte
	n, _ := f.Read(head[:])
	return len(unix.ByteSliceToString(head[:n])) == n
}

// CheckKernel reports whether this kernel has the system calls that lull uses.
func CheckKernel() error {
	if _, err := unix.PidfdGetfd(-1, 0, 0); !errors.Is(err, unix.EBADF) {
		return fmt.Errorf("pidfd_getfd is not available (%w); lull needs Linux 5.6 or later, and in a container the SYS_PTRACE capability", err)
	}
	return nil
}

// askToBeTraced returns nil once the agent traces this thread. If the agent goes
// away first, it asks the next one.
func askToBeTraced(socket string, h hello) error {
	for lastSeen := time.Now(); ; time.Sleep(retryInterval) {
		conn, err := dial(socket)
		if err == nil {
			var v verdict
			if err = json.NewEncoder(conn).Encode(h); err == nil {
				err = json.NewDecoder(conn).Decode(&v)
			}
			_ = conn.Close()
			if v.Error != "" {
				return errors.New(v.Error)
			} else if err == nil {
				return nil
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
