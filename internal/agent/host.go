package agent

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/endpoint"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/launch"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/target"
)

// The host is what all of the agent's services share. Each part guards its own state. Where locks
// are held together, they are taken in this order: the orders' applying, hitService.scanning,
// a member's turn, the members' list, pauseService.freezing, and then those that call nothing.
type host struct {
	ctx     context.Context // ends at shutdown
	config  Config
	started time.Time
	db      *store.DB
	dir     members.RunDir
	port    endpoint.Endpoint
	page    *clock.Page
	clock   atomic.Pointer[pacer.Host] // nil until the host has been given its id

	freezer     *freeze.Freezer
	launcher    *launch.Server
	orders      *orderCopy
	enrolment   *enrolmentCopy
	uplink      uplink.Link
	members     members.Table
	parked      parked.Set
	steps       stepTable
	counts      *counts.Table
	losses      *losses.Table
	suspensions suspensions
	outbox      *outbox.Outbox
	governor    *governor.Governor
	vitals      atomic.Pointer[hostapi.Vitals]
}

// stopFleet begins a pause, or joins one. It reports false if stops are off.
func (a *host) stopFleet() bool {
	host := a.clock.Load()
	return host != nil && host.Stop()
}

func (a *host) describe(p *parked.Thread, intent hostapi.Intent, plan *hostapi.Plan) hostapi.HitRecord {
	m := p.Member
	fleet, _ := a.page.Now()
	if p.Outcome != trap.Held {
		fleet -= a.page.Real() - p.Real
	}
	hit := api.Hit{
		ID:         hitID(m, p.Hit),
		Breakpoint: int(p.Breakpoint),
		Process:    m.Name, Group: m.Group, Host: a.uplink.HostName(),
		File: intent.File, Line: intent.Line, Function: intent.Function,
		Owner: intent.Owner,
		Kind:  api.HitCapture,
		Time:  time.Unix(0, fleet).UTC(),
	}
	if plan != nil {
		hit.File, hit.Line, hit.Function = plan.File, plan.Line, plan.Function
	}
	if intent.Log != "" {
		hit.Kind = api.HitLog
	}
	return hostapi.HitRecord{Hit: hit}
}

// settle says that a hit needs its place in the ring no more.
func (a *host) settle(m *members.Member, hit trap.Hit) {
	if through := m.Ring.Settle(hit.Seq); through != 0 {
		m.Traps.Ack(through)
	}
	if m.Exited.Load() && m.Ring.IsSettled() {
		a.page.Ring()
	}
}

// keepForPause leaves a thread parked until a pause is over, which it may be already.
func (a *host) keepForPause(p *parked.Thread, pause uint32) {
	p.SetStopping(true, pause)
	if pause <= a.clock.Load().Over() {
		p.Release()
	}
}

func (a *host) isPaused() bool {
	_, held := a.page.Now()
	return held || a.page.Curve().RateAt(a.page.Real()) == 0
}

// livingPids returns the set of the living members' pids.
func (a *host) livingPids() map[int]bool {
	pids := map[int]bool{}
	for _, m := range a.members.Living() {
		pids[m.PID] = true
	}
	return pids
}

// reading runs read on a member that can be read.
func reading[Reply any](a *host, incarnation uint64, read func(*members.Member) (Reply, error)) (reply Reply, err error) {
	m := a.members.Find(func(m *members.Member) bool { return m.Incarnation == incarnation })
	if m == nil {
		return reply, rpc.Errorf(rpc.NotFound, "the process has exited")
	}
	if m.Local == nil {
		return reply, rpc.Errorf(rpc.Failed, "%s: %s", m.Name, m.Note)
	}
	reply, err = read(m)
	if errors.Is(err, target.ErrExited) || err != nil && !m.ID.Alive() {
		err = rpc.Errorf(rpc.NotFound, "process %s has exited", m.Name)
	}
	return reply, err
}
