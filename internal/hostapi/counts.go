package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitcount"
)

// The calls by which an agent takes part in a hit count.
var (
	// Count reports a host's count. It is answered once some of the passes that wait can be numbered.
	Count = rpc.NewMethod[CountRequest, hitcount.Grant]("host/count")
	// PastCount says what became of a counter that its host has lost. Of the Report, only Epoch is set.
	PastCount = rpc.NewMethod[CountRequest, hitcount.Past]("host/past-count")
	// AwaitRecall returns when the host must give back its share.
	AwaitRecall = rpc.NewMethod[CountRequest, api.None]("host/await-recall")
)

// A CountRequest is where one breakpoint's count stands on one host.
type CountRequest struct {
	Breakpoint   int    `json:"breakpoint"`
	HitCondition string `json:"hit_condition"`
	Times        int    `json:"times"`
	// Serial rises with each request of a counter, since one that was given up on may arrive late.
	Serial     int64           `json:"serial"`
	Report     hitcount.Report `json:"report"`
	WantsShare bool            `json:"wants_share"`
	// Queue, unless it would be too long, has the times of the passes that the report asks for.
	Queue hitcount.Queue `json:"queue,omitempty"`
	// KnowsStall says that the last Grant was Stalled, so this request waits for its answer.
	KnowsStall bool `json:"knows_stall,omitempty"`
	// Listed is the highest number among the host's hits, which the coordinator's disk may have refused.
	Listed uint64 `json:"listed,omitempty"`
	// CaughtUp says that the coordinator has all the hits that are left of the host's earlier counters.
	CaughtUp bool `json:"caught_up,omitempty"`
	// Stored is set after a lost disk. The counter has had so many hits, and the coordinator has all that are left of them.
	Stored uint64 `json:"stored,omitempty"`
	// Departed is the host's copy, in the first request of a session. DepartedSum is its Sum, in each.
	Departed    hitcount.Departed `json:"departed,omitempty"`
	DepartedSum uint64            `json:"departed_sum,omitempty"`
	// Unconfirmed, in the first request of a session, is what came with the last total.
	Unconfirmed hitcount.Unconfirmed `json:"unconfirmed,omitempty"`
}
