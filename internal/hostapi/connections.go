package hostapi

import (
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/inject/tcptimer"
)

// A paused service reads nothing, and the kernel drops the data of a closed sender that has waited too long.
// These calls find out what is at the other end of a connection whose receive buffer is full.
var (
	// FindOpenPeers returns the connections whose other ends a member has open, on any other host. Those need no more room.
	FindOpenPeers = rpc.NewMethod[[]proc.Ends, []proc.Ends]("host/open-peers")
	// OpenPeers is FindOpenPeers for one host's members.
	OpenPeers = rpc.NewMethod[[]proc.Ends, []proc.Ends]("agent/open-peers")
	// ReportCramped tells the coordinator of connections that can be given no more room. It ends the pause unless their peers are known to be open.
	ReportCramped = rpc.NewMethod[Cramped, api.None]("host/cramped")
	// FindSenders returns the sockets on a host that may be the other ends of some connections.
	FindSenders = rpc.NewMethod[[]tcptimer.Full, []tcptimer.Sender]("agent/find-senders")
)

// Cramped describes the full connections of one process.
type Cramped struct {
	Process string          `json:"process"`
	Full    []tcptimer.Full `json:"full"`
}
