package up

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	probes "lull.example/lull/internal/agent/probe"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/fleetfile"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/launch"
)

// load returns the processes to run here. It checks them before anything starts.
func (s *supervisor) load() ([]fleetfile.Process, error) {
	if s.Fleet == "" {
		return nil, nil
	}
	processes, err := fleetfile.Load(s.Fleet)
	if err != nil {
		return nil, err
	}
	for i := range processes {
		processes[i].Host = cmp.Or(processes[i].Host, defaultHost)
	}
	if s.Host != nil {
		all := hostsOf(processes)
		processes = slices.DeleteFunc(processes, func(p fleetfile.Process) bool { return p.Host != s.Host.Name })
		if len(processes) == 0 {
			return nil, fmt.Errorf("%s has no service with `host: %s`, this agent's --name%s", s.Fleet, s.Host.Name, suggest.Hint(s.Host.Name, all))
		}
	}
	for _, process := range processes {
		if err := check(process); err != nil {
			return nil, fmt.Errorf("%s: %w", process.Source, err)
		}
	}
	if err := checkProbes(processes); err != nil {
		return nil, err
	}
	if s.Logs != "" {
		err = os.MkdirAll(s.Logs, 0o755)
	}
	return processes, err
}

func check(process fleetfile.Process) error {
	if info, err := os.Stat(process.Dir); err != nil || !info.IsDir() {
		return fmt.Errorf("the folder %s does not exist; create it, or correct `dir`", process.Dir)
	}
	program := process.Command[0]
	ownPath := slices.ContainsFunc(process.Env, func(setting string) bool { return strings.HasPrefix(setting, "PATH=") })
	switch _, err := exec.LookPath(program); {
	case err == nil:
	case filepath.IsAbs(program):
		return fmt.Errorf("%w; build it, or correct `command` (paths are relative to the fleet file)", err)
	case !ownPath:
		return fmt.Errorf("%w; write ./%s for a program beside the fleet file", err, program)
	}
	return nil
}

// checkProbes refuses two probes at one port, of which the second would keep its service from starting.
func checkProbes(processes []fleetfile.Process) error {
	type listener struct{ host, name string }
	isEvery := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	taken := map[string][]listener{}
	for _, process := range processes {
		for _, text := range process.Probes {
			spec, _ := probes.Parse(text) // the file has been checked
			host, port, _ := net.SplitHostPort(spec.Listen)
			for _, other := range taken[port] {
				if host == other.host || isEvery(host) || isEvery(other.host) {
					return fmt.Errorf("%s: %s and %s both have a probe at port %s; list each service by itself, with a port of its own", process.Source, other.name, process.Name, port)
				}
			}
			taken[port] = append(taken[port], listener{host, process.Name})
		}
	}
	return nil
}

func hostsOf(processes []fleetfile.Process) []string {
	var hosts []string
	for _, process := range processes {
		hosts = append(hosts, process.Host)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// homeOf returns the home of a host's agent.
func (s *supervisor) homeOf(host string) home.Home {
	if s.Host != nil || host == defaultHost {
		return s.Home
	}
	return home.Home(s.Home.Path(hostsFolder, host))
}

func listens(h home.Home) bool { return launch.Listening(h.AgentSocket()) }

// startServices starts each process through `lull run`, and returns them by name.
func (s *supervisor) startServices(ctx context.Context, processes []fleetfile.Process) (map[string]*child, error) {
	started := map[string]*child{}
	for _, process := range processes {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		out, err := s.outputOf(process.Name)
		if err != nil {
			return nil, err
		}
		args := []string{"run", "--group", process.Group, "--name", process.Name}
		for _, probe := range process.Probes {
			args = append(args, "--probe="+probe)
		}
		args = append(append(args, "--"), process.Command...)
		env := append([]string{"PWD=" + process.Dir}, process.Env...)
		service, err := s.spawn(s.homeOf(process.Host), args, env, process.Dir, launch.NewMark(process.Group), out)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", process.Source, err)
		}
		started[process.Name] = service
		go s.reportExit(ctx, process.Name, service)
	}
	return started, nil
}

func (s *supervisor) outputOf(name string) (*os.File, error) {
	if s.Logs == "" {
		return s.output.pipe(s.Stdout, name)
	}
	if err := os.MkdirAll(s.Logs, 0o755); err != nil { // it may have been cleared away
		return nil, err
	}
	return os.OpenFile(filepath.Join(s.Logs, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
}

func (s *supervisor) checkOutput(name string) error {
	out, err := s.outputOf(name)
	if err != nil {
		return err
	}
	return out.Close()
}

func (s *supervisor) reportExit(ctx context.Context, name string, child *child) {
	if <-child.exited; ctx.Err() == nil {
		s.sayf("%s %s", name, child.outcome())
	}
}
