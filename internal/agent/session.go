package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/version"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// The sessionService keeps the host joined to its coordinator, and admits that one's calls.
type sessionService struct {
	*host
	arming  *armService
	pausing *pauseService

	ticket   ticket.Ticket
	identity rpc.Identity
}

// stayJoined keeps a session with the coordinator. It gives up only if its very
// first one is refused, since then nothing depends on this agent yet.
func (a *sessionService) stayJoined() error {
	client := a.ticket.Client()
	defer client.Close()
	var lastProblem string
	for a.ctx.Err() == nil {
		err := a.attend(client)
		if a.ctx.Err() != nil || a.uplink.AwaitStaying(a.ctx) != nil {
			break
		}
		code := rpc.CodeOf(err)
		refused := code == rpc.Invalid || code == rpc.Unauthenticated || code == rpc.Denied
		if errors.Is(err, ErrRestart) || refused && !a.uplink.WasWelcomed() && len(a.members.All()) == 0 {
			return err
		}
		if err.Error() != lastProblem {
			lastProblem = err.Error()
			slog.Warn("not joined to the coordinator; trying again", "error", err)
		}
		notify.Sleep(a.ctx, uplink.RetryPause)
	}
	return nil
}

// attend runs one session, and returns why it ended.
func (a *sessionService) attend(client *rpc.Client) error {
	secret := rand.Text()
	client = client.InSession(secret)
	patient, cancel := context.WithTimeout(a.ctx, outbox.DiskPause)
	defer cancel()
	_ = a.outbox.Flush(patient) // the last session's verdicts should be in the backlog
	if err := a.join(client, secret); err != nil {
		return err
	}
	endSession := a.uplink.Begin(client)
	defer a.parked.Orphan()
	defer a.steps.stopped()
	defer a.outbox.PassesChanged.Broadcast() // awaitJudged ends with the session
	defer endSession()

	var judging sync.WaitGroup
	defer judging.Wait()
	ctx, end := context.WithCancelCause(a.ctx)
	defer end(nil)
	judging.Go(func() {
		a.uplink.AwaitReported(ctx, 0, a.outbox.Newest()) // a count goes on from the hits that it has had
		end(a.counts.Serve(ctx, client))
	})
	go func() {
		_, err := hostapi.Linger.Call(ctx, client, api.None{})
		end(cmp.Or(err, errors.New("the coordinator ended the session")))
	}()
	reporter := reporter{client: client, uplink: &a.uplink, outbox: a.outbox, fleet: a.orders.get().Fleet, inventory: a.arming.inventory}
	end(reporter.run(ctx))
	return context.Cause(ctx)
}

// join begins a session.
func (a *sessionService) join(client *rpc.Client, secret string) error {
	machine, err := os.Hostname()
	if err != nil {
		return err
	}
	old := a.enrolment.get()
	name := cmp.Or(a.config.Name, old.Name, machine)
	a.uplink.SetJoining(name, secret)
	defer func() { a.uplink.SetJoining(a.uplink.HostName(), "") }()
	welcome, err := hostapi.Join.Call(a.ctx, client, hostapi.JoinRequest{
		Protocol: hostapi.Protocol, Version: version.String(),
		Name: name, AnyName: a.config.Name == "", Hostname: machine,
		PID: os.Getpid(), Address: a.address(), Fingerprint: a.identity.Fingerprint, Session: secret,
		Site: a.enrolment.site, Orders: *a.orders.get(), Inventory: a.arming.inventory(),
	})
	if err != nil {
		return err
	}
	enrolled := enrolment{
		Coordinator: a.ticket.Coordinator, ID: welcome.ID, Name: welcome.Name, Key: welcome.Key,
		Port: a.port.Address().Port(), Site: a.enrolment.site, Address: a.ticket.Address, Reached: old.Reached,
	}
	if reached, err := endpoint.Resolve(a.ticket.Address); err == nil {
		enrolled.Reached = reached
	}
	a.storeTicket()
	a.enrolment.edit(func(e *enrolment) { *e = enrolled })
	a.arming.takeOrders(welcome.Orders, welcome.Version)
	if err := a.rejoinClock(old, enrolled); err != nil {
		return err
	}
	a.uplink.Joined(welcome.Name, secret)
	slog.Info("joined the fleet", "host", welcome.Name, "coordinator", a.ticket.Address)
	return nil
}

