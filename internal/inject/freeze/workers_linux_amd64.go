package freeze

import (
	"sync"

	"lull.example/lull/internal/base/proc"
)

// mostRemembered is under the usual pid_max, so the list is emptied before many IDs are used again.
const mostRemembered = 1 << 14

// ordinary has threads that are no workers, so that only a thread's first stop pays to find out.
var ordinary struct {
	sync.Mutex
	threads map[[2]int]bool
}

// isIOWorker reports whether a thread is one of io_uring's, which runs none of the program.
func isIOWorker(pid, tid int) bool {
	key := [2]int{pid, tid}
	ordinary.Lock()
	known := ordinary.threads[key]
	ordinary.Unlock()
	if known || tid == pid {
		return false
	}
	if stat, err := proc.ReadStat(tid); err != nil || stat.IsIOWorker() {
		return err == nil
	}
	ordinary.Lock()
	defer ordinary.Unlock()
	if len(ordinary.threads)%mostRemembered == 0 {
		ordinary.threads = map[[2]int]bool{}
	}
	ordinary.threads[key] = true
	return false
}
