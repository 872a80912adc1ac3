package proc

import (
	"errors"
	"os"
	"os/exec"
	"testing"
)

func TestWatchReportsTheExitOfThatProcessOnly(t *testing.T) {
	cmd := exec.Command("sleep", "60")
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = cmd.Wait() }()
	id, err := Identify(cmd.Process.Pid)
	if err != nil {
		t.Fatal(err)
	}
	earlier := ID{Pid: id.Pid, Start: id.Start - 1}
	if err := Watch(t.Context(), earlier, nil); !errors.Is(err, ErrGone) {
		t.Errorf("watching an earlier holder of the pid: %v, want ErrGone", err)
	}
	exited := make(chan struct{})
	if err := Watch(t.Context(), id, func() { close(exited) }); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	<-exited
	if id.Alive() {
		t.Error("a zombie counts as alive")
	}
}

func FuzzCommandCannotConfuseParseStat(f *testing.F) {
	f.Add("a) Z 9 (b\n")
	f.Fuzz(func(t *testing.T, command string) {
		_, _ = parseStat(1, []byte(command))
		got, err := parseStat(7, []byte("7 ("+command+") S 3 7 7 0 -1 0 0 0 0 0 0 0 0 0 20 0 5 0 99 0 0 0 0 0 4096 0"))
		if want := (Stat{ID{7, 99}, command, 'S', 3, 5, 0, 4096, 0}); err != nil || got != want {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func TestOwnProcess(t *testing.T) {
	stat, err := ReadStat(os.Getpid())
	if err != nil || stat.Parent != os.Getppid() || !stat.Alive() {
		t.Fatalf("got %+v, %v", stat, err)
	}
	if tids, err := Threads(os.Getpid()); err != nil || tids[0] != os.Getpid() {
		t.Fatalf("threads %v, %v", tids, err)
	}
}