func (a *sessionService) rejoinClock(old, enrolled enrolment) error {
	host := a.clock.Load()
	if host == nil {
		return a.pausing.startClock(enrolled)
	}
	if old.ID != enrolled.ID || old.Key != enrolled.Key {
		return fmt.Errorf("%w: the host has a new place on the roster", ErrRestart)
	}
	host.SetCoordinator(enrolled.Reached)
	return nil
}

// LeavePatience is how long after it lost the coordinator an agent still waits to
// say that it leaves. Whatever ends the agent may be moving the coordinator too.
const LeavePatience = 10 * time.Second

// leave takes a host with no processes off the roster. It tries until ctx ends.
func (a *sessionService) leave(ctx context.Context) {
	if !a.uplink.Connected() && ctx.Err() == nil {
		slog.Info("waiting a little for the coordinator, to tell it that this host is leaving")
	}
	for a.uplink.AwaitSession(ctx) == nil && ctx.Err() == nil {
		patient, cancel := context.WithTimeout(ctx, flushPatience)
		a.uplink.AwaitReported(patient, 0, a.outbox.Newest())
		cancel()
		a.uplink.SetLeaving(true)
		if _, err := uplink.Call(ctx, &a.uplink, hostapi.Leave, api.None{}); err == nil {
			// The next agent will be given another id, and would have to restart if it began with this one.
			a.enrolment.edit(func(e *enrolment) { e.ID = 0 })
			return
		}
		a.uplink.SetLeaving(false)
		notify.Sleep(ctx, uplink.RetryPause)
	}
	slog.Warn("could not tell the coordinator that this host is leaving, so stops stay off until it returns or is forgotten")
}

// listen prefers the last port, which the other hosts already know.
func (a *sessionService) listen(enrolled enrolment) (endpoint.Endpoint, error) {
	if a.config.Listen != "" {
		return endpoint.Listen(a.config.Listen)
	}
	route, err := net.Dial("udp", enrolled.Reached.String()) // sends nothing
	if err != nil {
		return endpoint.Endpoint{}, fmt.Errorf("there is no route to the coordinator: %w", err)
	}
	defer route.Close()
	host := route.LocalAddr().(*net.UDPAddr).IP.String()
	if port, err := endpoint.Listen(net.JoinHostPort(host, strconv.Itoa(int(enrolled.Port)))); err == nil {
		return port, nil
	}
	return endpoint.Listen(net.JoinHostPort(host, "0"))
}

// address returns where the coordinator should call this agent.
func (a *sessionService) address() string {
	local := a.port.Address()
	if local.Addr().IsUnspecified() {
		return cmp.Or(a.config.Advertise, fmt.Sprintf(":%d", local.Port()))
	}
	return cmp.Or(a.config.Advertise, local.String())
}

// guard admits only the coordinator of the latest session.
func (a *sessionService) guard(r *http.Request) (context.Context, error) { return a.admit(r, false) }

// guardReading admits that coordinator's readers too.
func (a *sessionService) guardReading(r *http.Request) (context.Context, error) {
	return a.admit(r, true)
}

func (a *sessionService) admit(r *http.Request, readers bool) (context.Context, error) {
	offered, _ := rpc.Credentials(r)
	is := func(secret string) bool { return subtle.ConstantTimeCompare([]byte(offered), []byte(secret)) == 1 }
	matches := func(secret string) bool {
		return secret != "" && (is(secret) || readers && is(hostapi.ReadSecret(secret)))
	}
	if !a.uplink.Admits(r.Context(), matches) {
		return nil, rpc.Errorf(rpc.Unauthenticated, "this agent answers only its coordinator")
	}
	return r.Context(), nil
}
