// Package session keeps a host joined to its coordinator, reports to that one, and admits its calls.
package session

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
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

	"lull.example/lull/internal/agent/backups"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/version"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// ErrRestart, from a Host, ends Run.
var ErrRestart = errors.New("the agent must restart")

// Config is what a Session needs of the agent.
type Config struct {
	Ctx  context.Context // ends at shutdown
	Home home.Home
	// These are optional, as in agent.Config.
	Join, Name, Listen, Advertise string

	DB     *store.DB
	Uplink *uplink.Link // only the Session begins and ends its sessions
	Outbox *outbox.Outbox
	Orders *orders.Copy
	Host   Host
}

// A Host is the rest of the agent.
type Host interface {
	HasMembers() bool
	Inventory() hostapi.Inventory
	// Memory is as in hostapi.JoinRequest.
	Memory() uint64
	// Welcomed takes up the orders and the host's place, before the coordinator may call.
	Welcomed(welcome hostapi.Welcome, old, now Enrolment) error
	// Begin tells of a session, and end of its end.
	Begin() (end func())
	// HandOver gives the coordinator what would go with the host.
	HandOver(context.Context)
	// Serve does the host's own calls in a session, which ends when it fails.
	Serve(context.Context, *rpc.Client) error
}

// A Session is one after another with the coordinator. It is safe for concurrent use.
type Session struct {
	Port     endpoint.Endpoint
	Identity rpc.Identity    // new for each run of the agent
	Backups  *backups.Folder // the coordinator's, which each join names

	config    Config
	ticket    ticket.Ticket
	enrolment *enrolmentCopy
}

// Open reads what the host knows of its fleet, and opens its port.
func Open(config Config) (s *Session, err error) {
	s = &Session{config: config, Backups: backups.Open(config.Home.AgentBackups())}
	if s.ticket, err = loadTicket(config); err != nil {
		return nil, err
	}
	if s.enrolment, err = openEnrolment(config.DB, config.Home); err != nil {
		return nil, err
	}
	if err := s.enrolment.findCoordinator(s.ticket); err != nil {
		return nil, err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if s.Identity, err = rpc.NewIdentity(key); err != nil {
		return nil, err
	}
	config.Uplink.SetJoining(cmp.Or(config.Name, s.Enrolment().Name), "")
	s.Port, err = s.listen(s.Enrolment())
	return s, err
}

// Run keeps a session with the coordinator. It gives up only if its very
// first one is refused, since then nothing depends on this agent yet.
func (s *Session) Run() error {
	client := s.config.Home.ClientFor(s.ticket)
	defer client.Close()
	var lastProblem string
	for s.config.Ctx.Err() == nil {
		err := s.attend(client)
		s.config.Uplink.Failed()
		if s.config.Ctx.Err() != nil || s.config.Uplink.AwaitStaying(s.config.Ctx) != nil {
			break
		}
		code := rpc.CodeOf(err)
		refused := code == rpc.Invalid || code == rpc.Unauthenticated || code == rpc.Denied
		if errors.Is(err, ErrRestart) || refused && !s.config.Uplink.WasWelcomed() && !s.config.Host.HasMembers() {
			return err
		}
		if err.Error() != lastProblem {
			lastProblem = err.Error()
			slog.Warn("not joined to the coordinator; trying again", "error", err)
		}
		notify.Sleep(s.config.Ctx, uplink.RetryPause)
	}
	return nil
}

// attend runs one session, and returns why it ended.
func (s *Session) attend(client *rpc.Client) error {
	secret := rand.Text()
	client = client.InSession(secret)
	patient, cancel := context.WithTimeout(s.config.Ctx, outbox.DiskPause)
	defer cancel()
	_ = s.config.Outbox.Flush(patient) // the last session's verdicts should be in the backlog
	if err := s.join(client, secret); err != nil {
		return err
	}
	endSession := s.config.Uplink.Begin(client)
	defer s.config.Host.Begin()()
	defer endSession()

	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, end := context.WithCancelCause(s.config.Ctx)
	defer end(nil)
	serving.Go(func() { end(s.config.Host.Serve(ctx, client)) })
	serving.Go(func() { s.followCommits(ctx, client) })
	go func() {
		_, err := hostapi.Linger.Call(ctx, client, api.None{})
		end(cmp.Or(err, errors.New("the coordinator ended the session")))
	}()
	reporter := reporter{client: client, uplink: s.config.Uplink, outbox: s.config.Outbox, fleet: s.config.Orders.Get().Fleet, inventory: s.config.Host.Inventory}
	end(reporter.run(ctx))
	return context.Cause(ctx)
}

// join begins a session.
func (s *Session) join(client *rpc.Client, secret string) error {
	machine, err := os.Hostname()
	if err != nil {
		return err
	}
	network, _ := os.Readlink("/proc/self/ns/net") // a kernel with no namespaces has only one
	old := s.enrolment.get()
	name := cmp.Or(s.config.Name, old.Name, machine)
	s.config.Uplink.SetJoining(name, secret)
	defer func() { s.config.Uplink.SetJoining(s.config.Uplink.HostName(), "") }()
	orders := *s.config.Orders.Get()
	if old.Coordinator != s.ticket.Coordinator && old.Coordinator != (rpc.Fingerprint{}) {
		old.Commit, orders.Revocations = hostapi.Commit{}, nil // they are of another key's tickets, and would end this one's
	}
	welcome, err := hostapi.Join.Call(s.config.Ctx, client, hostapi.JoinRequest{
		Protocol: hostapi.Protocol, Version: version.String(),
		Name: name, AnyName: s.config.Name == "", Hostname: machine,
		PID: os.Getpid(), Address: s.address(), Fingerprint: s.Identity.Fingerprint, Session: secret,
		Boot: ThisBoot(), Network: network, Memory: s.config.Host.Memory(), Advertised: s.config.Advertise != "",
		Site: s.enrolment.site, Orders: orders, Commit: old.Commit, Inventory: s.config.Host.Inventory(), Backups: s.Backups.Names(),
		Coordinators: s.config.Home.Coordinators(s.ticket.Coordinator),
	})
	if err != nil {
		return err
	}
	enrolled := Enrolment{
		Coordinator: s.ticket.Coordinator, ID: welcome.ID, Name: welcome.Name, Key: welcome.Key,
		Port: s.Port.Address().Port(), Site: s.enrolment.site, Address: s.ticket.Address, Reached: old.Reached, Commit: welcome.Orders.Commit,
	}
	leader := client.Address()
	if reached, err := endpoint.Resolve(leader); err == nil {
		enrolled.Reached = reached
	}
	s.storeTicket()
	s.enrolment.edit(func(e *Enrolment) { *e = enrolled })
	if err := s.config.Host.Welcomed(welcome, old, enrolled); err != nil {
		return err
	}
	s.config.Uplink.Joined(welcome.Name, secret)
	slog.Info("joined the fleet", "host", welcome.Name, "coordinator", leader)
	return nil
}

// LeavePatience is how long after it lost the coordinator an agent still waits to
// say that it leaves. Whatever ends the agent may be moving the coordinator too.
const LeavePatience = 10 * time.Second

// lastReportTimeout lets a host leave whose last inventory the coordinator does not take.
const lastReportTimeout = 2 * time.Second

// handOver leaves a third of the time for the last report and the leaving. With next to none, another agent is waiting to go on.
func (s *Session) handOver(ctx context.Context) {
	if deadline, _ := ctx.Deadline(); time.Until(deadline) > time.Second {
		ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)*2/3)
		defer cancel()
		s.config.Host.HandOver(ctx)
	}
}

