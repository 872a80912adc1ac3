package timerfd

import (
	"context"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
)

// margin is how far a timer is put off at a time, and so how late it can be if the caller dies.
const margin = time.Second

// Postpone keeps the armed timerfds of some frozen processes from running. Call resume before any is thawed.
func Postpone(pids []int) (resume func()) {
	ctx, end := context.WithCancel(context.Background())
	var working sync.WaitGroup
	working.Go(func() {
		var timers []timer
		for i := 0; i < len(pids) && ctx.Err() == nil; i++ { // all are read before any is set, since processes may share one
			timers = append(timers, armedIn(pids[i])...)
		}
		for ; len(timers) > 0 && ctx.Err() == nil; notify.Sleep(ctx, margin/10) {
			for _, t := range timers {
				t.set(margin)
			}
		}
		for _, t := range timers {
			t.set(0)
			_ = unix.Close(t.fd)
		}
	})
	return func() {
		end()
		working.Wait()
	}
}

// A timer is a copy of a descriptor, and its state as the pause began.
type timer struct {
	pid, fd int
	setting unix.ItimerSpec
	unread  uint64
}

// armedIn leaves out what cannot be reached, as in a process that has ended.
func armedIn(pid int) (timers []timer) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(process) }()
	entries, _ := os.ReadDir(proc.Path(pid, "fd"))
	for _, entry := range entries {
		if kind, _ := os.Readlink(proc.Path(pid, "fd/"+entry.Name())); kind != "anon_inode:[timerfd]" {
			continue
		}
		t := timer{pid: pid}
		number, _ := strconv.Atoi(entry.Name())
		if t.fd, err = unix.PidfdGetfd(process, number, 0); err != nil {
			continue
		}
		if unix.TimerfdGettime(t.fd, &t.setting) != nil || t.setting.Value.Nano() == 0 {
			_ = unix.Close(t.fd)
			continue
		}
		info, _ := proc.Read(pid, "fdinfo/"+entry.Name())
		_, ticks, _ := strings.Cut(string(info), "ticks: ")
		ticks, _, _ = strings.Cut(ticks, "\n")
		t.unread, _ = strconv.ParseUint(ticks, 10, 64)
		timers = append(timers, t)
	}
	return timers
}

// set makes the timer as it was, but later by some time.
func (t timer) set(later time.Duration) {
	if stat, _ := proc.ReadStat(t.pid); stat.State != 't' { // the caller has stalled, and its freezer has thawed the process
		return
	}
	t.setting.Value = unix.NsecToTimespec(t.setting.Value.Nano() + int64(later))
	if unix.TimerfdSettime(t.fd, 0, &t.setting, nil) == nil && t.unread > 0 { // that has cleared them
		const setTicks = 0x40085400
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(t.fd), setTicks, uintptr(unsafe.Pointer(&t.unread)))
	}
}
