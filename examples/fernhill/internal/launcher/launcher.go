// Package launcher starts and stops Fernhill's processes.
package launcher

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// A Prefix is the words that go before a member's command, such as a container
// runtime's. In it, {group} and {name} stand for the member's. It may be empty.
type Prefix string

// Command returns the command that starts a member. Its output goes to ours.
func (p Prefix) Command(group, name string, command []string) *exec.Cmd {
	words := strings.Fields(strings.NewReplacer("{group}", group, "{name}", name).Replace(string(p)))
	words = append(words, command...)
	cmd := exec.Command(words[0], words[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// A Process is a started member.
type Process struct {
	*os.Process
	exited chan struct{} // closed once it has exited
}

// Start starts a command.
func Start(cmd *exec.Cmd) (*Process, error) {
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{Process: cmd.Process, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // it prints its own errors
		close(p.exited)
	}()
	return p, nil
}

// Exited reports whether the process has exited.
func (p *Process) Exited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// SignalGroup signals the process group that the process leads, if it still runs.
func (p *Process) SignalGroup(signal syscall.Signal) {
	if !p.Exited() {
		_ = syscall.Kill(-p.Pid, signal) // it may have exited just now
	}
}

// Stop asks the processes to stop, and kills those that don't. Signals fail
// only for processes that have exited.
func Stop(processes ...*Process) {
	const patience = 5 * time.Second
	for _, p := range processes {
		_ = p.Signal(syscall.SIGTERM)
		defer time.AfterFunc(patience, func() { _ = p.Kill() }).Stop()
	}
	for _, p := range processes {
		<-p.exited
	}
}
