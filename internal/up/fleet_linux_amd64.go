package up

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/fleetfile"
	"lull.example/lull/internal/front/render"
	"lull.example/lull/internal/home"
)

// Folders in the fleet's home. The coordinator has a home of its own, so that
// clients of the fleet's home get an answer only once everything is up.
const (
	coordinatorFolder = "coordinator"
	hostsFolder       = "hosts"
)

const (
	probeTimeout = 2 * time.Second
	// startPatience is how long the fleet is kept from its users for a slow service.
	startPatience = 30 * time.Second
	restartPeriod = time.Second
)

// runFleet runs a coordinator, an agent for each host, and the services.
func (s *supervisor) runFleet(ctx context.Context, processes []fleetfile.Process) error {
	if c, ok := probe(ctx, s.Home); ok {
		return fmt.Errorf("%s belongs to the fleet at %s, which is running; set %s to another folder for a fleet of your own", s.Home, c.Address(), home.Variable)
	}
	coordinatorHome := home.Home(s.Home.Path(coordinatorFolder))
	own, _ := coordinatorHome.Ticket() // there is none at first
	if err := takeFromOtherFleet(ctx, s.Home, own.Coordinator); err != nil {
		return err
	}
	if err := s.Home.Logout(own.Coordinator); err != nil {
		return err
	}
	coordinator, err := s.startCoordinator(ctx)
	if err != nil {
		return err
	}
	// One whose disk is lost answers nothing else until its hosts have called.
	err = await(ctx, coordinator, "the coordinator", func() bool { s.admin, _ = probe(ctx, coordinatorHome); return s.admin != nil })
	if err != nil {
		return err
	}
	go s.keepCoordinator(ctx, coordinator)

	hosts := hostsOf(append(slices.Clip(processes), fleetfile.Process{Host: defaultHost}))
	if err := s.startHosts(ctx, hosts); err != nil {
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
	ticket, err := coordinatorHome.Ticket()
	if err != nil {
		return err
	}
	if name := s.silentHost(ctx); name != "" {
		if err := s.Home.Login(ticket); err != nil {
			return err
		}
		s.sayf("host %s does not answer, and may have the fleet's clock; start its agent, or run `lull forget %s`", name, name)
	}
	for !s.awaitServices(ctx, services, false) && s.silentHost(ctx) != "" {
		time.Sleep(pollPeriod)
	}
	count := len(services)
	started <- services
	if err := s.Home.Login(ticket); err != nil {
		return err
	}
	if ctx.Err() == nil {
		s.sayf("the fleet is up at https://%s/ with %s on %s; Ctrl-C ends it", ticket.Address, render.Count(count, "service"), render.Count(len(hosts), "host"))
	}
	<-ctx.Done()
	return nil
}

// silentHost names one that joined an earlier run from elsewhere, and for which services may wait. It is empty if there is none.
func (s *supervisor) silentHost(ctx context.Context) string {
	status, _ := api.GetStatus.Call(ctx, s.admin, api.None{}) // with no answer, nothing is known to be waited for
	if i := slices.IndexFunc(status.Hosts, func(h api.Host) bool { return h.Silent }); i >= 0 {
		return status.Hosts[i].Name
	}
	return ""
}

// probe returns a client for a home's fleet, if that answers.
func probe(ctx context.Context, h home.Home) (*rpc.Client, bool) {
	c, err := h.Client()
	if err != nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := api.WhoAmI.Call(ctx, c, api.None{}); err != nil {
		c.Close()
		return nil, false
	}
	return c, true
}

func (s *supervisor) startCoordinator(ctx context.Context) (*child, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := ctx.Err(); err != nil { // the fleet is being ended
		return nil, err
	}
	coordinator, err := s.startDaemon("coordinator", home.Home(s.Home.Path(coordinatorFolder)), append([]string{"coordinator", "--recover"}, s.Coordinator...), TicketVariable+"=")
	if err == nil {
		s.coordinator = coordinator
	}
	return coordinator, err
}

// keepCoordinator starts the coordinator again whenever it ends.
func (s *supervisor) keepCoordinator(ctx context.Context, coordinator *child) {
	for {
		started := time.Now()
		if <-coordinator.exited; ctx.Err() != nil {
			return
		}
		time.Sleep(restartPeriod - time.Since(started))
		s.sayf("the coordinator %s; starting it again", coordinator.outcome())
		if next, err := s.startCoordinator(ctx); err == nil {
			coordinator = next
		} else {
			s.sayf("%v", err)
		}
	}
}

// ticketLabel keeps our own agents in the fleet when the tickets of others are revoked.
const ticketLabel = "lull-up"

// startHosts starts the agents, and returns when all have joined.
func (s *supervisor) startHosts(ctx context.Context, hosts []string) error {
	invitation, err := api.Invite.Call(ctx, s.admin, api.InviteRequest{User: api.User{Role: api.RoleHost, Name: ticketLabel}})
	if err != nil {
		return err
	}
	s.forgetOthers(ctx, hosts)
	agents := make([]*child, len(hosts))
	for i, name := range hosts {
		if agents[i], err = s.startAgent(s.homeOf(name), Host{Name: name, Ticket: invitation.Ticket}); err != nil {
			return err
		}
	}
	var status api.Status
	for i, name := range hosts {
		joined := func() bool {
			return slices.ContainsFunc(status.Hosts, func(h api.Host) bool { return h.Name == name && !h.Silent })
		}
		err := await(ctx, agents[i], "the agent of host "+name, func() bool {
			if !joined() {
				status, _ = api.GetStatus.Call(ctx, s.admin, api.None{}) // asked again until it answers
			}
			return joined() && listens(s.homeOf(name))
		})
		if err != nil {
			return err
		}
		go s.reportExit(ctx, "the agent of host "+name, agents[i])
	}
	s.forgetOthers(ctx, hosts) // a recovery may have brought them back
	return nil
}

// forgetOthers drops the hosts of earlier runs. One that was killed would
// otherwise stay silent, and keep the fleet from stopping.
func (s *supervisor) forgetOthers(ctx context.Context, hosts []string) {
	folders, _ := os.ReadDir(s.Home.Path(hostsFolder)) // missing at first
	for _, folder := range folders {
		if !slices.Contains(hosts, folder.Name()) {
			_, _ = api.Forget.Call(ctx, s.admin, api.NameRequest{Name: folder.Name()}) // most have left by themselves
		}
	}
}

// awaitServices reports whether each service is in the fleet or has exited, before patience ends. In a pause, none can start.
func (s *supervisor) awaitServices(ctx context.Context, services map[string]*child, outlastPauses bool) bool {
	for start := time.Now(); ctx.Err() == nil && time.Since(start) < startPatience; time.Sleep(pollPeriod) {
		status, _ := api.GetStatus.Call(ctx, s.admin, api.None{}) // asked again until it answers
		listed := map[int]bool{}
		for _, process := range status.Processes {
			listed[process.PID] = true
		}
		waiting := false
		for _, service := range services {
			waiting = waiting || !listed[service.pid] && !service.neverJoins()
		}
		if !waiting || status.State == api.Paused && !outlastPauses {
			return !waiting
		} else if status.State == api.Paused {
			start = time.Now()
		}
	}
	return false
}
