package sharing

import (
	"errors"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

func TestABreakpointMayFinishBeforeBreakReturns(t *testing.T) {
	t.Parallel()
	c := countersOn(t, 1)
	idle, slow := rig.Must(c.AddHost(t.Context())), 0
	rig.Until(t, "the idle host has joined", func() (joined bool) {
		slow, _ = idle.AgentPID(t.Context())
		return slow > 0
	})
	rig.Halt(t, idle.Pid) // or it would replace the agent
	rig.Halt(t, slow)     // break waits for it
	resume := func() error { return errors.Join(syscall.Kill(slow, syscall.SIGCONT), idle.Signal(syscall.SIGCONT)) }
	defer func() { _ = resume() }()
	set := make(chan error, 1)
	go func() {
		_, err := c.Run(t.Context(), "break", "counter", "main.serve", "--log", "passed", "--times", "1")
		set <- err
	}()
	rig.Until(t, "it has had its hit, and is gone", func() bool {
		<-c.send(0, "word", "")
		hits := rig.Must(api.GetHits.Call(t.Context(), c.Admin.API(), api.HitsRequest{})).Hits
		return len(hits) > 0 && len(c.breakpoints()) == 0
	})
	rig.Check(t, resume())
	rig.Check(t, <-set)
}