// Leave takes a host with no processes off the roster, once the coordinator has its hits or has refused them. It tries until the deadline of ctx.
func (s *Session) Leave(ctx context.Context) {
	if !s.config.Uplink.Connected() && ctx.Err() == nil {
		slog.Info("waiting a little for the coordinator, to tell it that this host is leaving")
	}
	for s.config.Uplink.AwaitSession(ctx) == nil && ctx.Err() == nil {
		s.handOver(ctx)
		s.config.Uplink.AwaitOffered(ctx, s.config.Outbox.Newest())
		patient, cancel := context.WithTimeout(ctx, lastReportTimeout)
		s.config.Uplink.AwaitReported(patient, s.config.Uplink.InventorySerial(), 0)
		cancel()
		s.config.Uplink.SetLeaving(true)
		if _, err := uplink.Call(ctx, s.config.Uplink, hostapi.Leave, hostapi.LeaveRequest{HasUnsent: !s.config.Outbox.IsDelivered()}); err == nil {
			// The next agent will be given another id, and would have to restart if it began with this one.
			s.enrolment.edit(func(e *Enrolment) { e.ID = 0 })
			return
		}
		s.config.Uplink.SetLeaving(false)
		notify.Sleep(ctx, uplink.RetryPause)
	}
	slog.Warn("could not tell the coordinator that this host is leaving, so stops stay off until it returns or is forgotten")
}

// listen prefers the last port, which the other hosts already know.
func (s *Session) listen(enrolled Enrolment) (endpoint.Endpoint, error) {
	if s.config.Listen != "" {
		return endpoint.Listen(s.config.Listen)
	}
	route, err := net.Dial("udp", enrolled.Reached.String()) // sends nothing
	if err != nil {
		return endpoint.Endpoint{}, fmt.Errorf("there is no route to the coordinator: %w", err)
	}
	defer route.Close()
	source := route.LocalAddr().(*net.UDPAddr).IP
	host := source.String()
	if source.IsLoopback() && !endpoint.IsLocal(s.ticket.Address) {
		host = "" // Debian gives a machine's own name a loopback address, at which no other host could reach this one
	}
	if port, err := endpoint.Listen(net.JoinHostPort(host, strconv.Itoa(int(enrolled.Port)))); err == nil {
		return port, nil
	}
	return endpoint.Listen(net.JoinHostPort(host, "0"))
}

// address returns where the coordinator should call this agent.
func (s *Session) address() string {
	local := s.Port.Address()
	if local.Addr().IsUnspecified() {
		return cmp.Or(s.config.Advertise, fmt.Sprintf(":%d", local.Port()))
	}
	return cmp.Or(s.config.Advertise, local.String())
}

// Guard admits only the coordinator of the latest session.
func (s *Session) Guard(r *http.Request) (context.Context, error) { return s.admit(r, nil) }

// GuardReading admits that coordinator's readers too.
func (s *Session) GuardReading(r *http.Request) (context.Context, error) {
	return s.admit(r, hostapi.ReadSecret)
}

// GuardSegments admits whoever that coordinator has sent for sealed segments.
func (s *Session) GuardSegments(r *http.Request) (context.Context, error) {
	return s.admit(r, hostapi.SegmentSecret)
}

func (s *Session) admit(r *http.Request, lesser func(session string) string) (context.Context, error) {
	offered, _ := rpc.Credentials(r)
	is := func(secret string) bool { return subtle.ConstantTimeCompare([]byte(offered), []byte(secret)) == 1 }
	matches := func(secret string) bool {
		return secret != "" && (is(secret) || lesser != nil && is(lesser(secret)))
	}
	if !s.config.Uplink.Admits(r.Context(), matches) {
		return nil, rpc.Errorf(rpc.Unauthenticated, "this agent answers only its coordinator")
	}
	return r.Context(), nil
}
