package hostapi

import (
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hitcount"
)

// The calls by which an agent takes part in a hit count.
var (
	// Count reports a host's count. It is answered once the passes in it have verdicts, and those that are hits are stored.
	Count = rpc.NewMethod[CountRequest, CountReply]("host/count")
	// PastCount closes a counter that its host has lost, and says what became of it. Of the Report, only Epoch is set.
	PastCount = rpc.NewMethod[CountRequest, hitcount.Past]("host/past-count")
	// AskWaiting is the coordinator's call. It asks for the watermark of a breakpoint's count.
	AskWaiting = rpc.NewMethod[int, Waiting]("agent/waiting-passes")
	// JudgePasses is the coordinator's too. It returns once the host's passes so far of a breakpoint have their verdicts.
	JudgePasses = rpc.NewMethod[int, struct{}]("agent/judge-passes")
	// AwaitCertain follows a ruling with a Doubt. It returns once the missing hosts have answered, or its patience ends.
	AwaitCertain = rpc.NewMethod[CertainRequest, Certainty]("host/await-certain")
	// AwaitRecall returns when the host must give back its share.
	AwaitRecall = rpc.NewMethod[CountRequest, api.None]("host/await-recall")
)

// A CountRequest is where one breakpoint's count stands on one host.
type CountRequest struct {
	Breakpoint   int    `json:"breakpoint"`
	HitCondition string `json:"hit_condition"`
	Times        int    `json:"times"`
	// Revision is that of the intent whose test the host has. A share is good only for one Revision.
	Revision int64 `json:"revision,omitempty"`
	// Serial rises with each request of a counter, since one that was given up on may arrive late.
	Serial     int64           `json:"serial"`
	Report     hitcount.Report `json:"report"`
	WantsShare bool            `json:"wants_share"`
	// Sent is the fleet time once the Report had been read, or 0 if the host does not have the fleet's clock yet.
	Sent int64 `json:"sent,omitempty"`
	// Passes are the first that wait, in the host's order.
	Passes []WaitingPass `json:"passes,omitempty"`
	// Watermark describes the others.
	Watermark hitcount.Watermark `json:"unoffered,omitzero"`
	// Unstored has, in a session's first request, the hits under --times that the coordinator's disk may still lack.
	Unstored []HitRecord `json:"unstored,omitempty"`
	// KnowsStall says that the last reply was Stalled, so this request waits for its answer.
	KnowsStall bool `json:"knows_stall,omitempty"`
}

// Waiting answers AskWaiting. Its Epoch and Serial are as in a CountRequest.
type Waiting struct {
	Epoch  uint64 `json:"epoch"`
	Serial int64  `json:"serial"`
	hitcount.Watermark
}

// A WaitingPass is offered for a number. Its record's Waits has its place in its counter.
type WaitingPass struct {
	Record HitRecord `json:"record"`
	// Held says that its thread waits for the verdict, so the record is not yet as it will be listed.
	Held bool `json:"held,omitempty"`
	// Met says that it has met the hit count under a share, and lacks only its place under --times.
	Met bool `json:"met,omitempty"`
}

// A CountReply answers a CountRequest.
type CountReply struct {
	Spans []hitcount.Span `json:"spans,omitempty"`
	// Rulings has, by id, the passes whose verdicts do not follow from the spans.
	Rulings map[string]CountRuling `json:"rulings,omitempty"`
	// Unstored says that the coordinator's disk has refused these hits, so only their host has them.
	Unstored bool `json:"unstored,omitempty"`
	// Stalled says that the count has been waiting for some host or for the disk, so no thread should wait for it.
	Stalled bool `json:"stalled,omitempty"`
}

// A CountRuling is the verdict of one pass.
type CountRuling struct {
	Met    bool   `json:"met"`
	Number uint64 `json:"number,omitempty"`
	// Doubt names the hosts that were missing as the pass was numbered. IsEarly says that it did not wait for them, so AwaitCertain may clear that.
	Doubt   string `json:"doubt,omitempty"`
	IsEarly bool   `json:"is_early,omitempty"`
}

// A CertainRequest asks after a hit whose ruling had a Doubt.
type CertainRequest struct {
	Breakpoint int           `json:"breakpoint"`
	Hit        string        `json:"hit"`
	Patience   time.Duration `json:"patience"`
}

// A Certainty replaces that Doubt, unless the coordinator is a later one and knows nothing of it.
type Certainty struct {
	IsKnown bool   `json:"is_known"`
	Doubt   string `json:"doubt,omitempty"`
}
