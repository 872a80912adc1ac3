package adopt

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/proc"
)

func TestTimedEpollOfAPlainGoProgramOutlastsAPause(t *testing.T) {
	r := newSite(t)
	fifo := filepath.Join(r.Dir, "fifo")
	rig.Check(t, unix.Mkfifo(fifo, 0o600))
	// Go's own signals would end the call too.
	r.start(nil, "--", "env", "GODEBUG=asyncpreemptoff=1", rig.Program("go", "e2e/adopt/testdata/poller"), fifo)
	printed := func(word string) (before, after string) {
		rig.Until(t, "the service prints "+word, func() (found bool) {
			log, _ := os.ReadFile(filepath.Join(r.Dir, "api1.log"))
			before, after, _ = strings.Cut(string(log), word)
			return strings.HasSuffix(after, "\n")
		})
		return before, after
	}
	short, thread := printed("thread ")
	if want := "0 <nil> true\n-1 bad file descriptor\n0 <nil>\n"; short != want {
		t.Errorf("the short waits gave %q, want %q", short, want)
	}
	var tid int
	rig.Must(fmt.Sscan(thread, &tid))
	rig.Until(t, "the call blocks", func() bool {
		call, _ := proc.Read(tid, "syscall")
		return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_PPOLL, " ")) || strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_EPOLL_WAIT, " "))
	})
	r.Admin.Do("pause")
	if stack := r.Admin.Do("bt", "--process", "api1", "--goroutine", "1"); !strings.Contains(stack, "main.awaitByte") {
		t.Errorf("the stack is\n%s", stack)
	}
	r.Admin.Do("continue")
	rig.Check(t, os.WriteFile(fifo, []byte{1}, 0))
	if _, got := printed("ended "); got != "1 <nil> 77\n" {
		t.Errorf("the wait gave %q", got)
	}
}
