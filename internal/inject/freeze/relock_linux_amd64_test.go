package freeze

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/inject/family"
	"lull.example/lull/internal/inject/tracee"
)

// playRelocker closes a locked file and locks it again, all the time. Past 1, it counts the times that it has found the lock taken.
func playRelocker(counter *atomic.Int64) {
	counter.Add(1)
	for {
		fd := must.Get(unix.Open(os.Args[1], unix.O_RDWR|unix.O_CREAT, 0o600))
		if unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) != nil {
			counter.Add(1)
			_ = unix.Flock(fd, unix.LOCK_EX) // only to wait until it is free
		}
		must.Get(0, unix.Close(fd))
	}
}

func BenchmarkLocksThatAForkKeeps(b *testing.B) {
	gate := must.Get(family.Open(filepath.Join(b.TempDir(), "gate")))
	s, f := startWith(b, func(cmd *exec.Cmd) error {
		return tracee.Start(cmd, func(t *tracee.Tracee) error { return gate.Enrol(t, family.Family{}) })
	}, "relocker", filepath.Join(b.TempDir(), "lock")), freezer(b)
	var stood, longest float64
	for b.Loop() {
		glimpse := must.Get(f.Glance(GlanceRequest{PID: s.pid, Fork: true, SparesRunning: true}))
		stood, longest = stood+glimpse.Stood.Seconds(), max(longest, glimpse.Stood.Seconds())
		awaitReady(b, glimpse.Fork)
		endFork(b, glimpse.Fork)
	}
	b.ReportMetric(float64(s.counter.Load()-1), "kept")
	b.ReportMetric(1000*stood/float64(b.N), "ms-stood/op")
	b.ReportMetric(1000*longest, "ms-stood-max")
}
