package up

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/home"
)

// supervisorVariable tells lull that it is the supervisor, not the guard.
const supervisorVariable = "LULL_SUPERVISOR"

// ErrReported is a failure whose cause has already been written to Stderr.
var ErrReported = errors.New("the fleet did not start")

// Run runs the fleet until ctx ends. It starts the supervisor by repeating this
// process's command line, which must lead to Run again.
func Run(ctx context.Context, config Config) error {
	children, err := adoptChildren()
	if err != nil {
		return err
	}
	if os.Getenv(supervisorVariable) == "" {
		return guard(ctx, config.Home, children)
	}
	// Services inherit neither.
	if err := errors.Join(os.Unsetenv(supervisorVariable), os.Unsetenv(TicketVariable)); err != nil {
		return err
	}
	return supervise(ctx, config, children)
}

func guard(ctx context.Context, h home.Home, children *children) error {
	unlock, err := lock(h, "up.lock", syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("a fleet is already up in %s; stop it, or set %s to another folder", h, home.Variable)
	} else if err != nil {
		return err
	}
	defer unlock()
	supervisor, err := children.start(os.Args[1:], 0, &syscall.ProcAttr{
		Env:   append(os.Environ(), supervisorVariable+"=1"),
		Files: []uintptr{0, 1, 2},
		// Its own session keeps it clear of whatever kills this one's process group.
		Sys: &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM},
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { children.signal(supervisor, syscall.SIGTERM) })()
	<-supervisor.exited

	// A shell that became this process by exec may have left children of its own.
	ownSession, _ := unix.Getsid(0)
	children.endServices(startStopwatch(agentHomes(h)...), func(pid int) bool { session, _ := unix.Getsid(pid); return session == ownSession })
	switch {
	case supervisor.status.Signaled() && ctx.Err() == nil:
		return fmt.Errorf("the supervisor %s, so the fleet was ended", supervisor.outcome())
	case supervisor.status.ExitStatus() > 0:
		return ErrReported
	}
	return nil
}

// lock takes an exclusive lock on a file in the home.
func lock(h home.Home, name string, flags int) (unlock func(), err error) {
	if err := h.Create(); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(h.Path(name), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|flags); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() { _ = file.Close() }, nil
}
