// Package hostapi defines the calls between the coordinator and its agents.
// Each can be repeated safely, since either side may restart at any moment.
package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// Protocol changes whenever these calls or the clock's datagrams do.
const Protocol = 4

// MaxRequestBytes limits every request in either direction.
const MaxRequestBytes = 64 << 20

// Calls from an agent to the coordinator. All but Join are made in the session
// that Join names, and fail with rpc.Conflict if the coordinator does not know it.
var (
	Join = rpc.NewMethod[JoinRequest, Welcome]("host/join")
	// Linger returns only when the session is over, so each side sees the other go.
	Linger = rpc.NewMethod[api.None, api.None]("host/linger")
	Leave  = rpc.NewMethod[api.None, api.None]("host/leave")
	// Report returns once its hits are on the coordinator's disk.
	Report = rpc.NewMethod[ReportRequest, api.None]("host/report")
	// Judge numbers passes of a breakpoint that has a hit condition. It lists none: that
	// is left to Report, so that a user sees no verdict that is on one disk only.
	Judge = rpc.NewMethod[JudgeRequest, Judgements]("host/judge")
	// Announce asks what to do with a thread that is parked at a stopping breakpoint.
	// A hit that awaits its verdict is only judged; if it is Met, save it and announce it again.
	Announce = rpc.NewMethod[Announcement, Ruling]("host/announce")
	// Callers reads, with their variables, the callers of a request that is still in flight.
	Callers = rpc.NewMethod[CallersRequest, CallerList]("host/callers")
	// Record asks for the whole stack of a hit that stopped the fleet.
	Record = rpc.NewMethod[RecordRequest, Recording]("host/record")
	// Reclaim returns the next of the host's own hits, for an agent whose disk lost them.
	Reclaim = rpc.NewMethod[LogRange, Reclaimed]("host/reclaim")
	// Uncopied returns the next of the host's stops that its reports have lacked, or lacked the stack of.
	Uncopied = rpc.NewMethod[UncopiedRequest, UncopiedStops]("host/uncopied")
)

// JoinRequest opens a session.
type JoinRequest struct {
	Protocol int    `json:"protocol"`
	Version  string `json:"version"`
	Name     string `json:"name"`
	AnyName  bool   `json:"any_name,omitempty"` // Name is only a suggestion
	PID      int    `json:"pid"`
	// Address is where the agent listens. If its host is empty, the coordinator
	// uses the one that the call came from.
	Address     string          `json:"address"`
	Fingerprint rpc.Fingerprint `json:"fingerprint"`
	// Session names the session, and is the coordinator's secret for calling back.
	Session string `json:"session"`
	// Log names the agent's log of hits. It changes only with an empty disk.
	Log       string    `json:"log"`
	Orders    Orders    `json:"orders"`
	Inventory Inventory `json:"inventory"`
}

// Welcome answers a JoinRequest.
type Welcome struct {
	ID      int      `json:"id"`
	Name    string   `json:"name"`
	Key     [32]byte `json:"key"` // seals the clock's datagrams
	Orders  Orders   `json:"orders"`
	Version uint64   `json:"version"` // of the orders
	// HitsThrough is the mark of the last report from a host of this name, whichever disk it had.
	HitsThrough LogMark `json:"hits_through"`
	// HitsHeld is the part of the coordinator's log that may have hits of this host.
	HitsHeld LogRange `json:"hits_held"`
}

// A LogRange is a part of the coordinator's log of hits. The zero value is empty.
type LogRange struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// IsEmpty reports whether the range has no entry.
func (r LogRange) IsEmpty() bool { return r.After >= r.Through }

// Reclaimed is a host's hits from the start of a range, and the rest of that range.
type Reclaimed struct {
	Hits []HitRecord `json:"hits,omitempty"`
	Rest LogRange    `json:"rest"`
}

// UncopiedRequest asks for stops in the order of their ids.
type UncopiedRequest struct {
	After string `json:"after,omitempty"`
}

// UncopiedStops answers an UncopiedRequest. It is empty if there are no more.
type UncopiedStops struct {
	Hits []HitRecord `json:"hits,omitempty"`
}

// A LogMark is an entry in an agent's log, up to which that log has the same hits of its host
// as the coordinator, but for uncopied stops. The zero value promises nothing.
type LogMark struct {
	Index uint64 `json:"index"`
	// Run names one start of the agent, since copies of a disk may go on with different hits.
	Run string `json:"run"`
}

