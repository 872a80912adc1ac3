// Package hostapi defines the calls between the coordinator and its agents.
// Each can be repeated safely, since either side may restart at any moment.
package hostapi

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/target"
)

// Protocol changes whenever these calls or the clock's datagrams do.
const Protocol = 9

// MaxRequestBytes limits every request in either direction.
const MaxRequestBytes = 64 << 20

// Calls from an agent to the coordinator. All but Join are made in the session
// that Join names, and fail with rpc.Conflict if the coordinator does not know it.
var (
	Join = rpc.NewMethod[JoinRequest, Welcome]("host/join")
	// Linger returns only when the session is over, so each side sees the other go.
	Linger = rpc.NewMethod[api.None, api.None]("host/linger")
	// Echo does nothing. See CallBack.
	Echo = rpc.NewMethod[api.None, api.None]("host/echo")
	// AwaitCommit returns a lone coordinator's latest commit, once that is another than the given one.
	AwaitCommit = rpc.NewMethod[Commit, Commit]("host/commit")
	Leave       = rpc.NewMethod[LeaveRequest, api.None]("host/leave")
	// Report returns once its hits are on the coordinator's disk, with the answer to
	// them. That is nil if it had none, or if that disk has refused them.
	Report = rpc.NewMethod[ReportRequest, *hitlog.Message]("host/report")
	// Ration counts a host's hits since its last call, and returns the paces of the fleet's budget for reading.
	// It waits for no disk, since the paces matter most when reports are behind.
	Ration = rpc.NewMethod[[]Demand, Paces]("host/ration")
	// Keep stores hits that the agent's own disk has refused.
	Keep = rpc.NewMethod[KeepRequest, api.None]("host/keep")
	// Unclaim ends a pause that the host began for a pass which will not stay to be shown.
	Unclaim = rpc.NewMethod[UnclaimRequest, api.None]("host/unclaim")
	// Announce asks what to do with a thread that is parked at a stopping breakpoint.
	// A hit that awaits its verdict is only judged; if it is Met, save it and announce it again.
	Announce = rpc.NewMethod[Announcement, Ruling]("host/announce")
)

// JoinRequest opens a session.
type JoinRequest struct {
	Protocol int    `json:"protocol"`
	Version  string `json:"version"`
	Name     string `json:"name"`
	AnyName  bool   `json:"any_name,omitempty"` // Name is only a suggestion
	Hostname string `json:"hostname,omitempty"` // from which another name is made
	PID      int    `json:"pid"`
	// Address is where the agent listens. If its host is empty, the coordinator
	// uses the one that the call came from.
	Address     string          `json:"address"`
	Advertised  bool            `json:"advertised,omitempty"` // Address was given, and may be a gateway's
	Fingerprint rpc.Fingerprint `json:"fingerprint"`
	// Session names the session, and is the coordinator's secret for calling back.
	Session string `json:"session"`
	Site    Site   `json:"site"`
	// Network names the agent's network namespace, within its Boot.
	Network string `json:"network,omitempty"`
	// Memory tells the host's shared memory, which has its rings, from any earlier in that boot. It is 0 if unknown.
	Memory    uint64    `json:"memory,omitempty"`
	Boot      Boot      `json:"boot"`
	Orders    Orders    `json:"orders"`
	Commit    Commit    `json:"commit,omitzero"` // the last from a coordinator with this key
	Inventory Inventory `json:"inventory"`
	Backups   []string  `json:"backups,omitempty"` // that the host keeps
	// Coordinators has their addresses, if the host has ever heard of several.
	Coordinators []string `json:"coordinators,omitempty"`
}

// LeaveRequest takes a host off the roster.
type LeaveRequest struct {
	// HasUnsent says that it may take hits along, since some disk has refused them or time has run out.
	HasUnsent bool `json:"has_unsent,omitempty"`
}

// A Site is where an agent runs. Two agents with one site are one host, whatever their disks hold.
type Site struct {
	Machine string `json:"machine"` // one boot of a machine, or one container on it
	Home    string `json:"home"`
}

// Welcome answers a JoinRequest.
type Welcome struct {
	ID      int      `json:"id"`
	Name    string   `json:"name"`
	Key     [32]byte `json:"key"` // seals the clock's datagrams
	Orders  Orders   `json:"orders"`
	Version uint64   `json:"version"` // of the orders
	// LedSince tells one leader, or run of a lone coordinator, from the next.
	LedSince int64 `json:"led_since,omitempty"`
	// Fences must be up before the host starts a service.
	Fences []Fence `json:"fences,omitempty"`
}

