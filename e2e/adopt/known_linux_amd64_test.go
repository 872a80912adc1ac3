package adopt

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/proc"
)

// pauseDuring pauses a plain Go program once some calls have been blocked for a while, and says which of them ended wrongly.
func pauseDuring(t *testing.T, while time.Duration, calls ...string) error {
	return disturb(t, calls, func(r site, _ func() bool) {
		time.Sleep(while)
		r.Admin.Do("pause")
		r.Admin.Do("continue")
	})
}

// pauseThroughout is pauseDuring with one pause after another, until the calls have ended by themselves.
func pauseThroughout(t *testing.T, calls ...string) error {
	return disturb(t, calls, func(r site, haveEnded func() bool) {
		rig.Until(t, "the calls end", func() bool {
			r.Admin.Do("pause")
			r.Admin.Do("continue")
			time.Sleep(100 * time.Millisecond) // or the program would hardly run
			return haveEnded()
		})
	})
}

func disturb(t *testing.T, calls []string, pause func(r site, haveEnded func() bool)) error {
	r := newSite(t)
	fifo := filepath.Join(r.Dir, "fifo")
	rig.Check(t, unix.Mkfifo(fifo, 0o600))
	// Go's own signals would end the calls too.
	r.start(nil, append([]string{"--", "env", "GODEBUG=asyncpreemptoff=1", rig.Program("go", "e2e/adopt/testdata/blocker"), fifo}, calls...)...)
	printed := func(words string) (rest string) {
		log, _ := os.ReadFile(filepath.Join(r.Dir, "api1.log"))
		_, rest, _ = strings.Cut(string(log), words)
		if rest, _, whole := strings.Cut(rest, "\n"); whole {
			return rest
		}
		return ""
	}
	for _, call := range calls {
		rig.Until(t, call+" blocks, or has ended", func() bool {
			var tid, number int
			_, _ = fmt.Sscan(printed(call+" blocks "), &tid, &number)
			text, _ := proc.Read(tid, "syscall")
			return strings.HasPrefix(string(text), fmt.Sprint(number, " ")) || printed(call+" ends ") != ""
		})
	}
	pause(r, func() bool {
		return !slices.ContainsFunc(calls, func(call string) bool { return printed(call+" ends ") == "" })
	})
	rig.Check(t, os.WriteFile(fifo, []byte{1}, 0))
	var wrong []string
	for _, call := range calls {
		rig.Until(t, call+" ends", func() bool { return printed(call+" ends ") != "" })
		if how := printed(call + " ends "); how != "well" {
			wrong = append(wrong, call+" ends "+how)
		}
	}
	if len(wrong) > 0 {
		return fmt.Errorf("after a pause, %s", strings.Join(wrong, "; "))
	}
	return nil
}

func TestAPauseCutsNoUnusualTransferShort(t *testing.T) {
	rig.Check(t, pauseDuring(t, 0, "whole-writev", "whole-splice", "whole-recvmsg-tcp", "whole-lowat", "recvmmsg", "read-in-time", "preadv2"))
}

func TestAPauseCutsNoReadOfDescriptorsShort(t *testing.T) {
	knownbug.Expect(t, "pause-cuts-transfer-short", pauseDuring(t, 0, "whole-recvmsg"))
}

func TestManyPausesCutNoTransferOfManyBuffers(t *testing.T) {
	rig.Check(t, pauseThroughout(t, "writev-many", "sendmsg-many"))
}

func TestASocketTimesOutThoughPausesKeepComing(t *testing.T) {
	rig.Check(t, disturb(t, []string{"read-expires", "write-expires"}, func(r site, haveEnded func() bool) {
		for range 20 {
			r.Admin.Do("pause")
			r.Admin.Do("continue")
			time.Sleep(100 * time.Millisecond)
		}
		knownbug.Expect(t, "pause-restarts-socket-timeout", showsIf(!haveEnded(), "a timeout of 1 s has not come in 2 s between pauses"))
	}))
}

// Though a pause cuts these short, their counts are true.
func TestAnUnusualTransferCountsWhatItMovedBeforeAPause(t *testing.T) {
	rig.Check(t, pauseDuring(t, 0, "writev", "splice", "recvmsg", "lowat"))
}

func TestAPauseDoesNotRestartASocketsTimeout(t *testing.T) {
	knownbug.Expect(t, "pause-restarts-socket-timeout", pauseDuring(t, 2*time.Second, "timeout"))
}

func TestAPauseEndsNoTimedWaitOfAPlainGoProgram(t *testing.T) {
	rig.Check(t, pauseDuring(t, 0, "epoll_pwait", "sigtimedwait", "semtimedop", "io_getevents",
		"epoll_pwait-expires", "sigtimedwait-expires", "semtimedop-expires", "io_getevents-expires"))
}
