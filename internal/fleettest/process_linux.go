package fleettest

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// patience is how long a process gets to stop by itself.
const patience = 15 * time.Second

// A Process runs in the background. It is safe for concurrent use.
type Process struct {
	*os.Process
	exited chan struct{}
	state  *os.ProcessState
}

// Background starts a command, and appends its output to a file. The command
// gets SIGTERM if this process dies.
func Background(cmd *exec.Cmd, logFile string) (*Process, error) {
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	// Its own group keeps a terminal's Ctrl-C from stopping daemons out of order.
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, new(syscall.SysProcAttr))
	cmd.SysProcAttr.Setpgid, cmd.SysProcAttr.Pdeathsig = true, syscall.SIGTERM
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{Process: cmd.Process, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // Wait returns the state
		p.state = cmd.ProcessState
		close(p.exited)
	}()
	return p, nil
}

// Exited is closed once the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// Wait waits for the process to exit, and says how it did.
func (p *Process) Wait() *os.ProcessState {
	<-p.exited
	return p.state
}

// Stop sends SIGTERM to all the processes at once, and waits for them. It kills
// those that take too long. Signals fail only for those that have exited.
func Stop(processes ...*Process) {
	for _, p := range processes {
		_ = p.Signal(syscall.SIGTERM)
		_ = p.Signal(syscall.SIGCONT)
		defer time.AfterFunc(patience, func() { _ = p.Kill() }).Stop()
	}
	for _, p := range processes {
		p.Wait()
	}
}

// residents returns the processes whose LULL_HOME is home: a host's daemons, its
// services and their children, whoever their parents are by now.
func residents(home string) []int {
	var pids []int
	files, _ := filepath.Glob("/proc/[0-9]*/environ") // the pattern is valid
	for _, file := range files {
		if environment, err := os.ReadFile(file); err == nil && bytes.Contains(environment, []byte("LULL_HOME="+home+"\x00")) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(file)))
			pids = append(pids, pid)
		}
	}
	return pids
}

// signalAll signals those of the processes that still exist.
func signalAll(pids []int, signal syscall.Signal) error {
	var errs []error
	for _, pid := range pids {
		if err := syscall.Kill(pid, signal); !errors.Is(err, syscall.ESRCH) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}