// An Inventory is the state of a host's processes.
type Inventory struct {
	Serial    uint64           `json:"serial"` // a higher one is newer
	Processes []api.Process    `json:"processes"`
	Arming    map[int]Arming   `json:"arming,omitempty"` // by breakpoint
	Kept      []target.BuildID `json:"kept,omitempty"`   // builds of which the host has a copy
	Vitals    *Vitals          `json:"vitals,omitempty"`
	Skips     SkipsStamp       `json:"skips,omitzero"`
	Brake     []BrakeCause     `json:"brake,omitempty"` // why the host slows the fleet's clock, or last did
	Crashed   []api.Crash      `json:"crashed,omitempty"`
}

// A SkipsStamp dates each Arming's Faults.
type SkipsStamp struct {
	Epoch   uint64 `json:"epoch"` // another one begins from nothing, as after a reboot
	Version uint64 `json:"version"`
}

// Arming is the state of one breakpoint on one host.
type Arming struct {
	Armed   int           `json:"armed,omitempty"`
	Unarmed []api.Unarmed `json:"unarmed,omitempty"`
	Warning string        `json:"warning,omitempty"`  // why some member's hits may be wrong
	WhySlow string        `json:"why_slow,omitempty"` // see api.Breakpoint
	Faults  []api.Fault   `json:"faults,omitempty"`
}

// Paces has, for each breakpoint that is rationed, the mean time between two reads of its hits on one host.
type Paces map[int]time.Duration

// A Demand is some hits of a capture or a logpoint that may be rationed, whether or not they were read.
type Demand struct {
	Breakpoint int    `json:"breakpoint"`
	Owner      string `json:"owner"`
	Logs       bool   `json:"logs,omitempty"`
	Hits       int    `json:"hits"`
}

// ReportRequest carries whatever changed on a host.
type ReportRequest struct {
	Inventory *Inventory      `json:"inventory,omitempty"`
	Hits      *hitlog.Message `json:"hits,omitempty"`
	NoHits    bool            `json:"no_hits,omitempty"` // its log is not yet this fleet's
	Disk      string          `json:"disk,omitempty"`    // what is wrong with its disk
}

// KeepRequest carries hits that are in no log yet.
type KeepRequest struct {
	Hits []HitRecord `json:"hits"`
}

// The parts of a hit's record.
type (
	HitRecord = hitlog.Record
	Verdict   = hitlog.Verdict
	Judgement = hitlog.Judgement
)

// Only the coordinator can decide, because the count is fleet-wide.
const (
	Met   = hitlog.Met
	Unmet = hitlog.Unmet
)

// An Announcement is a hit, or the end of a step, whose thread is parked.
type Announcement struct {
	Hit HitRecord `json:"hit"`
	At  Start     `json:"at"`
	// Origin, if it is given, lets the callers be found while the fleet is still stopping.
	Origin Origin `json:"origin,omitzero"`
}

// A Ruling answers an Announcement.
type Ruling struct {
	// These are as in api.Hit.
	LetGo  bool `json:"let_go,omitempty"`
	Missed bool `json:"missed,omitempty"`
	// Pause is the number of the pause that shows the hit; the thread stays parked
	// until that is over. Zero means capture it and let it go, and Note says why.
	Pause uint32 `json:"pause,omitempty"`
	Note  string `json:"note,omitempty"`
	// Keeps says that the coordinator takes a snapshot, so the agent lists the hit only after AwaitSnapshot.
	Keeps bool `json:"keeps,omitempty"`
	// Rest is how long the host should let its owner's budgeted hits go without asking, since asking stops the fleet.
	Rest time.Duration `json:"rest,omitempty"`
}

// BudgetNote is the note of such a hit.
const BudgetNote = "snapshots with a pause had used up their share of the fleet's time"

// NotReadyNote is all that a host knows of why a hit could not hold its clock.
const NotReadyNote = "no window was open, or stops were off; `lull status` says which"

// UnclaimRequest names threads that the host has given up. Their announcements may have come, or may come yet.
type UnclaimRequest struct {
	Withdrawn []Start `json:"withdrawn,omitempty"`
}

// Departed returns those of some hits' threads that a host no longer has parked.
var Departed = rpc.NewMethod[[]Start, []Start]("agent/departed")
