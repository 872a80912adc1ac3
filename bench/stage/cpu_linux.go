package stage

import (
	"context"

	"github.com/prometheus/procfs"
)

// A Daemon is a process of lull's, and what it has used.
type Daemon struct {
	Kind   string // "coordinator", "readers" or "agents"
	PID    int
	CPU    float64 // seconds so far
	Memory int64   // resident, less what files back
}

// Daemons returns those that are alive. There are none for a fleet on other machines.
func (s *Stage) Daemons(ctx context.Context) (daemons []Daemon, _ error) {
	if s.IsRemote() {
		return nil, nil
	}
	status, err := s.Status(ctx)
	if err != nil {
		return nil, err
	}
	kinds := map[int]string{}
	for _, coordinator := range s.Coordinators {
		kinds[coordinator.Pid] = "coordinator"
	}
	for _, reader := range status.Readers {
		kinds[reader.PID] = "readers"
	}
	for _, host := range status.Hosts {
		kinds[host.AgentPID] = "agents"
	}
	for pid, kind := range kinds {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		times, errTimes := process.Stat()
		sizes, errSizes := process.NewStatus()
		if errTimes == nil && errSizes == nil {
			daemons = append(daemons, Daemon{kind, pid, times.CPUTime(), int64(sizes.RssAnon)})
		}
	}
	return daemons, nil
}

// DaemonsCPU adds up the Daemons' CPU time by kind.
func (s *Stage) DaemonsCPU(ctx context.Context) (map[string]float64, error) {
	daemons, err := s.Daemons(ctx)
	seconds := map[string]float64{}
	for _, d := range daemons {
		seconds[d.Kind] += d.CPU
	}
	return seconds, err
}
