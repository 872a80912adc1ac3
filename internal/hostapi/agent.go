package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/stitch"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// Calls from the coordinator to an agent. Those that name a process that is
// gone fail with rpc.NotFound.
var (
	Ping = rpc.NewMethod[api.None, api.None]("agent/ping")
	// CallBack returns once the agent has called Echo, which shows that its reports get through too.
	// It gives the breakpoints whose passes are held up on the host, for a reader or for their numbers.
	CallBack = rpc.NewMethod[api.None, []int]("agent/call-back")
	// Apply returns once the orders are on disk and every member is armed. It gives
	// the inventory, if that is newer than the coordinator's.
	Apply = rpc.NewMethod[ApplyRequest, *Inventory]("agent/apply")
	// Links says where the caller that waits on a link was called from. It needs no symbols.
	Links = rpc.NewMethod[token.Link, Origin]("agent/links")
	// FindWaiters is Links for a call and for those above it, as far as its host can follow them by itself.
	FindWaiters = rpc.NewMethod[token.Link, []token.Waiter]("agent/find-waiters")
	// ListWaiters lists the calls on which a host's processes wait. It may leave some out.
	ListWaiters = rpc.NewMethod[api.None, []token.Waiter]("agent/list-waiters")
	Set         = rpc.NewMethod[SetRequest, api.None]("agent/set")
)

// ApplyRequest carries the parts of the orders that the agent does not have yet.
type ApplyRequest struct {
	Version     uint64         `json:"version"` // rises within a session, from the Welcome's
	Serial      uint64         `json:"serial"`  // of the inventory that the coordinator has
	Intents     *Patch[Intent] `json:"intents,omitempty"`
	Roster      *Patch[Member] `json:"roster,omitempty"`
	Revocations map[string]int `json:"revocations,omitempty"`
	Changed     int64          `json:"changed"`
	Commit      Commit         `json:"commit"`
	Key         [32]byte       `json:"key,omitzero"` // the clock's, if it may have changed
}

// A Start is where a segment begins: at a parked hit, at a call that waits for
// its reply, or at a goroutine.
type Start struct {
	Incarnation uint64     `json:"incarnation"`
	Hit         uint64     `json:"hit,omitempty"` // its number in the process
	Link        token.Link `json:"link,omitzero"`
	Goroutine   int64      `json:"goroutine,omitempty"`
}

// SegmentRequest reads one process's part of a stack.
type SegmentRequest struct {
	Start
	api.Detail
	// Frozen, if it is set, spares the reader a call of Look.
	Frozen *FrozenCaller `json:"frozen,omitempty"`
}

// A FrozenCaller is a View, with an image of the same moment in place of its memory.
type FrozenCaller struct {
	View  View         `json:"view"`
	Image image.Packed `json:"image"`
}

// An Origin says how a stack goes on above a segment.
type Origin struct {
	Caller token.Link `json:"caller,omitzero"`
	Above  token.Link `json:"above,omitzero"`
	// Missing marks a segment that only stands for a caller, and so knows neither link.
	Missing bool `json:"missing,omitempty"`
}

// Outline returns as much of the segment as stitch.Callers needs.
func (o Origin) Outline() api.Segment {
	if o.Missing {
		return stitch.Missing(api.GapUnreachable, "")
	}
	return api.Segment{Frames: make([]api.Frame, 1), Caller: o.Caller, Above: o.Above}
}

// SetRequest makes a change that a reader worked out at a moment.
type SetRequest struct {
	Moment
	Change target.Change `json:"change"`
}

// DiskStalled is a host's report of a disk on which passes may be held up.
const DiskStalled = "cannot write hits, since its disk has stalled"
