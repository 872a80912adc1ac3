package launch

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"lull.example/lull/internal/inject/tracee"
)

// A process that a dead agent leaves in an exec is stopped or parked, and cannot free
// itself. So each agent has a standby: a process that does it, if no other agent comes.

// StandbyCommand is the argument with which this program must call Standby.
const StandbyCommand = "standby"

const standbyPoll = 100 * time.Millisecond

var errAbandoned = errors.New("the agent died while it started the program, and no other has come")

// A claim names the agent that answers for the launches in Dir. The newest is in a link there.
type claim struct{ Dir, Token string }

func (c claim) link() string { return filepath.Join(c.Dir, "claim") }

func (c claim) isSuperseded() bool {
	newest, err := os.Readlink(c.link())
	return err == nil && newest != c.Token
}

// whileLocked keeps a new agent and an old standby from tracing the same process.
func (c claim) whileLocked(do func() error) error {
	dir, err := os.Open(c.Dir)
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	return do()
}

// StartStandby takes over from the standbys of earlier agents, and starts this one's. It comes before Serve.
func (s *Server) StartStandby() error {
	c := claim{s.Dir, rand.Text()}
	err := c.whileLocked(func() error {
		_ = os.Remove(c.link()) // if it stays, Symlink says so
		return os.Symlink(c.Token, c.link())
	})
	if err != nil {
		return err
	}
	standby := exec.Command("/proc/self/exe", StandbyCommand)
	standby.Args[0], standby.Dir = os.Args[0], "/"
	standby.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // a kill of the agent's group must spare it
	lifeline, err := standby.StdinPipe()
	if err != nil {
		return err
	}
	if err := standby.Start(); err != nil {
		return err
	}
	go func() { _ = standby.Wait() }() // which also keeps the pipe open
	return json.NewEncoder(lifeline).Encode(c)
}

// Standby waits for the end of the agent that writes to lifeline, and then for another agent.
// If none comes, it lets go of the processes that were in an exec. Meanwhile standIn, if it is set, looks after later execs.
func Standby(lifeline io.Reader, standIn func(dir string) error) error {
	var c claim
	if json.NewDecoder(lifeline).Decode(&c) != nil {
		return errors.New("this command is only for an agent to run")
	}
	_, _ = io.Copy(io.Discard, lifeline) // any end of it is the agent's
	left := recordFiles(c.Dir)
	var work errgroup.Group
	if standIn != nil {
		work.Go(func() error { return standIn(c.Dir) })
	}
	work.Go(func() error { return c.abandon(left) })
	return work.Wait()
}

// abandon lets go of the launches that have some records, unless another agent comes in time.
func (c claim) abandon(left []string) error {
	for died := time.Now(); time.Since(died) < restartPatience; time.Sleep(standbyPoll) {
		if c.isSuperseded() || len(left) == 0 {
			return nil
		}
	}
	return c.whileLocked(func() error {
		if c.isSuperseded() {
			return nil
		}
		s := &Server{Hooks: refuseAll{}, Dir: c.Dir}
		var recovering sync.WaitGroup
		for _, r := range unfinished(c.Dir) {
			if slices.Contains(left, r.path) {
				recovering.Go(func() { s.recover(context.Background(), r) })
			}
		}
		recovering.Wait()
		return nil
	})
}

// refuseAll makes no process a member.
type refuseAll struct{}

func (refuseAll) Admit(context.Context, Process) error                   { return nil }
func (refuseAll) Prepare(context.Context, Process, *tracee.Tracee) error { return errAbandoned }
func (refuseAll) Release(context.Context, Process) bool                  { return true }
func (refuseAll) Started(Process)                                        {}
