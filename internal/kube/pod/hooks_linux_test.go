package pod

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/grace"
)

func failing([]string) (action, error) {
	return func(context.Context) error { return errors.New("down") }, nil
}

// timeNoted returns the time that a hook has given this process's container.
func timeNoted(notes grace.Notes) (left time.Duration) {
	notes.Read(must.Get(os.Readlink("/proc/self/ns/mnt")), new(uint64), &left)
	return left.Round(time.Second)
}

func TestAHookLeavesTheRestOfTheGracePeriodToTheNode(t *testing.T) {
	const s = time.Second
	for args, want := range map[string]struct{ hook, rest time.Duration }{
		"-grace=30s":                 {0, 30 * s},
		"-grace=0s sleep 10":         {10 * s, 0}, // only an explicit period runs such a pod's hook
		"-grace=30s sleep 10":        {10 * s, 20 * s},
		"-grace=5s sleep 30":         {5 * s, 3 * s}, // it still gets SIGTERM, and a moment to act on that
		"-grace=5s -turn=2 sleep 30": {5 * s, 9 * s},
	} {
		synctest.Test(t, func(t *testing.T) {
			notes, began := grace.Notes(t.TempDir()), time.Now()
			must.Succeed(t, runStop(t.Context(), pausedClock(0, 0), notes, strings.Fields(args)))
			if took := time.Since(began).Round(s); took != want.hook || timeNoted(notes) != want.rest {
				t.Errorf("%s took %v and left %v, want %v", args, took, timeNoted(notes), want)
			}
		})
	}
}

func TestAProbesOwnGracePeriodCountsOnceItHasFailedForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		notes, now := grace.Notes(t.TempDir()), pausedClock(0, 0)
		for _, failures := range []int{1, 1, 2, 0} {
			for range failures {
				_ = runProbe(t.Context(), now, notes, strings.Fields("-container=web -kind=liveness -timeout=1s -threshold=2 -grace=7s check"), failing)
			}
			must.Succeed(t, runStop(t.Context(), now, notes, strings.Fields("-container=web -grace=30s")))
			if isProbes := timeNoted(notes) == 7*time.Second; isProbes != (failures == 2) {
				t.Errorf("after %d failures the container gets %v", failures, timeNoted(notes))
			}
		}
	})
}

func TestFailuresAreAPeriodOfFleetTimeApart(t *testing.T) {
	const period, tries = 5 * time.Second, 6
	for _, slowness := range []time.Duration{1, 20} {
		synctest.Test(t, func(t *testing.T) {
			notes, began, kubelet := grace.Notes(t.TempDir()), time.Now(), time.NewTicker(period)
			now := func() time.Duration { return time.Since(began) / slowness }
			var verdicts []time.Duration
			for range tries {
				if runProbe(t.Context(), now, notes, strings.Fields("-container=web -kind=startup -timeout=1s -period=5s check"), failing) == nil {
					t.Fatal("the probe passed")
				}
				verdicts = append(verdicts, now())
				<-kubelet.C
			}
			if last := verdicts[tries-1].Round(time.Second); last != (tries-1)*period {
				t.Errorf("with a clock %d times slower, the failures came at %v", slowness, verdicts)
			}
		})
	}
}

func TestAProbeThatKubeletRunsEarlyDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		notes, began, now := grace.Notes(t.TempDir()), time.Now(), pausedClock(0, 0)
		for range 3 {
			_ = runProbe(t.Context(), now, notes, strings.Fields("-container=web -kind=readiness -timeout=1s -period=40s check"), failing)
			time.Sleep(time.Second)
		}
		if took := time.Since(began).Round(time.Second); took != 3*time.Second {
			t.Errorf("with no pause, three tries took %v", took)
		}
	})
}

func TestAnInitialDelayCountsFleetTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		notes, began, now := grace.Notes(t.TempDir()), time.Now(), pausedClock(time.Second, time.Minute+time.Second)
		must.Succeed(t, notes.Write("web.started", must.Get(grace.Started())+1, int64(-time.Hour))) // before a restart
		for range 2 {
			_ = runProbe(t.Context(), now, notes, strings.Fields("-container=web -kind=liveness -timeout=1s -delay=20s check"), failing)
			if took := time.Since(began).Round(time.Second); took != 80*time.Second {
				t.Errorf("with a delay of 20 s and a pause of 60, a verdict came after %v", took)
			}
		}
	})
}

func TestAHooksCommandJoinsTheFleet(t *testing.T) {
	socket, hook := filepath.Join(t.TempDir(), "agent"), []string{"exec", "sleep", "10"}
	if got := inFleet(hook, socket, "web-hook", "permit"); !slices.Equal(got, hook) {
		t.Errorf("with no agent, the hook is %q", got)
	}
	agent := must.Get(net.Listen("unix", socket))
	defer agent.Close()
	if got := inFleet(hook, socket, "web-hook", "permit"); !slices.Equal(got, hook) {
		t.Errorf("with a stalled agent, the hook is %q", got)
	}
	go func() {
		for conn, err := agent.Accept(); err == nil; conn, err = agent.Accept() {
			_ = conn.Close()
		}
	}()
	if got := inFleet(hook, socket, "web-hook", "permit"); got[1] != kube.Launcher || !slices.Equal(got[len(got)-3:], []string{"--", "sleep", "10"}) {
		t.Errorf("with an agent, the hook is %q", got)
	}
}

func TestATimeoutEndsACommandsChildren(t *testing.T) {
	held := filepath.Join(t.TempDir(), "pipe")
	must.Succeed(t, unix.Mkfifo(held, 0o600))
	ctx, timeOut := context.WithCancel(t.Context())
	verdict := make(chan error, 1)
	go func() {
		verdict <- runCommand(ctx, []string{"sh", "-c", "{ sleep 20; echo survived; } >" + held + " | cat"})
	}()
	child := must.Get(os.Open(held))
	defer child.Close()
	timeOut()
	if said := must.Get(io.ReadAll(child)); len(said) > 0 || <-verdict == nil {
		t.Errorf("the probe passed, or its child said %q", said)
	}
}

func TestAHookLastsUntilItsChildrenHaveWritten(t *testing.T) {
	done := filepath.Join(t.TempDir(), "done")
	must.Succeed(t, runCommand(t.Context(), []string{"sh", "-c", "{ sleep 0.3; echo; touch " + done + "; } &"}))
	if _, err := os.Stat(done); err != nil {
		t.Error(err)
	}
}

func TestAPostStartHookCountsFleetTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		must.Succeed(t, runStart(t.Context(), pausedClock(0, time.Minute), []string{"sleep", "5"}))
		if took := time.Since(began).Round(time.Second); took != 65*time.Second {
			t.Errorf("a sleep of 5 s that began in a pause of 60 took %v", took)
		}
	})
}
