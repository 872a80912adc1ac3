package family

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/inject/tracee"
)

// copyWait is how long a new program waits for the forks of the last one to be copied.
const copyWait = time.Second

// collectForks rids a process at its exec stop of its snapshots' forks, since the exec has ended the threads that would collect them.
func collectForks(t *tracee.Tracee) {
	copying, cancel := context.WithTimeout(context.Background(), copyWait)
	defer cancel()
	children, _ := proc.Read(t.Pid(), fmt.Sprintf("task/%d/children", t.Pid())) // if it has died, the next operation says so
	for field := range strings.FieldsSeq(string(children)) {
		pid, _ := strconv.Atoi(field)
		name, _ := proc.Read(pid, "comm")
		stat, err := proc.ReadStat(pid)
		inner := proc.InnerID(pid)
		if err != nil || inner == 0 || string(name) != ForkName+"\n" {
			continue
		}
		for stat.Alive() && copying.Err() == nil {
			notify.Sleep(copying, time.Millisecond)
		}
		if unix.Kill(pid, unix.SIGKILL) == nil { // the pid stays the fork's until it is collected
			_, _ = t.Syscall(unix.SYS_WAIT4, uint64(inner), 0, unix.WALL) // or else it stays as a zombie
		}
	}
}
