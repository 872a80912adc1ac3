package fleettest

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"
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
	cores, err := AllowedCores()
	if err != nil {
		return nil, err
	}
	one := Cores{cores[slices.Index(h.fleet.Hosts, h)%len(cores)]}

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
		_ = cores.Pin(victims) // they may have exited
	}
	for range loops {
		burner, err := Background(exec.Command("sh", "-c", "while :; do :; done"), os.DevNull)
		if err != nil {
			restore()
			return nil, err
		}
		burners, victims = append(burners, burner), append(victims, burner.Pid)
	}
	if err := one.Pin(victims); err != nil {
		restore()
		return nil, err
	}
	return restore, nil
}
