package holds

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
	"lull.example/lull/internal/token/abi"
)

const busyLine, longLine = "main.go:9", "main.go:13"

// stepInBackground returns once the step is under way, with a way to wait for its outcome.
func (b band) stepInBackground(command string) <-chan error {
	outcome := make(chan error, 1)
	go func() {
		_, err := b.Run(b.T.Context(), command)
		outcome <- err
	}()
	b.awaitJob(api.JobStep, api.Stepping)
	return outcome
}

// The reader is stalled, so the pause comes while the step is still being planned. A stop's first `next` is planned ahead, but its first `step` is not.
// At first the coordinator waits for the plan. A late pause finds the agent waiting for it instead.
func TestNothingRunsAfterAPauseThatOvertakesAStep(t *testing.T) {
	for _, who := range []string{"its own user", "another", "its own user, late", "another, late"} {
		t.Run(who, func(t *testing.T) {
			b := startBand(t)
			pauser := b.Admin
			if strings.HasPrefix(who, "another") {
				pauser = b.Invite("bob", api.RoleDebug)
			}
			b.Admin.Do("break", "player", here, "--times", "1")
			b.play()
			hit := b.Admin.Wait()
			top := func() string {
				f := rig.Ask[api.Stack](b.Admin, "stack", "--process", hit.Process, "--goroutine", fmt.Sprint(hit.Goroutine)).Frames[0]
				return fmt.Sprint(f.Function, ":", f.Line)
			}
			hit.Goroutine = 1
			before := top()
			resume := b.stall(b.status().Readers[0].PID)
			outcome := b.stepInBackground("step")
			if strings.HasSuffix(who, "late") {
				time.Sleep(500 * time.Millisecond)
			}
			pauser.Do("pause")
			beats := len(b.bystander.beats())
			resume()
			if err := <-outcome; err == nil || !strings.Contains(err.Error(), "paused the fleet") {
				t.Errorf("the step gave %v", err)
			}
			if after := top(); after != before || len(b.bystander.beats()) != beats {
				t.Errorf("in the pause, the goroutine went from %s to %s, and the bystander made %d beats", before, after, len(b.bystander.beats())-beats)
			}
		})
	}
}

// startRests stops the first of two members, which have a host and a group each, before its long line.
func startRests(t *testing.T) (b band, program string, stopped *fleettest.Process) {
	t.Parallel()
	b.Fleet, program = rig.Start(t, fleettest.Config{Hosts: 2}), rig.Program(rig.Lull(), "e2e/holds/testdata/rest", "--debug-main")
	stopped = rig.Must(b.Hosts[0].Launch("first", "first", program))
	rig.Must(b.Hosts[1].Launch("second", "second", program))
	rig.Must(b.Until(t.Context(), func(s api.Status) bool { return len(s.Processes) == 2 }))
	b.Admin.Do("break", "first", longLine, "--times", "1")
	b.Admin.Wait()
	return b, program, stopped
}

func TestABreakpointThatIsSetInAStepDoesNotStarveIt(t *testing.T) {
	b, _, _ := startRests(t)
	outcome := b.stepInBackground("next")
	rig.Must(b.Until(t.Context(), func(s api.Status) bool { return s.State == api.Running }))
	b.Admin.Do("break", "second", busyLine)
	rig.Check(t, <-outcome)
}

func TestTheNextAgentTakesBackAStepsMark(t *testing.T) {
	b, program, stopped := startRests(t)
	file := rig.Must(elf.Open(program))
	defer file.Close()
	symbols := rig.Must(file.Symbols())
	core := symbols[slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "runtime.lullCore" })].Value
	memory := rig.Must(os.Open(fmt.Sprintf("/proc/%d/mem", stopped.Pid)))
	defer memory.Close()
	isMarked := func() bool {
		var word [8]byte
		rig.Must(memory.ReadAt(word[:], int64(core)+int64(unsafe.Offsetof(abi.LullCore{}.Step))))
		return binary.LittleEndian.Uint64(word[:]) != 0
	}
	agent := rig.Must(b.Hosts[0].AgentPID(t.Context()))
	b.stepInBackground("step")
	rig.Until(t, "the step marks its process", isMarked)
	rig.Check(t, syscall.Kill(agent, syscall.SIGKILL))
	rig.Until(t, "the mark is gone", func() bool { return !isMarked() })
}

// Both hits are one thread, and either may be announced first.
func TestARecordLeavesAStopOnItsLineAlone(t *testing.T) {
	b := startBand(t)
	ann, cy := b.Invite("ann", api.RoleDebug), b.Invite("cy", api.RoleDebug)
	const line = "main.go:25" // from which a step needs no clock
	for range 12 {
		b.Admin.Do("pause")
		cy.Do("break", "player", line, "--record", "1")
		stop := rig.Ask[api.Breakpoint](ann, "break", "player", line, "--times", "1")
		b.Admin.Do("continue")
		hit := ann.Wait()
		now := rig.Ask[api.Stack](ann, "stack", "--process", hit.Process, "--goroutine", "1").Frames[0]
		if hit.Breakpoint != stop.ID || now.Line != stop.Line || now.Function != "main.main" {
			t.Fatalf("the fleet stopped for %+v, whose goroutine is at %+v", hit, now)
		}
		ann.Do("continue")
		rig.Must(b.Until(t.Context(), func(s api.Status) bool { return len(s.Jobs) == 0 }))
	}
}
