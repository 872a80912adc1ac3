package fleettest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Hiccup stops the host's agent for a while.
func (h *Host) Hiccup(ctx context.Context, length time.Duration) error {
	pid, err := h.AgentPID(ctx)
	if err != nil {
		return err
	}
	if err := signalAll([]int{pid}, syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(length)
	return signalAll([]int{pid}, syscall.SIGCONT)
}

// Starve makes the host's agent, and perhaps its services, share one core with
// some busy loops, until restore is called. Each host gets a different core
// while there are enough.
func (h *Host) Starve(ctx context.Context, loops int, servicesToo bool) (restore func(), err error) {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < all.Count(); core++ {
		if all.IsSet(core) {
			cores = append(cores, core)
		}
	}
	one.Set(cores[slices.Index(h.fleet.Hosts, h)%len(cores)])

	victims := residents(h.Home)
	if !servicesToo {
		agent, err := h.AgentPID(ctx)
		if err != nil {
			return nil, err
		}
		victims = []int{agent}
	}
	var burners []*Process
	restore = func() {
		Stop(burners...)
		_ = pin(victims, &all) // they may have exited
	}
	for range loops {
		burner, err := Background(exec.Command("sh", "-c", "while :; do :; done"), os.DevNull)
		if err != nil {
			restore()
			return nil, err
		}
		burners, victims = append(burners, burner), append(victims, burner.Pid)
	}
	if err := pin(victims, &one); err != nil {
		restore()
		return nil, err
	}
	return restore, nil
}

// pin sets the cores of every thread of the processes that still exist.
func pin(pids []int, cores *unix.CPUSet) error {
	for _, pid := range pids {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			tid, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(tid, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("pin process %d: %w", pid, err)
			}
		}
	}
	return nil
}
