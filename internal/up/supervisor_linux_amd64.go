package up

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleetfile"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/inject/launch"
)

type supervisor struct {
	Config
	children *children
	output   *output
	admin    *rpc.Client // nil until the coordinator answers, and for a lone host

	mu          sync.Mutex
	coordinator *child
	agents      []*child
}

func supervise(ctx context.Context, config Config, children *children) error {
	s := &supervisor{Config: config, children: children, output: newOutput()}
	// A reader of the output that goes away must not kill the supervisor.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	processes, err := s.load()
	if err != nil {
		return err
	}
	// The supervisor of a guard that was killed may still be ending its fleet.
	unlock, err := lock(s.Home, "supervisor.lock", 0)
	if err != nil {
		return err
	}
	defer unlock()

	running, cancel := context.WithCancel(ctx)
	defer s.shutDown()
	defer cancel()
	if s.Host != nil {
		err = s.runHost(running, processes)
	} else {
		err = s.runFleet(running, processes)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (s *supervisor) sayf(format string, args ...any) {
	s.output.queuef(s.Stderr, "lull: "+format, args...)
}

// spawn runs lull in a home, with its output going to a file that it closes.
// If the supervisor is killed, the child gets SIGTERM, even if the guard has been killed too.
func (s *supervisor) spawn(h home.Home, args, env []string, dir string, mark launch.Mark, out *os.File) (*child, error) {
	defer out.Close()
	nothing, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer nothing.Close()
	return s.children.start(args, mark, &syscall.ProcAttr{
		Dir:   dir,
		Env:   environment(append(slices.Clip(env), home.Variable+"="+string(h))),
		Files: []uintptr{nothing.Fd(), out.Fd(), out.Fd()},
		Sys:   &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM},
	})
}

// environment returns this process's environment with some variables set. The last setting wins.
func environment(settings []string) []string {
	all := append(os.Environ(), settings...)
	slices.Reverse(all)
	seen := map[string]bool{}
	return slices.DeleteFunc(all, func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		overridden := seen[name]
		seen[name] = true
		return overridden
	})
}

func (s *supervisor) startDaemon(name string, h home.Home, args []string, env ...string) (*child, error) {
	out, err := s.output.pipe(s.Stderr, name)
	if err != nil {
		return nil, err
	}
	return s.spawn(h, args, env, "", 0, out)
}

func (s *supervisor) startAgent(h home.Home, host Host) (*child, error) {
	args := append([]string{"agent", "--name", host.Name}, host.Options...)
	agent, err := s.startDaemon("agent "+host.Name, h, args, TicketVariable+"="+host.Ticket)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.agents = append(s.agents, agent)
	}
	return agent, err
}

// await polls until ready, and fails if the daemon that it waits for exits.
func await(ctx context.Context, daemon *child, name string, ready func() bool) error {
	for !ready() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-daemon.exited:
			return fmt.Errorf("%s %s; its reason is above", name, daemon.outcome())
		case <-time.After(pollPeriod):
		}
	}
	return nil
}

// shutDown ends the services, then the agents, then the coordinator.
func (s *supervisor) shutDown() {
	s.mu.Lock()
	defer s.mu.Unlock()
	isCoordinator := func(pid int) bool { return s.coordinator != nil && !s.coordinator.gone() && pid == s.coordinator.pid }
	isDaemon := func(pid int) bool {
		return isCoordinator(pid) || slices.ContainsFunc(s.agents, func(agent *child) bool { return !agent.gone() && agent.pid == pid })
	}
	ctx, cancel := context.WithCancel(context.Background())
	var resuming sync.WaitGroup
	if s.admin != nil {
		resuming.Go(func() { s.keepRunning(ctx) })
	} else if s.Host != nil {
		defer time.AfterFunc(2*grace, func() {
			s.sayf("the services have %v of the fleet's time to end, so a pause keeps this waiting", grace)
		}).Stop()
	}
	s.children.endServices(startStopwatch(agentHomes(s.Home)...), func(pid int) bool { return isDaemon(pid) || isFreezer(pid) })
	cancel()
	resuming.Wait()
	if s.admin != nil {
		s.clearBreakpoints()
	}
	s.children.endDaemons(isCoordinator)
	s.children.endDaemons(func(int) bool { return false })
	s.output.drain()
}

// keepRunning ends every pause, since a frozen service cannot act on SIGTERM.
func (s *supervisor) keepRunning(ctx context.Context) {
	for ; ctx.Err() == nil; notify.Sleep(ctx, pollPeriod) {
		if state, err := api.Wait.Call(ctx, s.admin, api.None{}); err == nil && state.State == api.Paused {
			s.disableStops(ctx)
			_, _ = api.Continue.Call(ctx, s.admin, api.ContinueRequest{Force: true}) // it is tried again
		}
	}
}

// disableStops keeps everyone's breakpoints from stopping the fleet again. After a failure, the next pause brings another try.
func (s *supervisor) disableStops(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	list, _ := api.GetBreakpoints.Call(ctx, s.admin, api.None{})
	var changes sync.WaitGroup
	for _, b := range list.Breakpoints {
		if b.CanStop() {
			changes.Go(func() { _, _ = api.Change.Call(ctx, s.admin, api.ChangeRequest{ID: b.ID, Disabled: new(true)}) })
		}
	}
	changes.Wait()
}

// clearBreakpoints keeps this run's breakpoints from stopping the next one.
func (s *supervisor) clearBreakpoints() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, _ = api.Clear.Call(ctx, s.admin, api.ClearRequest{All: true}) // they also expire
}

// runHost runs one agent and its services.
func (s *supervisor) runHost(ctx context.Context, processes []fleetfile.Process) error {
	agent, err := s.startAgent(s.Home, *s.Host)
	if err != nil {
		return err
	}
	if err := await(ctx, agent, "the agent", func() bool { return listens(s.Home) }); err != nil {
		return err
	}
	started, err := s.serveRestarts(ctx, processes)
	if err != nil {
		return err
	}
	services, err := s.startServices(ctx, processes)
	if err != nil {
		return err
	}
	started <- services
	select {
	case <-ctx.Done():
		return nil
	case <-agent.exited:
		return fmt.Errorf("the agent %s, so its services were ended", agent.outcome())
	}
}
