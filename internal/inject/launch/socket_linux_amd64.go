package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// protocolVersion changes when hello or refusal does.
const protocolVersion = 2

// maxHello bounds what the agent reads from a client.
const maxHello = 64 << 10

// A hello is the one message from Exec to the agent.
type hello struct {
	Version    int     `json:"version"`
	Request    Request `json:"request"`
	Thread     int     `json:"thread"`     // the one that waits to exec, in its own PID namespace
	Executable string  `json:"executable"` // absolute, in its own mount namespace
	Mask       uint64  `json:"mask"`       // the signals that the service is to have blocked
	// OnlyAsks is set by AwaitTurn, which starts nothing.
	OnlyAsks bool `json:"only_asks,omitempty"`
}

// A refusal is the only reply: success replaces the client with the service. One that only Waits is not the last.
type refusal struct {
	Error string `json:"error,omitempty"`
	Waits string `json:"waits,omitempty"`
	// MayStart is the last reply to a hello that OnlyAsks.
	MayStart bool `json:"may_start,omitempty"`
}

// Listen opens the agent's socket, at a path of any length. It replaces one that
// a dead agent left. Closing the listener leaves the file, from which Exec can
// tell that an agent may be restarting.
func Listen(path string) (*net.UnixListener, error) {
	if Listening(path) {
		return nil, fmt.Errorf("another agent is listening on %s; stop it, or use another LULL_HOME", path)
	}
	fresh := path + ".new"
	if err := os.Remove(fresh); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l, err := viaShortPath(fresh, func(addr *net.UnixAddr) (*net.UnixListener, error) { return net.ListenUnix("unix", addr) })
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", path, err)
	}
	l.SetUnlinkOnClose(false)
	// The Server checks each peer's user, so the file need not.
	if err := errors.Join(os.Chmod(fresh, 0o666), os.Rename(fresh, path)); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Listening reports whether an agent has its socket open at path.
func Listening(path string) bool {
	conn, err := Dial(path)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

// Dial connects to a socket of Listen.
func Dial(path string) (*net.UnixConn, error) {
	return viaShortPath(path, func(addr *net.UnixAddr) (*net.UnixConn, error) { return net.DialUnix("unix", nil, addr) })
}

// viaShortPath calls open with an address for path. Addresses hold 108 bytes, so
// a longer path is reached through a descriptor of its folder.
func viaShortPath[T any](path string, open func(*net.UnixAddr) (T, error)) (none T, err error) {
	if len(path) >= len(unix.RawSockaddrUnix{}.Path) {
		dir, err := unix.Open(filepath.Dir(path), unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return none, err
		}
		defer func() { _ = unix.Close(dir) }()
		path = fmt.Sprintf("/proc/self/fd/%d/%s", dir, filepath.Base(path))
	}
	return open(&net.UnixAddr{Net: "unix", Name: path})
}

func peerOf(conn *net.UnixConn) (cred *unix.Ucred, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(fd uintptr) { cred, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	return cred, errors.Join(controlErr, err)
}
