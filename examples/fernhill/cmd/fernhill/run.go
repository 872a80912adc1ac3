package main

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"lull.example/fernhill/internal/catalog"
	"lull.example/fernhill/internal/launcher"
	"lull.example/fernhill/internal/plan"
)

// runFlags are the flags of the commands that start processes.
type runFlags struct{ fleet, host, launcher *string }

func declareRunFlags(flags *flag.FlagSet) runFlags {
	return runFlags{
		fleet:    flags.String("fleet", "fleet.yaml", "the fleet `file`"),
		host:     flags.String("host", "", "the host that this machine is (default: all of them)"),
		launcher: flags.String("launcher", "", "`words` before each command; {group} and {name} are filled in"),
	}
}

// services returns the fleet file's services on this host.
func (f runFlags) services() ([]plan.Service, error) {
	fleet, err := plan.Read(*f.fleet)
	if err != nil {
		return nil, err
	}
	services := slices.DeleteFunc(fleet.Services, func(s plan.Service) bool { return *f.host != "" && s.Host != *f.host })
	if len(services) == 0 {
		return nil, fmt.Errorf("%s has no services for host %q", *f.fleet, *f.host)
	}
	return services, nil
}

func runCommand(flags *flag.FlagSet) func(context.Context) error {
	f := declareRunFlags(flags)
	return func(ctx context.Context) error {
		services, err := f.services()
		if err != nil {
			return err
		}
		return f.run(ctx, services)
	}
}

func surgeCommand(flags *flag.FlagSet) func(context.Context) error {
	f := declareRunFlags(flags)
	group := flags.String("group", "pricing", "the group to add to")
	count := flags.Int("count", 30, "how many members to add")
	firstPort := flags.Int("port", 0, "the first of their ports (default: any free ports)")
	return func(ctx context.Context) error {
		if _, ok := catalog.Find(*group); !ok {
			return fmt.Errorf("%q is not an API or pricing group", *group)
		}
		services, err := f.services()
		if err != nil {
			return err
		}
		i := slices.IndexFunc(services, func(s plan.Service) bool { _, ok := catalog.Find(s.Group); return ok })
		if i < 0 {
			return fmt.Errorf("host %q has no API or pricing service to copy: choose another", *f.host)
		}
		var surge []plan.Service
		for n := range *count {
			port := 0
			if *firstPort != 0 {
				port = *firstPort + n
			}
			surge = append(surge, copyOf(services[i], *group, fmt.Sprintf("%s-surge%d-%d", *group, os.Getpid(), n+1), port))
		}
		return f.run(ctx, surge)
	}
}

// copyOf returns a service like s. Later flags override earlier ones.
func copyOf(s plan.Service, group, name string, port int) plan.Service {
	s.Group, s.Name = group, name
	s.Command = append(slices.Clone(s.Command), "--group="+group, "--name="+name, "--sample=5ms")
	for i, word := range s.Command {
		if address, ok := strings.CutPrefix(word, "--address="); ok {
			host, _, _ := net.SplitHostPort(address)
			s.Command[i] = "--address=" + net.JoinHostPort(host, fmt.Sprint(port))
		}
	}
	return s
}

// run runs services until ctx ends. SIGUSR1 stops them all with SIGSTOP, and
// SIGUSR2 continues them: a pause that nothing hides.
func (f runFlags) run(ctx context.Context, services []plan.Service) error {
	pauses := make(chan os.Signal, 2)
	signal.Notify(pauses, syscall.SIGUSR1, syscall.SIGUSR2)
	var processes []*launcher.Process
	signalAll := func(signal syscall.Signal) {
		for _, p := range processes {
			p.SignalGroup(signal)
		}
	}
	defer func() {
		signalAll(syscall.SIGCONT)
		launcher.Stop(processes...)
	}()
	for _, s := range services {
		cmd := launcher.Prefix(*f.launcher).Command(s.Group, s.Name, s.Command)
		cmd.SysProcAttr.Setsid = true // its children are then in its group
		cmd.Env = os.Environ()
		for key, value := range s.Env {
			cmd.Env = append(cmd.Env, key+"="+value)
		}
		process, err := launcher.Start(cmd)
		if err != nil {
			return fmt.Errorf("start %s: %w", s.Name, err)
		}
		processes = append(processes, process)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case s := <-pauses:
			if s == syscall.SIGUSR1 {
				signalAll(syscall.SIGSTOP)
			} else {
				signalAll(syscall.SIGCONT)
			}
		}
	}
}
