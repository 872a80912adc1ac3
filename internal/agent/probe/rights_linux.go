package probe

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
)

// dialerFor returns a dialer that reaches only what a service could. A firewall may go by a socket's user,
// and a service may be confined to a network namespace, so a root agent must not connect as itself.
func dialerFor(service proc.ID, spec Spec) (net.Dialer, error) {
	if os.Geteuid() != 0 || isVouchedFor(service, spec.Memo+".root") {
		return net.Dialer{}, nil
	}
	user, err := proc.UserOf(service.Pid)
	if err != nil {
		return net.Dialer{}, err
	}
	if user.UID == 0 {
		_ = vouchFor(service, spec.Memo+".root") // without it, the next agent only grants less
		return net.Dialer{}, nil
	}
	// A service may listen, and then give up its network. The file is closed once the dialer is garbage.
	network, err := proc.OpenNetwork(service.Pid)
	if err != nil {
		return net.Dialer{}, err
	}
	trial, err := socketOf(network, user, unix.AF_INET, unix.SOCK_STREAM)
	if err != nil {
		return net.Dialer{}, fmt.Errorf("cannot answer probes: the agent cannot connect as the service's user, in its network namespace: %w", err)
	}
	replaceSocket := func(_, _ string, conn syscall.RawConn) error {
		var failure error
		err := conn.Control(func(fd uintptr) { failure = replaceWithSocketOf(network, user, int(fd)) })
		return errors.Join(err, failure)
	}
	names := &net.Resolver{PreferGo: true, Dial: (&net.Dialer{Control: replaceSocket}).DialContext}
	return net.Dialer{Control: replaceSocket, Resolver: names}, unix.Close(trial)
}

// replaceWithSocketOf puts a service's socket in the place of one that has not connected yet.
func replaceWithSocketOf(network *os.File, user *proc.User, fd int) error {
	domain, errDomain := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	kind, errKind := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
	if err := errors.Join(errDomain, errKind); err != nil {
		return err
	}
	socket, err := socketOf(network, user, domain, kind)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	return unix.Dup3(socket, fd, unix.O_CLOEXEC)
}

// socketOf makes a socket that belongs to a user, in a service's network namespace.
func socketOf(network *os.File, user *proc.User, domain, kind int) (socket int, err error) {
	runtime.LockOSThread() // the ids below are the thread's
	defer runtime.UnlockOSThread()
	err = proc.InNetwork(network, func() error {
		const unchanged = -1
		// Each of these calls returns the id from before it, and never an error.
		ownGroup, _ := unix.SetfsgidRetGid(int(user.Groups[0]))
		ownUser, _ := unix.SetfsuidRetUid(int(user.UID))
		defer func() { _, _ = unix.Setfsuid(ownUser), unix.Setfsgid(ownGroup) }()
		gid, _ := unix.SetfsgidRetGid(unchanged)
		if uid, _ := unix.SetfsuidRetUid(unchanged); uid != int(user.UID) || gid != int(user.Groups[0]) {
			return errors.New("it lacks CAP_SETUID or CAP_SETGID")
		}
		socket, err = unix.Socket(domain, kind|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		return err
	})
	return socket, err
}
