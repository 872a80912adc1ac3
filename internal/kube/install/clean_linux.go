package install

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/kube"
)

// CleanNode removes lull's files from the node of a cleaning pod. Running containers keep what they have mapped.
func CleanNode(ctx context.Context) error {
	awaitFullRate(ctx, filepath.Join(hostRoot, kube.SharedDir, kube.ClockFile))
	// Each agent's shared folder has a link to its home. Other homes' agents are none of the chart's.
	links, err := filepath.Glob(hostRoot + filepath.Dir(kube.SharedDir) + "/lull-*/home")
	for _, link := range links {
		target, _ := os.Readlink(link) // or else it is no such link
		if strings.HasPrefix(target, kube.StateDir+"/") {
			err = errors.Join(err, os.RemoveAll(filepath.Dir(link)))
		}
	}
	return errors.Join(err, os.RemoveAll(hostRoot+kube.SharedDir), removeState(hostRoot+kube.StateDir))
}

// removeState removes only what the chart put in dir, which is also the home of the Debian package's agent.
func removeState(dir string) (err error) {
	for _, name := range []string{"agent", "coordinators", "lull", "lull.new"} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
	}
	_ = os.Remove(dir) // which fails if anything is left
	return err
}

// awaitFullRate waits for a clock that its agent left slow, which takes at most 10 s.
// Without the page, pods' probes count real time, and would find their services too slow.
func awaitFullRate(ctx context.Context, page string) {
	const span, fullRate = time.Second, 0.95
	for ctx.Err() == nil {
		before, err := clock.Peek(page)
		began := time.Now()
		notify.Sleep(ctx, span)
		after, afterErr := clock.Peek(page)
		if err != nil || afterErr != nil || float64(after-before) > fullRate*float64(time.Since(began)) {
			return
		}
	}
}
