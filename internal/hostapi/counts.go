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
}
