package readers

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/home"
)

// A child is killed once it has been out of the pool at so many looks.
const (
	lookPeriod                 = 500 * time.Millisecond
	looksToJoin, looksToReturn = 60, 4
)

// KeepChild runs a reader beside the coordinator until ctx ends. It is this program,
// with arguments that make it end when its input does.
func (p *Pool) KeepChild(ctx context.Context, h home.Home, args []string) {
	const restartPause = 200 * time.Millisecond
	p.keepsChild.Store(true)
	for ctx.Err() == nil {
		began, child := time.Now(), exec.Command("/proc/self/exe", args...)
		child.Args[0], child.Env, child.Stderr = os.Args[0], append(os.Environ(), home.Variable+"="+string(h)), os.Stderr
		child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the coordinator
		_, err := child.StdinPipe()
		if err == nil {
			err = child.Start()
		}
		if err == nil {
			alive, ended := context.WithCancel(ctx)
			go func() {
				p.awaitHung(alive, child.Process.Pid)
				_ = child.Process.Kill() // it has nothing to save
			}()
			err = child.Wait()
			ended()
		}
		if ctx.Err() == nil {
			slog.Warn("the reader ended; starting another", "status", err)
			notify.Sleep(ctx, restartPause-time.Since(began))
		}
	}
}

// awaitHung returns when a reader has stayed out of the pool for too long, or ctx ends.
// It counts looks, not time, in case the coordinator was itself stopped.
func (p *Pool) awaitHung(ctx context.Context, pid int) {
	for left := looksToJoin; ctx.Err() == nil; notify.Sleep(ctx, lookPeriod) {
		if slices.ContainsFunc(p.List(), func(r api.Reader) bool { return r.PID == pid }) {
			left = looksToReturn
		} else if left--; left < 0 {
			slog.Warn("the reader is hung; killing it", "pid", pid)
			return
		}
	}
}
