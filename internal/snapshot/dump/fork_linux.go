package dump

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/family"
)

// ErrForkGone says that a glance has lost its fork.
var ErrForkGone = errors.New("its fork ended before it was read")

// A fork is a process's memory as it was, as package family describes it.
type fork struct {
	id   proc.ID
	life context.Context
	end  context.CancelFunc
	// memory waits until the fork can be read.
	memory func() (*os.File, error)
}

// keepFork renews a fork until its end is called, or its guard finds too little memory.
func keepFork(id, parent proc.ID, guard Guard, life time.Duration) *fork {
	ctx, end := context.WithCancel(context.Background())
	f := &fork{id: id, life: ctx, end: end}
	f.memory = sync.OnceValues(func() (*os.File, error) { return f.open(ctx) })
	go func() {
		pidfd, err := id.Open()
		if err != nil {
			return
		}
		defer unix.Close(pidfd)
		watch := memoryWatch{leastSpare: guard.LeastSpare, isFatal: guard.IsFatal, life: life, spare: func() int64 {
			if !guard.IsFatal || !parent.Alive() || !family.HasForker(parent.Pid) { // it may have run another program
				return proc.RecentSpareMemoryOf(id.Pid)
			}
			spare, _ := guard.Renew(parent.Pid) // or else its last limit stands
			return spare
		}}
		isShort := watch.awaitShortage(ctx, func() {
			_ = unix.PidfdSendSignal(pidfd, family.ForkRenewal, nil, 0) // these fail only if it has ended
		})
		end() // first, so that no reading of half-freed memory counts as whole
		_ = unix.PidfdSendSignal(pidfd, unix.SIGKILL, nil, 0)
		if isShort { // or else its memory is free only once it has had a core, as it is before Linux 5.15
			_, _, _ = unix.Syscall(unix.SYS_PROCESS_MRELEASE, uintptr(pidfd), 0, 0)
		}
	}()
	return f
}

// awaitReady gives the fork a moment to drop its parent's files, before the request that may close them goes on.
func (f *fork) awaitReady() {
	const limit = 10 * time.Millisecond
	ctx, isReady := context.WithTimeout(f.life, limit)
	go func() {
		defer isReady()
		_, _ = f.memory() // its first reading meets any error
	}()
	<-ctx.Done()
}

func (f *fork) open(ctx context.Context) (*os.File, error) {
	for !f.isReady() {
		if ctx.Err() != nil || !f.id.Alive() {
			return nil, ErrForkGone
		}
		notify.Sleep(ctx, time.Millisecond)
	}
	_ = os.WriteFile(proc.Path(f.id.Pid, "oom_score_adj"), []byte("1000"), 0) // so that the kernel kills it before any service
	memory, err := os.Open(proc.Path(f.id.Pid, "mem"))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = memory.Close() })
	if !f.id.Alive() { // so the pid may be another's
		return nil, ErrForkGone
	}
	return memory, nil
}

func (f *fork) isReady() bool {
	name, _ := proc.Read(f.id.Pid, "comm")
	return string(name) == family.ForkName+"\n"
}

// isWhole reports whether the fork still has its memory, which it loses a little before it has ended.
func (f *fork) isWhole() bool {
	return f.life.Err() == nil && proc.Written(f.id.Pid) > 0 && f.id.Alive()
}
