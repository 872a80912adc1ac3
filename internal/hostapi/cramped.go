package hostapi

import (
	"net/netip"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// A paused service reads nothing, and the kernel drops the data of a closed sender that has waited too long. These calls end the pause first.
var (
	// ReportCramped tells the coordinator of connections whose buffers are full, and cannot be grown.
	ReportCramped = rpc.NewMethod[Cramped, api.None]("host/cramped")
	// HasClosedSender asks an agent whether one of some addresses is that of a closed socket with data unsent.
	HasClosedSender = rpc.NewMethod[Cramped, bool]("agent/closed-sender")
)

// Cramped describes the full connections of one process.
type Cramped struct {
	Process string           `json:"process"`
	Peers   []netip.AddrPort `json:"peers"`
}