// MaxReportedStack is the size of the largest stack that a report carries. One that was refused would hold up all later hits.
const MaxReportedStack = MaxRequestBytes / 2

// An Inventory is the state of a host's processes.
type Inventory struct {
	Serial    uint64         `json:"serial"` // a higher one is newer
	Processes []api.Process  `json:"processes"`
	Arming    map[int]Arming `json:"arming,omitempty"` // by breakpoint
}

// Arming is the state of one breakpoint on one host.
type Arming struct {
	Armed   int           `json:"armed,omitempty"`
	Unarmed []api.Unarmed `json:"unarmed,omitempty"`
	Lost    int           `json:"lost,omitempty"`    // hits that overflowed a process's ring
	Warning string        `json:"warning,omitempty"` // why some member's hits may be wrong
}

// ReportRequest carries whatever changed on a host.
type ReportRequest struct {
	Inventory *Inventory  `json:"inventory,omitempty"`
	Hits      []HitRecord `json:"hits,omitempty"`
	Through   uint64      `json:"through,omitempty"` // the log index of the last hit
	More      bool        `json:"more,omitempty"`    // the log has further hits
	// Run makes Through a LogMark. It is empty while the log may lack hits that the coordinator has.
	Run string `json:"run,omitempty"`
}

// A Verdict says whether a hit met its breakpoint's hit condition.
type Verdict uint8

// Only the coordinator can decide, because the count is fleet-wide.
const (
	Undecided Verdict = iota
	Met
	Unmet
)

// A Judgement is a pass's verdict, and the number that it follows from.
type Judgement struct {
	Verdict Verdict `json:"verdict,omitempty"`
	Pass    int     `json:"pass,omitempty"` // in the fleet-wide count; 0 in files of format 1
}

// JudgeRequest names passes of one breakpoint, oldest first.
type JudgeRequest struct {
	Breakpoint   int      `json:"breakpoint"`
	HitCondition string   `json:"hit_condition"`
	IDs          []string `json:"ids"`
}

// Judgements answers a JudgeRequest, with one for each pass.
type Judgements struct {
	Passes []Judgement `json:"passes"`
}

// A HitRecord is a hit as it is stored.
type HitRecord struct {
	api.Hit
	Judgement
	HitCondition string `json:"hit_condition,omitempty"`
	Skipped      bool   `json:"skipped,omitempty"` // a limit left it without its stack or message
	// Stack is a StoredStack, which is stored and passed on unread.
	Stack []byte `json:"stack,omitempty"`
	// Revision counts the stacks with fewer frames that this one replaces.
	Revision int `json:"revision,omitempty"`
}

// Rank orders the copies of one hit. The first of the highest rank is kept.
func (r *HitRecord) Rank() int { return RankOf(len(r.Stack) > 0, r.Revision) }

// RankOf is Rank for a record whose stack is kept apart.
func RankOf(hasStack bool, revision int) int {
	if !hasStack {
		return 0
	}
	return 1 + revision
}

// AwaitsVerdict reports whether the record is a pass that is not yet known to be a hit.
func (r *HitRecord) AwaitsVerdict() bool { return r.HitCondition != "" && r.Verdict == Undecided }

// An Announcement is a hit, or the end of a step, whose thread is parked.
type Announcement struct {
	Hit HitRecord `json:"hit"`
	At  Start     `json:"at"`
	// Origin, if it is given, lets the callers be found while the fleet is still stopping.
	Origin Origin `json:"origin,omitzero"`
}

// A Ruling answers an Announcement.
type Ruling struct {
	Judgement
	// Pause is the number of the pause that shows the hit; the thread stays parked
	// until that is over. Zero means capture it and let it go, and Note says why.
	Pause uint32 `json:"pause,omitempty"`
	Note  string `json:"note,omitempty"`
}

// CallersRequest names the calls above a request that a breakpoint captures.
type CallersRequest struct {
	Breakpoint int    `json:"breakpoint"`
	Origin     Origin `json:"origin"`
}

// A CallerList answers a CallersRequest.
type CallerList struct {
	Callers []Caller `json:"callers,omitempty"`
	Strain
}

// RecordRequest names a hit, whose stack is read when the fleet has stopped.
type RecordRequest struct {
	Hit HitRecord `json:"hit"`
}

// A Recording answers a RecordRequest.
type Recording struct {
	Verdict  Verdict `json:"verdict"`
	Stack    []byte  `json:"stack,omitempty"`
	Revision int     `json:"revision,omitempty"`
}
