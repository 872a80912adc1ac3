package sharing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/home"
)

// needsReader is true of a word that begins with k.
const needsReader = `word[:1]+"!" == "k!"`

// The agent is replaced too while it waits, so the passes have only its disk.
func TestPassesWaitForAReader(t *testing.T) {
	for name, lose := range map[string]func(counters) (restore func()){
		"the reader hangs": func(c counters) func() {
			reader := rig.Must(c.Fleet.Status(c.T.Context())).Readers[0].PID
			rig.Halt(c.T, reader)
			return func() { rig.Check(c.T, syscall.Kill(reader, syscall.SIGKILL)) }
		},
		"the coordinator is away": func(c counters) func() {
			c.Coordinator.Crash()
			return func() {
				rig.Check(c.T, c.Coordinator.Restart())
				rig.Must(c.Until(c.T.Context(), func(api.Status) bool { return true }))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCounters(t)
			c.Admin.Do("break", "counter", "main.serve", "--log", "saw "+rig.SlowString("word"))
			c.Admin.Do("break", "counter", "main.serve", "--capture", "--if", needsReader)
			c.Admin.Do("break", "counter", "main.serve", "--capture")
			agent := rig.Must(c.Hosts[0].AgentPID(t.Context()))
			restore := lose(c)
			words := []string{"kept", "dropped", "keen"}
			for _, word := range words {
				<-c.send(0, word, "")
			}
			for number := range 3 * len(words) {
				awaitOnDisk(t, home.Home(c.Hosts[0].Home).AgentDB(), fmt.Sprintf(`-%d","breakpoint"`, 1+number))
			}
			rig.Check(t, syscall.Kill(agent, syscall.SIGKILL))
			restore()

			var got []string
			for _, hit := range awaitHits(c.Admin, 8) {
				if hit.Kind == api.HitCapture {
					hit.Message = c.Admin.Print("word", "--hit", hit.ID)
				}
				got = append(got, fmt.Sprint(hit.Breakpoint, " ", hit.Message))
			}
			slices.Sort(got)
			if want := `1 saw dropped, 1 saw keen, 1 saw kept, 2 "keen", 2 "kept", 3 "dropped", 3 "keen", 3 "kept"`; strings.Join(got, ", ") != want {
				t.Errorf("the hits are %v", got)
			}
		})
	}
}

func (c counters) breakpoint() api.Breakpoint {
	return rig.Must(api.GetBreakpoints.Call(c.T.Context(), c.Admin.API(), api.None{})).Breakpoints[0]
}

func TestConditionThatNeedsAReaderTooOftenIsSuspended(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--if", needsReader)
	<-c.send(0, "", "")
	rig.Until(t, "the owner is told of the panic", func() bool { return strings.Contains(fmt.Sprint(c.breakpoint().Faults), "slice bounds") })
	for deadline := time.Now().Add(time.Minute); len(c.breakpoint().Unarmed) == 0 && time.Now().Before(deadline); {
		var replies []<-chan string
		for range 50 {
			replies = append(replies, c.send(0, "other", ""))
		}
		for _, reply := range replies {
			<-reply
		}
	}
	if b := c.breakpoint(); b.Armed != 1 || b.Hits != 0 || !strings.Contains(c.Admin.Do("breakpoints"), "suspended") {
		t.Errorf("the breakpoint is %+v", b)
	}
	<-c.send(1, "kept", "") // the other host goes on
	if hit := awaitHits(c.Admin, 1)[0]; hit.Host != c.Hosts[1].Name {
		t.Errorf("the hit is %+v", hit)
	}
}

func TestAFalseConditionPausesNoFleetThoughItsReaderIsSlow(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--if", needsReader)
	reader := rig.Must(c.Fleet.Status(t.Context())).Readers[0].PID
	rig.Halt(t, reader)
	<-c.send(0, "other", "")
	_ = syscall.Kill(reader, syscall.SIGKILL) // unless the coordinator has ended it
	var showed error
	if lastPause := rig.Must(api.GetTimeline.Call(t.Context(), c.Admin.API(), api.None{})); len(lastPause.Hosts) > 0 {
		showed = errors.New("the fleet paused for a pass whose condition is false")
	}
	knownbug.Expect(t, "false-condition-pauses-fleet", showed)
}

func TestStopThatNoReaderCanTestIsListedLater(t *testing.T) {
	for name, flags := range map[string][]string{"stop": nil, "counted": {"--times", "1"}, "snapshot": {"--snapshot", "--pause"}} {
		t.Run(name, func(t *testing.T) {
			c := startCounters(t)
			c.Admin.Do(append([]string{"break", "counter", "main.serve", "--if", needsReader}, flags...)...)
			reader := rig.Must(c.Fleet.Status(t.Context())).Readers[0].PID
			rig.Halt(t, reader)
			<-c.send(0, "kept", "")
			_ = syscall.Kill(reader, syscall.SIGKILL) // unless the coordinator has ended it
			hit := awaitHits(c.Admin, 1)[0]
			if word := c.Admin.Print("word", "--hit", hit.ID); word != `"kept"` || !strings.Contains(hit.Note, "no reader answered") {
				t.Errorf("the hit is %+v, for %s", hit, word)
			}
		})
	}
}

// Every pass meets both conditions, and the count shows any that neither saw.
func TestChangeOfConditionMissesNoPass(t *testing.T) {
	c := startCounters(t)
	conditions := []string{`len(word) > 0`, `len(word) > 1`}
	c.Admin.Do("break", "counter", "main.serve", "--log", "passed", "--if", conditions[0], "--hit-count", "1000000000")
	var sent atomic.Int64
	var sending sync.WaitGroup
	changing, done := context.WithCancel(t.Context())
	for range 4 {
		sending.Go(func() {
			for changing.Err() == nil {
				<-c.send(0, "kept", "")
				sent.Add(1)
			}
		})
	}
	for i := range 40 {
		c.Admin.Do("condition", "1", conditions[(i+1)%2])
	}
	done()
	sending.Wait()
	c.awaitPasses(int(sent.Load()))
}

func TestSnapshotWaitsAsAForkForAReaderToTestIt(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--if", needsReader, "--snapshot")
	reader := rig.Must(c.Fleet.Status(t.Context())).Readers[0].PID
	rig.Halt(t, reader)
	<-c.send(0, "kept", "")
	_ = syscall.Kill(reader, syscall.SIGKILL) // unless the coordinator has ended it
	hit := awaitHits(c.Admin, 1)[0]
	if word := c.Admin.Print("word", "--hit", hit.ID); word != `"kept"` || !hit.Kept && (!hit.LetGo || !strings.Contains(hit.Note, "no reader answered")) {
		t.Errorf("the hit is %+v, for %s", hit, word)
	}
}
