package fleettest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"lull.example/lull/internal/api"
)

// A Host is an agent, its watchdog, and its services.
type Host struct {
	*Daemon
	fleet *Fleet
}

// Launch starts a service with `lull run`. Its output goes to NAME.log in the fleet's folder.
func (h *Host) Launch(group, name string, command ...string) (*Process, error) {
	cmd := h.Command(context.Background(), append([]string{"run", "--group", group, "--name", name, "--"}, command...)...)
	p, err := Background(cmd, filepath.Join(h.fleet.config.Dir, name+".log"))
	if err == nil {
		h.Adopt(p)
	}
	return p, err
}

// Adopt makes a process stop when the fleet's services do.
func (h *Host) Adopt(p *Process) { h.fleet.members = append(h.fleet.members, p) }

// AgentPID returns the agent's process id, which changes when its watchdog restarts it.
func (h *Host) AgentPID(ctx context.Context) (int, error) {
	status, err := h.fleet.Status(ctx)
	if err != nil {
		return 0, err
	}
	i := slices.IndexFunc(status.Hosts, func(other api.Host) bool { return other.Name == h.Name })
	if i < 0 || !slices.Contains(residents(h.Home), status.Hosts[i].AgentPID) {
		return 0, errors.New(h.Name + " has no live agent")
	}
	return status.Hosts[i].AgentPID, nil
}

// PowerOff kills every process of the host. Restart brings it back.
func (h *Host) PowerOff() error {
	for pids := residents(h.Home); len(pids) > 0; pids = residents(h.Home) {
		// Stop them all first, so that none reacts to another's death.
		if err := errors.Join(signalAll(pids, syscall.SIGSTOP), signalAll(pids, syscall.SIGKILL)); err != nil {
			return err
		}
	}
	return nil
}

// LoseMemory is PowerOff, and also removes what the host had in /dev/shm, as a reboot does.
func (h *Host) LoseMemory() error {
	err := h.PowerOff()
	links, _ := filepath.Glob("/dev/shm/lull-*/home") // the pattern is valid
	for _, link := range links {
		if home, _ := os.Readlink(link); home == h.Home {
			err = errors.Join(err, os.RemoveAll(filepath.Dir(link)))
		}
	}
	return err
}
