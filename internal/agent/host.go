package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/agent/arming"
	"lull.example/lull/internal/agent/binaries"
	"lull.example/lull/internal/agent/checkpoint"
	"lull.example/lull/internal/agent/counts"
	"lull.example/lull/internal/agent/fence"
	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/hotline"
	"lull.example/lull/internal/agent/losses"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/agent/orders"
	"lull.example/lull/internal/agent/outbox"
	"lull.example/lull/internal/agent/parked"
	"lull.example/lull/internal/agent/pause"
	"lull.example/lull/internal/agent/peers"
	"lull.example/lull/internal/agent/processes"
	"lull.example/lull/internal/agent/session"
	"lull.example/lull/internal/agent/step"
	"lull.example/lull/internal/agent/uplink"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/horizon/pacer"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/inject/clock"
	"lull.example/lull/internal/inject/freeze"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/segment"
)

// The host is what all of the agent's services share. Each part guards its own state. Where locks
// are held together, they are taken in this order: the armer's, hitService.scanning,
// a member's turn, the members' list, the steps', the pauses', and then those that call nothing.
type host struct {
	restsUntil sync.Map // of time.Time, by user: see hostapi.Ruling.Rest

	ctx    context.Context // ends at shutdown
	config Config
	db     *store.DB
	dir    members.RunDir
	page   *clock.Page
	clock  atomic.Pointer[pacer.Host] // nil until the host has been given its id

	freezer     *freeze.Freezer
	peers       *peers.Circle
	processes   *processes.Keeper
	orders      *orders.Copy
	fences      *fence.Keeper
	session     *session.Session
	uplink      uplink.Link
	members     members.Table
	parked      parked.Set
	pauses      *pause.Owner
	steps       *step.Runner
	checkpoints *checkpoint.Taker
	counts      *counts.Table
	losses      *losses.Table
	arming      *arming.Armer
	trapBrake   hotline.Brake
	binaries    *binaries.Keeper
	outbox      *outbox.Outbox
	governor    *governor.Governor
	segments    *segment.Store
}

func (a *host) describe(p *parked.Thread, intent hostapi.Intent, plan *hostapi.Plan) hostapi.HitRecord {
	m := p.Member
	fleet := a.page.At(p.Real)
	if now, _ := a.page.Now(); p.Outcome == trap.Held && m.Traps.IsParked(p.Hit) { // its clock has stood since
		fleet = now
	}
	hit := api.Hit{
		ID:         hitID(m, p.Hit),
		Breakpoint: int(p.Breakpoint),
		Process:    m.Name, Group: m.Group, Host: a.uplink.HostName(),
		File: intent.File, Line: intent.Line, Function: intent.Function,
		Owner: intent.Owner,
		Kind:  api.HitCapture,
		Time:  time.Unix(0, fleet+a.page.Repaid()).UTC(),
	}
	if intent.Stops() || intent.Keeps() {
		hit.Condition = intent.Condition
	}
	if plan != nil {
		hit.File, hit.Line, hit.Function = plan.File, plan.Line, plan.Function
	}
	if plan != nil && m.Local != nil {
		hit.File, hit.Line, hit.Function = plan.At(m.Local.ToFile(p.PC))
	}
	if p.Marks&trap.Unsure != 0 {
		hit.Warning = api.MayBeFreed
	}
	if intent.Log != "" {
		hit.Kind = api.HitLog
	}
	return hostapi.HitRecord{Hit: hit}
}

// fleetNow is the time that the services see.
func (a *host) fleetNow() time.Time {
	now, _ := a.page.Now()
	return time.Unix(0, now+a.page.Repaid()).UTC()
}

// fleetTimeAt is what fleetNow was at some real time.
func (a *host) fleetTimeAt(real int64) int64 { return a.page.At(real) + a.page.Repaid() }

// describeStep is describe for the end of a step.
func (a *host) describeStep(p *parked.Thread) hostapi.HitRecord {
	record := a.describe(p, hostapi.Intent{}, nil)
	a.noteTrace(&record, p)
	return record
}

// settle says that a hit needs its place in the ring no more.
func (a *host) settle(m *members.Member, hit trap.Hit) {
	m.Traps.Mark(hit, trap.Settled) // it stays in the ring until those before it are
	if through := m.Ring.Settle(hit.Seq); through != 0 {
		m.Traps.Ack(through)
	}
	if m.Exited.Load() && m.Ring.IsSettled() {
		a.page.Ring()
	}
}
