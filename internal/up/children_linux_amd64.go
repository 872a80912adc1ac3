package up

import (
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/launch"
)

const pollPeriod = 20 * time.Millisecond

// children starts processes and reaps them, and also every orphan below them.
// It reaps for the whole process, so nothing else there may start a child.
// It is safe for concurrent use.
type children struct {
	mu      sync.Mutex
	running map[int]*child
}

// A child is a process that was started here, in a process group of its own.
type child struct {
	pid    int
	mark   launch.Mark // a service's
	exited chan struct{}
	status syscall.WaitStatus // set before exited is closed
}

func adoptChildren() (*children, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("become the parent of orphaned services: %w", err)
	}
	c := &children{running: map[int]*child{}}
	deaths := make(chan os.Signal, 1)
	signal.Notify(deaths, syscall.SIGCHLD)
	go func() {
		for range deaths {
			c.reap()
		}
	}()
	return c, nil
}

func (c *children) reap() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		if pid <= 0 {
			return
		}
		if child := c.running[pid]; child != nil {
			delete(c.running, pid)
			child.status = status
			close(child.exited)
		}
	}
}

// start runs lull itself with these arguments.
func (c *children) start(args []string, mark launch.Mark, attributes *syscall.ProcAttr) (*child, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	defer mark.Wear(&attributes.Env)()
	pid, err := syscall.ForkExec(ownProgram(self), append([]string{self}, args...), attributes)
	if err != nil {
		return nil, fmt.Errorf("start %s %s: %w", self, args[0], err)
	}
	c.running[pid] = &child{pid: pid, mark: mark, exited: make(chan struct{})}
	return c.running[pid], nil
}

// ownProgram returns path, which gives a child its name in ps, unless an upgrade has removed or replaced that file.
func ownProgram(path string) string {
	const running = "/proc/self/exe"
	there, errThere := os.Stat(path)
	own, errOwn := os.Stat(running)
	if errThere == nil && errOwn == nil && os.SameFile(there, own) {
		return path
	}
	return running
}

// signal signals a child, unless it was reaped and its pid may be another's.
func (c *children) signal(child *child, s syscall.Signal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.running[child.pid] == child {
		_ = syscall.Kill(child.pid, s)
	}
}

func (c *child) gone() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// outcome says how a child ended.
func (c *child) outcome() string {
	if c.status.Signaled() {
		return "was ended by " + unix.SignalName(c.status.Signal())
	}
	return fmt.Sprintf("exited with code %d", c.status.ExitStatus())
}
