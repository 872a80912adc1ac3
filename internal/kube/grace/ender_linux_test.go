package grace

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/kube"
)

const (
	notesVariable = "CONTAINER_NOTES"
	testPeriod    = 30 * time.Second
)

// TestMain also plays a container's first process, whose hook has just run.
func TestMain(m *testing.M) {
	notes := Notes(os.Getenv(notesVariable))
	if notes == "" {
		os.Exit(m.Run())
	}
	fmt.Println(errors.Join(notes.EndAfter(testPeriod), syscall.Chroot(string(notes)))) // as some servers do
	_, _ = io.Copy(os.Stdout, os.Stdin)
}

// startContainer returns a process with a mount namespace of its own, and a check of whether it still answers.
func startContainer(t *testing.T, notes Notes) (first proc.ID, answers func() bool) {
	container := exec.CommandContext(t.Context(), os.Args[0])
	container.Env = []string{notesVariable + "=" + string(notes)}
	container.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	input, output := must.Get(container.StdinPipe()), bufio.NewScanner(must.Get(container.StdoutPipe()))
	if err := container.Start(); err != nil {
		t.Skip("it needs user namespaces:", err)
	}
	t.Cleanup(func() { _ = container.Wait() })
	if output.Scan(); output.Text() != "<nil>" {
		t.Fatal("no note:", output.Text())
	}
	return must.Get(proc.Identify(container.Process.Pid)), func() bool {
		fmt.Fprintln(input)
		return output.Scan()
	}
}

func TestGraceIsCountedInFleetTime(t *testing.T) {
	ender, fleet := NewEnder("key"), time.Duration(0)
	ender.notes, ender.clock = Notes(t.TempDir()), func() (int64, error) { return int64(fleet), nil }
	_, answers := startContainer(t, ender.notes)
	_, otherAnswers := startContainer(t, Notes(t.TempDir()))
	spared, sparedAnswers := startContainer(t, ender.notes)
	ender.endAfter(spared, kube.KubeletCounts)
	synctest.Test(t, func(t *testing.T) {
		pass := func(seconds int, rate float64) {
			for range seconds {
				must.Succeed(t, ender.readNotes())
				time.Sleep(time.Second)
				fleet += time.Duration(rate * float64(time.Second))
				ender.endOverdue()
			}
		}
		pass(19, 1)
		pass(60, 0)
		pass(40, 0.25)
		if !answers() {
			t.Fatal("the container was killed after 29 of its 30 seconds")
		}
		pass(1, 1)
		if answers() || !otherAnswers() || !sparedAnswers() {
			t.Error("after the grace period, the container lives, or another was killed")
		}
	})
}

func TestANoteOfAnEarlierContainerIsIgnored(t *testing.T) {
	notes := Notes(t.TempDir())
	first, _ := startContainer(t, notes)
	container := must.Get(containerOf(first.Pid))
	if left, found := notes.asked(container, first); !found || left != testPeriod {
		t.Fatalf("its own note gives %v, %v", left, found)
	}
	must.Succeed(t, notes.Write(container, first.Start-1, 0, must.Get(thisBoot())))
	if _, found := notes.asked(container, first); found {
		t.Error("a container would be killed for the note of one that had its namespace's number before")
	}
	must.Succeed(t, notes.Write(container, first.Start+1, 0, "an-earlier-boot"))
	if _, found := notes.asked(container, first); found {
		t.Error("a container would be killed for a note from before its node's reboot")
	}
}

func TestEndingAContainerNeedsItsWarrant(t *testing.T) {
	const id, key = "no-such-container", kube.Key("key")
	mux := http.NewServeMux()
	mux.Handle(Route, NewEnder(key))
	for warrant, want := range map[string]int{
		"": http.StatusForbidden, key.Warrant("other", time.Second): http.StatusForbidden, key.Warrant(id, time.Hour): http.StatusForbidden,
		key.Warrant(id, time.Second): http.StatusOK,
	} {
		request, answer := httptest.NewRequest(http.MethodPost, "/end/"+id+"/1s", nil), httptest.NewRecorder()
		request.Header.Set(kube.WarrantHeader, warrant)
		mux.ServeHTTP(answer, request)
		if answer.Code != want {
			t.Errorf("the warrant %q got %d", warrant, answer.Code)
		}
	}
}
