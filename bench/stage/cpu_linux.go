package stage

import (
	"context"

	"github.com/prometheus/procfs"
)

// DaemonsCPU returns the seconds of CPU time so far of the "coordinator", the "readers" and the "agents".
// It is empty for a fleet on other machines.
func (s *Stage) DaemonsCPU(ctx context.Context) (map[string]float64, error) {
	if s.IsRemote() {
		return map[string]float64{}, nil
	}
	status, err := s.Status(ctx)
	if err != nil {
		return nil, err
	}
	daemons := map[int]string{s.Coordinator.Pid: "coordinator"}
	for _, reader := range status.Readers {
		daemons[reader.PID] = "readers"
	}
	for _, host := range s.Hosts {
		pid, err := host.AgentPID(ctx)
		if err != nil {
			return nil, err
		}
		daemons[pid] = "agents"
	}
	seconds := map[string]float64{}
	for pid, kind := range daemons {
		process, err := procfs.NewProc(pid)
		if err != nil {
			return nil, err
		}
		stat, err := process.Stat()
		if err != nil {
			return nil, err
		}
		seconds[kind] += stat.CPUTime()
	}
	return seconds, nil
}
