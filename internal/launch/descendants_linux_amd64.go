package launch

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/family"
	"lull.example/lull/internal/proc"
	"lull.example/lull/internal/tracee"
)

// maxFrozenRetry bounds how late a frozen knocker is served after its thaw.
const maxFrozenRetry = 50 * time.Millisecond

var (
	errFrozen     = errors.New("the thread is frozen")
	routineErrors = []error{errFrozen, tracee.ErrWrongThread, tracee.ErrNoExec, tracee.ErrExited, proc.ErrGone, fs.ErrNotExist}
)

// answer takes a member through the exec that it has announced.
func (s *Server) answer(ctx context.Context, k *family.Knock) {
	for delay := time.Millisecond; ctx.Err() == nil; delay = min(2*delay, maxFrozenRetry) {
		frozen := false
		for thread := range k.Suspects {
			err := s.followExec(ctx, k, thread)
			frozen = frozen || errors.Is(err, errFrozen)
			if err != nil && !slices.ContainsFunc(routineErrors, func(e error) bool { return errors.Is(err, e) }) {
				s.log().Warn("cannot follow an exec; the program runs on real time, or not at all", "pid", thread.Pid, "err", err)
				if s.Lost != nil {
					s.Lost()
				}
			}
			if k.Answered() {
				return
			}
		}
		if !frozen {
			k.Answer()
			return
		}
		time.Sleep(delay)
	}
}

func (s *Server) followExec(ctx context.Context, k *family.Knock, thread family.Thread) error {
	if _, launching := s.launching.Load(thread.Tid); launching {
		return nil // through Exec, so it is traced already
	}
	id, err := proc.Identify(thread.Pid)
	if err != nil {
		return err
	}
	defer s.begin(id.Pid)()
	var f family.Family
	t, err := s.intercept(thread.Tid, k, func(regs *unix.PtraceRegs) bool {
		if !k.IsAt(regs) {
			return false
		}
		f, err = s.Gate.FamilyOf(thread.Pid)
		return err == nil
	})
	if err != nil {
		return err
	}
	kind, err := s.Gate.KindOf(id.Pid)
	if err == nil && kind != family.Lull {
		err = s.Gate.Enrol(t, f)
	}
	if err != nil || kind == family.Lull {
		return errors.Join(err, t.Detach())
	}
	return s.finish(ctx, Process{Request: Request{Group: f.Group, Name: f.Name}, ID: id, Root: f.Root, Inherited: true, Kind: kind}, t)
}

// intercept returns errFrozen if another thread of the agent traces the thread.
func (s *Server) intercept(tid int, k *family.Knock, expected func(*unix.PtraceRegs) bool) (*tracee.Tracee, error) {
	const tries = 3 // a thaw may come between the refusal and the check
	for range tries {
		t, err := tracee.Intercept(tid, expected, k.Answer)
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
	return nil, fmt.Errorf("the agent may not trace it: %w", proc.WhyUntraceable(tid))
}
