package agent

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/version"
	"lull.example/lull/internal/hostapi"
)

// stayJoined keeps a session with the coordinator. It gives up only if its very
// first one is refused, since then nothing depends on this agent yet.
func (a *agent) stayJoined() error {
	client := a.ticket.Client()
	defer client.Close()
	var lastProblem string
	for a.ctx.Err() == nil {
		err := a.attend(client)
		if a.ctx.Err() != nil || a.uplink.await(a.ctx, func() bool { return !a.uplink.leaving }) != nil {
			break
		}
		code := rpc.CodeOf(err)
		refused := code == rpc.Invalid || code == rpc.Unauthenticated || code == rpc.Denied
		if errors.Is(err, ErrRestart) || refused && !peek(&a.uplink, &a.uplink.welcomed) && len(a.members.all()) == 0 {
			return err
		}
		if err.Error() != lastProblem {
			lastProblem = err.Error()
			slog.Warn("not joined to the coordinator; trying again", "error", err)
		}
		notify.Sleep(a.ctx, retryPause)
	}
	return nil
}

// attend runs one session, and returns why it ended.
func (a *agent) attend(client *rpc.Client) error {
	secret := rand.Text()
	client = client.InSession(secret)
	patient, cancel := context.WithTimeout(a.ctx, diskPause)
	defer cancel()
	_ = a.outbox.flush(patient) // the last session's verdicts should be in the backlog
	if err := a.join(client, secret); err != nil {
		return err
	}
	a.uplink.edit(func() { a.uplink.client, a.uplink.welcomed, a.uplink.reportedHits = client, true, 0 })
	defer a.parked.orphan()
	defer a.steps.stopped()
	defer a.outbox.passesChanged.Broadcast() // awaitJudged ends with the session
	defer a.uplink.edit(func() { a.uplink.client, a.uplink.lost = nil, time.Now() })

	var judging sync.WaitGroup
	defer judging.Wait()
	ctx, end := context.WithCancelCause(a.ctx)
	defer end(nil)
	judging.Go(func() {
		a.uplink.awaitReported(ctx, 0, a.outbox.newest()) // a count goes on from the hits that it has had
		end(a.counts.Serve(ctx, client))
	})
	go func() {
		_, err := hostapi.Linger.Call(ctx, client, api.None{})
		end(cmp.Or(err, errors.New("the coordinator ended the session")))
	}()
	reporter := reporter{client: client, uplink: &a.uplink, outbox: a.outbox, fleet: a.orders.get().Fleet, inventory: a.inventory}
	end(reporter.run(ctx))
	return context.Cause(ctx)
}

// join begins a session.
func (a *agent) join(client *rpc.Client, secret string) error {
	machine, err := os.Hostname()
	if err != nil {
		return err
	}
	old := a.enrolment.get()
	name := cmp.Or(a.config.Name, old.Name, machine)
	a.uplink.edit(func() { a.uplink.name, a.uplink.joining = name, secret })
	defer a.uplink.edit(func() { a.uplink.joining = "" })
	welcome, err := hostapi.Join.Call(a.ctx, client, hostapi.JoinRequest{
		Protocol: hostapi.Protocol, Version: version.String(),
		Name: name, AnyName: a.config.Name == "", Hostname: machine,
		PID: os.Getpid(), Address: a.address(), Fingerprint: a.identity.Fingerprint, Session: secret,
		Site: a.enrolment.site, Orders: *a.orders.get(), Inventory: a.inventory(),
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
	a.takeOrders(welcome.Orders, welcome.Version)
	if err := a.rejoinClock(old, enrolled); err != nil {
		return err
	}
	a.uplink.edit(func() { a.uplink.name, a.uplink.secret = welcome.Name, secret })
	slog.Info("joined the fleet", "host", welcome.Name, "coordinator", a.ticket.Address)
	return nil
}

func (a *agent) rejoinClock(old, enrolled enrolment) error {
	host := a.clock.Load()
	if host == nil {
		return a.startClock(enrolled)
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
func (a *agent) leave(ctx context.Context) {
	if peek(&a.uplink, &a.uplink.client) == nil && ctx.Err() == nil {
		slog.Info("waiting a little for the coordinator, to tell it that this host is leaving")
	}
	for a.uplink.await(ctx, func() bool { return a.uplink.client != nil }) == nil && ctx.Err() == nil {
		patient, cancel := context.WithTimeout(ctx, flushPatience)
		a.uplink.awaitReported(patient, 0, a.outbox.newest())
		cancel()
		a.uplink.edit(func() { a.uplink.leaving = true })
		if _, err := call(ctx, &a.uplink, hostapi.Leave, api.None{}); err == nil {
			// The next agent will be given another id, and would have to restart if it began with this one.
			a.enrolment.edit(func(e *enrolment) { e.ID = 0 })
			return
		}
		a.uplink.edit(func() { a.uplink.leaving = false })
		notify.Sleep(ctx, retryPause)
	}
	slog.Warn("could not tell the coordinator that this host is leaving, so stops stay off until it returns or is forgotten")
}
