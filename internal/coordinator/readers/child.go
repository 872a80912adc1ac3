package readers

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/home"
)

// KeepChild runs a reader beside the coordinator until ctx ends. It is this program,
// with arguments that make it end when its input does.
func KeepChild(ctx context.Context, h home.Home, args []string) {
	const restartPause = 200 * time.Millisecond
	for ctx.Err() == nil {
		began, child := time.Now(), exec.Command("/proc/self/exe", args...)
		child.Args[0], child.Env, child.Stderr = os.Args[0], append(os.Environ(), home.Variable+"="+string(h)), os.Stderr
		child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is for the coordinator
		_, err := child.StdinPipe()
		if err == nil {
			err = child.Start()
		}
		if err == nil {
			keep := context.AfterFunc(ctx, func() { _ = child.Process.Kill() }) // it has nothing to save
			err = child.Wait()
			keep()
		}
		if ctx.Err() == nil {
			slog.Warn("the reader ended; starting another", "status", err)
			notify.Sleep(ctx, restartPause-time.Since(began))
		}
	}
}
