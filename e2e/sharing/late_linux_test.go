package sharing

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/fleettest"
)

// The requests are answered while the agent is stopped, so all that it can read
// is what their threads copied.
func TestCaptureOutlivesAnAbsentAgent(t *testing.T) {
	c := startCounters(t)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	rig.Halt(t, rig.Must(c.Hosts[0].AgentPID(t.Context()))) // its watchdog replaces it
	words := []string{"one", "two", "three", "four", "five"}
	for _, word := range words {
		sent := time.Now()
		if got := <-c.send(0, word, ""); got != word {
			t.Errorf("%s was answered with %q", word, got)
		}
		// A park is at most 4 ms, so only the stub's hold on the reply can make it this long.
		if took := time.Since(sent); word == words[0] && took < 15*time.Millisecond {
			t.Errorf("the reply did not wait for the agent: it came after %v", took)
		}
	}
	seen := map[string]bool{}
	for _, hit := range awaitHits(c.Admin, len(words)) {
		seen[c.Admin.Print("word", "--hit", hit.ID)] = true
	}
	for _, word := range words {
		if !seen[`"`+word+`"`] {
			t.Errorf("no capture has %s: %v", word, seen)
		}
	}
}

func TestConditionalHitOutlivesItsProcessAndItsAgent(t *testing.T) {
	c := startCounters(t)
	member, address := c.launch(c.Hosts[0], "brief", counterProgram())
	c.Admin.Do("break", "counter", "main.serve", "--capture", "--if", `word == "kept"`)
	agent := rig.Must(proc.Identify(rig.Must(c.Hosts[0].AgentPID(t.Context()))))
	watchdog := rig.Must(proc.ReadStat(agent.Pid)).Parent
	rig.Halt(t, watchdog)
	rig.Check(t, syscall.Kill(agent.Pid, syscall.SIGKILL))
	for _, word := range []string{"dropped", "kept", "dropped"} {
		<-sendTo(address+"/", word, "")
	}
	rig.Check(t, member.Kill())
	member.Wait()
	rig.Check(t, syscall.Kill(watchdog, syscall.SIGCONT))

	awaitHits(c.Admin, 1)
	c.Admin.Do("clear", "--all")
	if hits := awaitHits(c.Admin, 1); len(hits) != 1 || hits[0].Process != "brief" {
		t.Errorf("the hits are %+v", hits)
	}
}

func TestCaptureOutlivesAProcessThatEndsBeforeItsAgentComes(t *testing.T) {
	t.Parallel()
	const folder = "e2e/sharing/testdata/counter"
	t.Run("woven", func(t *testing.T) { captureAndEnd(t, counterProgram()) })
	t.Run("plain", func(t *testing.T) { captureAndEnd(t, rig.Program("go", folder, "-gcflags=-N -l")) })
	t.Run("plain pie", func(t *testing.T) { captureAndEnd(t, rig.Program("go", folder, "-gcflags=-N -l", "-buildmode=pie")) })
}

func captureAndEnd(t *testing.T, program string) {
	t.Parallel()
	c := counters{Fleet: rig.Start(t, fleettest.Config{Hosts: 1})}
	member, address := c.launch(c.Hosts[0], "brief", program)
	c.Admin.Do("break", "counter", "main.serve", "--capture")
	watchdog, agent := c.Hosts[0].Pid, rig.Must(c.Hosts[0].AgentPID(t.Context()))
	signal(t, syscall.SIGSTOP, watchdog, agent)
	<-sendTo(address+"/", "last", "")
	rig.Check(t, member.Kill())
	member.Wait()
	signal(t, syscall.SIGCONT, agent, watchdog)
	got, err := c.Run(t.Context(), "print", "word", "--hit", awaitHits(c.Admin, 1)[0].ID)
	if err != nil || !strings.Contains(got, `"last"`) {
		t.Errorf("word is %s: %v", got, err)
	}
	if stack := c.Admin.Do("stack", "--hit", awaitHits(c.Admin, 1)[0].ID); !strings.Contains(stack, "main.main.func1") {
		t.Errorf("the stack is %s", stack)
	}
}
