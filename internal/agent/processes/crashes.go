package processes

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
)

// A host lists its last few crashes, each for a while.
const maxCrashes, crashLife = 16, 15 * time.Minute

type crashes struct {
	mu     sync.Mutex
	recent []api.Crash
}

// note takes a member's exit status, which is nil if that is not known. A service that was asked to end has not crashed.
func (c *crashes) note(m *members.Member, status *unix.WaitStatus) {
	crash := api.Crash{Process: m.Name, Group: m.Group, PID: m.PID, Time: time.Now().UTC()}
	switch {
	case m.NotGo:
		return
	case status == nil:
		crash.How = "ended, and the kernel did not say how"
	case status.ExitStatus() == 0, status.Signal() == unix.SIGTERM, status.Signal() == unix.SIGINT:
		return
	case status.Signaled():
		crash.How = "was killed by " + unix.SignalName(status.Signal())
	default:
		crash.How = fmt.Sprint("exited with status ", status.ExitStatus())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent = append(c.recent[max(0, len(c.recent)+1-maxCrashes):], crash)
}

// Crashes returns the members that have recently crashed, the earliest first.
func (k *Keeper) Crashes() []api.Crash {
	k.crashes.mu.Lock()
	defer k.crashes.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(k.crashes.recent), func(crash api.Crash) bool { return time.Since(crash.Time) > crashLife })
}
