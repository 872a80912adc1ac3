package adopt

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/proc"
)

// A pausedWorker is a service that reads no clock, in a pause.
type pausedWorker struct {
	site
	pid, agent int
	holder     proc.ID // its tracer
}

func pauseWorker(t *testing.T) pausedWorker {
	w, worker := pausedWorker{site: newSite(t)}, rig.Program("go", "e2e/adopt/testdata/worker")
	w.start(nil, "--", worker, filepath.Join(w.Dir, "jobs"))
	w.awaitWork()
	w.pid, w.agent = w.process(func(p api.Process) bool { return p.Executable == worker }).PID, w.status().Hosts[0].AgentPID
	w.Admin.Do("pause")
	rig.Until(t, "it is frozen", func() bool { return isFrozen(w.pid) })
	w.holder = rig.Must(proc.Identify(rig.Must(strconv.Atoi(rig.Must(proc.Status(proc.Tracer(w.pid), "Tgid"))[0]))))
	return w
}

func (w pausedWorker) status() api.Status { return rig.Ask[api.Status](w.Admin, "status") }

func (w pausedWorker) jobs() int {
	done, _ := os.ReadFile(filepath.Join(w.Dir, "jobs"))
	return len(done)
}

func (w pausedWorker) awaitWork() {
	before := w.jobs()
	rig.Until(w.T, "it works", func() bool { return w.jobs() > before })
}

// awaitAgent waits until the next one has the worker frozen, or the pause is over.
func (w *pausedWorker) awaitAgent() {
	rig.Until(w.T, "the next agent has joined", func() bool {
		s := w.status()
		joined := len(s.Hosts) == 1 && s.Hosts[0].AgentPID != w.agent && s.Hosts[0].AgentPID != 0 && (s.State != api.Paused || isFrozen(w.pid))
		if joined {
			w.agent = s.Hosts[0].AgentPID
		}
		return joined
	})
}

func TestAServiceThatReadsNoClockStaysPausedWhileItsAgentIsReplaced(t *testing.T) {
	w := pauseWorker(t)
	before := w.jobs()
	for range 2 {
		rig.Check(t, unix.Kill(w.agent, unix.SIGKILL))
		w.awaitAgent()
	}
	if more := w.jobs() - before; w.status().State == api.Paused {
		if w.Admin.Do("continue"); more > 0 {
			t.Errorf("it did %d jobs in the pause", more)
		}
	}
	w.awaitWork()
}

func TestAServiceThatReadsNoClockStaysPausedWhileItsAgentIsRestarted(t *testing.T) {
	for name, signal := range map[string]unix.Signal{"in good order": unix.SIGTERM, "with its watchdog killed": unix.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			w := pauseWorker(t)
			before := w.jobs()
			rig.Check(t, w.host.Signal(signal))
			w.host.Wait()
			rig.Check(t, w.host.Restart())
			w.awaitAgent()
			if more := w.jobs() - before; w.status().State == api.Paused {
				if w.Admin.Do("continue"); more > 0 {
					t.Errorf("it did %d jobs in the pause", more)
				}
			}
			w.awaitWork()
		})
	}
}

func TestAServiceThatReadsNoClockGoesOnIfItsAgentStopsForGood(t *testing.T) {
	w := pauseWorker(t)
	rig.Check(t, w.host.Signal(unix.SIGTERM))
	w.host.Wait()
	w.awaitWork()
	rig.Until(t, "the holder ends", func() bool { return !w.holder.Alive() })
}

func TestAServiceThatReadsNoClockGoesOnIfNoAgentComes(t *testing.T) {
	w := pauseWorker(t)
	rig.Halt(t, w.host.Pid) // or it would start the next
	rig.Check(t, unix.Kill(w.agent, unix.SIGKILL))
	rig.Check(t, unix.Kill(w.host.Pid, unix.SIGKILL))
	w.awaitWork()
	rig.Until(t, "the holder ends", func() bool { return !w.holder.Alive() })
}

func TestAPauseIsTakenUpAgainIfItsHolderIsKilled(t *testing.T) {
	w := pauseWorker(t)
	rig.Check(t, unix.Kill(w.holder.Pid, unix.SIGKILL))
	if w.awaitAgent(); w.status().State == api.Paused {
		w.Admin.Do("continue")
	}
	w.awaitWork()
}

func TestAPauseEndsThoughItsHolderHangs(t *testing.T) {
	w := pauseWorker(t)
	rig.Halt(t, w.holder.Pid)
	_, _ = w.Run(t.Context(), "continue") // it may give up on the host
	w.awaitWork()
}

func TestAServiceThatReadsNoClockStaysPausedThoughItsHolderIsKilled(t *testing.T) {
	w := pauseWorker(t)
	before := w.jobs()
	rig.Check(t, unix.Kill(w.holder.Pid, unix.SIGKILL))
	w.awaitAgent()
	var err error
	if more := w.jobs() - before; more > 0 && w.status().State == api.Paused {
		err = fmt.Errorf("it did %d jobs in the pause", more)
	}
	knownbug.Expect(t, "service-works-in-pause", err)
}
