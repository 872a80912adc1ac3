package launch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/tracee"
)

// maxFrozenRetry bounds how late a frozen knocker is served after its thaw.
const maxFrozenRetry = 50 * time.Millisecond

var (
	errFrozen      = errors.New("the thread is frozen")
	errUntraceable = errors.New("the agent may not trace this process")
	routineErrors  = []error{errFrozen, tracee.ErrWrongThread, tracee.ErrNoExec, tracee.ErrExited, proc.ErrGone, fs.ErrNotExist}
)

// answer takes a member through the exec that it has announced.
func (s *Server) answer(ctx context.Context, k *family.Knock) {
	for delay := time.Millisecond; ctx.Err() == nil; delay = min(2*delay, maxFrozenRetry) {
		frozen := false
		for thread := range k.Suspects {
			err := s.followExec(ctx, k, thread)
			frozen = frozen || errors.Is(err, errFrozen)
			if !isRoutine(err) {
				s.lose(thread.Pid, err)
			}
			if k.Answered() {
				return
			}
		}
		if !frozen {
			k.Answer()
			if s.Lost != nil { // it may be one that the agent may not look at
				s.Lost()
			}
			return
		}
		time.Sleep(delay)
	}
}

func (s *Server) followExec(ctx context.Context, k *family.Knock, thread family.Thread) error {
	id, err := proc.Identify(thread.Pid)
	if err != nil {
		return err
	}
	if err := proc.CheckMemory(id.Pid); err != nil {
		return err
	}
	defer s.begin(id.Pid)()
	t, err := seize(id.Pid, thread.Tid)
	if err != nil {
		return err
	}
	if !k.IsAt(t.Registers()) {
		t.Leave()
		return tracee.ErrWrongThread
	}
	filters := family.SandboxOf(id.Pid)
	filters.CatchUp(thread.Tid, false)
	if k.IsFilter(t.Registers()) {
		err := k.JudgeFilter(thread.Tid, t.Registers(), &filters)
		if s.Sandboxed != nil {
			s.Sandboxed(id, filters)
		}
		k.Answer()
		t.Leave()
		return err
	}
	f, err := s.Gate.FamilyOf(id.Pid)
	if err == nil && !filters.AllowsStubs() {
		err = tracee.ErrSandboxed
	}
	if err != nil {
		t.Leave()
		return err
	}
	r := &record{Thread: thread.Tid, Exec: k.Exec(t.Registers())}
	r.Exec.Sandbox = filters
	r.Process = Process{Request: Request{Group: f.Group, Name: f.Name}, ID: id, Root: f.Root, Inherited: true}
	defer s.keep(r)()
	if err := k.Divert(t); err != nil {
		t.Leave()
		return err
	}
	if err := t.Follow(r.Exec); err != nil {
		return err
	}
	return s.finish(ctx, r.Process, t)
}

// seize returns errFrozen if another thread of the agent traces the thread.
func seize(pid, tid int) (*tracee.Tracee, error) {
	const tries = 3 // a thaw may come between the refusal and the check
	for range tries {
		t, err := tracee.Seize(pid, tid)
		if !errors.Is(err, unix.EPERM) {
			return t, err
		}
		if proc.TracedByCaller(tid) {
			return nil, errFrozen
		}
	}
	if stat, err := proc.ReadStat(tid); err != nil || stat.Zombie() {
		return nil, proc.ErrGone
	}
	return nil, fmt.Errorf("%w: %w", errUntraceable, proc.WhyUntraceable(tid))
}

// isRoutine reports whether an error means only that there is nothing to do now.
func isRoutine(err error) bool {
	return err == nil || slices.ContainsFunc(routineErrors, func(e error) bool { return errors.Is(err, e) })
}

func (s *Server) lose(pid int, err error) {
	if s.lastLost.Swap(int64(pid)) != int64(pid) { // a search of PATH is many execs
		s.log().Warn("cannot follow an exec; the program runs on real time, or not at all", "pid", pid, "err", err)
	}
	if s.Lost != nil {
		s.Lost()
	}
}
